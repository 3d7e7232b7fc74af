# Concurrent splits passed the range limit

**Found by** an independent model tester: `stress/03`.

**How it showed.** 70 topics that split at once reached 1.8 million ranges, five times the limit, and a broker halted.

**Cause.** `RangeBudget` counted only applied ranges. Every topic was offered all free ones in the same round, and a forced split was checked once and reserved nothing.

**Fix.** The budget counts pending splits, proposed ones, and what accepted forced requests still need. Forced splits check it in every round. A coordinator
on another broker sees a plan only once it is applied, so the unapplied plans of a broker take at most an eighth of the free ranges.

The limits on topics and on ranges each assumed the whole heap. Now a quarter of the ranges fits beside all topics, and further ranges and topics share the heap.

**Tests.** `HeapBudgetTest`: `automaticSplitsOfSeveralTopicsShareTheFreeRanges`, `concurrentForcedSplitsShareTheFreeRanges`, `acceptedForcedSplitReservesItsRanges`
and `topicsAndRangesShareTheHeap`.

**Cost.** The last ranges below the limit take more rounds. A broker with 2,340 topics allows 87,000 ranges, and one with 349,525 ranges allows 585 topics.
