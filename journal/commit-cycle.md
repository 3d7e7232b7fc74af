# One commit cycle per broker

## The problem

At 600,000 records/s of 48 B, three brokers of one core took 2.5 cores, and at 1.5 M records/s only 2.7. A profile put 73% of that time into packets, wake-ups, fsyncs
and the code around them, and 15% into records. Each broker cut 1,600 blocks/s, and synced them apart from the blocks that it followed.

**Roofline.** One cycle needs a write to each peer and client, one log commit and five wake-ups. With a cycle of 4 ms, that and the work per record add up to 390 ns per record
over three replicas at 600,000 records/s, and to 220 ns at 1.5 M. A prototype without recovery, admission or a control plane took 700 and 365 ns.

## Who may wait

A longer cycle lowers the rate of a producer that waits for its acknowledgements. These rules were considered, and only the last was built.

| Rule | Why not |
|---|---|
| The broker lengthens its cycle above some rate | A closed loop of 64 threads exceeds any useful threshold. |
| The broker cuts at once if nothing arrived during a commit | That is normal once the clients batch, so both intervals would shrink again. |
| The client flushes when nothing is in flight, as in Nagle's algorithm | A sliding window always has something in flight. |
| The client looks for pauses between its sends | Threads with random think times show none, and bursts of an open loop show many. |
| **The client compares its send rate with and without lingering, and marks its requests** | It measures the harm itself. A closed loop loses about 1% in trials, and at most 5% can go unnoticed. |

At first, one successful comparison held for 10 s. On a noisy machine, a window of 1,024 sends then reached 58,000 and 95,000 records/s, against 83,000 and 130,000 with 0.2.0.
The probable cause was that a reference rate which was too low by chance kept the client lingering. Trials now start at 320 ms, and double with each success.
They end at multiples of their length in Unix time. Each client stops lingering for 1% of the time, so with unaligned trials, 100 clients would have cancelled the saving for 63% of it. That figure is computed, not measured.

One unmarked request cuts the blocks of all streams by the [earlier rule](flush-policy.md), so a synchronous producer stays fast beside a heavy load, and cancels the saving meanwhile.
Clients below 10,000 records/s, released clients and forwarded channels never linger. A fleet of many slow, direct clients can set `alwaysLinger`.
A quarter of the seeds of the random simulation do so, because their clients never reach that rate.

The interval follows the data loop's share of the broker's cores, so a broker with spare CPU time keeps its latency.

## Alignment

Clients, cuts and syncs are aligned by the wall clock, which needs no message. The benchmarks below run on one machine, and so have perfect clocks. In the simulator, with clocks
that differ by up to 50 ms, each leader still cuts once per cycle, but a follower syncs once for each leader.

The first version cut an eighth of the interval after the clients' flush, and again half an interval later for late requests. The positions of the stored blocks showed that both cuts
were used about equally, because some of six clients always need more than 0.6 ms. There is now one cut, after a quarter of the interval.

Blocks of 5 ms exceed the threshold for [writing through](write-once.md), which took large groups as a sign of a busy disk. The log's idle time now counts in that decision.

## Measurements

Two sets of three runs each were made on idle 32-core AMD EPYC virtual machines, with one consumer service, no added fsync delay and no violation. Each run measured 6 s after
21 s of warm-up. Several loads ran at once, on separate cores and one disk. That was a mistake, because the disk sustains only about 570 MB/s, which 1.5 M records/s need alone.
[Performance](runs/one-machine.md#cpu-time-per-record) has the latencies.

| ns per record | 0.2.0 (`40ce475c`), set 1 | Two cuts per interval, set 1 | One cut (`47f06cc3`), set 2 | Kafka, set 1 | Of which C2 compiler | Target |
|---|---|---|---|---|---|---|
| 600,000/s | 4,689, 4,731, 4,622 | 3,289, 2,795, 2,907 | 3,004, 2,807, 2,762 | 4,657, 4,945, 4,979 | 2,132, 2,128, 2,114 | 1,200 |
| 1.5 M/s | 1,936, 1,899, 1,888 | 1,655, 1,388, 1,230 | 1,647 | 1,839, 1,950, 1,920 | 528, 798, 782 | 700 |
| 300 topics | 52,185, 52,579, 54,139 | 50,171, 38,010, 41,604 | 41,139, 33,319, 43,273 | | | Half |
| Named producers | | | 13,501, 9,934, 9,346 | | | 4,700 |

**Every target is missed.** The ratio to Kafka at 600,000/s is 0.57, but only because Kafka was still compiling. Without either compiler it is about 0.9.

- In set 2, two of three runs at 1.5 M/s fell behind, to 1.25 M/s and 0.09 M/s. They shared the disk with two other loads, and those of set 1 did not.
- `throughput-one-core.json --time-scale 0.4`, alone on the machine, ended at 0.93 M/s three times. Its p99 was 16 ms at 1.07 M/s, and then a stall of about 150 ms came at the same rate in each run.
  I suspected the threshold for writing through, but it was [the garbage collector](#what-limits-a-broker-of-one-core).

| Set 2 | 0.2.0 | `47f06cc3` |
|---|---|---|
| Closed loop on brokers of one core, 1 send in flight, records/s | 491, 673, 571 | 453, 503, 489 |
| 64 in flight | 14,668, 19,160, 19,451 | 13,450, 15,242, 17,300 |
| 1,024 in flight | 185,000, 293,000, 290,000 | 132,000, 196,000, 210,000 |
| `latency.json --time-scale 0.35`, p50 / p99 in ms | 3.2 / 10.8, 2.6 / 7.0, 2.7 / 8.0 | 4.3 / 131, 3.4 / 10.9, 3.2 / 11.3 |

These rows are worse, and are no fair comparison: the named producers ran beside them only for the new code, because that load failed to start for 0.2.0. One send in flight never lingers, and lost 14% too.
In the simulator, a window of 128 sends loses 5% in its first 3 s, while trials are most frequent (`CommitCycleTest#closedLoopKeepsItsRateOnBusyBrokers`).

## Each change by itself

Shares are from single profiles on an overloaded machine.

| Change | Gain |
|---|---|
| The cycle | Nearly all of the above. At 600,000/s, kernel time fell from 2,360 to 980 ns per record, and context switches from 36,000 to 19,000 per second. |
| One cut instead of two, with the committer woken outside the log's lock | None that the two sets can show, for 1.4 ms at the median. I had expected a quarter. |
| Three lookups per section instead of two per record, and a counting sort | Not measured alone. Routing and sorting took about 270 ns per record before, and 210 after. |
| No boxed keys in the stream table, and a cached interval in `LastRecordTracker` | With 300 topics, appends fell from 15.2% to 12.2% of the data thread. |
| Blocks in direct buffers | Not built. All copies together were 3% of the first profile, and every reader of a block uses its array. |

## A fair comparison with 0.2.0

The regressions above came from the unequal disk load. These runs alternated, and had no violation. `latency.json` ran alone on an idle 32-core machine, for 6 s after 18 s of warm-up.
`bench closed-loop` (208 B, 48 ranges, brokers of one core) had six reserved cores of a busy machine, and shared its disk.

| | 0.2.0 (`40ce475c`) | 0.3.0 |
|---|---|---|
| `latency.json`: broker CPU time, ns per record | 6,951, 6,951, 6,910 | 7,128, 6,899, 6,985 |
| p50 / p99, ms | 2.3 / 28.2, 2.4 / 5.5, 2.4 / 5.6 | 2.4 / 6.4, 2.3 / 5.6, 2.4 / 5.6 |
| Closed loop, 1,024 in flight, records/s | 146,000, 153,000, 203,000 | 156,000, 171,000, 201,000 |
| 64 in flight | 22,600, 18,400, 21,900 | 18,200, 22,300, 22,000 |
| 1 in flight | 826, 508, 907 | 748, 751, 563 |
| 1 in flight, both versions at the same time; medians of three periods | 783, 805, 887 | 864, 776, 930 |

## What limits a broker of one core

**Roofline.** A record of 48 B takes 62 B in a block. Three brokers on one disk of 570 to 700 MB/s therefore reach 1.5 to 1.9 M records/s while they write each block twice, and 3.1 to 3.8 M/s
if they write it once. Twice Kafka's rate is 3.0 to 3.6 M/s, so it needs the whole disk.

Six ramps were sampled each second, with the CPU time of each thread, page faults and written bytes. They showed three limits.

1. **Young collections.** Below 1.7 M records/s, nearly every second with a p99 of 40 to 100 ms had a young collection, and most others had about 14 ms. The default soft heap limit lasts 2 s at that rate, so
   consecutive windows exceeded the scenario's 50 ms. ZGC's worker takes only 10 ms. By the profile, the data and control loops each spend about as long again in the entry barriers of their compiled methods, while the compiler
   takes its share of the core. With `-Xms4g -XX:+AlwaysPreTouch`, which Kafka's brokers always had, the worst second up to 1.68 M/s had a p99 of 30 ms in one run. The one-core scenarios now set that.
   The default stays, because every idle broker would take 4 GiB, and pre-touching delays a restart.
2. **The chunk cache.** Near 1.9 M/s, a flush exceeded one chunk, and live consumers were served as lagging ones. The growing cache then caused 90% of up to 60,000 page faults per second.
   A flush can now have several chunks.
3. **The change to writing through.** Near 1.7 M/s, two copies saturate the disk. Each group then opens, writes and syncs up to four files instead of one, and the brokers go from 1.5 to about 2.3 cores.
   The change follows a stall of the disk, so it begins with a backlog and with code that is not compiled. Single seconds reached 3.0 M/s, but no ramp recovered its latency. **This is not fixed.**

| Also tried | Result |
|---|---|
| G1 with huge pages and a young generation of 48 MiB | 13,500 ns per named record, against 14,500. One run each on a busy machine, as in the next two rows. The heap budgets depend on ZGC. |
| ZGC with `UseTransparentHugePages`, which does not reach its heap on this kernel | 14,700 |
| The JVM's default inlining limits | 20,200, of which the compiler took 7,600 instead of 2,600 |
| Error messages outside `WireReader`'s methods, and a path for varints of one byte | 22.5 ns per parsed record in a loop, against 22.0. Dropped. Building a block takes another 22 ns with warm caches. |
| `alwaysLinger` at 600,000/s, beside a default run | The data loop took 1,130, 1,120 and 1,225 ns per record, against 1,319, 1,160 and 1,215. I had expected the trials to cost far more. |
| Checking a section's new records once | Kept. The checks were 3 to 4% of the brokers' profile. The gain is below the noise of the runs, and producers with one record per request have none. |

### Beside Kafka

`cpu/small-records.json` (600,000 records/s of 48 B, 48 ranges, one service) ran at `143e0f84` beside Kafka without fsync and with `linger.ms=5`. Each had nine reserved cores of a busy machine, and heaps of 4 GiB.
There were only two runs, of 6 s after 38 s of warm-up, with no violation. The second is unreliable: by my mistake, another benchmark shared its cores and its disk, and Rangelog wrote through.

| | Rangelog | Kafka |
|---|---|---|
| ns per record | 2,185, 2,364 | 4,064, 4,336 |
| Without the compilers | 1,887, 1,854 | 2,753, 2,450 |
| p50 / p99, ms | 7.2 / 17, 42 / 404 | 7.4 / 42, 7.0 / 39 |

The first run has 0.54 of Kafka's CPU time, or 0.69 without the compilers. The target of 1,200 ns is still missed. The longer warm-up and the larger heap may explain the whole difference to the earlier 2,810 ns.

## What remains

- The other three loads of `scenarios/cpu/` and the whole of `throughput-one-core.json` have not run since these changes.
- Writing through could begin before the disk stalls, keep its files open, and use a longer cycle.
- With 300 topics, a block still holds one or two records, and the profile is flat: cache misses on each stream's objects. Only blocks shared between topics remove those.
- The leader's lookup of a named producer is 12% of the data thread. The lookups of one request could overlap.
- The compiler, the control loop and the monitors take about 600 ns per record at 600,000/s, which is half of the target. Each packet also still wakes the data loop.
