# `--at` selected a later state after the clocks had gone back

An independent model tester found this, in the recheck of the selection by time.

**How it showed.** The cluster was lost while its clocks were set back. `--at` a time before that step restored the very last point, without a topic that had been deleted since.

**Cause.** The selection took the last point whenever its time was low enough.

**Fix.** If the points had passed `--at` steadily before a backward step, `TimeSelection` takes the point before that pass. The same times arise when a fast clock is corrected, and nothing tells the two apart.
So the restore prints the point's time less the step and a minute, which is true in both cases. A restore without `--at` still takes the last point.

**Tests.** `TimeSelectionTest`. Its row for a loss after a correction asked for a time that only the clock before the step had shown, and now expects the point of that time.

**Later fixes.** Testers found three more cases.

| How it showed | Fix | Test |
|---|---|---|
| `--at` during a backward step selected the end of that step. | The points between a backward step and a forward step that may have undone it count as later by its size. | `TimeSelectionTest` |
| After a step of less than a minute, the second pass was selected. | Those points count as no earlier than the last one before the step. | `TimeSelectionTest` |
| After a forward step, `--at` refused points that the archive still held. | The pin is also measured in the shard's elapsed time, as the deletions are. | `BackupChainTest#timeSelectsARetainedPointBeforeAForwardClockStep` |

An outage looks like a forward step, so after a corrected fast clock and a longer outage, `--at` can select a state that is earlier by that correction. The printed time stays true.

**A time that occurs twice.** If the clocks go back by over a minute for good and pass `--at` again, the store is the same whether they were wrong before the step or after it. The restore used to take the second occurrence silently.
It now fails, names both points, and asks for `--occurrence`. Exact times could not select a pass, because each shard has other ones.
`BackupChainTest#operatorSelectsTheOccurrenceOfATimeThatTheClocksReachedTwice` fails without that. The request has one more field.
An independent model tester showed that a time between a shard's last point and the step still selected the second occurrence. Up to a minute after that point now counts as an occurrence (`TimeSelectionTest`, row "just before a step").
A first occurrence within a gap of over a minute between two points looks like a forward step, and is not offered.
