# Records that waited during an outage failed with STALE_SEQUENCE

**Found by** independent model testers: `history/04` and `writes/01`.

**How it showed.** During an outage of some keys, one producer went on sending. Up to 221,000 of its waiting records then failed for good.

**Cause.** Each waiting record is a gap on the brokers that serve the other keys. A fixed cap of 262,144 spans per producer raised the floor without regard to the
lowest unresolved sequence.

**Fix.** The cap is gone, and only the broker's [span budget](spans-exhaust-heap.md) drops spans. The lowest unresolved sequence travels with a row, so a broker
that imports it protects the same sends. The cap had also bounded a page, so a large row is now copied in several pages.

The cap of 65,536 resolved spans went too. A send that fails with `KEY_UNAVAILABLE` counts as resolved, and its retry after the outage would have been stale
while the budget was nearly empty. The default of `maxResolvedSpanCount` is now the size of the budget.

**Tests.** `SpanBudgetTest#waitingSendIsKeptBehindAMillionSpans` and `#importedWaitingSendOutlastsTheResolvedSpansOfOthers`, and
`ProducerStateTest#rowWithManySpansIsCopiedInSeveralPages`.

**Cost.** One row may have 2 M spans. Each checkpoint and each handoff copies a changed row whole, which is then about 5 to 20 MB.
