# Saturated links of a few Mbit/s cause impairments, failovers and long handoffs

**Found by** a model, in the simulator. These are open remainders of the fixes for [saturated links](saturated-link-counts-as-impaired.md) and the
[replication backlog](replication-backlog-fails-sends.md), which describe the likely causes. No further fix was tried. Each test is expected to fail.

| Trigger | Effect | Test |
|---|---|---|
| Consumers saturate three outbound links of 5 Mbit/s. | Healthy brokers count as impaired. | `LowBandwidthTest` |
| Bursts saturate a leader's outbound link of 4 Mbit/s. | Its stream is recovered. | `ReplicationBacklogTest#leaderWithFourMegabitsPerSecondIsNotRecovered` |
| The same at 6 to 9 Mbit/s, during a handoff. | The handoff exceeds the 3 s after which a client with a full buffer fails sends. | `ReplicationBacklogTest#handoffBelowTenMegabitsPerSecondEndsBeforeItsKeysCountAsUnavailable` |

The last test measures four rates, because a recovery before the handoff discards the backlog, and so hides the delay. An uplink that several brokers share was not tested: the simulated network limits each host separately.
