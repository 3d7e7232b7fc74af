# Pushed routes, and a coordinator's work in a failover

## Problem

After a recovery, a producer waited 750 ms for its silent leader, and then polled the coordinator. A consumer was redirected without a successor, and polled too.
In a real rack cut, that coordinator is new, cold and busy, and a third of the clients first have to replace their control connection ([timelines](failover-timelines.md)).

## Design

| Client | Push | Why this one |
|---|---|---|
| Producer | The new leader sends `ROUTE_HINT` to the topic's connections, and for 5 s to each new one. The client closes its connection to the old leader, and resends in order. | A rejection, as for handoffs, moves only the sender's own keys, and counts as an attempt. A third of the clients may be replacing their forwarder just then, so an event alone would miss them. |
| Consumer | The `Close` command names the successors, and the replicas pass them on in `Redirect` for 1.5 s. | It needs no new frame, so clients of 0.4.0 gain too. |

The leader infers a recovery from an Open that no Prepare preceded, so the coordinator sends nothing new to it. An outdated hint costs a reconnection and a rejection, and `RecoveryAnnouncementTest` delivers one.
A topic that has had an accepted loss or a restore names no successors, because its consumers learn of those from a lookup.
A producer that has no connection to the new leader, as with a topic of one stream, still waits for its timeout. So does a consumer that read from the failed replica, but it then needs no lookup.

In `RecoveryAnnouncementTest`, a paused leader's keys are delivered again within 0.7 s and without any lookup. Without either push, that test fails.

## The coordinator's CPU time

A real coordinator ran with 1,000 fake brokers and 300,000 ranges, and a third of the brokers stopped. Four kinds of work grew with the cluster for each recovery:

| Work per recovery | Change |
|---|---|
| `drainStreams` and the choice of successors visited all streams of the topic. | Each topic indexes its open streams by broker. |
| The choice of followers counted the replicas of all streams. | It reads that index. |
| The repair compared the conditions of all brokers, also for each handoff. It took 27% of the cut once the scans were gone. | It compares the closed stream's own replicas. |
| Each suspicion classified all brokers again, which took 20%. | The view is copied with one change. |

Each cell is one run in a new JVM, on 8 shared cores at a load of 30 to 55. It is the CPU time of the control loop's tasks, with the cost of reading that clock. The brokers were those of `FakeCluster`, because `bin/simulate-scale` needs 20 GiB for this size.

| Code | The 1.5 s of the cut | Its longest task | The next 8 s | Their longest task |
|---|---|---|---|---|
| 0.4.0 | 3.6 s | 356 ms | 6.6 s | 1,253 ms |
| The first two changes | 3.1 s | 474 ms | 7.1 s | 1,394 ms |
| All four | 1.4 and 1.6 s | 99 and 78 ms | 3.5 and 3.0 s | 489 and 451 ms |
| With the single planner too | 1.0 and 1.0 s | 86 and 62 ms | 2.6 and 2.7 s | 141 and 126 ms |

The review had blamed the two scans for 63% of the time. Here they gained little, and the repair's comparison was a new find.

**The goal of 0.5 s is missed.** No part of the last profile grows with the cluster per recovery, except a pass over the topic's streams for pending handoffs. Load reports and the planner, which run with or without a cut, take 28%.
Fence replies take 19%, and applying the recoveries 14%, largely for their 100,000 ranges. All of it runs for the first time, as in a new coordinator.

**A later profile,** at 77aa1d8b, had 999 fake brokers and 262,144 ranges, and sampled the CPU instead of reading a clock around each task. The cut took 0.45, 0.57 and 0.63 s, and the next 8 s took 1.5 to 1.6 s, at a load of about 40.
Nothing was optimized in between, so the difference is the method's or the machine's. In the first run, 0.13 s of the cut were load reports and the planner.
**Ranges limit the size next.** Reading load reports and evaluating all ranges take 0.12 cores at this size, without any failure, and the planner 0.03. By extrapolation, one topic with two million ranges would fill its coordinator's thread.

[Real rack cuts](rack-cut-trace.md) were traced later. In the simulator, a forwarded producer's longest delay stays below 1.5 s when the coordinator's rack is paused and no lookup is answered.
