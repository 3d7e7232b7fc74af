# Range count, topic count and slow disks

All figures: one otherwise idle 32-core AMD EPYC virtual machine, 3 brokers of 4 pinned cores, 150,000
records/s of 216 B with Zipf keys, one service, and one run each at `--time-scale 0.5`.

## Ranges

**Roofline.** A record meets the range count in one binary search, of 4 steps at 16 ranges per leader
and 13 at 10,000: under 0.02 cores. Each active range also costs one entry per second in a load report.

| Ranges | Broker cores | p50 / p99, ms |
|---|---|---|
| 48 | 2.16 | 2.1 / 4.3 |
| 3,000 | 2.26 | 2.1 / 4.9 |
| 30,000 | 2.31 | 2.1 / 5.2 |

CPU grows by 7% and the p99 by 21%, against a target of 15% for both. Single runs cannot tell 0.9 ms
from noise. If it is real, the likely cause is the load report, which the data loop builds in one task.

The report built one object per range, and each split or merge rebuilt the lookup arrays from a tree of
10,000 counters. The counters are now flat arrays that a split shifts in place, and the report is three
packed lists. Afterwards, one run each on a busy machine gave 3.01 cores and a p99 of 13.3 ms at 30,000 ranges, and
2.96 cores and 11.9 ms at 48. That is 12% more, but within that machine's noise, and the old code was not run beside it.
On a quiet machine later, the old code gave 2.89 cores and 6.7 ms at 30,000 ranges.

## Topics

**Roofline.** A stream belongs to one topic. At 500 records/s per topic and a block every 1 ms, a block
holds 1.3 records instead of 48, so the brokers handle 118,000 blocks/s instead of 3,000. Socket writes
and fsyncs are shared, but headers, checksums, acknowledgements and delivery frames are not.

300 topics of 10 ranges took 6.08 cores, 2.7 times as much as one topic, or 33 µs per further block on
its three replicas. The p99 was 51 ms, 10 times as much, at a p50 of 4.7 ms. The target of 2x is missed.
The tail is in the acknowledgement (p99 49 ms) and was not traced; a checkpoint that syncs 300 stream
files per broker on the shared disk is the first suspect. A longer block interval would not close the
CPU gap: at 2 ms a block would hold 1.6 records. Only streams that several topics share would.

On a busy machine the per-second p99 was high throughout, not only at checkpoints, and the three data
loops each took 77 to 88% of a core. Queueing in those loops is thus the likelier cause. A flush
interval of 60 µs per waiting stream, up to 6 ms, was tried in two alternating pairs of runs there. It
lowered the CPU from 6.0 to 5.3 and 5.4 cores, but the p99 was 153 and 109 ms, against 76 and 94 ms
without it. It was dropped.

### Profile

The figures from here on come from the same machine while other tests held its load average at 20 to
130. They compare CPU time, and say little about latency. Samples are 4 ms each, over 20 s, on all three
brokers; one run per column.

| Thread | Before | Changes 1 to 3 | And 4, 5 and the block limit | The same with Parallel GC and huge pages |
|---|---|---|---|---|
| Data | 13,106 | 13,079 | 12,393 | 11,636 |
| Delivery | 6,293 | 6,015 | 5,903 | 5,453 |
| Flush | 3,261 | 1,948 | 1,654 | 1,811 |
| Commit | 2,299 | 2,709 | 2,472 | 2,461 |
| Broker cores | 6.25 | 6.10 | 5.76 | 5.69 |
| p50 / p99, ms | 24.6 / 133 | 16.8 / 76 | 13.2 / 66 | 11.6 / 99 |
| Load average | 26 | 121 | 117 | 128 |

48 ranges took 2.70 cores at a load average of 19.

**The data loop waits for memory.** A pointer chase on this machine took 180 to 660 ns per step with 4 KiB
pages, and 13 to 360 ns with huge pages, over 1 to 242 MB. A block touches about 40 objects on each
replica, and the objects of 300 streams do not stay in a 1 MiB cache. `perf` showed a flat profile, in
which no Java instruction reached 2%. Inlined frames misled twice: `getCounter` kept 570 samples after it
went from one call per block to one per frame, and `ListItr.next` kept its share after the map updates
before it were gone. A saturated loop also hides gains in CPU time, because it turns them into more passes.

| Change | Cost before it, in samples |
|---|---|
| 1. Views reach the delivery loops in one batch per pass, and a flush visits only changed streams | 2,100 in `publishView`, 760 of them wake-ups |
| 2. One acknowledgement frame and one commit frame per connection and pass; lookups that mix all bits of an ID | Not separable. The shard is in an ID's top byte, which `HashMap` ignores, so buckets had become trees. |
| 3. A flush waits for up to 256 KiB per stream, and writes from 32 KiB directly | 2,370 in buffered writes, then 750 |
| 4. A follower adds small blocks to the producer table 16 KiB at a time | 1,290, then 650 |
| 5. The durable end of a stream has its own cache lines | 1,700 in `getStream` on the data loop, then about 500 |
| 6. Coverage updates and producer state checkpoints are spread over passes | With change 4, each tick held the loop for 5 ms |
| 7. A checkpoint syncs two files at a time, unless it is 5 s old or the log is nearly full | See below |

Each consumer has its own connection, so 300 topics also cost a socket write for nearly every block: 0.6
cores. Sharing a client's connections between its consumers would remove most of that, and was not built.

### Result, and a limit on blocks

With all seven changes, 300 topics took 5.99 cores and 48 ranges 2.96 in the same five minutes, at load
averages of 101 and 56: 2.0 times, against 2.3 before. Their p99 were 50 and 12 ms. The 48-range figure rose
with the machine's load, so **these runs do not show that the CPU target is met, and the p99 target is
missed**. The data loops are still saturated: they spend 40% of their time in passes above 3 ms, and a record
needs four passes.

Checkpoints now last 1 to 3 s, in which the p99 was 44 to 64 ms, against 34 to 57 ms in the other
seconds. Earlier runs had a second above 100 ms about every 8 s, the checkpoints' period, but were not traced.
One commit of 228 ms, a second after a checkpoint, is unexplained.

A limit of 20,000 blocks/s per leader broker was also built: streams waited in turn, for at most 4 ms. It
took a broker from 26,000 to 15,000 blocks/s.
The CPU time was lower in all three pairs, by 2 to 5%, and the latency in the only quiet one. It was added
in `26e3a97` and reverted, because one quiet pair does not show a gain and it had no test. It is the first
thing to measure again for this target.

| Pair of runs | Cores without, with the limit | p50 / p99 without, ms | With |
|---|---|---|---|
| Changes 1 to 5 | 5.76, 5.67 | 17 / 65 | 21 / 68 |
| Changes 1 to 7 | 5.99, 5.88 | 19 / 50 | 23 / 132 |
| The same at a load average of 6 to 11 | 5.99, 5.69 | 11 / 30 | 6.4 / 20 |

Between the last two runs, 48 ranges took 2.97 cores, with a p50 of 3.0 ms and a disturbed p99 of 12.4 ms.

What remains is the cost of a visit to a stream. Removing it needs streams that several topics share, or
per-stream state in a few flat arrays.

## Slow disks

**Roofline.** Two committers overlap by half an fsync, so a record waits for 1 to 1.5 fsyncs, plus the
3.6 ms p99 of a fast disk.

| Fsync delay, ms | Roofline | Target | Acknowledgement p50 / p99 / maximum |
|---|---|---|---|
| 2 | 6.6 | 9 | 4.6 / 8.0 / 14 |
| 10 | 18.6 | 25 | 15.3 / 19.8 / 63 |
| 50 | 78.6 | 105 | 67.1 / 78.8 / 85 |

All three held the full rate and are within 1.4 ms of the roofline, so nothing was changed.

## Commit `4ba2e0a` against `e2cdc25`

`range-count.json --time-scale 0.5` ran alternately on a quiet 32-core machine.

| | Old: cores | New: cores | Old: p99, ms | New: p99, ms |
|---|---|---|---|---|
| 48 ranges | 2.38, 2.31, 2.33 | 2.34, 2.36, 2.31 | 4.8, 5.0, 5.1 | 4.0, 4.2, 4.1 |
| 300 topics | 6.72, 5.91, 5.95 | 5.79, 5.71, 5.54 | 45.3, 45.6, 36.1 | 9.3, 9.3, 8.7 |

With 300 topics, the median p99 fell by 79% and the CPU by only 4%. Both still miss the target of 2x.
