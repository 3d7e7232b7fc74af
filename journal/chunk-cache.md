# A chunk cache for lagging consumers

## Problem

At half of its capacity, a cluster never recovered once most consumers lagged. A lagging delivery cost 304 ns and a tailing one 103 ns:
each subscriber read, verified and copied its own blocks. One group of 64 workers read its backlog 30 times. A flush had no time limit,
so a busy broker missed heartbeats.

[The latest figures](#result-of-the-third-design) are at the end. Unless stated, figures are for 3 brokers of one pinned core on a virtual AMD EPYC with 32 cores,
loopback with BBR, fsync on, 36,000 records/s of 216 B, 300 ranges and 200 services with a client each. That needs 7.2 M deliveries/s. Two or three
such clusters ran at once on separate cores. No run of the tables below had a violation other than an unfinished drain.

## Design

| Question | Decision |
|---|---|
| Where do chunks begin? | Where the first reader's read began. A chunk serves any position within it, and a read stops at the next chunk. Multiples of a position give empty or huge chunks, and the archive has no file offsets. |
| How is a key slice sent? | Copied once, by an index sorted by hash. A gathering write was rejected on paper: a slice has about one record per block. A whole chunk is sent without a copy. |
| What else is cached? | Each filter's matches, and compressed frames. |
| Who is served first? | Tailing subscriptions, in flushes of about 25 ms at most. Lagging ones take turns in tasks of 1 ms, while their socket has at most 128 KiB queued. |
| Chunks near the tail | They expire after 0.5 s, because they would cut a later replay into small reads. Not timed alone. |

## Each change's gain

| Change | Without | With |
|---|---|---|
| Cache and turns (`7fa47208`), `catch-up.json` | 2.7 to 4.9 M deliveries/s, and 0.8 to 1.5 GB/s from disk (3 runs) | 10 to 11 M/s, and almost no disk reads after 10 s (1 run) |
| Four times the pause between flushes during a backlog (`259d1c49`), 1 run each | Still 2.9 s behind after 25 s. With 50 of 200 services resuming on 4 clients, 15 s. After a burst, 22 s. | Caught up in 19 s; 7 s; 19 s |
| Reads by ascending position (`63b8f5eb`), simulated: 40 readers spread over ten times the cache | 23.7 times the distinct bytes from disk | 3.1 times. Giving the longest wait one read in eight, instead of one in four, gave 3.05. |
| `TCP_NOTSENT_LOWAT` of 1 MiB instead of 128 KiB, 3 runs each | Caught up in 15, 16 and over 25 s | 15, 24 and over 25 s. A wrong guess, and not kept. |
| Redirects from a saturated broker | | Shown only in simulation (`LaggingConsumersTest`) |

## The page cache instead

`2888f263` reads data files through the page cache, and `06ee1273` removes that again. It had no `posix_fadvise`. In three runs per row,
198 services resumed from cursors spread over 40 s, or about 400 MB. The figures cover 5 to 35 s after the resume, and predate the reads by position.

| Design | M deliveries/s | Disk, MB/s | Read threads, cores | Lag |
|---|---|---|---|---|
| **Chunk cache of 819 MiB** | 10.0 to 13.1 | 0 to 8 | 0.0 | From 47 to 49 s down to 18, 18 and 36 s |
| Chunk cache of 64 MiB | 4.8 to 7.1 | 880 to 1,190 | 1.0 | Rising |
| Page cache, and a chunk cache of 64 MiB | 4.6 to 6.6 | 16 to 28 | 1.1 | Rising |

The page cache removes the disk reads, but the limit is CPU time: copying, verifying and indexing cost about 200 ns per record. Without any chunk cache,
it also failed `catch-up.json` three times. The second row showed that a cache alone only moves the collapse, and led to the reads by position.

## Result of the first design

These compare `6e545e05` with `40ce475c`, which has the read path of 0.2.0. The host was contended: its virtual CPUs waited for 121 s in total, against 1 to 23 s
in the runs above. The catch-up runs alternated.

| Scenario | Before | After | Target |
|---|---|---|---|
| `catch-up.json`, 3 runs each | Never; 2.7, 4.3 and 3.3 M deliveries/s | **Never, at 5.3 M/s;** 2.7 s behind after 25 s; 11 s. The quieter runs above took 15 s or more. | 10 s |
| Its live p99, in the worst second | 137, 214 and 65 ms | 92, 438 and 54 ms. The first seconds after a resume reached 2 s in other runs. | 100 ms |
| Delivery and read threads per lagging delivery | 310 to 500 ns | 100 to 125 ns; 250 ns in the run that failed | 80 ns |
| The same per tailing delivery | Not measured | 155 to 175 ns | |
| 50 of 200 services resume, on 4 clients; 1 run | Not run | 6 s, with a live p99 of 766 ms, and about 200 ms afterwards | 100 ms |
| `fan-out-burst.json` | 5.2 M/s, and falling behind (1 run) | 10 to 11 M/s, but not caught up after 25 s (3 runs) | 15 s |
| `catch-up-spread.json`, its first 110 s; 1 run | Not run | 8 to 12 M/s, and 6 to 7.5 M/s at the start and around the crash. The p99 of the lag stayed near 325 s. Disk reads were 27 GB, about 7 times the distinct bytes. | Falling; 3 times |
| `group-replay.json`, 64 workers | 30 times the bytes, in an earlier study | 2.3 times, in 6 s (1 run). Two runs before the redirects and the client's new replica selection read them once, in 5 s. | 2 times |
| `filters.json`, brokers of 2 cores; 1 run each | Unfiltered, on the new build: 2,860 MB/s and 1.8 cores of delivery | 56 MB/s (2.0%) and 0.8 cores | 3%; no more CPU |

## A later comparison, one cluster at a time

`98348660` alternated with `40ce475c` three times on an otherwise idle machine. `fanout.json` had a time scale of 0.6, and `catch-up.json` lasted 50 s.
In the third new run, the virtual CPUs waited 58 s for their host, against 3 to 19 s in the others.

| | Before | After |
|---|---|---|
| `catch-up.json`: time to catch up | Never, in 3 runs | 8, 12 and 13 s |
| Its live p99 | 54, 34 and 32 ms | 25, 56 and 909 ms |
| `fanout.json`, 30 M deliveries/s on 3 brokers of 4 cores: p99 | 21, 19 and 20 ms | **100, 56 and 119 ms** |
| Its broker CPU time in 24 s | 156, 151 and 150 s | **193, 190 and 200 s** |

## The second design

### Why tailing had regressed

A profile of `fanout.json` had a fifth of the delivery threads' time in the turns for lagging subscribers, and 2.3 times the socket writes, although nobody lagged.
A flush skipped a subscription if 512 KiB were queued ahead of its session's last frame. But a socket is written only after the flush, which queues 1 MB for
16 sessions. The flush thus demoted its own subscribers. Their turns counted as a backlog, which made the next pause four times as long, and the next flush four times as large.

The window now grows with the socket's sessions. A flush of over 25 ms continues in the next pass instead of demoting the rest, and only a backlog that has
lasted ten tasks lengthens the pause. These were timed only together: the p99 fell from 110 and 287 ms to 20 ms, and delivery from 6.4 to 4.1 cores.
`DeliveryCostTest` has a case for each of the first two. Writing it showed that the slow socket of `LaggingConsumersTest` had never been slow: the limit applied only to later connections.

### Why scattered readers did not join

Eight reads ran at once, for the eight lowest positions. Those readers advanced in step and never met, which matches the seven-fold disk reads.
A loop now has one read per stream, and starts it only if it has nothing older to send. Every fifth read, and at least one per tick, goes to the longest wait.
A subscription's first read never waits, because lag probes and key reads often need no more.

| | Before | After |
|---|---|---|
| Simulated, 40 readers over ten times the cache: disk reads per distinct byte | 3.2 | 1.7 |
| Cursors spread over 40 s, with a cache of 64 MiB | 4.8 to 7.1 M deliveries/s; 880 to 1,190 MB/s from disk; lag rising | 11 to 16 M/s; 36 to 234 MB/s; caught up in 27 s (1 run) |

At first a read waited for *any* cached work. A broker's three streams then caught up one after the other, and the highest lag stayed level until the end.
The price of joining is that readers who are less far behind nearly stop until the others reach them.

### Other changes

| Change | Evidence |
|---|---|
| Redirects begin after 5 s of saturation instead of 2, and take the least lagging consumers | Brokers that saturated together redirected before gossip told them of each other, and a second replica read the longest backlogs again. `group-replay.json` read 1.3 times its bytes instead of 2.3 (1 run each). |
| Redirects, on real processes | With one stream, 18,000 records/s and 198 services 35 s behind, one broker served all of them and needed 30 s. With redirects, all three delivered, and were back at the tailing rate within 20 s (1 run each). |
| The [commit cycle](commit-cycle.md), which a saturated broker applies to all records | The write path took 0.6 of the 3 cores instead of 1.1. |
| The pause during a backlog is 8 times as long instead of 4, up to 40 ms | Not timed alone |
| The pause follows the count of sockets and sessions, and their measured cost | It was at most 6 ms, so 19,200 workers kept six loops 75% busy with frames of one record. Not timed alone. |
| A flush compares selections by identity. A tick merges subscriptions only if a consumer has several, and sends half as many advances. A close no longer scans all subscriptions. | A third of a loop's samples with 9,600 workers. Not timed alone. |
| An interval is charged 72 B and a subscription 184 B, instead of 256 B per interval | By the objects' sizes. The limit rises from 786,432 to 2.7 million intervals. |

### Roofline

One thread of a C program wrote one buffer to 64 loopback sockets as fast as it could. These are ns per 220 B, from one run of 0.7 s each.

| Size of a write | 16 KiB | 62 KiB | 256 KiB | 1 MiB |
|---|---|---|---|---|
| `write`, BBR | 179 | 83 | 78 | 83 |
| `write`, CUBIC | 253 | 72 | 76 | 61 |
| `sendfile` from a memory file, BBR | 207 | 70 | 77 | 64 |
| `sendfile` from ext4, BBR | 206 | 57 | 58 | 59 |
| `sendfile` from ext4, CUBIC | 216 | 60 | 37 | 37 |

A chunk's bare write thus costs 78 ns per delivery on this machine, not the 55 ns that the target of 80 assumed. Only `sendfile` from ext4 is clearly cheaper.
It was not built: delivery loops would block on the data disk, and TLS could not use it.

### Result of the second design

| Scenario | Conditions | Result |
|---|---|---|
| `catch-up.json` | Alone, before the commit cycle; 1 run | 10 s, with a worst live p99 of 86 ms |
| `fan-out-burst.json` | The same | 16 s |
| `catch-up.json` | Up to three clusters at once, with 7 or 8 cores per generator | 10 s, and twice still 5 to 6 s behind after 15 s. The live p99 reached 92, 745 and 1,638 ms. A delivery cost 105 to 180 ns. |
| `fan-out-burst.json` | The same | 14 and 15 s, and once not within 17 s |
| `catch-up-minute.json` | The same; 1 run | 38 s at up to 22 M deliveries/s and 95 ns each; a live p99 of 2 s |
| Kafka 4.4 without fsync, 3 partitions, `catch-up.json` | The same; 1 run | 0.8 to 11.5 M deliveries/s. It had not caught up after 17 s, and its live p99 reached 8.9 s. |
| `filters.json` | Brokers of 2 cores; 1 run each | 56 of 2,854 MB/s (2.0%), and 41 against 58 s of broker CPU time |
| 600 groups of 32 workers | Brokers of 3 cores, 1,000 records/s; 1 run | No violation. They were 17 s behind after their start, and 1 s at the end of 30 s. |
| `replay.json` at a quarter of its length | 1 run each | 830 MB/s, against 984 MB/s at `40ce475c` |

Those runs precede the last changes to the reads and the pause. Running clusters at once was a mistake: one generator alone uses 6 cores during a catch-up.

Two runs of `catch-up-spread.json` did not catch up, and neither is a valid measurement. At a time scale of 0.3, the restarts ran into the resume, and the compilers took a third of the cores;
it read about 4.5 times the distinct bytes. At a quarter of the rate on an overloaded machine, the generator was the limit, and the brokers read 200 MB/s to deliver 400 MB/s.
That shows a limit of the design: **readers join only while the broker is what limits them.** An idle loop reads for whoever waits.

### Last runs of the second design

These are of `888fcf05`, on one machine. The clusters' busy phases were staggered, and the generators shared 23 cores. The baseline was not run again, and no run had a violation.

| Scenario | Result | Delivery and read threads per delivery |
|---|---|---|
| `fanout.json`, time scale 0.4 | 4.55, 4.82 and 4.58 M per core; a p99 of 24, 22 and 25 ms. On another machine, at 0.5, `40ce475c` had 4.3 M and 25 ms twice. | 130 to 144 ns; there, 147 ns |
| `catch-up.json` | 13, 11 and 13 s; **a live p99 of 1,573, 1,032 and 1,540 ms** in the third or fourth second | 110 to 122 ns |
| `catch-up-minute.json`, 1 run | 28 s; a live p99 of 77 ms | 83 to 89 ns |
| `fan-out-burst.json` | 9, 6 and 5 s | 86 to 102 ns, and 95 to 100 ns when tailing afterwards |

## The third design

### The live p99 of 1.0 to 1.6 s was the generator's

The first guess was that a live consumer lost its priority after four turns. That defect was real, and is fixed below, but the p99 stayed. A table per second then showed that the *producers* stopped too,
while the brokers were half idle. The script that samples the brokers' threads had given the generator an initial heap of 6 GiB ([measuring-lag.md](measuring-lag.md#the-generators-heap)).
Rows 1 and 2 alternated on an otherwise idle machine, and rows 3 and 4 on another one. None had a violation.

| Build | Generator's initial heap | Seconds to catch up | Live p99 in the worst second, ms |
|---|---|---|---|
| `884e00cf` | 6 GiB | 11, 14, 11 | 1,008, 1,597, 1,466 |
| With fair queueing | 6 GiB | 16, 11, 12 | 1,688, 1,745, 1,491 |
| With fair queueing | The launcher's 12.8 GiB | 10, 8, 9 | 82, 77, 64 |
| Also with half the soft limit | The launcher's | 7, 9, 12 | 79, 112, 330 |

The values above 100 ms in the last row are those of the first second after the resume. In the next two, the compilers still take a quarter of each core, since the JVMs are half a minute old.

### Changes

| Change | Without | With |
|---|---|---|
| Fair queueing, with one chunk per subscription and round (`ab1c0333`). Simulated: what a consumer of all keys has, when 320 workers with an eighth each have 90% of their backlog | 0% | 68% |
| Turns are urgent within 1 s of the tail, instead of four times (the same commit). Simulated: a live consumer's delay in a burst of 4 MB, beside 200 lagging ones | 838 ms | 97 ms |
| A cached chunk keeps a copied slice from its second request (`e00a5db6`). A catch-up across a broker's restart, at 18,000 records/s on a busy machine; 1 run each, and the second also has the flush of several chunks | 235 ns per delivery, 4.9 M/s; the lag stays at 49 s | 153 ns, 7.4 M/s; it falls to 29 s in 25 s |
| A consumer's later subscriptions to a stream take 32 rounds per chunk, and merge when an earlier one reaches them (`30c21f88`). Simulated: frames per consumer for about 130 chunks, from 16 positions | 926 | 229 |

- The first fair queue moved a subscription forward to the current round after each wait for its socket. The consumer of all keys then had 38%. It now makes up for at most 64 rounds.
- One chunk per subscription and *write* was rejected on paper: a filter's or a narrow slice's writes would shrink to a few KiB. So was serving the least lagging first, under which the highest lag rises at first.
- Handoffs were the unknown cost of `catch-up-spread.json`. After a restart or a crash, each stream has keys from several predecessors, so even a consumer of all keys reads slices. Encoding them was 57% of the loops' Java samples.
  Keeping every copy would multiply the weight of a chunk that one group reads once, hence the second request.

### Result of the third design

The read path of `30c21f88` alternated with `40ce475c` three times. **Four clusters ran at once** on 32 cores, which makes all of them slower than the single cluster above: two generators shared ten cores.
The schedules were shortened, so the JVMs were colder too. The new build had no violation. The old one never caught up, and its only violation was the unfinished drain.

| Scenario | `40ce475c` | New | Target |
|---|---|---|---|
| `catch-up.json`: seconds to catch up | Never | 13, 13, 9 | 10 |
| Its ns per lagging delivery, on the delivery and read threads | 427, 486, 368 | 117, 103, 92 | 80 |
| The same when tailing, before the stop | 103, 103, 114 | 110, 98, 117 | |
| Its live p99 in the worst second, ms | 105, 205, 81 | 100, 116, 101 | 100 |
| `catch-up-minute.json`, stopping at 9 s: highest lag 30 s after the resume | 82, 82, 80 s | **39, 32, 30 s** | 0 |
| Its ns per delivery | 545, 513, 408 | 123, 114, 111 | 80 |
| Its live p99 in the worst second, ms | 103, 89, 146 | **190, 1,376, 287** | 100 |
| `fan-out-burst.json`, with the burst at 17 s: p99 15 s after its end | 18, 18, 17 s | **12 s**, 92 ms, **7 s** | Normal |
| Spread cursors: highest lag 2, 14, 26 and 42 s after the resume | 30, 40, 48, 60; 30, 38, 46, 57; 33, 39, 47, 58 | 33, 19, 8, 0; 29, 18, 9, 0; 29, 18, 0, 0 | Falling |
| Their disk reads, for about 0.5 GB of distinct bytes | 28, 27, 33 GB | **3.0, 3.4, 3.3 GB** | 3 times |
| Their live p99 in the worst second, the crash included, ms | 1,163, 1,057, 737 | 485, 502, 569 | |
| `fan-out-rolling-restart.json` at a tenth of its rate, unpinned: MB/s per broker, about a minute after the last restart | 109, 0, 0; 60, 52, 0; 82, 29, 0 | 36, 37, 37; 36, 38, 37; 37, 37, 36 | Within 20% |

The spread cursors are a twelfth of `catch-up-spread.json`: a spread of 25 s, a cache of 68 MiB, splits, and a crash 8 s after the resume, but no earlier restarts. The disk reads include those of the restart and the repair.
The report's catch-up times were 36 s, 39 s and none: in the third run, the lag was above 1 s again at the end.

A longer variant, with a spread of 75 s and all restarts, ran once before the last two changes, at half the rate on a busy machine. Its lag fell only from 111 to 72 s in 70 s, with about 9 times the distinct bytes from disk.

These ran at three quarters of the rate, on 12 cores of a busy machine:

| Scenario | Result |
|---|---|
| `catch-up.json` beside Kafka 4.4 without fsync, with 3 partitions; 1 run each | Rangelog caught up in 6 s, with a live p99 of at most 49 ms. Kafka never did, but its producers stalled too, and its brokers were half idle. The generator may have been the limit, so this does not measure Kafka's brokers. |
| `fan-out-burst.json`, `884e00cf` and then the new build | 3 s and 5 s. During the burst, they delivered 17 to 18 and **9 to 14 M/s**. |
| The same in the other order | Neither drained within 10 s after the load, at 4.2 and 1.7 M/s. The old build was 11 s behind before the burst, and the new one's brokers were half idle, so the machine was probably the limit. |

### Spread cursors at full length, on an overloaded machine

`catch-up-spread.json` ran once at its full length and rate, with the [cache that grows on demand](replay.md#a-cache-that-grows-on-demand-tried). The brokers were unpinned, with `-XX:ActiveProcessorCount=1`, and the generator had a heap of 7 GiB.
They shared 20 cores with other work at a load average of 56 to 175. The brokers got about 2.4 cores together, and the generator 3, half of what it needs. **The run failed with `NOT_DRAINED`,** so it could not check for loss. It had no other violation in 2.85 billion deliveries.

| In the 180 s after the resume | Result | Target |
|---|---|---|
| Deliveries | 5.8 M/s at 255 ns each | Above the 7.2 M/s of tailing |
| Highest lag | From 348 s to 329 s, and then up to 373 s | Falling |
| Disk reads, for 4.2 GB of records | About 420 MB/s, or 18 times the records; 140 GB with the drain | 3 times |
| Live p99 | 1.7 s before the crash, and then rising to 59 s | 100 ms |

This does not measure the brokers' capacity, but it shows how the design degrades. The explanations come from reading the code.

- The readers did not join: each byte from disk served about 2.5 deliveries. With slow receivers, the sockets are full, so a loop has no cached work and reads for whoever waits. Counting a subscription at a full socket as cached work might fix that, but one slow consumer must not stop the others' reads.
- The live consumers fell behind about as fast as the others. A subscription that is once 1 s behind loses its urgency, and then gets an equal share, which was below the rate of new records.

`fan-out-burst.json` alternated twice with `884e00cf` on reserved cores of the same machine. Three of the four runs were 1 to 6 s behind before the burst, so they do not settle the suspected regression.
In the fourth, of the newer build, the acknowledgements' p99 rose to 3.4 s during the burst, against at most 0.2 s in the others. That was not traced; the disk was shared.

## What remains

- `catch-up-spread.json` has no valid run at its full length. Readers that are less far behind wait for the others, so only the *highest* lag falls steadily. If all advanced at once, a spread beyond the cache would be read many times.
- Alone on an idle machine, the burst took 8, 3 and 5 s with `884e00cf`, and 6, 7 and 7 s with `3c1d3314`, alternately. That meets the target, but the new build delivered 15 to 17 M/s during the burst, against 16 to 21.
  The minute took 28 s in the second design's last run, and has not been repeated alone, so **a regression is not ruled out.** The candidates are the fair queueing and the flush of several chunks.
- Consumers that are less than 30 s behind keep their own replicas, so each of the three reads the backlog. That alone is three times the distinct bytes.
- A live consumer whose records have left the tail cache waits for disk reads behind all lagging ones.
- In `group-restarts.json` on brokers of one core, a plain consumer still fell 34 s behind, now together with the groups (1 run on a busy machine). Those brokers are [overloaded](group-rebalancing.md).
- Saturation means busy delivery threads. A full network interface is not detected.
- 600 consumers whose 3,000 intervals all have different positions still exceed the subscription limit on two brokers, if all subscribe at once. The subscriptions now merge while they lag, which was not measured at that size.
- TLS encrypts a shared frame once per socket, and was not measured here.
