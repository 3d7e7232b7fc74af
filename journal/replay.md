# Replay from disk beside live traffic

## Problem

`replay.json` read 42 to 45% of the disk's rate, and raised the live p99 1.6 to 1.9 times.
[throughput.md](throughput.md#replay) has the earlier steps, and guessed that a subscription needs several
reads in flight.

All figures here come from a **busy** 32-core virtual machine (load average 45 to 100, on other cores but
the same disk), with 3 brokers of 4 pinned cores, 50,000 live records/s and `--time-scale 0.4`. A replay is
three consumers that read a third each of about 1.7 GB. Repeats differ by up to a factor of 2.

## The device is the limit

The read threads spent 87% of their working time in `pread`, by a wall-clock profile. The live **p50** rose
from 2.7 to 4.8 ms, so every commit was waiting, not a few. A C program with three committers of 12 KiB shows
why. Each cell is 0.5 s: MB/s read, then the commit p50 / p99 in ms. Without readers, that was 0.3 / 0.9.

| Request | 1 reader | 2 readers | 4 readers | 6 readers |
|---|---|---|---|---|
| 128 KiB | 822; 0.4 / 1.1 | 1,331; 0.5 / 1.1 | 1,641; 0.8 / 1.7 | 1,981; 0.9 / 2.1 |
| 256 KiB | 1,320; 0.5 / 1.9 | 1,808; 0.6 / 1.6 | 2,191; 1.1 / 2.4 | 2,562; 1.5 / 3.5 |
| 512 KiB | 2,064; 0.6 / 1.2 | 2,183; 1.1 / 2.4 | 2,390; 2.2 / 4.8 | 2,195; 3.6 / 7.4 |
| 1 MiB | 2,200; 1.0 / 3.2 | 2,409; 2.0 / 4.6 | 2,461; 4.1 / 8.3 | 2,232; 7.4 / 12.9 |

A commit's latency follows the **bytes in flight**, and above 512 KiB they add little throughput. The
scenario's five subscriptions already exceed that, so reading further ahead was a wrong guess, and was not
built.

## A limit on the bytes in flight

One run changed the setting before each of ten replays, two per row unless stated:

| Request; limit per broker | Delivered MB/s | Live p50, ms | Live p99, ms |
|---|---|---|---|
| 256 KiB; none (before; one replay) | 554 | 7.1 | 17.4 |
| 512 KiB; none | 656, 687 | 7.3, 7.5 | 17.7, 21.0 |
| 512 KiB; 1 MiB (one replay) | 638 | 8.6 | 19.7 |
| 512 KiB; 512 KiB | 367, 339 | 5.2, 6.4 | 117, 16.5 |
| 256 KiB; 256 KiB | 238, 585 | 4.6, 4.3 | 11.8, 9.8 |
| **256 KiB; 512 KiB** | 563, 570 | 4.8, 5.2 | 11.1, 34.0 |

The slowest replays overlapped the next one, and the first was the JVM's first. With one request in flight, the
device idles while the next thread wakes. Two requests of 256 KiB kept the throughput, and removed about half
of the added p50. The limit counts bytes, so small reads still run on all four threads.

## Less work on the delivery loop and the heap

A read allocated a 1 MiB window, and the delivery loop allocated and filled the frame, and compressed it if
asked. A broker that served all three consumers ran more than 10 collections in the first second of the replay, and had
three allocation stalls in the run.
The read thread now reuses its window and encodes the frame itself. A read goes to the thread with the fewest
pending reads, instead of the next in turn.

## Both changes together

The old and the new build alternated, with two runs each and three replays per run. The new build also had
unrelated changes to the write path. After the replays, four direct readers read the brokers' **own stream files**.

| | Old, run 1 | New, run 1 | Old, run 2 | New, run 2 |
|---|---|---|---|---|
| Delivered, MB/s | 581, 634, 754 | 536, 692, 728 | 441, 480, 551 | 436, 561, 653 |
| Four readers of 256 KiB; of 1 MiB, MB/s | 1,662; 3,199 | 1,578; 2,712 | 1,580; 1,634 | 1,805; 2,066 |
| Read by the brokers (3.3 GB), % of the 256 KiB readers | 69, 73, 84 | 68, 85, 87 | 55, 58, 65 | 48, 60, 68 |
| Live p99 before the first replay, ms | 6.0 | 6.2 | 8.6 | 21.1 |
| Live p50 during each replay, ms | 5.1, 4.7, 4.6 | 5.0, 4.2, 5.2 | 6.9, 6.8, 6.4 | 6.1, 5.6, 5.8 |
| Live p99 during each replay, ms | 54, 46, 12 | 11, 10, 15 | 17, 15, 54 | 37, 13, 12 |
| Collections of all brokers | 58 | 22 | 53 | 21 |
| CPU of the read; delivery threads, s | 7.5; 11.0 | 8.7; 10.4 | 10.4; 13.9 | 9.8; 11.6 |

The throughput did not change beyond the noise. The median live p99 fell from 31 to 13 ms, which is still 1.6 to 2.4
times the p99 before the replay in the run with a quiet start. **Neither target is shown to be met.** The first
replay of a JVM is the slowest in every run, and it is the only one in `replay.json`.

The earlier 42 to 45% compared the brokers with readers that got 3.8 GB/s on an idle machine. Here, readers of
the stream files got 1.6 to 1.8 GB/s. Whether that is the busy host or the files is not known.

## One run on a quiet host

At commit `e2cdc25`, `replay.json --time-scale 0.4` delivered 827 MB/s. Four direct readers of 256 KiB then got
2,583 and 2,284 MB/s from two sets of its stream files, so the earlier 3.8 GB/s was not reproduced. The live p99
rose from 4.2 to 63.5 ms, against 7.3 to 8.0 ms on the earlier day. Free memory was filled with page cache before
this run. Nearly all of the rise was one pause of about 100 ms. It was not traced, and that run kept no GC log.

## Old against new, alternately

The same command then ran three times each on `4ba2e0a` and `29bee7e`, with 0 violations. The page cache was not
filled, and the host was noisier than in the run above.

| | `4ba2e0a` | `29bee7e` |
|---|---|---|
| Delivered, MB/s | 524, 571, 501 | 650, 627, 659 |
| Live p99 before the replay, ms | 6.3, 7.3, 5.1 | 6.4, 6.9, 6.0 |
| Live p99 during the replay, ms | 115.2, 77.3, 109.1 | 12.7, 10.9, 9.8 |
| Live maximum during the replay, ms | 155, 126, 199 | 53, 16, 17 |
| ZGC allocation stalls of all brokers | 4, 6, 5 | Not logged, 0, 0 |
| Steal time, s | 19, 49, 13 | 12, 19, 7 |

The suspected regression did not appear: the new commit was better in every pair. The old one had allocation stalls of
up to 84 ms. A replay lasts 2 to 3 s, so one pause above about 30 ms sets its p99, and a single run says little.
The live p99 still rises 1.6 to 2.0 times, which misses the target of 1.5.

## Read amplification

The brokers read twice the bytes that they deliver, because a slice that overlaps a small part of a stream needs
all of its blocks: one checksum covers a block. Sharing those reads needs the consumers on the same replica and at
nearly the same position, and they choose replicas at random.

## Shared reads, tried

At `2b9f60bc` on an idle machine, three runs delivered 1,036, 904 and 1,010 MB/s, while four direct readers got 2,782 and
3,102 MB/s. That is 31 to 35%. The brokers read 3.04 GB for 1.65 GB delivered, at 57 to 65% of the disk's rate. The live p99 rose
from 4.0, 4.4 and 4.0 ms to 6.9, 7.3 and 7.0 ms, or 1.6 to 1.7 times. No record took more than 12 ms, so the unexplained pause did not recur.

A prototype sent all slices to the stream's leader, and read through the page cache. In one run on a busy machine it read 1.79 GB
and delivered 2,707 MB/s, but the live p99 rose from 3.9 to 144 ms, probably because the kernel's read-ahead escapes the limit on
bytes in flight. It was not kept. The next attempt needs `posix_fadvise`, and a rule for page-cache reads beside direct writes
of an open stream. **Both targets are missed.**

## Replay after many handoffs

A topic of 64 ranges on three brokers received 240,000 records during 148,000 forced handoffs. `consume --until-end` took 14.3 s,
against 1.7 s for the same records without handoffs. Two thirds of the delivery loops' time was a linear scan of ownership spans. The
rest was a redirect and a read per span, for fragments of the hash space that advanced at different speeds and never merged again.

| Option | Decision |
|---|---|
| Binary search of the spans | Built. It leaves a round trip per span. |
| The broker moves a subscription to the successor stream, and tells the client | Rejected on paper: still a frame and a read per span, and closed streams do not name successors. |
| The client reads whole streams and merges them | Rejected on paper: it moves the ownership proof to the client. |
| The broker follows each interval through the streams that the consumer has recently subscribed to | Built (`75255bd2`). One read per stream covers up to 4,096 spans. The client and the wire format are unchanged. |

The same command then took 2.2 s against 1.8 s, after a restart of all brokers. Inside a warm JVM it is 0.7 to 0.8 s against 0.23 s.
A handoff to a stream that the broker does not hold, or beyond the consumer's last 8 streams, still costs a redirect.

## With the chunk cache

A lone replay is up to a fifth slower than with the read path of 0.2.0. `replay.json --time-scale 0.2` ran alternately on brokers of 2 cores of a busy machine, without a violation. Each replay was 0.83 GB, and took about 2 s.

| | `40ce475c` | Read path of `30c21f88` |
|---|---|---|
| Delivered, MB/s | 473, 408, 499 | 378, 362, 420 |
| Live p50 during the replay, ms | 7.2, 8.8, 7.0 | 5.6, 6.4, 5.7 |
| Live p99 during the replay, ms | 20, 27, 21 | 24, 17, 15 |

The cause is not established. A first replay fills the cache with memory that was never touched; with a cache of 67 MiB, two runs gave 415 and 520 MB/s. The other candidates are the limit of one read per stream, and the sorted index of each chunk.

### A cache that grows on demand, tried

`375ef9bf` kept the cache at 64 MiB until evicted records were read again, and `44e8bfaa` removed that. These runs replayed 0.8 GB of 216 B records in three slices, on 3 brokers of 3 cores with fsync and 3,000 ranges.
Their cores were reserved, but the disk was shared, and the rest of the machine had a load average of 45 to 175. Each row is one series of consecutive runs, in MB/s. None had a violation.

| `40ce475c` | `99b21f0c` | With growth on demand | With a fixed cache of 68 MiB |
|---|---|---|---|
| 477 | 441 | | 513 |
| | | Unfinished after 4 s, at the highest load | |
| | 535 | 551 | |
| 423 | 406 | 347 | |
| 492 | 422 | 450 | |

- The regression was 4 to 14% in these three pairs, and **is not fixed.**
- Filling the cache costs the read threads about 0.5 s: they used 1.5 to 1.6 s, against 1.0 to 1.1 s in the two runs whose cache stayed small. Page faults are the likely reason; no profile confirms it.
- Growth on demand showed no gain. In three of four runs, the brokers' memory grew anyway, probably because slices that share a stream drift more than 64 MiB apart.
- The delivery loops used 2.4 to 2.5 s in three seconds, against 1.4 to 1.6 s, and the compilers 3.2 to 3.4 s against 2.1 to 2.3 s. Release 0.2.0 copied a slice once, on the read thread. Now the loop copies it a second time.
  In return, the disk reads fell from 1.4 to 0.9 GB.
- A replay of 2 s mostly measures a cold JVM and an empty cache. The next comparison should use the full 4 GB of `replay.json`, on an idle machine.
