# A chunk cache for lagging consumers

## Problem

At half of its capacity, a cluster never recovered once most consumers lagged. A lagging delivery cost 304 ns and a tailing one 103 ns:
each subscriber read, verified and copied its own blocks. One group of 64 workers read its backlog 30 times. A flush had no time limit,
so a busy broker missed heartbeats.

**The collapse is gone, but most targets are missed.** Unless stated, figures are for 3 brokers of one pinned core on a virtual AMD EPYC with 32 cores,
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

## Result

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

**Tailing at full fan-out has regressed.** The cause is not established. The candidates are the new read path, the clients' changes of replica, and the byte counters.

## What remains

- All three burst runs, and the run on 4 clients, were 4 to 8 s behind **before** their fault, while the one old burst run was not. The host, or compilation on the
  single core, may explain it, but a slower start of the tailing path is not ruled out.
- Delivery gets only 1.4 of the 3 cores. In a profile on a busy machine, 61% of it was in system calls, and only 14% in the kernel's copy.
- Readers spread far beyond the cache keep pace, but those furthest behind do not gain: turns are equal, and only reads favour them. Try giving them more turns.
- A redirect makes a second replica read the same bytes. That probably explains the group replay's 2.3.
- Saturation means busy delivery threads. A full network interface is not detected.
- The limit of 786,432 subscribed intervals per broker is unchanged. By arithmetic, 600 groups of 32 workers fit on three evenly loaded brokers with up to 60 intervals per worker. That was not run.
- `group-restarts.json` fell behind from its start in two runs, before the client's changes to groups, and ended with over 20,000 violations of unrecorded kinds. A fifth of it drained with none. The likely cause is [the checker](measuring-lag.md).
