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
The [warm-up](jvm.md) takes 2.7 s of the start, and a broker loads over 9,000 classes. Not tried: skipping the warm-up while no shard has a leader, and the JDK's ahead-of-time cache.

## Questions for 90 machines

```sh
bin/rangelog bench run scenarios/production/peak-rack-repair.json --bootstrap broker-1:7400 \
  --worker-index I --worker-count 60 --coordinator generator-0:7500   # cut the coordinator's rack at 90 s
bin/rangelog bench run scenarios/production/peak.json ...             # cut all power at 70 s, for 15 s
```

1. Does "Recovery of stream ... ended after" now stay below 300 ms? With `--set 'events=[]'`, is that also true of `d3357f26`? That would prove the forced requests to be the cause.
2. Does the election still take 1.7 s? It took 0.5 s in every run here. The suspect is the timeout extension of starved control loops, which the gossip no longer loads. If so, let a failed link to the leader and a follower's suspicion bypass it.
3. If recoveries stay slow, do the fence replies wait for a busy disk? Each needs an fsync behind the records' backlog.
4. Does [repair](repair-pacing.md) keep the p99 within 1.5 times, and how long does it take?
5. Does any healthy broker log a leader weight of 0 while it works off the cut's backlog ([rule](saturated-leaders.md))?
6. After the power loss, how much does `--warm-up 0s` gain, and does it cause needless recoveries?
