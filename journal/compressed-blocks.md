# Compressed blocks

## Problem

A parcel event took 275 B on each disk and on each replication link, where Kafka with zstd takes 52 B. The goal was 35% of that at 15,000 records/s per leader, with the highest rate and the p99 within 5%.
[Compression](compression.md) had left blocks alone, because they are small. The [manual](../docs/reference/disk-format.md#blocks) has the format.

## What small blocks reach

One thread built blocks of `parcel-json` records, each from a producer of its own, and compressed them with zstd level 1. Times are thread CPU time per record, as the best of eight passes on a busy machine.
The rates follow from the flush interval of at most 2 ms, and are computed. Clients that batch their records make larger blocks.

| Records per block | Records/s per leader | Plain bytes per record | Stored | Compress; decompress, ns |
|---|---|---|---|---|
| 1 or 2 | Up to 1,000 | 321 or 299 | The same | None |
| 3 | 1,500 | 291 | 160 (55%) | 2,642; 1,088 |
| 5 | 2,500 | 285 | 127 (45%) | 1,182; 629 |
| 10 | 5,000 | 281 | 102 (36%) | 931; 475 |
| 30 | 15,000 | 277 | 84 (30%) | 432; 311 |
| 165 | 80,000 | 276 | 77 (28%) | 428; 237 |

Of the 84 B, the key hash takes 8 and the producer summary 22. The goal thus needs neither a dictionary nor another encoding of the metadata. A dictionary would help below 5,000 records/s, where the bytes matter least,
and every reader of a block would depend on it. The one change of the index is that it drops the end offsets, which saves 4 B per record, because records state their lengths.

## Design

| Question | Choice | Why not the alternative |
|---|---|---|
| What does a reader get? | `decompress` returns the exact plain block, and checks it against that block's checksum. `readRecords` decompresses only the pages that it needs. | Readers that understood pages would each need their own checks. |
| Who compresses? | The data loop takes up to 16 MB/s, in bursts of 64 KiB. Compression loops take the rest. | A block of 30 records takes 13 µs, which is less than two wake-ups. |
| What if a compression loop is slow? | After 20 ms, or with 4 MiB queued, the block is stored plain. | Commits would wait for one more thread that can lack CPU time. |
| How often is a live block decompressed? | Once per follower, since the delivery loops share the object. The leader keeps the plain block. | Each loop would pay again. |
| What bounds the expansion? | The header states the plain size, which the parser checks against the pages. Chunks, row groups and the leader's window count that size. | Stored bytes can expand a thousand times. One queue [missed this](bugs/unsynced-blocks-keep-their-plain-form.md). |
| What do size limits count? | Retention and rolls count stored bytes. Quotas and record limits count plain ones. | A size limit exists to bound the disk, and a client cannot predict a ratio. |
| What about the archive? | It holds plain records, as before. Nothing writes its blocks into a local copy, and the backup keeps the stored bytes. | Zstd's output can change between versions. |
| Does the scrub decompress? | No, but a repair's verification does. A reader reports a page that fails. | The checksum covers the pages, and decompression would take about 5% of a core. |
| How does a leader learn the setting? | Its assignment can forbid compression, which is possible only after the finalization. | The first version sent a field that allowed it. The upgrade seeds refused that new field in a mixed cluster. |

## Measurements

Three brokers of 4 pinned cores ran on a 32-core virtual machine, with their data in memory. Deliveries were compressed in both variants, and the variants alternated. No run had a violation.
This build, 2060da14, still compressed large blocks on the I/O loop. **The host withheld 150 to 670 CPU seconds from each run of the first two pairs,** so only the third pair's times are comparable.

| Cells are plain → compressed | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| `cpu/stored-bytes.json`: block bytes per record and replica | 293 → 85 | 294 → 86 | 294 → **86 (29%)** |
| Its p99, ms | 94 → 26 | 18 → 10 | 9.2 → 9.1 |
| Its broker CPU seconds | 31 → 44 | 40 → 39 | 34.4 → 34.0 |
| The same with two automatic producers: bytes | 275 → 68 | 277 → 70 | 277 → 70 (25%) |
| `scale-up.json` with JSON: the best three seconds, M records/s | 1.11 → 0.97 | 1.45 → 1.62 | 2.64 → 2.59 |
| Its p99 from 1.1 to 1.9 M records/s, ms | | | 8 to 11 → **9 to 22** |
| Its highest rate with a p99 within 50 ms, M records/s | | | 2.64 → **1.88** |
| Its rate in the last five seconds of the overload | | | 1.25 → 2.43 |

The bytes omit the index files. At high rates the p99 missed its goal. The likely cause was that a full block stops the I/O loop's sockets for 0.4 ms, so compression moved to loops of its own.
**That change has not been timed,** and neither have random values or brokers below four cores, whose data loop compresses everything. By construction, an incompressible stream attempts one byte in 257.
