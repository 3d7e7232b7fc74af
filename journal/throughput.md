# What limited throughput and replay

Figures are single runs on an idle 32-core virtual machine, with 3 brokers of 4 pinned cores, unless
stated. Temporary histograms timed each stage, and `/proc` gave each thread's CPU time.

## Problem

The search for the highest rate ended at 1.21 M records/s, and shorter schedules at 1.35, 1.39 and 1.45 M.
What these runs shared was not a rate but a byte count. Each ended near its **first stream roll**, after
about 14 M records. The disk had been suspected, and was ruled out because a C program wrote 3.3 GB/s to it.
That was half wrong; see "The disk after all".

## Sequences scattered over the streams

After the roll, the data threads' user time rose from 1.5 to 2.5 cores while the rate fell, and the
latency never recovered. A producer numbered its records in send order, so each stream received a random
third of the numbers: two spans for three records. A summary starts with the acknowledged prefix, so each
merge copied all of the producer's spans, and their count follows the records in flight. A stall made
every block more expensive, which lengthened the stall.

In a simulated cluster at 1.5 M records/s, on a busy machine:

| | CPU per record with a 3, 20 and 50 ms fsync, ns | `SpanSet` among the 32 hottest frames |
|---|---|---|
| Before | 1,257, 2,188, 2,732 | 11% of all samples |
| After | 1,329, 1,165, 2,005 | None |

The client now sorts each flush interval's records by producer and key hash before it assigns automatic
sequences, so a stream receives one span per producer. Explicit sequences stay scattered; for them, a
merge now starts at the summary's second span. The simulated figures include both changes and the
simulator's own cost.

| Change by itself, at 500,000 records/s | User time of the three data threads, cores |
|---|---|
| Grouping by producer only (the first attempt) | 0.90 to 0.85 |
| Sorting by producer and hash | 0.85 to 0.75, in a build with the shorter merge and range search |

On real brokers at 1.4 M records/s, user time fell from 1.5 to between 1.3 and 1.4 cores, with 6 clients instead
of 4. The next run recovered from its roll, to 1.64 M records/s at a p99 of 15 ms.

## Rolls

The roll itself still gave two seconds with a p99 above 200 ms. A roll is a handoff: its leader held up
to 28,000 records, about 55 ms of them, for several commits of 7 ms each. A data thread that is 80% busy
needs four times as long to work that off, and the three streams roll one after another.

At that rate a stream reaches 1 GiB every 10 s. A stream in its first minute may now grow to 16 GiB.
**This makes rolls rarer and no shorter**, and a run of under a minute now has none. The price is a
larger unit of repair and retention for streams above 18 MB/s. A roll onto the same replicas without a
pause, as in a split, would remove the cause; it was not built.

## The disk after all

With these changes three runs reached 1.74, 1.54 and 1.80 M records/s, and then fell to 0.6 to 0.8 M without
any roll. The C program had never written for more than 1.5 s. In 16 s it showed that the disk drops to
570 MB/s after about 13 GB ([roofline.md](roofline.md)), which is 0.8 M records/s. The search now measures
how far the rate has risen when that burst is used up.

The first roll came at 10 GB of blocks, plus those written twice, so the earlier runs had both causes close
together. The run that showed the CPU collapse had no commit above 17 ms, and the next one, after its roll,
had commits of 290 ms. What rarer rolls gain by themselves was not measured.

## Replay

A subscription had one 256 KiB read in flight, each with an index search and two wake-ups. Three
consumers replayed 2.2 GB beside 50,000 records/s, once per row in one run:

| Variant | Delivered MB/s | Live p99 during the replay, ms |
|---|---|---|
| 256 KiB reads | 667 | 7.6 |
| Reads of up to 1 MiB, as 256 KiB device requests | 836 | 7.7 |
| **The same, and the next read starts before the frame is sent** | 884 (the JVM's first replay), 960, 816 (profiled) | 8.9, 7.6, 7.0 |
| The same as 1 MiB device requests | 1,131 | 9.1 |

The live p99 before the first replay was 6.7 ms. The last row was declined for its latency. All rows
allocate a frame once instead of growing it by doubling. Together with the larger reads that took the
delivery threads from 1.13 to 0.81 cores, in two earlier runs that both delivered 770 MB/s.

No thread is more than a quarter busy. A subscription is a serial chain of device reads, a copy and a
checksum, so the rest of the distance needs several reads in flight per subscription, located through the
index, and reads shared between the slices of one stream. Neither was built. [replay.md](replay.md) continues from here.
