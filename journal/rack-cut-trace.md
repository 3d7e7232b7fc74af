# A rack cut, step by step

## Problem

On 90 brokers at 1.5 M records/s, a rack cut left the p99 at 6 s for more than 13 s, and no step had been traced ([run](fleet-0.5.md#other-runs)).
Brokers now log each step, and each second of a backlog. `bin/trace-failover` merges their logs and a benchmark's report.

## On 90 machines

This is one run of the fleet at 93c1365c, which did not log backlogs or replacements yet. Applying the cut took up to 1 s, and time 0 is its start. The topic's coordinator survived. The rack returned after 16 to 19 s.

| Seconds | Step |
|---|---|
| 0.64 | The first broker sees a peer down. The last such report follows at 3.1 s. |
| 0.75 to 0.97 | Two shards elect new leaders. |
| 0.78 to 0.97 | 35 recoveries start. |
| 0.83 to 1.16 | They end, after a median of 84 ms and at most 237 ms. |
| 1 to 3 | Three sampled generators have their longest delays of 2.6 to 2.9 s, against 0.7 to 1.0 s before the cut. A fourth has 3.7 s. |
| 2 to 18 | 4,250 of 8,192 ranges are handed off, mostly for temporary followers. Three times, the planner relieves saturated leaders. |
| 19 to 38 | The rack is back, and 5,500 further ranges move. Six reliefs wait 0.3 to 1.8 s for producer state from saturated sources. |
| 35 to 43 | The planner gives the rack its keys back. |

| The median generator, and the median broker | Before | 0 to 4 s | 4 to 10 s | 10 to 17 s | 18 to 24 s | 24 to 32 s | 34 to 44 s |
|---|---|---|---|---|---|---|---|
| p50; p99, in ms | 110; 257 | 165; 704 | 151; 523 | 156; 660 | 187; 903 | 158; 733 | 115; 361 |
| MB/s sent | 103 | 121 | 116 | 124 | 148 | 122 | 108 |

**The protocol is done after 1.2 s. The goals of 1.5 s and 250 ms are missed in what follows.** The p99 was at 250 ms before the cut already, because a few hosts withheld CPU time. The survivors on those hosts then got half as much work again.

### A later build, with the coordinator in the lost rack

One run at 1.5 M JSON events/s had the change [below](#followers-from-the-failing-rack), and all log lines. Before the cut, the p99 of all deliveries was 160 to 300 ms. Time 0 is the first detection, and the rack returned after about 20 s.

| Seconds | Step |
|---|---|
| 0.21 to 0.5 | Most shards have new leaders. The topic's shard changes its leader again at 2.3 s. |
| 0.28 | The recoveries start. The median one takes 584 ms on the new coordinator, and the longest 1.3 s. |
| 0.56 to 3.8 | The keys open, half of them by 1.07 s. The last follow a needless recovery of a silent survivor. |
| 1 to 5 | Requests or commits wait over 200 ms on 35 to 46 of the 60 survivors, and up to 2,400 subscriptions lag. Survivors report each other as down until 8.6 s. |
| 4.5 to 8.4 | Only 12 streams get temporary followers. |
| 9 | The planner's only relief moves 5.9% of the keys. Its handoffs open 5 to 9 s later, and wait up to 2.8 s for producer state. |
| 6 to 18 | 9 to 28 survivors keep a backlog. The longest wait of a request grows to 11.5 s. |
| 28 | The backlogs have ended, and the p99 is 360 ms. |

**Both goals are missed:** the longest delay was 19 s, and the p99 stayed at 5 to 9 s while the rack was down. No key waited for the protocol after 3.8 s. The slower survivors could not carry one and a half times their load, and their relief came late and small.
It is unknown whether the successors' earlier copies of producer state made that worse.

## On nine brokers

`scenarios/cliffs/rack-cut.json` ran on 32 idle EPYC cores, with brokers of 2 cores, TLS and 2 ms added to each fsync. A rack is paused, and time 0 is the first detection, about 0.5 s later.
In three runs at a5866ebd, the coordinators were elected by 0.22 s, the recoveries ended by 0.34 s, and all keys were open by 0.46 s. The p99 of acknowledgements was at most 1.07 s.

| Commit; records/s | Longest delivery delay | The p99 is under 400 ms from |
|---|---|---|
| a5866ebd; 75,000; two runs | 4.7 and 3.0 s | 7 and 5 s |
| a5866ebd; 120,000 | 7.3 s | Not within 24 s |
| a9330fa8, with cheaper deliveries; 75,000 | **1.5 s** | 2 s |
| a9330fa8; 120,000 | 12.3 s | Not within 15 s |
| The same, without the consumers' comparison of replicas and their change of sockets | 8.1 s | Not within 15 s |

**The delay is the consumers' catch-up, and depends on spare CPU time.** At 120,000 records/s, the busiest survivor used 1.9 of its 2 cores. Live subscriptions go first, so the p50 stayed near 100 ms while those that had moved fell further behind.
The last row is one run in an overload, and does not show that the comparison is to blame.

At 10 s, the planner also moved 35 to 52% of the keys to compact them, which delayed records by up to 2 s. It now waits for the rack's return.

## Followers from the failing rack

**Problem.** The gossip needs up to 3 s to find all brokers of a rack, and the recoveries end long before. For the sake of the rack spread, every successor took one of the few brokers there that still seemed alive.
Those streams thus had two copies, and were replaced again after 5 s.

**Change.** A recovery avoids its failed leader's rack if three machines there have failed within 5 s. If that guess is wrong, two copies share a rack for at most 30 s more.
A temporary follower is also chosen relative to its leader weight, which was not measured.

| `bin/simulate-scale rack-loss`, 90 brokers of 4 cores and 16,384 ranges; one seed each | Before, with 60 clients | After, with 20 |
|---|---|---|
| Ranges handed off while the rack is down | 16,425 | 11,694 |
| Most replicas on one broker after the recoveries; the mean is 6 | 14, on a lost one | 8 |
| Longest delay | 1.0 s | 0.83 s |

The delays are not comparable, because the clients differ. The successors now copy producer state during the backlog, at the usual limit of 10 MB/s.

## Not built

| Option | Why not |
|---|---|
| A replica continues a subscription on the successor stream, without the client's round trip | By reading, it saves 40 to 80 ms per handoff, of the 300 to 600 ms that the p99 rose. It is the next step once no broker is short of CPU time. |
| Replacing the followers of a lost rack only after 30 s | It would spare a short cut most of its handoffs, but leave two copies for six times as long, and only postpone the work in a real outage. |
| Serving the oldest subscription first | It would bound the longest delay, and raise that of all live consumers. |
