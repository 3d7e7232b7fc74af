# A consumer's prefetch could exceed its limit after a handoff

**Found by** an independent model tester, on real processes.

**How it showed.** A consumer whose keys had spread from one broker to two prefetched 19.8 MB instead of 16.8 MB. Promise J10 allows one frame per broker above the limit.

**Cause.** Half of the limit is credit, which `Fetcher.grantCredit` divides by the present count of connections. Credit cannot be revoked, so a connection that was alone keeps 8 MiB while the next gets 4 MiB.
The excess grows with the logarithm of the broker count.

**Fix.** Credit beyond that half now takes space from the other half, the queue of fetched deliveries. A connection gets credit only while the queue and all credit together stay within the limit.

**Test.** `PrefetchLimitTest`.

**Cost.** While idle connections keep large shares, the queue is shorter. If they keep the whole limit, a busy connection gets one frame per round trip. That takes at least four brokers that each became idle before the next one was added.
