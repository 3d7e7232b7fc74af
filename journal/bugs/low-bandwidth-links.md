# Saturated links of a few Mbit/s caused impairments, failovers and long handoffs (Q26)

**Found by** a model, in the simulator, as the remainders of the fixes for [saturated links](saturated-link-counts-as-impaired.md) and the [replication backlog](replication-backlog-fails-sends.md).

| How it showed | Cause | Fix |
|---|---|---|
| With outbound links of 5 Mbit/s, healthy brokers counted as impaired. | A broker's two large checks shared its link with each other and with the data. Neither they nor the data alone reached the required rate. | A check sends its padding as 16 frames, and the acknowledged ones count toward the rate that excuses a slow check. |
| At 6 to 9 Mbit/s, a handoff exceeded the 3 s after which a client with a full buffer fails sends. | Its marker waited behind the 2 MiB that any leader could have uncommitted. | That window starts at 256 KiB, and grows with each commit. |
| At 4 Mbit/s, a burst made the followers suspect their leader. | Full blocks took a second each, and the leader's own large checks took half of its link. | One round admits a quarter of the window. A broker whose own link fails its bandwidth checks starts no large check for a small one that was only slow. |

**Tests.** `LowBandwidthTest`, `ReplicationBacklogTest#handoffBelowTenMegabitsPerSecondEndsBeforeItsKeysCountAsUnavailable` and `#leaderWithFourMegabitsPerSecondIsNotRecovered`. All three were expected to fail, and are otherwise unchanged.

**Failed attempt.** With only the smaller window, the leader of 4 Mbit/s was still recovered after 7 s, as soon as its large checks began.
The window used to infer the commits from decreases of the uncommitted bytes, which misses most of them unless it is full. With the smaller rounds, `OverloadTest` then lost a fifth of its throughput, so leaders now count their commits.

**Cost.** A burst of 2 MiB on an idle broker takes three more commits.
A stream that loses its quorum now fills the window of a quiet broker too. Until it counts as stalled, usually after a second, that broker's other streams then share a reserve of 80 KiB/s. Without the reserve, `ForwarderFailureTest` showed them waiting.

**What remains.** A single record that takes [about 2 s](large-block-causes-recovery.md) still causes a recovery. An uplink that several brokers share was not tested, because the simulated network limits each host separately.

**A regression.** The smaller minimum [limited leaders with slow disks](slow-disks-cap-leader-throughput.md).
