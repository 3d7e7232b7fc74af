# Stable placement on contended hosts

## Problem

On 90 real brokers at a steady load, a fifth of the ranges was handed off every 12 to 16 s. The goal is 2% of the keys per minute, with no healthy broker idle. [The first analysis](placement-planner.md) blamed the planner's reliefs.

**That was mostly wrong.** In a later run of 93c1365c at 1.5 M records/s, 6,400 handoffs of 8,192 ranges fell into 100 s in which the planner logged no move.
Brokers had been [evicted as slow disks](bugs/contended-host-evicted-as-slow-disk.md). The same samples showed a second fault: relieved brokers stayed at a weight of 10%, or without any keys, for as long as the run lasted.

## The model

`NoisyPlacementTest` runs the real coordinator with 90 fake brokers, which is far cheaper than `bin/simulate-scale`. Each host withholds 0.3 to 2.6 of its 4 cores for 2 to 60 s, after 40 quiet seconds on average.
That lowers its capacity in proportion, and raises its loop's wait from 4 ms to as much as 60 ms. The write delay follows that wait. Reports have 5 to 40% of noise, and the hottest key has 0.6 of a leader's share.
These curves are guesses that fit the fleet's means. A handoff costs no time in the model, and a backlog does not move with its keys.

| Keys moved per minute, over 300 s | 0.3 M/s | 1.5 M/s | 3 M/s |
|---|---|---|---|
| The earlier planner, without write delays | 3.7% | 5.7% | 47% |
| The new planner, without write delays | 0% | 0.8% | 33% |
| The new planner with write delays, and the earlier eviction | | **85%** | |
| The final code, three seeds | 0.3; 0.4; 0.9% | 1.2; 1.9; **3.0%** | Not run |
| The fifth-idlest broker's share at the end: earlier; final | 0.12; 0.92 | 0.16; 0.90 | |
| The p99 of the brokers' own delays, ms: earlier; final | 69; 75 to 83 | 95; 110 to 116 | |

The last row is the price: a broker that waits 100 ms for 10 s now keeps its keys. At 3 M/s, about 30 brokers per minute really fall behind in the model, so **the goal is out of reach there**.
With nine real brokers on an overloaded machine and random CPU limits, the earlier code handed off 180% of the ranges in 86 s. Without the limits, it had handed off none in 76 s.

## The changes

| Cause | Change | Gain by itself |
|---|---|---|
| Any 1.5 s at three times the median delay was a saturation. | `MoveCost`: the excess delay must add up to 0.3 s², or to 1 s² for each peer that was slow lately, and at most to 2 s². A large cluster assumes one such peer. | Reliefs fell from 5.7 to 0.5% per minute. |
| Half a second of slow writes evicted a broker. | The same cost, times the three streams that move. Waits for a core no longer count as a write delay. | 85% to about 2% |
| One saturated leader among 90 blocked every move that was not urgent. | The other leaders' keys move without it. | Idle brokers get keys again, and a surge spreads. |
| A CPU recovered only at a utilization clearly below the median's, which on real hosts hardly depends on the load. | Brokers report their busy time. One that is no busier than the median gets its keys back in one move. | It also fixed [a relapse](bugs/relapsing-broker-keeps-small-backlog.md). |
| One outlier made all leaders trim their shares, and a stale capacity took keys from a broker that kept up. | Each transfer must involve an outlier, and a broker whose records do not wait keeps its keys. | Such moves fell from 1.7 to 0.5% per minute. |
| At four runs per leader, a compaction moved 94% of the keys. | The lightest fragments join their neighbors. | No compaction in the model's runs |
| Slow commits counted only beside a busy loop, and a leader with a slow disk had a weight of 100%. | Both are relieved. The fleet's worst brokers were of that kind. | Commits of 300 ms are relieved within 5 s. |
| A broker at a quarter of its speed kept 4% of the keys. | Below 40% of the others' capacity, it keeps 4% of a share. | The p99 of `SlowBrokerTest` fell from 18 to 13 ms. |

| Wrong guess | What happened |
|---|---|
| The busy time can be extrapolated to a capacity. | A broker that mostly follows looks far faster than it is. It got its keys back, and the p99 rose to 47 ms. The comparison with the median must hold too. |
| The present write delay times its duration approximates the integral. | One spike at the end of a long episode evicted the broker. `SlowDiskMeter` adds up the samples. |
| A shorter hold while others are saturated helps at 3 M/s. | It changed nothing, and was dropped. |

## A surge of splits

A topic of one range rose to 1.5 M records/s within 30 s. The earlier planner reached 88 leaders after 70 s, and the busiest still had 2.9 shares. Now all 90 lead after 20 s, and the busiest has 1.4 shares after 25 s.
Each key moves 1.7 to 2.1 times, where once is the limit. Before, it was 1.4 times, without reaching a balance. Only a forecast of the final load would save the second move.

## The controllers that stay

| Class | Why the planner does not replace it |
|---|---|
| `LinkMonitor` | It decides no move. It is the only measurement that tells a broker's own link from a client's or a follower's, and the planner's bottleneck `LINK` comes from it. The health and the impairment checks read it too. |
| `SlowStart` | It paces moves that the planner has decided, because [a cold broker stalls](surge-latency.md) under its whole share. The planner sees neither compiled code nor connections. |
| `RangeTransfer` | It is the form in which the planner's moves and the merges wait in `HandoffScheduler`, and has no policy. |
| `DeferredLoadReports` | It keeps the reading of reports [out of a failover](promised-end.md). That cost is in the shard, before the planner sees anything. |

## On the fleet

One run of 3a771ece on 90 brokers had 108 handoffs in its first 63 s, up to 1.5 M records/s. At 3 M/s, reliefs moved 14% of the keys in 33 s, and two receivers saturated: they got up to 1.7 shares as members of a slow broker's set.
Their loops had spare time, but deliveries took the rest of their machines. A member now takes an extra share only at a utilization of at most 50%, and only in a relief. That has not run on real machines.

These faults remain:

- A slow broker with a weight near 0 still led 8,000 records/s for 50 s. A hot key is the suspect, because a relief leaves a broker its last few keys unless they are half of a share.
- After an overload in `bin/simulate-scale`, the returning peak has a p99 of 441 and 253 ms, where the first planner had 200 and 112. Keeping the estimates through the dip in between did not help. The rest of that run is as before.
- If both followers' links are slow, the healthy leader reports its own link, and gives its keys to one of them.

## The cliffs on one machine

Commit bd50d759 ran shortened scenarios of `scenarios/cliffs` on 32 cores, three or four at a time on separate cores and **one shared disk**. Each is **one run**, without a baseline. No finished run had a violation.
In the runs marked with a star, the host also withheld 21 s of CPU time.

| Scenario | Result | Goal |
|---|---|---|
| `half-cpu.json` at 200,000 records/s | The worst p99 of a second was 179 ms. There were 1,708 handoffs, and 500 ranges were recovered without a kill. | Met, but the recovery is unexplained |
| At 350,000 | One second had 262 ms, without any handoff. | Met, without the estimator |
| At 450,000* | The p99 was 5 s before the limit began, and under 250 ms only 19 s after it. | No valid test |
| One broker at a quarter, at 300,000 | The p99 rose to 3.1 s, and was 18 ms again after 9 s. | **Missed:** 5 s |
| `step.json`* | The p99 was under 100 ms again after 6 s, with 273 handoffs and 4 recovered ranges. | Barely met; it was 3 to 4 s |
| `large-records.json` | The p99 stayed at 1.2 to 2.5 s in most seconds from 17 to 31. | **Missed**, and it had been met. The cause is unknown. |
| `many-topics-burst.json` | 500 topics carried 60,000 to 76,000 records/s of the burst after its first second, and one topic 75,000. | Met, but hardly any backlog arose |
| `kill-all.json`* | It was stopped at 59 s, while it carried 320,000 to 380,000 records/s with a p99 of 35 s. A ramp on the same brokers carried 0.8 to 1.1 M/s, with a growing backlog. | **Missed:** about 40%, not 90% |

The case of added brokers under large records passed on a busy machine, a few commits earlier. The three added brokers led 38% of the records.
