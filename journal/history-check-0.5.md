# Fault runs and regression cases for 0.5.0

An independent model tester ran these on real processes. The machine had 8 shared cores and a load average of 20 to 190, so no run says anything about delays.

## Finds

Both concern machines with several brokers, and both are fixed: [closed streams stayed on one machine](bugs/closed-streams-stay-on-one-machine.md), and [a drain never finished](bugs/drain-waits-for-another-machine.md).

## Histories

The recorder and the checker of the testers' `records` cases got TLS, a token, and the two client modes. They have named and automatic producers, resumed and split cursors, filters, and groups with and without a store.
Splits, merges and handoffs were forced throughout. Between some steps, all processes were suspended for up to two minutes, to share the machine. Each row is one run.

| Commit | Cluster and clients | Steps | Records; deliveries | Violations |
|---|---|---|---|---|
| 93c1365c | 3 brokers with an archive, clients of 0.4.0 | Upgrade, rollback, upgrade and finalization, by the manual's script and after kills, between random faults | 16,622; 157,303 | None, but see below |
| 4c8d7b39, with compressed blocks | The same | The same with a rollback of all brokers at once, and then a wiped disk and packet loss | 36,856; 665,574 | None |
| 93c1365c | 9 brokers, clients of 0.5.0 with `ONE_LINK` and `ALWAYS` | Upgrade by rack, finalization, and then kills, pauses, resets and partitions | 21,107; 354,346 | None |
| 4c8d7b39 | The same with an archive, and 1,925 calls of `getLatest` | Kills, pauses, resets and partitions | 14,702; 166,557 | None |

In the first run, the checker reported 32 reads of records that were deleted late. The cluster had been suspended for about 90 s of their 40 s of retention, and the promise excludes time without a coordinator.
Faults hit random brokers. The metrics show forwarded channels, but no metric shows relayed sessions, so the relay's use is inferred from the setting.

## Single checks

| Check | Result |
|---|---|
| A token's rights end while it uses `ONE_LINK` and `ALWAYS`. | Its sends and polls failed with `PERMISSION_DENIED` within 1 s, and within about 3 s in a busier run. |
| That token has quotas of 100 kB/s, and offers 1.2 MB/s. | Its sends and reads were delayed, and none failed. No forwarder was killed meanwhile. |
| One of three racks is down, with two brokers on each machine. Topics are created and handed off. | No stream had two replicas on one machine. After the rack's return, a whole machine was drained. |
| The link of a consumer's replica is slower than its records. Its next replica is paused. | It moved within 10 s and 6 s, and read each of 9,780 records once and in order. |

Pushed routes ran in all failovers after a finalization, but no check told them from lookups. The balancing of heavy consumers was not tried.

## The testers' regression cases

Of 278 cases, 38 ran to a verdict at 93c1365c, and all of those passed. The machine's load allowed only one at a time.

| Area | Passed | Not run |
|---|---|---|
| `commits` | 01, 02, 03, 04 | none |
| `consumers` | 01, 08 | 02, 03, 04, 05, 06, 07 |
| `groups` | 01, 03, 07, 08, 09, 10 | 02, 04, 05, 06, 11, 12, 13, 14, 15, 16, 17, 18 |
| `records` | 01, 02, 03, 04, 05, 06, 07 | none |
| `storage` | 01, 02, 05, 06, 09, 10 | 03, 04, 07, 08, 11 |
| `upgrade` | 03, 05 | 01, 02, 04, 06, 07, Q04, Q10, Q58 |
| `writes` | 01, 02, 03, 04, 05, 07, 08, 09, 10, 11, 12 | 06 |

No case ran in `audit`, `backup`, `connectors`, `contracts`, `field`, `growth`, `history`, `http`, `interfaces`, `known`, `limits`, `operator`, `reads`, `reports`, `review`, `rights`, `runtime`, `seeds`, `stress`, `tiering`, `trial`.

Three set-ups failed. `records/02` timed out at a load of 190, and `commits/03` lacked `mkfs.btrfs`. Both passed when repeated. `groups/02` needs the built billing example, and was not repeated.
`upgrade/06` runs a worker of 0.2.0 beside this release, so it is retired. The [review](test-reviews-0.5/tester1-2.md) covers the four upgrade cases that now start from 0.4.0. All four pass without a planted fault.

## Compressed blocks and lookups

A second independent model tester ran these at commits from 20960e1a to ab421346, at a load average of 15 to 120. No run lost a record or gave a stale answer.
It found four needless failures of `getLatest`: after [the loss of an old stream](bugs/old-loss-fails-newer-lookups.md), without [a link to the leader](bugs/lookup-needs-link-to-leader.md),
beside [consumers at their quota](bugs/consumers-starve-lookups.md), and while [the store hangs](bugs/hung-store-blocks-local-lookups.md).

One producer wrote numbered, compressible values of up to 900 kB for 6,000 keys to three brokers with heaps of 256 MiB. Each lookup had to be at least as new as every earlier acknowledgement, delivery and lookup.
Whole, sliced, filtered and single-key consumers resumed at random records, and had to read each record once, unchanged and in order. Each row is one run without a violation.

| Steps | Records; lookups |
|---|---|
| Splits, merges, handoffs, partitions, a pause and kills. Index files were corrupted, truncated, deleted and swapped, and compressed blocks were damaged at different bytes on all replicas. | 170,895; 18,391 |
| An archive with a local retention of 8 s, a partition and a kill | 78,963; 24,984 |
| The clients could not reach one broker, during 36 forced operations and six pauses. | 53,289; 23,862 |
| Clients of 0.4.0. Compression was turned off and on, blocks were damaged on one and two replicas, and a broker's data files were truncated. | 33,165; 0 |

A fifth run, with an archive and three times the rate, did not finish its read within 150 s at a load of 70, and had reported no error. The second row replaced it.

| Single check | Result |
|---|---|
| The only copy of an open or closed stream is damaged or truncated, a closed one is deleted, an archived object is damaged, or two of three disks are wiped. | Lookups were exact or failed, before and after the acceptance. |
| Restores from the archive, with values of 1 MB that shrink over a thousandfold, from data directories, and of a whole machine | After `cluster restore`, each key without a later record gets `DATA_LOST`, also after `acknowledge-loss`. |
| Upgrade, rollback, upgrade and finalization | Lookups get `UNSUPPORTED_VERSION` until the finalization, and then find the old records. The command of 0.4.0 read every record at each step. |
| Odd keys through HTTP and the command, expiry, a recreated topic, a full disk for 30 s, and 200 concurrent lookups of 1 MB on a heap of 128 MiB | Each answer was exact or an explicit error. |
| Rights, their change, and a quota of 100 kB/s | They were enforced. |

Not tried: the Python and TypeScript clients, a loss of unsynced writes, damaged pages with a corrected checksum, damaged objects of the backup, and a size limit that deletes compressed streams.

## Threads, placement and pipelines

A third independent model tester ran these at commits from afd20085 to d4b61cbf, at a load average of 50 to 100. No run lost, repeated or reordered a record.
It found that [a healthy leader gives its work to congested followers](bugs/healthy-leader-redirects-to-slow-followers.md), and that [brokers exchanged their consumers before a finalization](bugs/unfinalized-brokers-exchange-consumers.md).

In the first three rows, two named producers sent bursts of values of up to 1 MB to three brokers with TLS, and a third resent some. Two live consumers and a final replay checked each record's bytes and order, and about 500 lookups their recency.
A switch is a change between 300 ms in which the data loop's own thread ran and 300 ms in which it did not. Each row is one run.

| Brokers | Faults | Records; switches |
|---|---|---|
| Heaps of 1.5 GiB, with compression on the I/O loops | Handoffs and two kills | 1,075,462; 87 |
| The same with compression loops | Repeated pauses of 120 ms, handoffs, a partition, a kill, a link limit, resets and a pause | 1,326,605; 84 |
| Heaps of 256 MiB and an archive, with 837 MB of zeros | Resets and a graceful restart | 19,870; 78 |
| An upgrade that was not finalized, under the recorder of the first histories | Slow disks on all brokers, which caused over 400 redirects, a kill and a partition of the clients | 41,475; not counted |

| Single check | Result |
|---|---|
| `group skip --input`, with a running worker, and without one across a kill of the broker | Only the named records of that topic were skipped. A token without its `consume` right was refused. |
| A token with `*` and other groups reads, looks up and writes a staging topic by its name. | It was refused. Access by the topic's ID needs a custom client, and was not tried. |
| A group is deleted and created again, and its drain is blocked. Both inputs are deleted, the staging topic gets a retention of 2 s, and the broker is killed. | Only the old staging topic was deleted. Once the right returned, the drain ended without a repeat, and the new one was deleted. The outputs had been stored before the block, but not confirmed. |
| `archive-replay-exhausts-direct-memory`, with compression | Six consumers each got all 400,000 records, and no broker halted. |

In the first two rows, the load saturated all brokers, and the planner moved up to 87% of the keys every 3 to 15 s, often back. The machine's load and the faults may explain that. It deserves a run on idle machines.
Not tried: a redirect with one live replica or a quota, and a kill that was aimed at the planner.

These 66 further regression cases passed, at afd20085, dfceb3c5 or ab421346. None failed.

| Area | Passed |
|---|---|
| `audit` | 06 |
| `consumers` | 02, 05 |
| `contracts` | 07, 08 |
| `field` | 01, 02, 06, 07 |
| `history` | 03, 05 |
| `http` | 04, 08, 09, 10, 11 |
| `interfaces` | 01, 03, 05, 07, 09, 11, 12, 13, 17, 18, 19 |
| `known` | K20, K25, K27 |
| `limits` | 05, 09, 10 |
| `reads` | 01, 02, 03, 04, 05, 06, 07, 08, 09, 10, 11 |
| `reports` | 02, 06, 09 |
| `review` | 01, 02, 03, 04, 05, 06, 07 |
| `rights` | 01, 03, 05, 06, 08 |
| `runtime` | 01, 05 |
| `seeds` | 01 |
| `tiering` | 04 |
| `trial` | 05, 07, 09 |

Three set-ups failed:

- `interfaces/18` found a pinned stream on other brokers, at a load of over 60. It passed when repeated, and the first run kept no logs.
- `runtime/04` is outdated, because it waits for a stored size that its values no longer reach. `cases/runtime/archive-replay-exhausts-direct-memory` replaces it.
- `trial/04` is outdated, because the manual's query now needs `uploads.csv`. It has no replacement among the cases.

`reads/02` passed, but compression shrank its 100 MB to 2 MB, so it no longer fills its link and proves little.
