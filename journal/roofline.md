# Rooflines of throughput, latency, fan-out and replay

The limits come from two small C programs on an otherwise idle 32-core AMD EPYC virtual machine
(Linux 6.18, ext4 without a journal, one virtio queue). Each figure is one run of 0.7 to 1.5 s unless
stated. The current distance from each limit is in [journal/runs/one-machine.md](runs/one-machine.md). What was
changed is in [throughput.md](throughput.md), [latency.md](latency.md) and
[flush-policy.md](flush-policy.md).

## Hardware limits

Direct I/O from huge pages. A commit is a write and an `fdatasync`; "3 x" is three threads with a file
each, as three brokers on one disk.

| Disk load | Total MB/s | Commit p50 / p99, µs |
|---|---|---|
| 1 x 4 KiB commits, recycled file | | 152 / 255 |
| The same with `O_DSYNC` instead of `fdatasync` | | 144 / 253 |
| 3 x 64 KiB commits at 120 MB/s, recycled file | 360 | 282 / 460 |
| The same to a growing file; after `fallocate` | 360 | 492 / 866; 511 / 795 |
| Recycled, beside 3 x 120 MB/s of unsynced writes of 128 KiB | 720 | 396 / 808 |
| The same beside writes of 256 KiB; of 1 MiB | 720 | 263 / 898; 272 / 1,469 |
| 3 x 1 MiB commits, recycled; growing | 4,408; 3,343 | 691 / 1,238; 917 / 1,466 |
| 9 x 256 KiB; 9 x 1 MiB commits, growing | 1,617; 3,815 | 1,370 / 3,060; 2,377 / 4,508 |
| 4 readers of 256 KiB; of 1 MiB | 3,924; 5,644 | |
| 3 x 12 KiB commits beside 3 readers of 256 KiB; of 1 MiB | 3,072; 5,043 read | 687 / 1,243; 1,837 / 2,932 |

These are burst rates, which the host's page cache probably serves. Three writers that offered 2.1 GB/s
for 16 s got it for 6 s, about 13 GB, and then **470 to 610 MB/s**. `fallocate` gains nothing, because
the first write still converts the extent, so preallocating stream files was not built.

One thread writes the same bytes to 200 loopback connections, which four `epoll` threads read:

| Sender's CPU per write, µs | 256 B | 16 KiB | 48 KiB | 128 KiB |
|---|---|---|---|---|
| `write` | 10.7 | 16.3 | 20.6 | 43.0 |
| `sendfile` from a memory file | 19.3 | 15.0 | 17.4 | 43.2 |

A write therefore costs about **11 µs + 0.25 ns per byte**.

**Zero-copy was a wrong guess.** On a busier machine, `perf` put over 40% of the sender's time in the
wake-up of the reader's idle virtual CPU, and about 15% in allocating, zeroing and filling pages.
`sendfile` replaces the copy by a lookup and reference counts for every 4 KiB page, at the same cost. A
file with large folios gained 0 to 30% there (35.0 against 35.8 µs at 110 KiB, 19.8 against 29.0 at
62 KiB). Reno instead of the default BBR changed nothing. A real NIC has no reader to wake, and was not
measured.

## Throughput

A record takes about 235 B in a block, and so 705 B of the shared disk if it is written once.

| Resource | Demand | Limit, records/s |
|---|---|---|
| Disk after its burst, written once | 570 MB/s | **0.8 M** |
| Disk in a burst, written once | 3.3 to 3.8 GB/s | About 5 M |
| Disk in a burst, written twice | | About 2.5 M |
| Data thread, kernel only | 0.30 to 0.35 cores per broker at 1.4 M records/s | About 4 M |
| Data thread, as measured | 0.8 cores at 1.4 M records/s | About 1.8 M if linear; batches grow with the load |

## Latency at 500,000 records/s

| Stage | Limit p50 / p99, ms | Measured p50 / p99, ms |
|---|---|---|
| Wait for the client's next flush | 0.25 / 0.5 by its interval | The interval is 0.62 / 0.97 |
| Wait for the next block | 0.25 / 0.5 by its interval | The interval is 0.56 / 1.44 |
| Block cut to commit: two hops, half a running commit, and its own | 0.55 / 1.0 | 0.79 / 2.26 |
| Commit to poll: up to two hops and two thread wake-ups | 0.2 / 0.4 | 0.33 at the median; cut to poll is 1.12 / 4.34 |
| Total, with one more hop from the client | 1.3 / about 2.2 | 1.95 / 5.57 |

A hop is taken as 0.06 ms, and the total's p99 is an estimate from the stages. A third of Kafka's p99
is about that limit: it leaves no time for any thread to wait for a core. The intervals could be
shorter, but each block costs about 20 socket calls and wake-ups on its replicas, and the CPU target
allows no more blocks.

## Fan-out

30 M deliveries/s are 6.6 GB/s. A p99 of 20 ms allows one write per connection about every 9 ms.

| Cost | Cores |
|---|---|
| Bytes: 6.6 GB/s x 0.25 ns | 1.65 |
| Writes: 67,000/s x 11 µs | 0.73 |
| Replicating and committing 50,000 records/s, as measured | 1.25 |

Bare socket writes reach 12.6 M deliveries per core-second, and 8.3 M with the ingest. Five times
Kafka's figure is 10.5 to 13 M, which a broker that writes each service's bytes over loopback cannot
reach here. Sending a frame once per client process would, but only because the benchmark's 600
services share 8 clients.

## Replay

Readers of 256 KiB get 3.1 GB/s from the disk while commits stay within 1.3 ms; larger reads add
1.7 ms to a commit's p99. One checking consumer takes about 1.1 GB/s (5 M records/s), so the scenario's
three can take 3.3 GB/s. A consumer of a key slice has every block of each overlapping stream read for
it, which doubles the bytes read in this scenario. The limit of delivered bytes is then about 1.5 GB/s.
