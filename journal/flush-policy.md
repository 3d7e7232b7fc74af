# When to cut a block and when to flush to consumers

All runs: one 32-core AMD EPYC virtual machine, one run per row, so small differences mean nothing.
"Surge" is `surge.json` shortened to 52 s (15,000 to 150,000 records/s in 33 s, 6 + 3 brokers of 2
pinned cores, 600 services). The host's other tenants took 2 to 114 s of CPU from a run, which is
given as *steal* where it was high.

## The problem

The first version cut a block in every loop pass, and paused 20 µs per written connection, at most
4 ms, between two delivery flushes. A 70 s surge then used 11.3 broker cores for 95,000 records/s,
with a p99 of 68 ms (steal 114 s). Three quarters of the delivery and data threads' time was in the
kernel. A profile put `send` at 42% of a delivery thread, and the data thread's time in `send` (18%),
event-fd wake-ups (11%), `epoll_pwait2` (8%) and `recv` (6%); no Java method reached 2%.

**Roofline.** A socket write that wakes its reader costs about 15 µs here, twice the 6.6 µs that was
measured without a sleeping reader. One block costs about 25 writes, reads and wake-ups on its three
replicas, about 0.4 ms of CPU whatever its size. The surge has about 990 consumer connections, so a
flush every 6 ms is 165,000 writes/s, or 2.5 cores. Only fewer blocks and fewer flushes help.

## Blocks

| Policy | Load | Broker cores | Deliver p50 / p99 |
|---|---|---|---|
| Every pass | 500,000 records/s | 3.5 | 1.8 / 5.8 ms |
| Every 0.5 ms | 500,000 records/s | 3.5 | 2.2 / 6.1 ms |
| Every 1 ms | 500,000 records/s | 3.2 | 2.8 / 7.5 ms |
| Every 1 ms; flush pause at most 6 ms | surge | 10.0 | 6.5 / 108 ms |
| Every 2 ms; flush pause at most 8 ms | surge | 7.5 | 8.4 / 20 ms |
| Time for 48 records, 0.5 to 2 ms; at most 6 ms | surge | 7.9 | 6.9 / 14.5 ms |

No fixed interval suits both loads: at 500,000 records/s the clients already batch, and any wait is
pure latency. The choice is the last row. The interval is shared by all streams of a broker, and the
commit notice leaves in the same write as the next block. If nothing arrived during a commit, the next
block is cut at once, so that a producer that waits for each acknowledgement never waits for the timer.
The last row also has the JVM changes of [jvm.md](jvm.md) and a generator with more threads, so its
latency is not the interval's gain alone; its CPU figure mostly is.

## Delivery

The pause is now 50 µs per written connection, at most 6 ms. An 8 ms limit held p99 at 14 to 16 ms
even at a tenth of the load, which leaves no room under 15 ms.

Each connection first copied the shared frame into its own buffer. At 30 M deliveries/s that took 2.0
cores of user time, and two delivery threads per broker were saturated (27.8 M deliveries/s, p99
2.4 s). With one direct buffer per frame, shared by reference, user time fell to 0.9 to 1.1 cores.
With that, three delivery threads and more generator threads, the run held 30 M/s at a p99 of 12 ms.

A replay first ran at 90,000 records/s: three frames filled the send queue's limit, and nothing
resumed the stream before the 100 ms tick. A timer that starts at 50 µs now does.

## A wrong guess

Surge runs showed delivery spikes of 100 to 900 ms while acknowledgements stayed under 15 ms. TCP
retransmission timeouts looked likely, but the kernel counted none. The spikes went away with more
consumer threads in the generator, fewer blocks, and less compiler work on the joining brokers.

## Fan-out: credit and the cost of bytes

One run of `fanout.json` changed a setting every 3.5 s. [roofline.md](roofline.md) has the limit, and why
zero-copy sends were not built.

| Variant | Broker cores | Delivery threads, user + kernel | p50 / p99, ms |
|---|---|---|---|
| Before: a pause of 3.3 ms (three phases; one profiled, one with a short scheduler slice) | 6.6 | 0.9 + 3.8 | 6.8 / 24 to 159 |
| All credit for the only connection | 5.7 | 0.7 + 3.5 | 6.5 / 11 |
| A pause of 6 ms | 5.3 | 0.6 + 3.2 | 8.3 / 15 |
| **Both**, with the short slice | 5.1 | 0.4 + 3.1 | 7.9 / 14 |
| Both, and a pause of 8.7 ms | 4.9 | 0.4 + 2.8 | 10 / 18 |

A consumer kept two thirds of its credit for connections that it never opened. The rest, 174 KB, was
16 ms of records, so it sent a credit message for nearly every flush, and a consumer that fell behind
could hardly catch up. Only a connection's first grant is now a third.

The pause counted connections and ignored that a write of 58 KB costs twice as much as a small one. It
now adds 1 ns per byte, which takes this load to the limit of 6 ms and hardly changes small frames. A longer
limit gains 5% and leaves no room under the p99 target of 20 ms.

## Fan-out: fewer wake-ups, other pauses and `sendfile`

All of this ran on a busy machine, where writes cost about twice their usual CPU. A C program wrote one
buffer to 67 loopback connections, which four threads read. Each figure is the mean of 32 rounds.

| Sender's CPU per write, µs | 2 KB | 64 KB | 74 KB | 128 KB |
|---|---|---|---|---|
| `write`; the readers wait in `epoll` | 20 | 31 | 47 | 63 |
| `write`; the readers poll every 0.3 ms | 14 | 23 | 31 | 36 |
| `sendfile` from a memory file; waiting | 29 | 41 | 49 | 57 |
| The same; polling | 15 | 19 | 28 | 31 |
| `sendfile` from ext4's page cache; waiting | 32 | 31 | 47 | 42 |
| The same; polling | 12 | 17 | 24 | 24 |

Polling readers spare the sender a wake-up, so the commit "Batch the reads of a client loop with many busy
connections" made a client loop poll while 16 connections were active. One run of `fanout.json` with a third of
the services, clients and delivery threads then changed the variant every second, six or seven times each:

| Polling interval | Longest pause | Broker cores | Median one-second p50 / p99, ms |
|---|---|---|---|
| None | 6 ms | 3.33 | 10.9 / 25 |
| 0.25 ms | 6 ms | 3.38 | 9.8 / 24 |
| 0.6 ms | 6 ms | 3.38 | 10.1 / 25 |
| 0.25 ms | 4.5 ms, which fits most writes into one segment | 3.30 | 9.4 / 28 |
| 0.25 ms | 9 ms | 3.38 | 12.3 / 28 |
| None | 9 ms | 3.30 | 11.4 / 27 |
| 0.6 ms | 9 ms, and blocks every 2.9 ms | 3.23 | 13.0 / 26 |

Nothing gained more than the noise, and in a surge polling saved 1 to 3% of the CPU. A real client has work to
do for each frame, so its loop is probably awake for most writes anyway. "Remove the batching of a client
loop's reads" removes it. Neither was run on a quiet machine.

`sendfile` was not built. It gains only for writes above 64 KB from a file system with large folios, and a
frame's pages must never be overwritten, so each delivery loop would write a growing file on the data disk.

## One policy, driven by queueing

On 90 virtual machines of 2 cores, the intervals above were far too short, because a write costs about 100 µs
there instead of 15. No constant suits both kinds of machine. `FlushPolicy` therefore measures queueing: how far the
round trips of forwarding links exceed their minimum, and how late the block timer runs. An interval is that delay
times the square root of the flush's writes. Minimizing the sum of intervals T under a budget for the sum of
writes / T gives the square root. Links, and with them acknowledgements, blocks, commit notices and deliveries all
use it. The older rules remain as lower bounds, because an unsaturated machine shows no queueing but still wastes
CPU on small writes. Acknowledgements on direct connections leave with each commit, so they follow the blocks.

Three runs of `surge-one-topic.json`, with a shorter ramp and a longer peak, changed the variant every 10 s at
1.5 M records/s. Each figure is the median second of one phase. Later phases of a run are faster, since the JIT
compiler still takes 4% of a core after three minutes, so differences under about 15 ms of p99 mean nothing.

| Run | Client / peer / block / delivery interval, ms | p50 / p99, ms | Busy cores of the median machine |
|---|---|---|---|
| 1 | 8 / 4 / old rule / old rule, separate commit notices | 94 / 360; 67 / 224 | 1.45; 1.40 |
| 1 | 8 / 4 / 4 / 8, the packet model's best | 66 / 201 | 1.40 |
| 1 | 16 / 8 / 8 / 8 | 48 / 159; 46 / 123 | 1.34; 1.29 |
| 1 | 24 / 12 / 12 / 12 | 49 / 112 | 1.19 |
| 2 | 16 / 8 / 8 / 8, with the [faster producer table](ninety-brokers.md) | 39 / 87 | 1.27 |
| 2 | The same, with acknowledgements every 32 ms | 39 / 83 | 1.30 |
| 2 | That, and the old rule for deliveries | 36 / 90 | 1.28 |
| 2 | Adaptive links; at half the length | 41 / 89; 42 / 130 | 1.24; 1.32 |
| 3 | All adaptive, a block counted as 7 writes | 46 / 107; 45 / 83 | 1.23; 1.19 |
| 3 | A block counted as 3 writes | 44 / 89; 43 / 85 | 1.25; 1.24 |
| 3 | All intervals 0.7 times as long; 1.5 times | 42 / 87; 52 / 105 | 1.30; 1.13 |

Three corrections followed.

- **Deliveries paused twice.** In run 3 a commit waited 7 ms at the median for a delivery loop that had only about
  four connections, and that blocks already paced. The first eight writes of a flush are now free, and that wait is 0.3 ms.
- **The limit of the delay was too low.** At 5 ms, 2,000 clients saturated the brokers. It is 15 ms now. That was
  measured only together with the changes in [forwarding.md](forwarding.md).
- **One machine got slower.** A loop pass counted as queueing. In three alternating runs of `latency.json` at
  `--time-scale 0.35`, 02c387f had a p50 of 2.2, 2.1 and 2.1 ms and a p99 of 5.2, 4.7 and 5.0 ms; e63ebb5 had 2.4, 2.4
  and 2.3 ms and 5.8, 5.3 and 5.4 ms. The first 0.5 ms of delay is now ignored.

With that correction, at 0424534, the two runs on a quiet host had a p50 of 2.3 and 2.2 ms and a p99 of 5.2 ms, against
2.0 and 4.6 ms for the one quiet run of 02c387f. The correction therefore recovered at most a third of the loss, and the
guess that pacing caused all of it was wrong. The rest was not isolated. The brokers use about 5% more CPU in
this scenario, and the stage histograms and the round's safety changes are on the same path.
[journal/runs/one-machine.md](runs/one-machine.md) lists every run.
