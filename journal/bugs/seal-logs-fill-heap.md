# Seal logs filled the heap

**Found by** an independent model tester: `review/06`.

**How it showed.** Splits and merges on about 220 topics, with no record and far below every limit, halted two of three brokers.

**Cause.** Each topic kept up to 16,384 seals, about 1.4 MB, and no budget counted them.

**Fix.** All seal logs of a broker share one limit, a seal per 2 KiB of heap. `RangeBudget.trimSealLogs` shortens the longest logs to one length after each 32 KiB of
commands, and while a snapshot is restored. Only reports read seals, so members may keep different counts, and the limit can follow the heap. A trimmed
log gets a new array, because an `ArrayDeque` never shrinks: the empty arrays of 2,340 topics would have taken 300 MB.

**Test.** `HeapBudgetTest#sealLogsOfAllTopicsShareOneLimit`.

**Cost.** With more than 16 busy topics, the console's history of each is shorter. With the default heap, every topic keeps at least 112 seals.
