# The index by key, and getLatest

Finding one parcel took 8 s and read 3.8 GB, because a key's reader scanned whole streams. The goals were a p99 of 20 ms among 50 M records with cold caches, and 5,000 lookups per second and broker core,
for a few nanoseconds and about 3 bytes per record.

## The index

| Option | Why not |
|---|---|
| A Bloom filter per block or per 64 KiB | A search tests every filter of the stream: 50,000 for 50 M records. |
| The archive's filters, stored by hash first | They name a row group of 16 MiB. Local blocks are sorted by time, so all of it would be read. |
| A sorted index with merges | A merge costs as much per record as the first write, and rewrites files. |
| **Tables of about a million entries, never merged** | Chosen. A search reads one page of 3 KB per table, and the header with the pages' offsets stays in memory (4 KB per table). |

An entry has 24 bits for a span's number and for bits of the hash, and 14 further bits select its bucket. With 1,024 spans, one table in 256 names a wrong span, which costs one read.

- **The index states only facts about positions.** All copies hold prefixes of one sequence, so a table is right even if it covers blocks that a crash has taken. It needs no place in the log, the checkpoint or the catalog. File offsets are hints.
- **The data loop does nothing for it.** A disk thread copies each block's hashes from the tail cache after a flush. A search first indexes what has arrived since, or it would scan up to 32 MiB.
- **The unwritten table is searchable,** through a list per bucket. A linear scan of a million hashes would have used the whole budget of a lookup.
- **It starts with the finalization,** because 0.4.0 would never delete the files. Older streams are indexed by the first search that needs them, or after the scrub has passed them.

In a loop on one core, adding a record takes 3.1 ns, and sorting it into its page 6.8 ns. Buckets of 256 entries gained nothing, and those of 1,024 gained 1.5 ns for 16 times the wrong spans. Writing two bytes at once gained nothing.

## The lookup

There is no lease, so the leader commits a barrier for each batch of lookups. The client walks the sealed runs, which the coordinator lists after confirming its leadership. A broker proves that it holds each run, before and after the search.

The client keeps a list for a second, under the active run that it precedes. That is safe because an accepted loss ends the active runs of its keys. The first version sent one request per run.
Now the request for the barrier carries the cached runs, and one disk task searches all that the broker holds.

A client that cannot reach a leader commits the barrier on its producers' path, and has a follower search up to it.

## Measurements

`bin/measure-lookups` loads 50 M parcel events into three brokers of four cores, with 2 ms added to each fsync, on a 32-core AMD EPYC virtual machine. It restarts them, and looks up uniformly drawn parcels in an open loop.
The load takes 20 to 27 s, so blocks have about 130 KB, and are larger than those of an hour's traffic. In the cold phases, the indexes leave the page cache several times per second. Data files are always read directly.
The rate per core is the inverse of the CPU time that a lookup adds to all brokers, beside 150,000 records/s.

| | One request per run (956be8f8, three runs) | One request per broker (ab421346, one run) |
|---|---|---|
| Blocks; index, per record | 67 B; 3.03 to 3.05 B | 98 B; 2.72 B. Neither difference was examined. |
| Index thread, per record and copy, with its writes | 25, 19 and 20 ns, of about 900 ns | 30 ns, of 990 ns |
| Cold, 100/s | p50 8.4 to 9.0 ms; p99 192, 189 and 149 ms | p50 7.0 ms; p99 22 ms |
| Cold and absent, 50/s | p50 9.9 to 10.5 ms; p99 38, 27 and 29 ms | p50 7.9 ms; p99 23 ms |
| 5,000/s | p50 6.4 ms, p99 10.5 ms; 1,500 per core | p50 5.6 ms, p99 9.0 ms; 2,250 per core |
| Overload | At 20,000/s, 2,400 per core | At 15,000/s, 2,600 per core |
| One key's history of ten events | 85 to 92 ms, and 1.3 to 1.4 MB read | 80 ms, and 1.4 MB |

Only the second version of the benchmark first looks up records of another topic, so the first one's cold p99 probably includes the loading of classes. Other changes of the broker also lie between the two commits.
Both goals are missed: the cold p99 by a tenth, and the rate by half. The index costs 2 to 3% of the brokers' CPU time at full ingest, which is more than the few nanoseconds that were planned.

**An absent key over 30 days.** In the simulator, a key's lineage had 721 small streams, as with hourly rolls. The lookup took 0.1 s with local copies, and 3.1 to 3.7 s in an archive that answers in 20 to 40 ms.
Large local streams add one page read per million records of that lineage, and a busy topic has more streams, because they roll at 1 GiB.

## What stands in the way

- A lookup reads and verifies its whole span, and at least a whole block, because one checksum covers a block. The disk threads take 230 to 260 µs of a lookup's 380 to 440 µs.
- Each lookup still opens its files, and wakes a disk thread.
- A barrier is a block of about 80 bytes. Frequent lookups on an idle topic therefore use disk space, and they cut the commit cycle of a busy one short. A record block could serve as the barrier.
- A key consumer still prefers the archive's index to the local one, if a stream has both.
