# An incomplete or slow lookup made brokers refuse sends to healthy keys

**Found by** an independent model tester, as a regression of the [span budget](spans-exhaust-heap.md).

**How it showed.** Producers with gaps got `RESOURCE_EXHAUSTED` on healthy keys, also of other topics, in three situations: one range had no quorum, the link
between two brokers was cut, or one producer added spans faster than its row was looked up.

**Cause.** A row was trimmed only after all of it had been looked up on the leaders of all keys. Until then the spans grew to the admission limit, which
applies to the whole broker.

**Fix.** The lookup protects gapless producers, so a row that is known to have real gaps need not wait for it. Above the budget's target, `GapSampler` looks up
32 resolved spans of each large row on all replicas. If more than 16 remain separate, the row has confirmed gaps. At a new level of 2.6 M spans per
512 MiB of heap, below the admission limit, each tick trims the resolved spans of those rows to their shares.

If some keys have no leader that replies, only spans that were added after such a lookup count. Keys without a leader store nothing new, and the followers of one
unreachable leader answer in its place. If two or more brokers that [may be running](partitioned-brokers-count-as-stopped.md) do not reply, nothing is confirmed.

Two other fixes were dropped on paper. Trimming every row before the admission limit forgets gapless sequences. Relaying the lookup through a third broker
lets a silent leader time out that broker's connection, which recoveries share.

**Tests.** `GapSamplingTest`. Its two `producerWithGapsIsServed` tests fail without the fix. The others guard gapless sequences and waiting sends. No regular test
covers the slow lookup.

**Cost.** Above the target, a topic with unconfirmed large rows sends one request to each broker every 0.3 s. A confirmed row is trimmed without filling its gaps, so
unreported sequences count against its share.

**What remains.** Sends can still be refused if the budget is held by rows that cannot be confirmed: those of producers that are idle since before the outage and were
never sampled, those of gapless producers whose reports are missing, and any while several running brokers are unreachable. No named producer expires while
lookups are incomplete.
