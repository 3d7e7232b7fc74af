# I/O loops

In 0.4.0, one data loop also moved every byte. It was 95 to 100% busy while a broker of four cores used 2.3 of them. On 90 brokers, the same loop took 0.6 cores at 32,000 led records/s.
The goals were a data loop under half a core in that fleet, and twice the rate of 0.4.0 (cc5502be) on three brokers of four cores. **The first is met. The second is missed: the gain is 1.07 to 1.3 at 220 B, and about 1.1 at 1 KB. Latency at lower rates is worse, and at 1 KB the rate still falls in an overload.**

[A later entry](broker-throughput.md) has the current figures, explains the fall at 1 KB, and removes part of the cost in latency.

## The design

Several data loops would have to divide the producer table, the admission queue and the log, which amounts to a broker inside the broker. One data loop therefore stays, and only work without protocol state leaves it.

A `LoopBridge` carries the events of any number of connections between the loop of their sockets and the loop of their handlers. No handler had to change. Without I/O loops there is no bridge, and the tasks are those of 0.4.0.

| Question | Choice | Rejected |
|---|---|---|
| Where is the bridge? | Outside the access check, which stays with the handler. | Inside it. The check selects the quota's meter per frame, and the handler charges it synchronously. |
| How often does a loop wake another? | Once per pass. Frames of channels also wait a quarter of the flush policy's unit, which is 0 on an idle broker. | Once per frame |
| What bounds input? | 8 MiB per bridge, charged to the shared heap budget, and 64 KiB to 2 MiB per connection. A full window stops the socket. Frames that were already read count toward their client's limit. | Holding frames while a handler has stopped reading, which could evict healthy clients in an overload. |
| What bounds output? | It counts in `getQueuedBytes`, which each sender already limits. | |
| Which loop forwards? | The first I/O loop, so a pair of brokers keeps one link. | One service per loop, which multiplies links and packets. |
| What if the data loop hangs? | A channel's credit and the answers to its heartbeats take a round trip through that loop. Links still echo, since forwarding to other leaders still works. | |
| What if an I/O loop hangs? | After two unanswered probes, the data loop skips its ticks and drops commands, as if it were paused. `/healthz` fails. | Halting the process, which a starved machine could trigger. |

## Measurements

All runs used `scenarios/scale-up.json` shortened to 24 s, on three brokers of four cores, with data in `/dev/shm`, on an otherwise idle virtual machine of 32 cores. Every delivery was checked, and no run had a violation.
**Each cell is one run,** because the machine's time was limited, so differences under 10% prove nothing. A cell gives the best five seconds in M records/s, and in parentheses the highest rate within a p99 of 50 ms.

| Step | I/O loops | 220 B, 6 clients | 220 B, 8 or 9 clients | 1 KB |
|---|---|---|---|---|
| cc5502be | | | 2.57 (2.00) | 0.70 (0.57) |
| 1. The bridge (250aec7a) | 0 | 2.80 (2.27) | | 0.80 (0.58) |
| | 1 | 2.95 (2.51) | | |
| 2. One buffer for both followers, one allocation per frame, and concurrent writes | 0 | 2.78 (2.26) | | |
| | 1 | 2.90 (2.44) | | 0.75 (0.59) |
| | 2 | 2.84 (2.44) | | |
| 3. Checksums in the cache, and key hashes on the I/O loop | 0 | | 2.79 (2.26) | 0.74 (0.54) |
| | 1 | | 3.21 (3.13) | 0.77 (0.54) |
| | 2, on six cores | | 3.40 (3.41) | |
| 4. Admission per I/O pass (303d0acd, which also has the new planner) | 1 | | 2.76 (2.37) | 0.68 (0.40) |

With six clients and an I/O loop, client threads were 83 to 99% busy. On six cores, the generator used all of its 14 cores. With TLS, step 2 reached 2.41 (2.00), which is 83% of its rate without. Step 4 reached 2.03 (1.18), or 74%, with one I/O loop at 97%.

In step 4, the median commit at 220 B took 7 ms again, but **the rate still fell in the overload:** to 2.19 and 0.43 M records/s over the last four seconds. The brokers' loads had become unequal, such as 2.5, 3.2 and 1.7 cores.
They were equal in step 3, and are also unequal without I/O loops, which led to [the planner's moves](#the-fall-of-the-rate-in-an-overload).

| One run each | cc5502be | Step 4 |
|---|---|---|
| `latency.json`, shortened to 28 s: p50; p99 in ms | 1.7; 4.7 | **3.4; 8.3** |
| 300 records/s, which stands for a synchronous producer: median acknowledgement in ms | 0.61 | **0.82** |
| Two cores, so no I/O loop: best five seconds (within 50 ms); last four seconds | 2.02 (0.99); 2.06 | 1.94 (1.34); 1.57 |

On 90 brokers with one I/O loop (91f55ea3, which also has the flat producer table), the median data loop took 0.16, 0.26 and 0.35 cores at 0.3, 1.5 and 3 M records/s. It had taken 0.28, 0.43 and 0.60. The I/O loop took 0.24 to 0.27.

## The cost in latency

The commit cycle first counted the sum of the data and I/O loops, which includes their wake-ups of each other. In `latency.json` it then alternated between no interval and 1.25 ms. It now counts the busiest loop.

| One run each, at 7dd37238 | p50; p99 in ms | Cores per broker |
|---|---|---|
| cc5502be | 1.67; 4.8 | 1.20 |
| The sum of the loops | 3.81; 9.5 | 1.11 |
| The busiest loop | 2.04; 7.5 | 1.51 |
| `io-threads = 0` | 1.70; 5.2 | 1.27 |

**The I/O loop itself thus costs this load 0.35 ms at the median, about 2 ms at the p99, and a fifth more CPU time.** `io-threads = 0` avoids that. The fleet has not run with the new rule, under which its cycle may start later.

## The fall of the rate in an overload

A topic without autoscaling has only pinned runs, which move whole. Of three equal brokers, one saturates first. The others report a low utilization, because their loops are not the limit, so the planner assumed twice the capacity for them.
`RunBalancer` then gave one of them a second third of the keys, and sometimes moved it back. It now trusts a guessed capacity for a large run only if the two brokers' led loads differ by a factor of 1.5.
The price is that a slightly slower broker keeps such a run, and its backlog, even if another broker could have carried it.

Each row is one run without a violation, in M records/s. Streams also rolled every 5 to 6 s in all runs, including that of cc5502be.

| Size | Variant | Moves of a third of the keys | Best five seconds | Last four seconds |
|---|---|---|---|---|
| 220 B | 7dd37238 | 1 | 3.19 | 2.83 |
| | Without `TopicLayout` | 1 | 3.34 | 3.15 |
| | With both fixes | 0 | 2.98 * | 2.86 |
| | With both fixes | 0 | 3.39 | 3.25 |
| 1 KB | cc5502be | 0 | 0.79 | 0.80 |
| | 7dd37238 | 1 | 0.74 * | 0.32 |
| | Without `TopicLayout` | 0 | 0.84 * | 0.50 |
| | Without the consumers' changes of replica | 2 | 0.87 | 0.64 |
| | Without either | 1 | 0.83 | 0.71 |
| | With both fixes | 2 | 0.86 | 0.60 |
| | With both fixes | 0 | 0.88 | 0.79 |

\* The virtual machine waited about 40 s for its host's CPUs, in that run or in that pair of runs.

`TopicLayout` ignores pinned keys, so disabling it changed nothing, and those rows are repetitions. No consumer changed its replica by load or by progress in any run of the first set, so they are not the cause. The producers' changes of path were not counted.

**The fix is partial.** One run still moved keys, probably because the loads differed for a moment, or because the target had a measured capacity. At 1 KB, the last second also fell to 0.34 and 0.46 in the two runs without any move, and cc5502be did not fall.
That cause is unknown. Those runs had written the most to the memory file system, so a longer run with a retention limit should come first.

## Why the rate did not double

Twice 0.4.0 allows a broker 780 ns of CPU time per record of 220 B. It takes about 850 ns on one data loop, and 1,000 to 1,200 ns with an I/O loop. The data loop is no longer the limit, at 45 to 50%; the sum of all threads is.
These are the shares of a saturated broker's CPU time, at step 2 for 220 B and at step 3 for 1 KB:

| Work | 220 B | 1 KB |
|---|---|---|
| Kernel: the write to the memory file system | 17% | 13% |
| Kernel: sockets | 18% | 18% |
| Copies and zeroing in the JVM | 17% | 24% |
| Checksums and check bytes | 9% | 8% |
| Parsing, hashing, routing and sorting | 8% | 1% |

A stored byte is copied five times on a follower: from the kernel, to the heap, to the tail cache, to the write buffer, and to the file. Those copies now cross cores.
Under this load, check bytes cost about 0.18 ns per byte, against 0.05 in a microbenchmark, so the threads probably also compete for memory bandwidth or for the sibling threads of their cores. That was not measured.

What remains, in order of expected gain:

1. Receive blocks directly into the tail cache, aligned like their file. That removes two copies and the zeroing, or about an eighth of the CPU time. `Block` would have to view memory off the heap.
2. Compress blocks, which divides all costs per byte for real data.
3. Write a block from a registered buffer, so that the write buffer's copy goes too on a real disk.

## What failed

- **A fixed window of 2 MiB per connection.** A follower with a slow disk received that much after each stop, was silent while it wrote, and needed 49 s instead of under 30 s to catch up in `OverloadTest`. The window now returns to 64 KiB at each stop.
- **Admission that only watched the data loop.** Its 256 KiB per pass had also kept input and replication in balance. With an I/O loop, an overload filled the queues to the followers, whose blocks were then read from the disk again.
  Commits took 50 ms instead of 5, and one run fell from 3.2 to 1.5 M records/s. At most 1 MiB is now admitted per pass of the I/O loops.
- **Uninitialized arrays** for frames cost the same 0.11 ns per byte as zeroed ones, and were removed.
- **G1 with huge pages** reached 3.07 (2.49), against ZGC's 3.21 (3.13).
- **Check bytes per block,** computed on the I/O loop, would need a new log format. Instead, up to three threads each copy, checksum and write one stream of a group. Step 2 shows no gain by itself, since the writer's 0.85 cores were not yet the limit.

## Tests

`LoopBridgeStressTest` runs bridges on real threads and sockets: order and content under pauses, a hung handler's loop, and closes that race with frames. `HungLoopTest` hangs each loop of a leader, a follower and a forwarder.
Random seeds draw zero to two I/O loops, and the fault `HUNG_LOOP`.
