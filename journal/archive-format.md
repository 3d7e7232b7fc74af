# The format of archived streams

## Problem

Thirty days at 150,000 records/s took 330 TB of disks, and one parcel's history took a scan of its streams. The archive's format
must be small, readable by key slice, readable by analysts, and unable to turn damage into a gap. It cannot change once released.

## Options

Prototypes wrote 1 M parcel events in row groups that were sorted by key hash, with zstd level 1. Level 3 was slower and no smaller.

| | Pages of our own | parquet-java 1.18.2 | Hardwood 1.1.0 | Chosen |
|---|---|---|---|---|
| DuckDB reads it | No | Yes | Yes | Yes |
| Share that a slice of 1.56% fetches | 1.9% | 2.7% | 3.0% with an internal property, else 22% | 2.3% |
| Requests for a present key; an absent one | 17; 10 | 55; 4 | 47; 9 | 10.4; 1.2 |
| Other costs | | Reading needs Hadoop. | Its own threads | About 170 lines lay out the file. |

The last column comes from the benchmark below, whose keys occur in fewer row groups, so its requests are not directly comparable.

A library's reader was the plan. It was given up because Parquet has checksums only for pages. A flipped bit in a footer, a column index
or a Bloom filter makes a reader skip records without an error. A reader with its own threads also cannot run in the simulator. The writer therefore
uses only Apache's Thrift structures and zstd, and brokers read indexes of our own, which lie between the row groups.

- The key hash has no column. It would cost 8 incompressible bytes per key, and the reader can compute it.
- Append times are plain INT64, because a query engine that rounds a timestamp to microseconds would merge records.
- Up to 8 MiB of Bloom filters are stored by hash first, so one request tests all of their row groups.
- Objects are about 16 MiB. No upload is multipart, so none leaves invisible parts behind.
- The block table keeps every block header, producer summary and marker. The code that replays producer state thus reads the archive unchanged, and
  the verification of an upload compares whole blocks.

A wrong guess: the verification first compared the blocks' bytes. A client may pad a length's varint, which the columns do not keep, and one such
record would have kept its stream out of the archive for good. The checksum now covers fields (`archivesRecordWithPaddedLength`).

## Figures

`mvn -pl archive -am test -Dtest=ArchiveBenchmark`: 2 M synthetic parcel scans of 1 M parcels, 257 B per record in a local copy, a store in memory, and one thread of a
32-core machine that other work kept busy.

| | |
|---|---|
| Size, with sequences, indexes and filters | 25.0% of a local copy |
| CPU per record to write and verify | 2,060 to 2,320 ns after the first run |
| CPU per record to read in position order | 680 to 760 ns |
| A slice of 1/64 | 1.47 times its share, in 5 requests per row group |
| One key; an absent key | 70 kB; 8 kB |

Jazzer ran 63,000 inputs with valid checksums against the reader, and found nothing.

## Replay misses its target

A broker that served one consumer from S3 on loopback used 1,670 to 2,190 ns of CPU per record in four runs, which is 460,000 to 600,000 records/s per core.
The target is 700,000. Decoding and filling the chunk cache took 920 to 1,050 ns, the SDK 160 to 260, delivery 180 to 220, and the collector about 130.
A profile puts a third of the Java samples on gathering the records in position order, which misses the processor's cache at each record.

| Attempt | Gain |
|---|---|
| Reused page buffers, exactly sized S3 bodies, and a longer read-ahead, together | None that the noise let through. They are kept for their lower allocation and for a slower store. |
| Permuting the row arrays in a loop of their own | None: 790 to 1,150 ns in the benchmark. Not committed. |

`Rows.prefetchRecords` loads 128 records before it gathers them. On a busy machine, one run of the benchmark then took 640 to 700 ns in place of 670 to 860 ns.
[Whole brokers](archive-tiering.md#live-records-and-replays) showed no gain.

A record is still copied three times after decompression. The next step is to compute each record's offset from the position and length columns, and to
write it from its page straight into a chunk.
