# After an accepted loss, an active producer was forgotten on some keys

**Found by** reading, as the remainder of [two](active-producer-expired.md) [fixes](gapless-sequences-forgotten.md). `ScopedRowTest` then showed it.

**How it showed.** A producer sent daily to the keys that had lost data, and not to the others, or the reverse. After 7 days, its retry on the idle keys was stored again. A gapless producer without reports
also got `STALE_SEQUENCE` on the keys that had lost nothing.

**Cause.** The [lost keys use other rows](../accepted-data-loss.md), and a lookup asked only for the row with the same ID.

**Fix.** A lookup covers the producer's rows in all scopes, also on the broker that asks. For an unscoped ID, a leader derives the scoped IDs from its masks, and returns their spans and idle times.
A scoped ID does not give the unscoped one, so for its idle time a leader scans its table for the 48 bits that all scopes share.

Hashing the rows by those bits would avoid the scan. It was dropped on paper, because a client could then choose IDs that all collide.

**Tests.** `ScopedRowTest`.

**Cost.** A broker with idle scoped rows has every leader of the topic scan its table, at most once in 30 s. It then expires at most 4,096 rows of that topic in that time.

**What remains.** A scoped row is not filled from the unscoped one, which may list lost records: a client that has not learned of the loss still reports them, at any later time. The retry of such a record
would get `DUPLICATE`. So on the lost keys, the sequences that a gapless producer has stored elsewhere without reporting them count as gaps. Beyond the span budget, its old retries there get
`STALE_SEQUENCE`. `#scopedRowOfAGaplessProducerIsRemembered` shows it.

A fill of only the sequences above the unscoped row's watermark was examined on paper. It is safe only if every leader of the topic ignores the reports of clients that have not learned of the loss, from a known time on.
The leaders of the other keys learn of a loss only with their next assignment, so no such time exists. An error there would drop a record as a duplicate, while the present limit is an explicit refusal.
