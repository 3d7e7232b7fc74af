# `--at` selected a later state after the clocks had gone back

An independent model tester found this, in the recheck of the selection by time.

**How it showed.** The cluster was lost while its clocks were set back. `--at` a time before that step restored the very last point, without a topic that had been deleted since.

**Cause.** The selection took the last point whenever its time was low enough.

**Fix.** If the points had passed `--at` steadily before a backward step, `TimeSelection` takes the point before that pass. The same times arise when a fast clock is corrected, and nothing tells the two apart.
So the restore prints the point's time less the step and a minute, which is true in both cases. A restore without `--at` still takes the last point.

A refusal that offers the exact times of both candidates was rejected: each shard has other times, so no value would select the same pass in all.

**Tests.** `TimeSelectionTest`. Its row for a loss after a correction asked for a time that only the clock before the step had shown, and now expects the point of that time.

**Still open.** If the clocks pass `--at` a second time, the second pass is selected unless the first is over a minute closer. That is wrong for a step of less than a minute, which `#selectionSkipsABackwardStepOfLessThanAMinute` shows, and is expected to fail.
