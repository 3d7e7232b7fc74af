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
The probable cause was that a reference rate which was too low by chance kept the client lingering. Trials now start at 300 ms, and double with each success.

One unmarked request cuts the blocks of all streams by the [earlier rule](flush-policy.md), so a synchronous producer stays fast beside a heavy load, and cancels the saving meanwhile.
Clients below 10,000 records/s, released clients and forwarded channels never linger. A fleet of many slow clients therefore gains nothing from this.

The interval follows the data loop's share of the broker's cores, so a broker with spare CPU time keeps its latency.

## Alignment

Clients, cuts and syncs are aligned by the wall clock, which needs no message. The benchmarks below run on one machine, and so have perfect clocks. In the simulator, with clocks
that differ by up to 50 ms, each leader still cuts once per cycle, but a follower syncs once for each leader.

The first version cut an eighth of the interval after the clients' flush, and again half an interval later for late requests. The positions of the stored blocks showed that both cuts
were used about equally, because some of six clients always need more than 0.6 ms. There is now one cut, after a quarter of the interval.

Blocks of 5 ms exceed the threshold for [writing through](write-once.md), which took large groups as a sign of a busy disk. The log's idle time now counts in that decision.
