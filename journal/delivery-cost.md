# What a delivery costs in the fleet

## Problem

On [90 brokers](fleet-0.5.md), the delivery loops took 0.4 cores at a tenth of the load and 1.2 at the peak, and a few generators lagged for minutes.

`cpu/fleet-deliveries.json` gives one broker the same work: three streams of 100,000 JSON records/s in all, 197 distinct filters, three full readers and TLS. That is 655,000 deliveries/s. It ran on a virtual machine with 32 cores,
with pre-touched heaps of 2 GiB. A patch fixed the flush policy's queueing delay at 4.5 ms, which gives the fleet's pauses. Cores are the threads' CPU time over 13 s. **Each figure is one run**, and three or four ran side by side on separate cores.

## Result

| | Peak: before | After | A tenth: before | After |
|---|---|---|---|---|
| Cores of the delivery loops | 1.42 | **0.88** | 0.45 | 0.46 |
| Of which zstd, by samples | 0.75 | 0.32 | | 0.08 |
| Of which writes with TLS | 0.22 | 0.23 | | 0.26 |
| Segments/s that the broker sends | 7,700 | 7,500 | 8,900 | 9,000 |
| MB/s that it sends | 45 | 51 | 7.7 | 7.6 |
| p50; p99 in ms | 42; 79 | **25; 58** | 27; 49 | **19**; 46 |
| Cores of the clients' I/O threads, with the producers' | 1.23 | 1.09 | 0.75 | 0.72 |
| Cores of the generator's consumer threads | 0.33 | 0.28 | 0.15 | 0.15 |

The first four changes below were timed only together. The profiles attribute 0.43 of the saved 0.54 cores to the first two.

| Change | Why |
|---|---|
| Readers of whole streams get the stored pages (`PagedDelivery`). | Each loop compressed every record again. Zstd decodes consecutive frames as one, so the protocol is unchanged. From 16 live readers per loop, the records are still compressed again, for fewer bytes. |
| Filtered frames use level -1. | Few sessions share one. It costs a third more bytes for them. |
| A filter's records are copied once, into zstd's input (`SelectedRecords`), and a chunk remembers which intervals cover it. | Each delivery had its own buffer, two maps and a search per interval. |
| Sessions with and without a filter are flushed apart (`FlushGroup`). | Half of the deliveries go to three sockets, which waited for the pause of 197. This lowers the median, and hardly the p99. |
| Each thread reuses its zstd context, with a smaller hash table for level -1. A flush's short last chunk joins the one before. | The contexts rotated among the cores. |

A second set of four runs at the peak shared one machine. All had the joined chunks.

| Variant | Cores of the delivery loops | MB/s | p50; p99 in ms | Cores of the clients' I/O threads |
|---|---|---|---|---|
| One pool of zstd contexts, with default tables | 1.02 | 51 | 29; 68 | 1.20 |
| **A pool per thread, and the smaller table** | 0.94 | 51 | 27; 62 | 1.19 |
| Level -3 | 0.91 | 55 | 27; 64 | 1.22 |
| Two delivery loops, and `ioThreads` of 3 | 0.77 | 51 | 32; 82 | 0.74 |

The contexts per thread were later replaced by one stack, because the `protocol` module may not use threads. That was not timed.

The sets cannot be compared with each other. Their ratios multiply to 0.57, so **the goal of half is missed**.

## Full fan-out

Sixty services read all of 50,000 JSON records/s from one broker, which is the rate per replica set of `literal-fan-out.json` at its end. Bytes are what the broker's sockets sent, with TLS and its replication.

| | Bytes per delivery | Cores of the delivery loops | Cores of the clients' I/O threads |
|---|---|---|---|
| **Compressed again**, as from 16 readers per loop | 48 | 0.43 | 1.55 |
| Stored pages | 51 | 0.36 | 1.77 |

The goal is 55 B. Lower rates have smaller frames and so more bytes, which was not measured.

Two scenarios with incompressible records ran alternately with 0.4.0, twice each. `fanout.json` had a time scale of 0.4, and `catch-up.json` lasted 45 s.

| | 0.4.0 | 060bad0a |
|---|---|---|
| `fanout.json`: broker CPU seconds | 108, 89 | **127, 117** |
| Its p50; p99 in ms | 15; 30 and 16; 28 | 15; 37 and 13; 28 |
| `catch-up.json`: seconds to catch up | 13, 11 | 9, 10 |

**The fan-out costs 18 to 33% more CPU time than in 0.4.0, and the cause is unknown.** No profile was taken. Brokers of four cores now have an I/O loop, so `io-threads=0` and `topics[0].compression=false` are the first things to compare.

## What was not built

One thread compressed generated parcel events on a busy machine. Cells are bytes; ns to compress; ns to decompress, per record.

| Records per frame | Level 1 | Level -1 | Level -3 | LZ4 | Level -1 with a dictionary |
|---|---|---|---|---|---|
| 4 | 109; 1,760; 841 | 127; 838; 327 | 139; 634; 230 | 141; 548; 155 | 92; 1,003; 228 |
| 40 | 61; 763; 243 | 81; 506; 184 | 90; 341; 142 | 98; 329; 82 | 77; 798; 225 |

- **A dictionary** saves bytes but no time, and would show a filtered token parts of other records.
- **One loop** instead of three took 0.68 cores, but its flush is so long that the p99 doubled to 117 ms.
- **Chunks shared between loops** could save at most 0.06 cores now, since the header index takes 6% and building chunks less.
- **Credits and empty frames** were no lead. The broker received 1,400 segments/s in all, and a filter without a match already sends at most one frame per tick.

## Why some generators lagged for minutes

On a generator whose host withheld 4 of 8 cores, the 47 I/O threads kept ten threads runnable. Each of the two consumer threads then got only its fair share, about 0.3 cores, and each worker was bound to one of them.
In a profile of another generator, 54% of those threads was the checker, which followed five pointers per record through the state of 540,000 lanes. The client's second test of the filter was 7%.

The checker now keeps each lane's current word in one flat array, any thread serves any worker, and the fleet has four of them. A group's worker keeps 16 bytes per uncommitted record instead of the record.
`ioThreads` lets a generator's clients share their threads. This cause was inferred from the threads' run and wait times, and not reproduced on one machine.

## What stands in the way

On the 90 brokers at 3 M records/s, the median broker's loops then took 0.96 cores, and the slowest tenth of the brokers still ran out of CPU time.
In one broker's profile, zstd was about 35%, the copy of matching records out of cold chunks 12%, writes 12%, matching 11% and building chunks 10%. LZ4 for filtered frames is the largest untried step. It would take about 0.15 cores less, for a fifth more of their bytes.

1. **Writes.** 197 sessions every 25 to 30 ms are 7,000 to 8,000 writes/s at any load, at 30 µs each. A filtered record's wait at a light load can only fall with more writes, or through a [relay](delivery-relay.md).
2. **The client's cost per frame** is a wake-up, a read and TLS. Its own code for a delivery frame is 6% of an I/O thread in the fleet. Halving the cost needs fewer frames.
3. **A filtered consumer that is far behind costs its broker more,** not less. Outside the chunk cache, the broker decompresses and tests 60 records for each one that it sends.
4. **Page faults.** Without `-XX:+AlwaysPreTouch`, clearing fresh heap and direct memory was 17% of the loops at the peak. In that one run consumers lagged by 5 s, and at a tenth of the load the loops took 1.04 cores. Those runs had a busier host.
