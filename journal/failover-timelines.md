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
