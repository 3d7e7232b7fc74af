# Leads on memory, disk space and exceptions

A model fixer settled these leads of independent model testers. "By reading" means that nothing ran.

## Limits

| Lead | Result |
|---|---|
| The backup's index grows with the age of open streams. | [Fixed](../bugs/tail-index-grows-with-age.md) |
| A client keeps each deleted topic. | [Fixed](../bugs/deleted-topics-stay-in-clients.md) |
| A heap of 128 MiB with an archive refuses a second topic after a load. | By reading, it ends: a measurement of the heap expires after 30 s (`HeapMonitorTest`). The reserves leave that heap about 10 MiB for topics. |
| The resident size reaches a container's limit. | [Fixed](../bugs/small-brokers-run-out-of-memory.md#the-smallest-container), but not run in a cgroup |
| Health stays `ok` while the store hangs, and a slow body has no deadline. | [Fixed](../bugs/archive-jobs-without-deadline.md) earlier |
| The ledger of deletions is in no budget. | [Fixed](../bugs/failed-uploads-fill-ledger.md) for failed uploads. The entries of expired streams are measured state, like the streams themselves. |
| Eight hung reads take all remote reads of a loop. | By reading, each ends at its deadline, and reads with a local copy have their own queue. Other reads of the archive on that loop still wait meanwhile. |
| A key filter can have one huge partition. | [Fixed](../bugs/key-filter-partition-is-unbounded.md) |
| The Kafka listener's producers share the budget of its requests. | [Fixed](../bugs/kafka-requests-exhaust-heap.md) earlier: they have a pool of their own. |
| Empty records of a row group each become a block. | Not reproduced. A default broker archived four million empty records, restarted with `-Xmx256m`, and served them to 1, 2 and 8 slices. |

## Commits

| Lead | Result |
|---|---|
| 1. A stopped producer fails its earlier sends. | [Fixed](../bugs/stopped-producer-fails-earlier-sends.md) |
| 5. A forced handoff keeps keys on full disks. | Refuted by `DiskSpaceTest#forcedHandoffDoesNotHoldKeysOnFullDisks`: they move within 15 s. |
| 6. ENOSPC from an fsync or an unlink halts the broker. | [An unlink now waits](../bugs/full-btrfs-halts-brokers.md). No retry of an fsync is safe. |
| 7. Buffered recovery reads the page cache. | [Fixed](../bugs/buffered-recovery-trusts-page-cache.md) |

Lead 2 assumed the bug of `commits/02`, whose case now passes; it did not run through the Kafka listener. Leads 3 and 4 concern the quotas, and are not settled here.

## Runtime

| Lead | Result |
|---|---|
| 4 and 5. The archive's descriptors and its zstd library | [Fixed](../bugs/archive-uses-unreserved-resources.md) |
| 8 to 11. Hidden exceptions, and tasks that they end | [Fixed](../bugs/hidden-exceptions.md) |

## The [second testers](second-testers-of-0.4.md)

| Lead | Result |
|---|---|
| Core 6. A committed sequence stays pending. | [Fixed](../bugs/committed-sequence-stays-pending.md) |
| Core 7. A stopped producer's probe | [Fixed](../bugs/stopped-producer-fails-earlier-sends.md) |
| Core 8. A cursor of more than 65,536 steps | [Open](../bugs/cursor-of-many-steps-is-refused.md) |
| Each served archived stream sends a status per second. | By reading, no bug. `ReportSender` sends one message per shard, with about 30 bytes per stream, and a stream is dropped 10 s after its last read. |

## The soak (Q52)

`cases/limits/lib/run_soak.py 60 DIRECTORY` ran three brokers with a heap of 1 GiB, an archive, HTTP and Kafka for an hour, with the fixes up to `4d43c608`. Topics and groups were created and deleted throughout, in 496,000 successful requests.
No broker exited. The only errors were 102 times `CURSOR_EXPIRED`, probably of reads that start at the edge of a retention of three minutes.

| Minute | 2 | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|
| Live heap of broker 0, in MiB | 37 | 53 | 65 | 67 | 63 | 71 | 73 |

**The script's verdict was a failure.** The last third of the run was about 5 MB above the middle third, which is 15 MB per hour against a limit of 2 MiB. The histograms, and heap dumps at about minutes 42 and 60, show these causes:

| What grew | Its bound | State at the end |
|---|---|---|
| `StreamCatalog.sharedPrefixes`, by 3 MB between the dumps | 16,384 entries | It is cleared when it is full, which happened at minute 31. |
| `ProducerRows`, by 1 MB, probably for the automatic ID of each short Kafka connection | The budget of producer IDs | Still growing |
| The applied keys of `GroupTable` | 4,096 per table | Full |

Tombstones, which an [earlier soak](untested-in-0.3.md#the-soak) suspected, had stopped at their limit of 16,384. So had the deleted topics of the shards and the gateway's cache of producers.
Nothing without a bound was found, but an hour of this load does not show a level heap. A first run of 30 minutes, before the fixes, also showed the [deleted topics in clients](../bugs/deleted-topics-stay-in-clients.md).

A second hour with the same load, at `3c996f6e`, made 455,000 successful requests, and no broker exited. Broker 0 had 64 MiB at minute 20, 74 MiB at minute 56, and 65 MiB at the end.
**The script's verdict was again a failure,** with 11 to 13 MB per hour. The largest classes in that growth are arrays of bytes and of longs, and entries of linked maps. That fits the tables above, but no heap dump was taken.

## The last batch

| Lead | Result |
|---|---|
| A commit above the limit on steps during an upgrade | [Real, and fixed](../bugs/group-commit-diverges-during-upgrade.md) |
| A single JSON body of 4 MB in a heap of 256 MiB | [Real, and fixed](../bugs/largest-body-never-admitted.md) |
| A creation's retry, and a shard that fails to list its topics | [Real, and fixed](../bugs/creation-refused-by-its-own-reservation.md), except for a shard without a known coordinator |
| A small broker that is declared lost | [Real, and fixed](../bugs/lost-broker-sets-limits.md) |
| A cursor of more than 65,536 steps | [Fixed](../bugs/cursor-of-many-steps-is-refused.md) |
