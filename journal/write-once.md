# Writing busy streams once

## Problem

1.5 M records/s is 360 MB/s of blocks per broker. Three brokers on one disk, each writing every
block to the log and again to a data file, need 2.2 GB/s. They stopped at 308 to 335 MB/s each.

Java figures are from `StorageBenchmark`: three processes, 4 uneven streams, one 90 KB block and one
`sync` every 250 us, open loop, no fsync delay, 4 to 8 s measured. The 32-core virtual machine (ext4
without a journal, online discard, one virtio queue) ran other tests at load averages of 20 to 70,
so most runs used `nice -n -10`. The host varied too: once three processes got only 221 MB/s each
with nothing else writing, and 360 a minute later. **Only large differences mean anything.** No run
was longer than 15 s.

## Roofline

A C program with direct writes, three processes at 360 MB/s, two runs of 2 to 3 s where two are given:

| Writes and fsyncs of one commit | p50, ms | p99, ms | Cores each |
|---|---|---|---|
| One recycled file | 0.7 | 3.5 | 0.09 |
| One growing file: the bound for retained segments | 1.5, 1.1 | 6.0, 6.2 | 0.10, 0.14 |
| Four growing files and the log, serial writes: the bound for write-through | 4.6, 4.8 | 13, 14 | 0.21, 0.23 |
| The same with concurrent writes | 3.0, 2.9 | 27, 11 | 0.28, 0.39 |
| The same after `fallocate` | 3.1 | 30 | 0.28 |

The disk has no single bandwidth. Four files with serial 1 MiB writes reached 588, 556 and 735 MB/s
per process from ordinary memory, and 1047, 1125 and 1017 from a huge page. The likely cause is a
cost per scatter-gather segment, of which ordinary memory needs one per 4 KiB.

## Options

**Retained log segments** have the lower bound, by 3 ms. They were not built: a replay would read
fragments scattered among other streams, a short retention beside a long one needs compaction, which
writes twice again, and repair, scrub and salvage all rely on one plain file per stream.

**Write-through** keeps that file. Each group decides per stream, so a stream has no mode, and a
disk with spare bandwidth behaves as before. [disk-format.md](../docs/reference/disk-format.md) has the rules.
`writeThroughBytes = Integer.MAX_VALUE` gives the earlier design.

| 3 x 360 MB/s; one value per run, from its worst process | Times written | p50, ms |
|---|---|---|
| Before | 2.1 | 1544, 389, 2157, 1273: the backlog grows |
| Huge-page buffers alone | 2.1 | 649, 6.8, 51 |
| Write-through alone | 1.1 to 1.2 | 16, 10.5, 28 |
| Both | 1.1 to 1.2 | 5.4, 11.1, 8.1, 8.5, 5.3, 10.3 |
| Both, 6 streams, 15 s (the only run of the final code) | 1.06 | 36 |

With both, p99 was 12 ms in the best run, 28 and 33 ms in two others, 130 to 390 ms in the five
before deletion was paced as it is now, and 233 ms in the last row.
Young collections of 4 to 20 ms are part of that. Four other runs of "both" had a backlog
of 0.2 to 5 s, beside other tests' 30,000 writes/s, a slow host, or a heap that was not pre-touched.
Overloaded, a process reached 580 MB/s. It uses 0.7 to 1.2 cores at 360 MB/s, load generation
included. A p99 of a few milliseconds is not reached, and the roofline says that write-through
cannot reach it on this disk.

### When to write through

| `writeThroughBytes`, single runs | Times written | p50 / p99, ms |
|---|---|---|
| 96 KiB | 1.3 | 3.1 / 12 |
| 256 KiB | 1.8 | 1.5 / 77 |
| 768 KiB | 1.9 | 3.7 / 185 |

A high threshold lowers the median but keeps the disk near saturation. The default is 128 KiB.

Size alone was a wrong rule. With a 10 ms fsync delay groups are large on an idle disk, and one
process at 200 MB/s went from a p50 of 20, 18 and 18 ms to 23, 24 and 22. Write-through now also
needs writes to take a third of the commit time. Then the pairs, before and after, were 18 / 20,
19 / 18 and 17 / 17 ms, with p99 too noisy to compare (28 / 58, 38 / 50, 37 / 29).

500 slow streams at 20 MB/s are unchanged: p50 0.37, 0.35 and 0.41 ms before, 0.38, 0.35 and 0.40
after. Opening takes 0.15 s longer, for linking `madvise` and touching the huge pages.

### Deletion

Once the benchmark rolled and deleted 1 GiB streams, each round of deletions stalled commits for
140 to 430 ms, presumably for the discard. `FileDisk` now unlinks the open file and truncates it in
8 MiB steps. A pause of 2 ms per step gained little (maximum 193 and 363 ms); 16 ms gave a maximum of
50 ms in a single run.

### Cold reads

One process replays 8 streams in 256 KiB reads, beside 20 MB/s of live writes whose p99 alone was
5.5 and 7.6 ms. Eight direct `dd` processes read 3125 MB/s at one time and 1820 at another.

| Single runs | Replay, MB/s | Live p99, ms |
|---|---|---|
| Buffered, 2 threads (before) | 1611, 2483 | 38, 259 |
| Buffered, 8 threads | 1585 | 61 |
| Direct, 2 threads | 891 | 14 |
| **Direct, 4 threads** | 1538 | 7.5 |
| Direct, 8 threads | 1739 | 6.4 |
| Direct, 1 MiB reads, 4 and 8 threads | 2145, 2153 | 12, 40 |

The device's read-ahead is 8 MiB, and a commit queues behind it. Direct reads cost a lone reader its
read-ahead (279 instead of 700 MB/s), and consumers that replay the same stream no longer share the
page cache. In return the scrub verifies the device instead of the cache.

## What correctness needed

- An extent and its log frame are synced concurrently, so either may be torn. Recovery verifies the
  extents of the groups that no later frame calls durable.
- A deleted file would look like a torn extent and discard acknowledged groups. Hence the condition
  of a checkpoint, and a lock that keeps a flush from creating the file again.
- A rejected group could become valid through later writes to its data file, so recovery erases it.
- The bit flip test had to allow two new outcomes of a flip in a data file, which it had allowed
  only for the log: a lower sync counter, now limited to two groups, or damage, limited to that stream.
  For the same reason the cluster simulator counts damage to such a file as a possible rollback.

The changed schedules also exposed two older faults. A stream deleted during a checkpoint could
leave a torn file beside a catalog entry that counted its blocks, which salvage then trusted. And a
queued read could return blocks that were appended after the call.
