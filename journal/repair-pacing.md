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

## Taking the spare bandwidth

A wiped broker was refilled at 41 MB/s, so 5 TB would take 34 hours. With a limit of 2 GiB/s it reached only 97 MB/s, because each copy waited for an fsync after every 256 KiB.

- **The next request leaves when a response arrives.** A copy waits for its fsync only while the log has no headroom, or eight responses of its source are not durable.
- **The limit is 2 GiB/s, and the rate is absolute.** It starts at 4 MiB/s, and gains 4% per tick. The delay now includes that of commits, since an unlimited repair can fill a link. A broker whose records queue backs off whatever its delay is.
- **A response has 2 ms of the lower of both brokers' rates,** up to 1 MiB. Several outstanding requests per stream were not built: a request names a position that only the previous response gives.
- **Both survivors send,** and a shard runs eight copies per source and receiver instead of eight in all. A copy that grows keeps its slot.

`RepairPacingTest` has these cases in virtual time, with one seed each. They were measured before requests reserved their bytes in turn. The changes were not measured apart.

| Case | Before | After |
|---|---|---|
| Idle, a disk of 16.8 MB/s with syncs of 10 ms | 9.8 MB/s | 15.2 MB/s |
| Idle, a link of 8.4 MB/s | 8.1 MB/s | 8.3 MB/s |
| Mean delay on a shared disk, 3.8 ms without repair | 5.5 ms | 5.0 ms |
| Mean delay on shared links, 5.6 ms without repair | 7.6 ms | 8.0 ms, which is **worse** |

On real brokers beside 2,000 records/s (`scenarios/cliffs/repair.json`, one run on an overloaded machine), the rate rose from 7 to 110 MB/s within 15 s. It stays below the former 41 MB/s for its first 7 s.

Without live records, on an idle 32-core machine, 1.8 GB were copied within 5 s, and the two best seconds had 552 and 560 MB/s (`7cd5d4e8`, one run of three brokers on one disk). That disk wrote 2.2 GB/s in a short direct `dd`.
Reads and writes together thus took half of that rate, and the copy alone a quarter. 
Beside 50,000 records/s on three idle brokers of 4 cores, with 2 ms added to each fsync, the rate rose to 230 and 275 MB/s within 16 s (89b17fde, two runs). The p99 of a second was 7 to 9 ms before the wipe, and 8 to 15 ms in the copy's last 13 s, with a median of 10 to 11.
That is within 1.5 times, except for one second. In the copy's first three seconds, when the broker also rejoins its streams, the p99 reached 49 and 319 ms.

**What failed.** On a link of 1 MB/s, a response took longer than the 200 ms after which the next source is asked, and 24 MB were not copied within 90 s. A repair now waits 2 s for a response.
It then still took 42 s, probably because heartbeats queued behind the responses. Halving the size after each response that takes over 100 ms brought that to 34 s.

**What limits it.** A lost broker's streams all have the same two survivors, because of replica sets. The whole rack receives, but two disks bound the rate. A wiped broker therefore still gets its own streams back:
spreading them could at most double the rate, and would leave the disks uneven for the whole retention.
