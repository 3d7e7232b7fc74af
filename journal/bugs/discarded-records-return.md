# Records that a recovery had discarded returned behind a cursor

**Update.** The open cases are now a limit of the [fault model](../../docs/reference/fault-model.md): the record may still return behind a cursor, but within a span that `DATA_LOST` has reported.
`DiscardedTailTest` and `LossChecker` assert that.

The simulator's loss runs found this (seeds 30010166, 30010440, 30010566 and 30010783 at b338c3d7). **It is fixed for the runbook's
backups, and open for backups of killed brokers and for an accepted loss.**

## How it showed

A reader never got a record that a read from earliest returned, and a retry of that record got `DUPLICATE`.

## Cause

All four seeds have the same steps:

1. A leader appends a block that no follower gets. A recovery closes the stream below it, which is right, because nobody was acknowledged.
2. Readers follow the successor, so their cursors pass the block's positions.
3. A restore (30010166) or a loss (the others) erases the closure. The second recovery has no verified copy, and takes the longest log.

The block then counts, below cursors that never saw it. The first guess was the resume cursor of `DATA_LOST`, which is right.

## Fix

Every recovery keeps what a majority holds. After a restore of the cluster, `RecoveryRule` therefore takes the shortest log that provably has
every committed block, as it does with verified copies. No history can have discarded a block of that log. The blocks above it were
acknowledged after the backup, if at all, so the restore may drop them.

The proof is the record of a graceful stop, which is a process's last write. The lineage history now keeps it for each ended lineage, in a new field
that earlier directories lack.

| Rejected option | Why |
|---|---|
| The same rule for every backup | A truncated backup of a killed broker looks complete. It would outvote the only other copy of an acknowledged record (D5). |
| Appending the doubtful blocks again, above all cursors | Readers that had them get them twice. |

## Tests

`DiscardedTailTest#restoreOfStoppedBrokersDiscardsTheTailToo` fails without the fix. Two other tests of that class show that acknowledged records stay.
The loss runs now record their graceful stops, which the simulator had left out.

## Cost

A restore drops the sends that were in flight at the backup and had reached only one disk. Before, it kept them.

## What remains

Two tests of `DiscardedTailTest` are expected to fail: a restore of killed brokers, and the loss of both followers. In the second, the reader gets
`DATA_LOST`, but for a later span than the record's.

Two histories leave the same disk and the same cursor. In one, a follower had the block, the recovery kept it, and the reader got it. In the other,
it was discarded. The first forbids both dropping the block (D2, P14) and delivering it again, and the second demands one of those. Only a cursor that lists every
recovery that it has passed could tell them apart, and such a cursor has no bound on its size.

`LossChecker` fails a run for these skips, and names this file if they match: a disk stored a closure below the record, the incident erased every copy of that closure, and either the backup was not
graceful or the reader got a `DATA_LOST` above the record. After a restore of killed brokers, a reader that had received the record's retry has not skipped it.
