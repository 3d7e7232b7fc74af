# Where a failover's time goes

## Problem

On 90 brokers of 2 cores at 1.5 M records/s (`d3357f26`, one run each), a rack cut delayed records by 5.5 s: 1.7 s for the election, 0.8 to 2.0 s for each of 30 recoveries, and up to 1.7 s after them.
A power loss of 15 s delayed them by 34 s. The targets are 2 s, and the outage plus 5 s.

## The protocol's timeouts are not the cause

| `bin/simulate-scale`, in virtual time; one seed each | Longest delay |
|---|---|
| `rack-loss --cores 2`: 90 brokers and one client | 0.96 s |
| `rack-loss --brokers 45 --clients 60 --ranges 3000 --split-rate 5000 --rate-divisor 300` | 1.11 s |
| `power-loss --cores 2 --rate-divisor 50` | The outage plus 0.5 s |

**Wrong guess:** that some of many clients would try several dead forwarders or control brokers in turn. Sixty clients added only 0.15 s. No timeout was changed.

## Work that competes with a failover

| Cause | Evidence | Change | Its gain alone |
|---|---|---|---|
| Every loaded broker broadcast its state every second ([find](saturated-leaders.md)). | The simulator's control bytes | The rate is routine gossip again. | 60 to 15 kB/s of control traffic per broker, on 90 |
| Each forced request walks and sorts all ranges, in the task that applies a recovery. The scenario sends five per second. | A profile of a new coordinator with 30,000 ranges and one request per second: 32 of its 206 samples around the cut | Topics from 4,096 ranges plan nothing during a failover, nor for 750 ms after it or after an election. Load reports wait as long. | Not timed alone |
| The backlog counted as load. | After the simulated power loss, 30,500 ranges became 75,000. | For 15 s after a recovery, a topic with 16 ranges per broker is not split. | With 18 brokers, 6,100 ranges became 6,400. |

The splits cost the simulated records nothing, because the simulator does not model cold code. Real brokers appended 800 split markers at a time while they caught up.

The 35,000 range handoffs after a cut are about 120 stream switches, [which pause nothing](rack-cut-handoffs.md). The simulator's longest delay during them was 20 ms, so they were left alone.

## Real processes on one machine

The load was `peak-rack-repair.json` with 30,000 ranges, one forced request per second and two services per broker, on 32 EPYC cores with 2 ms added to each fsync. The coordinator's rack was paused for 24 s, and repair began after 13 s.
All brokers were later killed for 2 s. Each cell is the longest delay of one run. The later commit has only the first of the changes above.

| Brokers; records/s | Commit | Rack cut | Repair | Kill of all brokers |
|---|---|---|---|---|
| 12 of 2 cores; 200,000 | `d3357f26` | 1.26 s | 0.06 s | 13.3 s |
| | `842b3600` | 1.11 s | 0.06 s | 12.1 s |
| 24 of 1 core; 150,000 | `d3357f26` | 1.43 s | 0.22 s | 19.1 s |
| | `842b3600` | 1.46 s | 0.11 s | 20.3 s |

**One machine reproduces neither the 5.5 s nor the repair's 5.8 s,** so the causes above are likely, and not proven.

**The restart misses its target.** With 2 cores, the brokers served 5.6 to 6.4 s after the end of the outage. Elections and recoveries took another 0.3 s, and the oldest record arrived 3.4 s later.
The [warm-up](jvm.md) takes 2.7 s of the start, and a broker loads over 9,000 classes.

| Option, on 2 cores | Result | Kept |
|---|---|---|
| The command line builds only the invoked subcommand | Without warm-up, a broker serves after 2.5, 2.1, 2.1 and 1.9 s, against 2.9, 2.6, 2.3 and 2.0 s. | Yes |
| The JDK's ahead-of-time cache | 5.9 and 6.1 s, against 7.0 and 5.9 s; without warm-up, 2.4 and 3.0 s, against 3.0 and 3.5 s | No: it needs a training run and 53 MB per build. |
| A dynamic class-data archive | 6.2 and 5.8 s; without warm-up, 3.4 and 2.0 s | No |
| No warm-up, after a kill of all four brokers for 12 s at 66,000 records/s | The longest delay was 20.2 s (one run), against 20.3 and 22.1 s. | No: the gain is within the noise. |

## On 90 machines

Each cell is one run, at 1.5 M records/s on brokers of 2 cores. The two commits ran on different machines, and the later ones were less noisy: the packet model's p99 fell by about 40%.

| Longest delay | `884e00cf` | `171360dd` | Target |
|---|---|---|---|
| Rack cut | 12.1 s | 4.4 s | 2 s |
| Repair | 29.5 s | 1.1 s | 1 s |
| Power loss of 15 s | Not run | 66.6 s; `d3357f26` had 34 s on other machines | 20 s |

**The repair's delay was not the repair's.** At `884e00cf`, an [overloaded leader](saturated-leaders.md#the-regression-on-90-unequal-machines) had been falling behind since before it. Also, Raft members are replaced
60 s after a failure, just when repair starts. The new member became the preferred leader, stalled, was failed over within a second, and received the leadership twice more.
A leadership now moves for balance only to a broker with a utilization of at most 40%. Since the later run, it must also leave such a broker, or a slow one.

**The cut, at `171360dd`.** The new coordinator led after about 1.0 s, with no timeout extension. Its 32 recoveries took 0.33 to 1.2 s. The median one sent its fences after 170 ms, proposed after 330 ms, and ended after 600 ms.
Only one successor waited over 200 ms for producer state. Most keys thus flowed after 1.8 s, and the rest of the delay is probably the backlog on saturated survivors.
The coordinator's control thread got 0.3 cores, and the compilers 0.4.
The last recovery ended 2.5 s after the cut, and that successor had its producer state after 3.0 s. Its broker lowered its weight 3.6 s later, at a utilization of 94%. The logs do not name the keys with the longest delay.

**The power loss.** Brokers listened 7 to 15 s after their start, with a pre-touched heap. The topic's shard then had five leaders in 8 s: each began 91 recoveries, went silent for 0.7 to 3 s, and was deposed.
The first one, now warm, finished them in 1.3 s when it led again. Members that elect their first leader after a restart therefore wait 3 s longer for it, during 10 s (`RestartGracePeriod`). A closed connection still
ends the wait. That is tested only in the simulator, and can gain at most those 8 s. The backlog then drained at 3 to 4 M records/s, and the oldest records of some keys arrived 28 s after the first.

**A wrong diagnosis by the product.** Nearly every broker logged one pause of about 500 ms. It was the delay monitor itself, which loaded the JSON writer for its first log line.

## The power loss at `d8dc21f8`

This is a reading of one run's logs, in which an outage of 15 s delayed records by 55.8 s. Nothing was reproduced or changed, and no test shows the uneven drain.

| Seconds after the restart | Event |
|---|---|
| 5.0 to 10.8, with a median of 6.2 | Brokers listen, with the default heap. |
| 9.7 | The topic's shard elects a leader, which stays through the recoveries. A majority of its members had served since 7.2 s; the logs do not explain the gap. |
| 12.1 to 12.5 | Nine tenths of the 92 recoveries end. |
| 13 | The first records arrive, with delays of up to 28 s. |
| Until 17 | Successors wait up to 4.4 s for their producer state. |
| 21 to 35 | The cluster acknowledges about 3.1 M records/s. The median delay falls from 27 to 8 s, but the maximum rises by 1 s per second. |
| 41 | The longest delay ends, 1 s after the load. |
| 45 | The first leader weights since the restart fall, on seven brokers within 1 s. |
| 52 to 64 | The last records arrive, at under 0.1 M records/s. |

**Half of the delay precedes the first record,** so the target of 20 s needs a faster start too. In send order, the longest delay would have been about 30 s, by calculation.
**The other half is the order of the drain.** Some records from the start of the outage waited until the load ended, so a longer load might have delayed them more.

| Guess | Evidence |
|---|---|
| Saturated brokers lower their weights, and the moves delay the drain. | Wrong: no weight changed between the restart and the longest delay. |
| The 49,386 range handoffs cause it. | Unlikely: 11,455 preceded the outage, and only 4,169 lay between it and the longest delay. |
| Consumers lag. | Wrong: acknowledgements had the same p99 of 39.3 s, and a maximum of 52.7 s. |
| Slow leaders keep their keys for too long. | Likely. The seven brokers were at 90 to 100% when the target, which follows the median, was 40 to 51%. `LeaderWeightController` collects no evidence while the median is saturated, and does not see the age of a backlog. |
| Some generators lack CPU time. | Possible too. The median one was busy for 3.1 of 4 cores during the drain, and the host withheld 1.4 to 1.6 cores from three. |

The logs cannot separate the last two: they have no backlog age per leader or client, and the brokers' CPU samples end at the power loss. The next step is to log the greatest request age at each leader's admission.
A regression is not established either, because 0.2.0's 34 s is one run on other machines.

## Not tried

- A forced request walks all ranges. At five per second and 30,000 ranges, that was 43% of a coordinator's control thread in a local profile. On 90 brokers, its timers were about 220 ms late.
- Electing the least busy voter, and holding a lookup until its stream's recovery has ended.
- Lowering a leader's weight by the age of its backlog, compared with its peers'.
