# A consumer's prefetch can exceed its limit after a handoff

**Found by** an independent model tester, on real processes. It is open.

**How it shows.** A consumer whose keys had spread from one broker to two prefetched 19.8 MB instead of 16.8 MB. Promise J10 allows one frame per broker above the limit.

**Cause.** Half of the limit is credit, which `Fetcher.grantCredit` divides by the present count of connections. Credit cannot be revoked, so a connection that was alone keeps 8 MiB while the next gets 4 MiB.
The excess grows with the logarithm of the broker count.

**Considered, and not built.** A grant could be limited to what the other connections leave. An idle connection would then hold its credit for good, and a busy one would get one frame per round trip.
An exact fix needs a frame that takes credit back.

**Failed attempt.** Credit beyond its half took space from the queue of fetched deliveries. That kept the limit, but the idle connections of a quiet topic that had spread over seven brokers then held all of it.
An independent model tester showed that a busy range then got one frame per poll, and fell 22 s behind in 30 s. That is worse than the excess, so the change was undone. Replacing a session that holds too much credit would take that credit back, and was not tried.

**Test.** `PrefetchLimitTest` and `cases/reads/prefetch-exceeds-limit` are expected to fail.
