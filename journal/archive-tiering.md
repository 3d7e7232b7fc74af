# Moving history to the archive

## Problem

About fifteen classes read a closed stream's replica list, and an empty one meant a loss. Local copies also serve three purposes besides reads: they restore
producer state, they rebuild a scope after a loss, and they are the evidence from which a shard is rebuilt. All of that must work before a copy is deleted.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who may delete objects? | The coordinator, from a ledger in Raft. An upload's name is committed first, so its abandonment can be committed too. | A sweep for unreferenced objects would delete history after a loss of log entries. |
| How does a broker learn a released stream's closure? | The coordinator sends it when it answers `Locate`. | A request from the broker comes too late, because access control refuses a stream of an unknown topic first. |
| Where do decoded row groups stay? | In the chunk cache | A second cache needs its own admission rule, and collapses when readers outnumber its entries. |
| When is an archive checked? | After its upload, and again just before the release | One check leaves a day for undetected damage, and would release copies during an outage. |
| How is a directory that is not shared noticed? | Each broker must see the marker objects of a majority. | A check by a second broker finds it too, but then repeats the upload for ever. |
| What does a rebuild know? | Each manifest holds what a closed copy would report, so the archive is one more holder. | |
| What may a restored cluster delete? | Only its own generation. It adopts earlier objects only up to the restore's position. | A drill that deletes a topic would otherwise destroy the original's history. Adopting later streams would repeat records for cursors that the restore has lowered. |

## Evidence

- Simulation: 61 seeds with store faults (5,008 uploads, 334 repeated after damage, 3,606 releases) and 243 loss runs were clean. In 69 further seeds with store faults, 20 stopped
  at an unrelated error of the workload's cursor merges, and the rest were clean. Two earlier failures were checkers that did not know the archive.
  With that error fixed, [2 of 63 seeds failed](bugs/two-archive-seeds-fail.md).
- The four `mutations/archive-*` patches, applied together, failed their four tests.
- Three processes with TLS, tokens and heaps of 256 MiB: a group worker of release 0.2.0 read 400,000 released records after a broker's kill. A truncated object gave
  `ARCHIVE_DAMAGED`, and the printed command turned it into `DATA_LOST`.
- One broker with S3 on loopback kept up with 250,000 records/s, and turned 10.08 GB into 2.35 GB. A parcel's 4 to 11 events from those 16 streams took 0.34 to 0.73 s, and
  1.3 to 1.7 s as a JVM's first read, with about 60 requests and 0.4 MB.

A key costs two requests in series per stream that has owned it, and five in two round trips per row group that has it. Thirty days at 150,000 records/s are 93,000 streams.
With ten open at a time and 20 ms per request, a read without a start time would take about six minutes; three days take 40 s. Both are calculated.

`KeyLocator` therefore tests the Bloom filters of up to 128 streams at once when it answers a key's `Locate`, and returns the position of the first stream that may have the key. In one simulated run
with 20 ms per request, a key had records in 3 of 720 released streams, which is 30 days of hourly rolls.

| | Time | Requests | Streams that the consumer visited |
|---|---|---|---|
| In series | 29.8 s | 1,492 | 720 |
| With `KeyLocator` | 0.55 s | 1,452 | 3 |

The requests include those of the backup, and the time includes no CPU. A key's 9,300 streams at 150,000 records/s take 18,600 requests, and by calculation about 3.5 s, which misses the target of 1 s.
That needs an index over many streams. The client's check of append times compares the streams of two lookups, so it now marks them, and clients of release 0.2.0 skip nothing.

`bin/simulate-scale history --closed-streams 857000 --archived` is 30 days of 1.5 M records/s in one topic. It ran on a busy machine.

| | Before scans skipped released streams | After |
|---|---|---|
| Heap | 333 MB | 333 MB |
| Longest task of a takeover | 190 to 278 ms | 33 to 151 ms |
| Longest task after a rack loss | 152 to 235 ms | 164 to 216 ms |
| Snapshot | 205 to 361 ms | 203 to 331 ms |

The task after a rack loss was `DiskGenerationCheckDriver`, with 256 commands for each of 90 brokers. With a limit of 4,096 in total, it takes 20 to 54 ms on an idle
machine, and allocates 29 MB in place of 101 MB. The snapshot takes 325 to 334 ms there, and misses the target of 200 ms. It should be encoded in steps, as it is decoded.
Encoding parts of 1,024 streams in parallel was tried and not committed: it allocated 27.0 MB where `ScaleCostTest` allows 25.2, and its time was not measured.

## Live records and replays

Three brokers, each sized for four cores, shared an otherwise idle 32-core EPYC and its disk with SeaweedFS. The live load was `steady.json` with parcel JSON at 100,000 records/s,
measured for 7 to 10 s. The history had 10 M records. Runs with and without an archive alternated, three times each.

| | Result | Target |
|---|---|---|
| Live p99 without an archive | 4.7, 4.9 and 5.0 ms | |
| With the backup, and a local retention of 6 s | 7.0, 7.8 and 8.1 ms, which is 1.6 times as much | 1.2: missed |
| With the backup, during a replay of 1.5 to 2 M records/s | 8.4, 8.6 and 13.0 ms, which is 1.8 times as much | 1.5: missed |
| Replay by one consumer | 1.4 to 1.7 M records/s; 475,000 to 531,000 per broker core | 700,000: missed |
| Replay by a group of four, with its joins | 1.7 to 1.9 M records/s; 351,000 to 389,000 per core | It hardly scales. |
| One parcel's events | 0.10 to 0.15 s, and 0.62 to 0.65 s as a JVM's first read | 1 s |

The second row rolls every stream each 6 s, and the first rolls none, so the run does not separate the handoffs, the uploads and the shared disk. The cores include all
work of three brokers that had run for less than a minute, also their compilers. Amazon S3 itself has not been measured.

A later attempt to separate the causes used 12 cores of a machine whose disk had other load, the default local retention, and one run of 12 s per row.

| | Handoffs | Live p99 | The generator's own p99 delay |
|---|---|---|---|
| No archive, two runs | 22 and 44 | 5.5 and 5.8 ms | 0.2 and 0.3 ms |
| Archive | 201 | 14.2 ms | 2.2 ms |
| No archive, rolls each 6 s | 3,087 | 68.1 ms | 2.3 ms |
| Archive, rolls each 6 s | 2,889 | 11.0 ms | 1.3 ms |

The noise exceeds the effect, so these runs decide nothing.

## What remains

The backup has [its own entry](continuous-backup.md). A restore from data directories still never deletes the objects of earlier generations.

Replays of producer state decode whole row groups, although the block tables would mostly do. A damaged object could cost only its own positions, and not its stream.
