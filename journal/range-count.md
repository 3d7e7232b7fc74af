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

## Slow disks

**Roofline.** Two committers overlap by half an fsync, so a record waits for 1 to 1.5 fsyncs, plus the
3.6 ms p99 of a fast disk.

| Fsync delay, ms | Roofline | Target | Acknowledgement p50 / p99 / maximum |
|---|---|---|---|
| 2 | 6.6 | 9 | 4.6 / 8.0 / 14 |
| 10 | 18.6 | 25 | 15.3 / 19.8 / 63 |
| 50 | 78.6 | 105 | 67.1 / 78.8 / 85 |

All three held the full rate and are within 1.4 ms of the roofline, so nothing was changed.
