# Storage

## Problem

Every acknowledgement waits for an fsync, and a broker holds up to a thousand streams. The targets:
one fsync per commit whatever the stream count, p99 within 2 x fsync delay + 5 ms, 400 MB/s, and a
restart in seconds with a week of data.

## Choice

One write-ahead log takes every write. Checkpoints move durable groups into stream files, state files
and a catalog, on other threads. [disk-format.md](../docs/reference/disk-format.md) has the layout.

All figures are from `StorageBenchmark` (storage test sources): one block and one `sync` every 250 us,
open loop, 4 streams unless stated, 4 to 6 s measured per run. The 32-core machine and its ext4 disk
were shared with builds (load average 10 to 21), so read them as comparisons.

| Load | Fsync delay | p50 / p99, ms, single runs |
|---|---|---|
| 1 MB/s | 0 | 0.41 / 1.8 |
| 100 MB/s | 0 | 0.53 / 5.0 |
| 100 MB/s | 2 ms | 3.3 / 4.6 |
| 400 MB/s | 2 ms | 4.3 / 9.3 (target 9) |
| 400 MB/s | 10 ms | 17 / 26 (target 25) |
| 100 MB/s, 900 streams | 10 ms | 15 / 26 (target 25) |

Opening took 0.14 s on an empty directory, 0.44 s after a 2.4 GB run, and 0.53 to 0.69 s with 20,000
one-block streams (page cache warm; recovery reads the size of a data file, never its contents).

### One or two commits in flight

With one, a record waits for two writes and two fsyncs, so the write time alone breaks the 5 ms
allowance. A second committer therefore starts when the first has been busy for half a commit. It
costs a field in each frame (the last durable group), because "a later group exists" no longer proves
that an earlier one was synced. The injected delay overlaps perfectly; a real device may serialize
flushes, and gain less.

| 50 ms delay, p99 of three runs, ms | One (`COMMITTER_COUNT = 1`) | Two |
|---|---|---|
| 100 MB/s | 116, 115, 117 | 81, 82, 82 |
| 400 MB/s | 316, 170, 177 | 95, 99, 100 |

The first comparison gave 515 to 956 ms for one committer at 400 MB/s. That was unfair: the 32 MiB
limit on a group was the bottleneck. The table has it at 128 MiB for one committer.

### Buffered or direct writes to stream files

| 400 MB/s, no delay, three alternating runs | p99, ms |
|---|---|
| Buffered | 510, 422, 33 |
| Whole sectors of ranges from 256 KiB direct, the rest buffered | 3.4, 3.2, 3.4 |

Quiet streams stay buffered, where a small write costs no I/O until the checkpoint. The price of
direct writes is that a consumer just behind the tail cache reads from the device. The buffered
variant is `StreamFileWriter.writeBuffer` without its direct branch. Writing busy streams only once
is in [write-once.md](write-once.md).

### Decided by reasoning, not measured

- **Tail cache:** one ring for all streams instead of pages per stream. A quiet stream costs only its
  bytes, and readers need no lock: they copy, then check for eviction.
- **Checkpoint fsyncs** run 32 at a time. In sequence, 900 streams at 50 ms would take 45 s.
- **The catalog** is a log of changes, since rewriting a week of streams at each checkpoint would cost
  tens of megabytes.
- **Large state log replacements** go to their own file. The contract asked both for call order and
  for no delay to other logs, which conflict; now only the log's own callbacks cover such writes.
- **Blocking operations in virtual time.** The simulated disk runs a piece of work at once, but
  applies each operation to the state that survives a crash only when its latency has elapsed. The
  storage code stays sequential, and a crash still falls between any two operations.

## What the tests found

`CrashConsistencyTest` compares random operations with a model under crashes, power loss, failed
writes and fsyncs, hangs, full disks, and failures during recovery. It passed at once, which proved
little, so the `mutations/storage-*` patches remove its protections one by one. The real-file test
missed the removal of the check after a cache copy; `TailCacheTest` was added for that.

Seed 312 of the bit flip scenario found a real bug: salvage adopted a data file whose deletion, from
the replayed log, was still queued, and reported blocks that then vanished.

## Repair of damaged blocks

Deleting a damaged copy and fetching it again is simple, but loses the stream once all three copies
have one bad block each. Data files are plain concatenations of the same blocks, so offsets are equal
on all replicas, and a block from any of them can be written over the damaged one. Repair proceeds
from the lowest damaged offset, which another replica can serve even if a damaged header hides its
later blocks.

The scrub is in the storage and covers open streams too. It and failed reads only raise a suspicion;
a copy is fenced when a second read confirms it, so a transient error costs no seal. A copy whose
metadata was lost is kept until the next command supplies its descriptor or deletes it.
