# Brokers forgot gapless sequences

**Found by** independent model testers: `history/02`, `writes/04`, `interfaces/16`, `groups/12` and the repeats of `writes/01`.

**How it showed.** On six brokers, repeats got `STALE_SEQUENCE` if the sequences came from several threads, from short-lived producer objects, or through
several HTTP gateways. The scanner example's first send of a deferred scan got it too, which blocked its outbox for good.

**Cause.** A broker stores only some of a producer's records, and learned the others only from the client's reports. Those are best effort. The broker took
every unreported sequence for a gap, and dropped the oldest spans.

**Fix.** Before a broker drops a span of a named producer, it asks all brokers for that row (`RowReconciler`, `ProducerLookup`). Only leaders answer, and each names the
intervals that it leads. A leader's table includes all committed records of those (I5), so the answers are complete once the intervals tile the key space.
Until then nothing is dropped. Reports are now only an optimization.

The broker adds just the spans that touch one of its own. Importing whole rows was dropped on paper: with 30 replica sets, a row with real gaps would grow
30 times on a broker that is short of memory. Asking only for the spans about to be dropped was dropped too, because unfilled gaps behind them would count
against the producer's share.

**Tests.** `RowReconciliationTest#gaplessSequencesAreAllRemembered`, `#deferredSequenceIsStoredAndIsNoDuplicate` and `#nothingIsDroppedWhileSomeKeysHaveNoLeader`.

**Cost.** A row is looked up whenever it has doubled above 65,536 spans, at one request per broker for each 131,072 spans. A running broker that does not answer
delays each request by 2 s.

**What remains.** After an accepted loss, the lost keys use other rows, which cannot be filled from the old ones, since those list lost records. These keys [still depend on
reports](scoped-rows-forgotten.md). Rows are also trimmed without a lookup at the budget's hard limit, and [after a sample](incomplete-lookup-refuses-sends.md) that confirms gaps.
