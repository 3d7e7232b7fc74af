# The cost of a block and of a producer row

[journal/runs/one-machine.md](runs/one-machine.md) has the final figures. Unless stated, a figure here is one profile on a busy
machine, in thousandths of a core over three brokers.

## Producer rows

**Roofline.** A lookup needs two cache misses, for its bucket and its row. It took about ten, because each column access went
through a list, a chunk object and a small array. Rows are now dense in arrays of 1,024, and spans merge into the row's bitmap in place.

With 100,000 producers at 50,000 records/s, applying blocks fell from 134 to 90, and the leader's append from 109 to 78. On 90 brokers,
the data thread fell from 34% to about 30% of a core, in a build that also paced deliveries differently. Checkpoints still take 4% of that
thread, in bursts. Spreading them was not tried.

## 300 topics

**Roofline.** There are 118,000 blocks/s. A ratio of 1.5 allows 10 µs per block on its three replicas, and they take about 27.

Commit c6cd827b passes a loop pass's records to the log under one lock, delivers committed blocks from the heap, and drops pending
sequences by generation. Its parts were not measured alone.

| Code | Paired with | Broker cores | p50, ms | p99, ms |
|---|---|---|---|---|
| Its parent | 300 topics on 02c387f | 6.18, 5.78, 5.76 | 5.6, 5.6, 4.7 | 15.7, 14.5, 12.9 |
| 33a35803, which includes it | One topic | 5.77, 5.89, 5.62 | 5.3, 4.7, 5.0 | 23.8, 23.0, 30.8 |

**These runs show no gain.** The p99 is worse, either from the code or from the other run on the same disk. Pairing unlike runs was a mistake.

| Also tried | Result |
|---|---|
| 128 sessions per consumer connection instead of 16 | 4.99 cores against 2.79 for one topic, in one paired run on an idle machine. It was not adopted, because its effect on fan-out was not measured. It is the first thing to measure again. |
| The serial collector with huge pages | 3.70 cores against 3.74. The guess that ZGC's barriers dominate was wrong. |

Replication and commits per replica set were not built. A stream still has its own blocks, index, acknowledgements and file.

## 500,000 producer IDs

The generator now links the failover code before the run, and a restart event ends when the broker serves. The second change moves
the broker's return out of the undisturbed p99, so earlier figures are not comparable. One run with the new rows had 17.4 ms outside
the faults and 434 ms at the kill. Socket writes were 1,415 of the data threads' 2,380. Moving them to another thread was not tried.

## Latency and one core

In `latency.json`, the data threads spend 900 of 1,550 in the kernel, and the commit threads 570 of 810. The target is 2,050 for
all threads. No system call per block was removed. Each commit also reads its log file's link count, for 66.

In the final paired runs, 9d6dcd7 had a p50 of 1.9, 1.8 and 1.9 ms and a p99 of 7.7, 17.7 and 8.0 ms, on 3.3 to 3.4 cores. Kafka beside it had
54.8, 37.4 and 10.4 ms on 6.2 to 6.6 cores, but its generator ran late in the first two. Kafka hardly used the disk, so neither compares with the other pairs.

With one core per broker at 1.8 M records/s, a block interval of 4 ms instead of 0.5 ms left the cores saturated (2.97 against 2.96).
The interval is therefore not the limit at that rate. No method reaches 8% of that profile.
