# Repair yields to records

## Problem

On 90 brokers of 2 cores at 1.5 M records/s (`d3357f26`, one run), two brokers saturated their CPU and disk about 20 s into the repair of a lost rack. Records waited up to 5.8 s.

## Causes, from reading

1. Only the receiver had a limit. It followed the data loop's utilization, but not the disk, and allowed a whole tick's bytes at once: 5 MiB every 100 ms.
2. The source had no limit, and served any number of receivers.
3. A finished copy was replayed into the producer table at the speed of the disk, on the data loop. The first large copies of that run would have finished after about 20 s.

## Design

`RepairBudget` has one rate per broker, which receiving, serving and replaying may each use. Requests are spaced evenly.
The rate starts at a 16th of the limit, and gains 2% of the limit per tick. It loses 30% per tick while the loop's queueing plus the log's write delay exceed 1.3 times their value without repair, plus 1 ms.
A broker without records uses the whole limit.

A source does not queue requests: after 200 ms, the receiver would ask the next source for the same blocks. Its response instead names a pause, which only repairs observe. A receiver of 0.2.0 ignores it.
Only the replay of a copy that was empty at its closure is paced, because keys may wait for the others.

Copied bytes no longer count as replicated load in the gossip, where they had made a receiver look like a busy follower.

## Measurements

`RepairPacingTest`, in virtual time: 13 MB are copied to a wiped broker whose disk writes 8 MiB/s, and which every commit needs.

| Rate | Mean time to an acknowledgement | p99 | Repair takes |
|---|---|---|---|
| No repair | 3.8 ms | 4.4 ms | |
| Evenly spaced, but following only the utilization | 15.5 ms | 19.6 ms | 2.5 s |
| **Following the delay** | 5.3 ms | 18.3 ms | 9.3 s |

## Cost, and what remains

Under load, repair can take up to 16 times as long as on an idle cluster, where it took up to 8 times. The p99 above **misses** the target of 1.5 times.
Each response is a single write, which took this slow disk about 8 ms at any rate. Smaller responses on slow disks were not tried. On 90 brokers, the p99 during repair was 224 ms, against 253 ms before the cut (`171360dd`, one run). The earlier stall may have had [another cause](failover-timelines.md#on-90-machines).
