# Health was `ok` while one rack held every majority

**Found by** an independent model tester, as `known/K14`. After a rack's return, health was `ok` at once, and the loss of another rack then stopped 8 of 8 topics.

**Cause.** `HealthScan` and `RaftHealth` counted copies and members, and not their racks.

**Fix.** A stream is under-replicated while its copies span fewer racks than the live, active brokers allow. A Raft group is, while the loss of one rack
would take its majority and those brokers allow a placement without that. The first attempt still answered `ok` from the report's cache of 500 ms just after the
rack's return, so a change of the live brokers now ends that cache.

**Test.** `RackHealthTest`.

**Cost.** A replica set that an operator has put into two racks shows as `under-replicated` for as long as it is kept.

**While the rack is down.** Health first returned to `ok` after repair, because that is how an operator learns that repair has ended. It then also said `ok` between a broker's start and the
coordinators' first news of it. The state `degraded` now tells both. Each group derives it from the same liveness as its other findings, so no gap is left. A cluster with three live racks is not degraded.
It travels in the new field `advisories`, because a client of release 0.2 takes an unknown kind of finding for an outage. The test is `RackHealthTest#healthWhileARackIsDownIsOkOnlyIfAnotherRackCanFail`.
