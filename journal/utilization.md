# Placement by utilization

## Problem

Placement gave every leader the same appended rate. A saturated broker appends less than it is offered, so it looked lightly
loaded and received more. Some of the 90 machines need 1.5 times the CPU for the same work, and the hope was that relieving those would lower the p99.

## Where the decision is made

| Option | Outcome |
|---|---|
| Each coordinator derives weights from gossiped utilization | Rejected on paper. Gossip is 2 s old on 90 brokers and 22 s on 1,000, 16 coordinators would each correct the same excess, and a new one would forget that a broker is slow. |
| **Each broker sets its own leader weight** | Chosen. A change is urgent gossip, and a coordinator keeps no state. |

## Three versions of the signal

| Version | Result |
|---|---|
| Mostly busy time; act at 1.25 times the median for 2 s | **A regression on 90 healthy brokers** at 1.5 M records/s, one run each: 203 weight changes, 66,000 range handoffs instead of 67, and p50 / p99 of 48 / 137 ms instead of 40 / 91. |
| Mostly timer delay, smoothed over 8 s | Never run on real machines. Healthy brokers' recorded delays would have triggered it. |
| **The integral of the timer delay above three times the median** | Chosen; see below. |

Busy time fails because batching adapts. The data thread ran or waited for a core for 55 to 80% of the time on all machines, while their
mean timer delay ranged from 0.3 to 2.7 ms. The first version also fed itself: a broker that received ranges copied producer state and
compiled code, looked overloaded for seconds, and shed load in turn. The moves fragmented the hash space, so each leader delivered to more sockets.

Over 10 s, the worst of 90 healthy machines had 2 to 5.8 times the median delay. Clients already move forwarding off slow machines, so
the fast ones have little to spare. **No gain from relieving mildly slow machines was shown**, and only a clear outlier now acts.

## Other failures

- In the simulator, three of nine brokers were busy with work that placement cannot move. They gave up everything, which overloaded the other six.
  A coordinator now honours a weight of 0 only if the others' projected utilization stays below 80%.
- Raising the weight by a fixed step overshot every 20 s. The step is now limited to what the present utilization supports.
- Three equally saturated brokers handed off 7,500 ranges in 30 s, probably because the layout followed their appended rates. No range now moves to a saturated leader.

## Measurements of the chosen signal

All are single runs on virtual machines of 2 cores, with 220 B records, a fan-out of 5 and 2 ms added to each fsync. No record was lost.

**Ninety brokers at 1.5 M records/s** (`2b734f68`). The healthy period had a p99 of 75 ms and no weight change. A broker with a quarter of its CPU
halved its weight after 3.0 s, and reached 0 after 6.6 s. Its keys were up to 8.7 s late, and had caught up after 12.5 s. From 10 s on, the p99 was
92 ms. Four other brokers, among them the coordinator, about halved their weights for 30 to 90 s during that run's faults. A severe delay now goes to 0 in one step, which this run predates.

In a rack cut (`85f4234b`), eight brokers without an injected slowdown lowered their weights, and two of them to 0. **Bursts of control work and backlogs
still look like a slow machine.** The process's own CPU time could tell them apart, but was not tried.

**Nine brokers at 200,000 records/s**, with 100,000 producer IDs. One broker shared a single core with two busy loops for 40 s, and then three others
restarted 11 s apart. Latencies are in ms.

| Machines | Leader weights | p99 before | p99 from 10 s after the slowdown | Restarts: p99 / maximum | Note |
|---|---|---|---|---|---|
| A | On (`09be1c14`) | 59 | 514 | 164 / 729 | The broker fell behind only after 13 s. Its load left 7 s after its weight was 0. |
| B | Off | 90 | 422 | 436 / 1,884 | |
| C | On (`1c996506`) | 116 | 134 | 938 / 2,376 | The slow broker kept its weight. A healthy one went to 0 during the restarts. |
| C | Off | 110 | 155 | 240 / 1,163 | |
| D | Off | 125 | 211 | 1,548 / 3,703 | Its run with weights left no report. |

These runs show no gain: the busy loops slowed the broker too unevenly, and the machines differ too much. They did show that the targets
copied producer state from the saturated leader itself, so a slow broker is now the last source. They also show that **a rolling restart
of nine brokers at this load misses 750 ms**, with or without weights; on 90 brokers, its maximum was 623 ms. In run A, three restarts handed off
13,000 ranges of 4,500, because a topic with up to 12 leaders shifts every boundary when a broker leaves and when it returns. That and the restarted
brokers' cold code are the suspects. Letting small topics shed only their excess was not tried.
