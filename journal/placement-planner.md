# One placement planner

## Problem

In 0.4.0, each broker lowered its own leader weight, and each coordinator balanced appended records. With a real fleet on 90 brokers, 28 brokers led nothing at 3 M records/s, ranges merged while their records waited,
and one broker drained the last backlog alone. Large records never got a second leader.

## The model

`bin/simulate-scale overload --brokers 24 --cores 2 --clients 4 --ranges 1536 --split-rate 1500 --rate-divisor 500 --peak 1000000` takes about two minutes. Brokers have 50 to 100% of the full speed.
A led record costs 6.5 µs and a followed one 2.25 µs, which fits the fleet's profiles, and each frame of a state copy a guessed 20 ms. The peak is 62% of the capacity, and 2.5 times the peak is offered for 20 s.
Cells are seeds 1 and 2. The planner's column predates the last two rows of the next table.

| | Controllers of 0.4.0 | Planner |
|---|---|---|
| Peak: p99, ms | 105; 2,750 | 130; 133 |
| Peak: ranges handed off in a minute, of 1,536 | 15; 3,303 | 1; 79 |
| Fewest leaders, of 24 | 20; 21 | 24; 24 |
| Overload: thousands of records/s | 1,610; 1,350 | 1,560; 1,550 |
| The backlog has ended within, s | 25; 30 | 20; 20 |
| Longest delay, s | 28.5; 30.7 | 25.5; 21.2 |
| The peak afterwards: p99, ms | 717; 1,378 | 200; 112 |

Seed 2 shows the cascade. In seed 1, the planner's handoffs cost 3% of the throughput in the overload.

## The design

`PlacementPlanner.computeAssignment` runs on the coordinator of shard 0, which already has the view of brokers and sets that the registry's leader lacks. Shards report 32 slices per leader, so its work does not grow with the ranges.
A capacity is the work that a broker carries while records wait for one of its own resources. Demand is the appended load, divided by one less the growth of the delay, plus the backlog over 5 s.
`LinkMonitor` stays as a measurement, `SlowStart` and `HandoffScheduler` as the pace of execution, and the two layout algorithms as parts of the planner.

| Wrong guess | What happened | Change |
|---|---|---|
| Brokers without a measurement have twice the first one's capacity, or the busiest one's work times a headroom. | At 80% of the capacity, the first slow broker gave up 80% of its keys, and the next slowest saturated. 2,161 ranges moved per minute, without end. | The guess is a median. Utilization chooses the receivers, and a leader gives up at most four pieces at once. |
| A tighter tolerance helps near the capacity. | Each correction saturated a receiver with its own handoffs. | The tolerance doubles there, and after a backlog. |
| An estimate may rise below a utilization of 40%. | A broker at a quarter of its speed got keys back, and the p99 rose from 17 to 26 ms. | It must be clearly below the median. |
| A lower target for a slow broker restores the p99. | It stayed at 17 ms, after 10 ms before the slowdown. | Dropped. |
| Shares may follow a peak of 15 s. | After an overload, keys were equalized at the low load, and saturated the slow brokers again: a p99 of 489 ms. | The peak decays over two minutes: 112 ms. |
| An underloaded broker's estimate may keep rising. | It rose until the next move saturated it. Up to 1,914 of 1,920 ranges moved in three minutes. | Its own utilization bounds the rise. Six seeds stay under 2% per minute. |
| A backlog should hold back splits, and a layout that misses the tolerance should be replaced by the compact one. | On 90 real brokers, some leader always had a backlog, so splits stopped. Adding a few leaders moved over 40% of the keys, three times. | Only a recovery holds back splits, and a few new leaders always take their keys incrementally. Not run on real machines. |

## Real processes

The scenarios of `scenarios/cliffs` ran side by side on 32 cores, once with the old controllers and three times with the first version of the planner.

| Scenario | Old controllers | Planner |
|---|---|---|
| `step.json`: the p99 is under 100 ms again after | 8 s, with 676 handoffs | 3 to 4 s, with 206 to 228; one later second had 103 ms |
| `large-records.json` | 48% of the load, and a p99 of 21 s | All of it, with a p99 under 1 s after 6 to 7 s |
| `half-cpu.json`: the worst p99 of a second | 309 ms, with 877 handoffs | 74 to 116 ms, without any |

These machines carried `half-cpu.json` with half a core, so it did not test the estimator. On 90 contended machines, the first version made 17,013 handoffs where the old controllers had made 84,587 on other machines, and every broker led keys.

## What remains

- The goal of 2% of the keys per minute is missed on those machines, whose hosts withhold CPU time for seconds. Reliefs moved about 15% per minute. [planner-stability](planner-stability.md) has the causes and the fixes.
- Each capacity is learned by a saturation, so a cluster near its capacity settles only after a minute or two.
- Deliveries and forwarding are not modelled as separate loads. They only lower a measured capacity.
- A slow member limits its set, and is never swapped for another broker.
- Only 1 of the seeds 1 to 80 relieves a saturated leader, so those from 19,000,000 on have mostly slow CPUs.
