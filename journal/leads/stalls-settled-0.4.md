# Leads on stalls of producers, as settled for 0.4.0

A model fixer examined these leads of the independent model testers.

| Lead | Result |
|---|---|
| Delays of 31 to 56 s followed outages on overloaded machines (Q51). | A likely cause is [fixed](../bugs/uneven-drain-after-outage.md). Those runs were not repeated. |
| The health took 52 s to return to ok after a graceful stop of five brokers. | Not reproduced. In 47 simulated runs with stops 0 to 4 s apart, it took at most 2.7 s. A further run stayed degraded only because its test had forced a set with two copies in one rack. Streams that open during the stops have copies that share a rack, and their repair takes longer with more data. |
| One topic's quota stops all send timeouts of its client. | Confirmed by reading, and left as designed: the quota belongs to the token, and the probe of an unavailable key waits for it too. Unavailable records are [shed all the same](../bugs/quota-stops-shedding.md). |
| `PendingSequences` may keep committed sequences after `addReport`. | Refuted by reading: `releaseBlock` clears the earlier sequences of the producers that only a report keeps. |
| Nine brokers on two saturated cores repair slowly (Q25). | Still open. [The repair lacks CPU time](../bugs/election-storm.md), and no further attempt was made. |

## The [third testers](third-testers-of-0.4.md)

"By reading" means that nothing ran.

| Lead | Result |
|---|---|
| Core 1. Closing a client waits for its quota. | By reading, as designed, because a quota fails no send. The Javadoc of `closeAsync` says so. |
| Core 4. A light client waits for its token's whole debt. | Still open. Pauses end in the order of their charges, so it waits for one request of each busy client. No attempt was made. |
| Core 5. A handoff to two brokers of one rack is undone. | [Fixed](../bugs/partial-handoff-target-is-replaced.md) |
| Core 6. An unavailable interval slows the replay of the others. | Confirmed by reading, and bounded: `Locator` backs off by at most 100 ms at each end of a stream. It is unchanged. |
| Core 7. A throttled client sheds nothing. | [Fixed](../bugs/quota-stops-shedding.md) |
| Fixes of the core 4. A third handoff takes the ranges of the first. | Confirmed by reading, and still open. A forced request does not record which ranges it has moved, so all ranges of its leader count as placed. Nothing moves without the operator's later command. |
| Fixes of the core 5. A handoff of an old backlog restarts the window of other topics. | Confirmed by reading. It happens once per handoff, and the window doubles with each round trip. |
| The window collapses when all disks slow down. | Still open. On real processes, a step to 1 s per fsync delayed records by up to 19 s, and none failed. |
| Around a restart after SIGTERM, the health named keys as unavailable. | Not reproduced: `HealthDuringRestartTest` passes with 60 topics. By reading, a broker whose drain makes no progress stops anyway, and its keys are then really unavailable until their recovery. |
