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
