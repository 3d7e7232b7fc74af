# Independent fault tests of release 0.3.0, and the leads that remain

A model that wrote none of the product ran unchanged brokers as separate processes, each in its own network namespace, with checkers of its own.
The machine was shared and overloaded, so the runs say nothing about latency.

## What ran

The faults were kills of one, two or all brokers, graceful stops, pauses of brokers and of clients, partitions, dropped responses and wiped disks. Splits, merges and handoffs were forced throughout.
The data directories were on tmpfs. For a power loss, a preloaded library undid the unsynced writes.

| Subject | Runs | Result |
|---|---|---|
| Two producers of 300 to 13,000 records/s each, with concurrent resends from other clients. Live, lagging, rewinding and filtered consumers, time windows, key reads, and groups with skips. Some runs added power losses, an archive, clock steps, expiry, 17,000 splits, a Kafka producer or brokers of 0.2.0. | 16, of 2 to 3 minutes on 3 to 9 brokers, from `884e00cf` to `d8dc21f8` | No gap, repeat or reordering |
| The Flink source, with 13 task failures and 10 restarts from savepoints at random parallelism | 1 | Exact state, and no late record |
| Named IDs that come and go, with the limits lowered to 4,000 or 30,000 spans, and once to 600 IDs | 3 | Nothing was lost or stored twice. Gapless producers also got `RESOURCE_EXHAUSTED`. |
| Chains of site losses, with tokens of two namespaces, clocks that differ by up to 10 days between sites, `--at`, faults during the restore, and 465,000 IDs in a heap of 256 MiB | 19 restores in 6 chains | Exact after the resends, and one `DATA_LOST` per consumer and restore |
| `--at` with one clock an hour ahead, in both clusters | 1 | Exact. The guess that a restore uses the coordinator's own clock was wrong: its loop returns the median. |
| An old data directory on its previous host, beside the only broker that lacks a record | 2 | The keys wait, and the moved directory is accepted afterwards. |
| A wiped broker at a new address, directly after a kill or a pause of the old one | 3 replacements | It joins, and a resumed old process exits. |
| An archive of 8 M empty records, or of records of 1 MiB, in a heap of 512 MiB | 1 | Exact |
| An unmounted or replaced archive | 2 for each find | [Three wrong answers](../bugs/unmounted-archive-counts-as-lost.md). The same scripts pass after their fixes. |

## The soak

Three brokers of `884e00cf` took 1,300 records/s for 65 minutes, with a retention of 30 s, 8,600 consumer sessions and 660 forced handoffs.

| Per broker | Minute 3 | Minute 21 | Minute 65 |
|---|---|---|---|
| Resident heap, MiB | 311 to 367 | 370 to 373 | 370 to 384 |
| Other anonymous memory, MiB | 190 to 194 | 258 to 272 | 262 to 277 |
| Live heap of one broker, MB | 21.8 | 25.7 | 27.4 |

A broker had 145 to 155 descriptors, and 6 to 42 streams, without a trend. The resident size thus levels off near 670 MiB, which explains the growth to 660 MiB in an earlier soak.
The collector lets the heap grow to its soft limit, and direct buffers grew by 44 MiB until minute 21, and not afterwards.

## Leads that nobody has run

- In the soak, the live heap gained about 100 `Long` objects and `LinkedHashMap` entries per minute until the end. They are probably the tombstones of deleted streams, whose limit of 8,192 was not reached.
- If one broker of three lacks `--archive`, no restore is possible. The health was `degraded` in both runs, but in one of them `restorePointAgeSeconds` was 3. The shards of such a coordinator reported no age, which is fixed (`BackupTest#coordinatorWithoutAnArchiveReportsAGrowingAge`). The age also restarted at 0 with each new coordinator, which is [fixed too](../continuous-backup.md#the-age-of-the-backup).
- A restore checks only the last part of each tail. If an earlier part that follows the producer snapshot is damaged, its keys may wait instead of using an earlier point. A running cluster never notices a damaged part.
- `cluster restore` keeps the first reply of each `ProcessProbe`. A broker that restarts during the command may make it time out.
- The Kafka listener keeps the order only if a client repeats a batch after all earlier ones have completed. Only the Java client ran under these faults.
- Flink's unaligned checkpoints may reorder a key's records at a change of parallelism.
- In one run at 22,000 records/s, live consumers were still 8 to 13 s behind for up to 10 s after two outages had ended for producers. Many other consumers were replaying, and the cause was not isolated.
- In one run with CPU delays of 1 s, an outage of 21 s and a further power loss delayed records by 44 s. A repetition with the same seed peaked at 11 s.
- These combinations did not run, also in the [final check](../final-history-check-0.3.md): a site loss after an accepted loss; the Flink source across a restore; forwarders with TLS; `group skip` with clients of 0.2.0.
- One overloaded group benchmark with a drain timeout of 1 s reported `LOST`. The checker then takes 250 ms without a delivery for the end, which is the likely cause. A run with 20 s had no violation.
