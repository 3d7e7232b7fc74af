# Scaling and placement

## Problem

Routes, cursors and sealed history grow with the number of runs, and block size falls with the
number of streams. Both must stay near one per leader through months of surges and restarts, while
load stays balanced. Sixteen coordinators decide independently, from the same stale gossip.

## Layout

Two designs were considered; only the second was built.

1. **Local moves:** shift the edge of an overloaded run to its neighbour, and split a run for a new
   broker. Load then diffuses along a chain of up to 90 runs, which takes many rounds, and stray runs
   need clean-up rules of their own.
2. **A target layout:** keep the leaders in their hash order, cut the ranges into one run of equal
   load per leader, and hand off the difference. It converges in one round and cannot fragment.

The second moves more ranges: growing from 6 to 9 brokers handed off 2,260 of 4,096 ranges, where a
third would be the minimum. A handoff moves no records and one operation covers a whole interval, so
this was accepted. A layout's moves start as fast as the [scheduler](handoff-scheduler.md) allows, unless it loads a
[cold broker](surge-latency.md).

At 90 brokers the target layout moved too much, so a topic with more than 12 leaders now sheds only
its excess load ([scale-costs.md](scale-costs.md#one-leader-more-or-fewer-moved-most-ranges)).

A layout is planned if the leader count is wrong, a leader has two runs, or the heaviest run is 25%
above the best achievable. A topic takes one leader per 5,000 records/s, and at least one per 16
created ranges. It shrinks when its peak load fits on three quarters of its leaders at half that
rate. A range's weight is capped at one leader's share, or a hot key would hide all other imbalance.

Shares within a topic are equal, except on a [slow broker](utilization.md). Weighting them by each broker's other load was rejected on paper:
that figure is the difference between gossip and local measurement, and is wrong for seconds after
every move. Instead whole runs move from overloaded brokers to brokers that the topic does not use,
each with the probability at which all coordinators together remove half of the excess.

Followers come from two brokers per rack, at the leader's own index in its rack. That gives a leader
at most four replica sets, and each of 90 brokers between 2 and 4 memberships of a 90-stream topic.

## Splits and merges

A range splits, up to four levels at once, when its 3 s moving average without its hottest key is
above the threshold (default 100 records/s). Buddies merge when the sum of their peaks, which decay
with a 15 s time constant, is below half the threshold. The decaying peak is the only hysteresis
timer. A new coordinator has no estimates, so it neither merges nor shrinks for 15 s.

A forced split suspends automatic merges for 5 minutes, and a forced handoff suspends load-driven
moves, because the policy would otherwise undo them within seconds.

## Observed

With fake brokers in virtual time (`AutoscalingTest`):

| Scenario | Result |
|---|---|
| 15 k to 150 k records/s, threshold 50 | 512 to 4,096 ranges within 20 s; no merge while steady |
| 3 brokers join 6 | 9 runs within 10 s, 16,524 to 17,022 records/s each |
| Back to 15 k, then idle | 1,024 ranges after 30 s; 1 range on 1 broker after 150 s more |
| 80% of the load in 1/16 of the hashes | 3,743 to 6,438 records/s per leader; no handoff in the next 60 s |
| 60 quiet topics, 3 brokers join 3 | 30 handoffs, the minimum; 8,949 to 11,040 records/s each |
| 60 cycles of a random rate and a broker restart, 9 brokers | never more than 9 runs at the end of a cycle |

With 4 broker processes on a shared 32-core machine, one run, threshold 10: a rise from 3 k to 30 k
records/s gave 4,165 splits and 1,554 handed-off ranges. After the fall, 4,166 ranges merged to 2,226
in 20 s and 1,126 in 30 s. No recovery occurred, and every record was verified.

## Splitting against a capacity limit

`autoscale.json` takes one range from 4,500 to 45,000 records/s on 9 brokers whose logs take 8 MiB/s.
By arithmetic one replica set holds about 30,000 records/s, and nine brokers three times that. One run
each, on 12 cores of an overloaded machine (load average 65 to 75), whose p99 was near 55 ms even at
the base rate:

| Autoscaling | Rate at the peak | p99 | Worst 2 s p99 | Ranges and streams at the peak | 40 s after the fall began |
|---|---|---|---|---|---|
| Off | About 27,000 | 26.6 s | 27.1 s | 1, 1 | 1, 1 |
| On | 45,000 | 200 ms | 444 ms | 67, 9 | 13, 2 |

Without autoscaling, the saturated stream was also handed off 22 times, probably because its brokers'
disks looked slow. That helped nothing.

The pair was repeated with 2 pinned cores per broker that nothing else used, but a busy disk and host (load
average 120 on the other 12 cores), at `--time-scale 0.7`, which makes the rise steeper:

| Autoscaling | Rate at the peak | p99; maximum | Worst 1.4 s p99 | Ranges and streams at the peak | 55 s after the fall began |
|---|---|---|---|---|---|
| Off | About 30,000 | 14.5 s; 14.7 s | 14.7 s | 1, 1 | The run ended at the fall |
| On | 45,000 | 10.4 ms; 82 ms | 38.7 ms | 65, 9 | 12, 2 |

With autoscaling, the p99 was 5 to 7 ms at the base rate, and 8 to 11 ms once the peak's handoffs had ended. The
earlier 200 ms were therefore probably the machine's, and no policy was changed. The saturated stream was again
handed off for nothing, 14 times.

## Not done

Delivered bytes only rank the candidates for a new leadership, with guessed weights. They never cause
a move.
