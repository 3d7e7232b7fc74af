# After an outage, some records waited until the load ended (Q21, Q51)

**Found by** benchmark runs on 90 machines, in which a power loss of 15 s [delayed records by 56 to 109 s](../failover-timelines.md). A model fixer reproduced it in the simulator.

**How it showed.** The median delay fell during the drain, but the longest one rose by 1 s per second. In the simulator, 24 brokers could each append twice their load, and a third of them started up to 4 s late.
The first records arrived after 22 s, and the last after 47 to 49 s. With smaller records, one run failed sends at their timeout of 60 s.

**Causes.**

1. Each client sent its whole backlog for a leader at once, because the connection's window was at its maximum. A leader admits whole requests in turn, so the oldest records of the last client waited for
   the newest records of all others. A handoff put them at the end of the next leader's queue.
2. The streams of late brokers were recovered on their followers, some of which then led two or three. All leaders were saturated and reported the same rate, so the layout took keys from the wrong ones.

**Fix.** A connection starts with its smallest window when it gets a record that has waited for 3 s. The backlog then stays in the clients, and the leader serves the oldest requests first, as [in an overload](../admission.md).
`OfferedLoads` multiplies the rates of a saturated leader with several streams by its share of the key space, so the first layout relieves it.

| Longest delay on 24 brokers, for two seeds | Seconds | Needless recoveries |
|---|---|---|
| Before | 47 and 49 | 4 and 11 |
| Only the layout | 41 and 44 | 3 and 9 |
| Only the window | 27 and 24 | 5 and 1 |
| Both | 22 and 21 | 0 |

**Test.** `OutageBacklogTest` fails without either half. The fix has not run on 90 real brokers.

**Cost.** After an outage of over 3 s, a connection needs up to eight round trips to reach its full window.

**A regression of the fix.** An independent model tester found that the probe of an unavailable route restarted the window too, about once per second. With slow disks, the leader's healthy keys then fell ever further behind.
Probes are now exempt (`BacklogOrderTest#probesOfUnavailableKeysDoNotSlowTheOtherKeysOfTheirLeader`).

**Rejected on the evidence.** A leader weight by the age of the backlog: in the traces, all leaders served records of the same age until the first ones had finished, and the utilization shows that too.

**What remains.** The time until the first record, which is the brokers' start and the elections. At the end of a drain, the last saturated leaders can still lower their weights to 0 without need.
