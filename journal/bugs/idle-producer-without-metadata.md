# Without metadata, a producer could not find a healthy stream that had moved

**Found by** an independent model tester (case `writes/10`).

**How it showed.** A producer was idle during a handoff. The shard lost its majority 35 s later, and the producer's next send timed out.

**Cause.** Without metadata, a producer tried only its last leader, which names its successor for just 30 s.

**Fix.** When keys have been unavailable for 3 s and metadata does not answer, `LeaderSearch` sends a
[leader probe](shedding-in-total-outage.md) to eight known brokers per second. A broker that commits it is the leader of the keys in its answer.

**Rejected.** A hint that never expires, or a hint from a follower, fails after a restart, a recovery or a second handoff.

**Test.** `KeyAvailabilityTest.findsAMovedLeaderWithoutMetadataOrHint`.

**Cost.** Such a send waits about 4 s, plus 1 s per eight brokers. While keys have no leader at all, each of their producers connects to each broker
once per pass, with 10 s between passes.
