# Health was `ok` while a leader's sends timed out

**Found by** independent model testers, with a leader whose link carried 18 to 50 Mbit/s. Its connection checks still passed.

**Fix.** `CommitDelayMonitor` counts the ticks at which a block has waited 100 ms for its commit, less the other ticks. At 10 s, the leader's status carries a flag, and health is `degraded`.
It is one measure per broker, because a measure per stream would restart at each handoff. It moves no keys.

| The leader's link, on real processes with `tc tbf` and about 45 Mbit/s of records; one run each | Mean commit delay | Health |
|---|---|---|
| 50 Mbit/s outbound | 586 ms | `degraded` after 20 s, and it names the leader |
| 30 Mbit/s inbound, with a queue of 50 or 400 ms | 53 and 63 ms | `ok` for all of 48 s |

**Wrong guess.** A slow inbound link was expected to delay the followers' acknowledgements as much as the records. The backlog instead stays in the client and its socket, where no broker sees it.
A threshold of 40 ms would be within the delays of a healthy, busy cluster. A report from clients would let one client's slow link degrade the cluster's health, unless several clients had to agree. The broker now [checks its own link](../saturated-leaders.md).

**Test.** `CommitDelayHealthTest`, with a distant leader and with slow disks. With a slow outbound link, the simulated leader was failed over instead.
