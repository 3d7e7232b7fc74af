# An accepted loss gave up records that the continuous backup held

An independent model tester found this (`records/07`). The three disks of an open stream were wiped, five seconds after a restore point had all its 400 records. After the proposed commands, the topic had none of them, and `DATA_LOST`.

## Cause

Recoveries, truncations and rebuilds considered the brokers' copies and finished uploads, but not the tails of the restore points. A stream stays open for up to an hour.

## Fix

Before any of the three gives up a block, `TailCopyDriver` has one broker append the blocks of the latest point's tail to a fenced copy (`TailCopier`). A backup has only committed blocks, so the result is a copy like any other.
The existing rules then choose the end, repair the replicas and replay the producer state. No metadata changes, so a new coordinator simply starts again.

- A recovery and a truncation read the tails once per acceptance (`LatestTails`). The target is the longest intact copy, or any running broker.
- A rebuild copies the tails of its open and forgotten streams, and lists the copies again (`RebuildTailCopier`). The tail's end also counts as a committed position.
- A damaged part ends its tail. Any other failure of the store is retried.

The first version passed its simulated tests and failed the tester's case. Brokers that are killed one after the other close their stream, and the rebuild then retires the series with its tail. A truncation therefore also reads the last point before a loss of log entries.

Adopting the tail as the stream's archive, as a restore does, needs no copy. But the tail's objects belong to a series, which is deleted long before the stream expires.

## Test

Each test of `BackedUpLossTest` fails without the fix.

## Cost

Two fields of the commands and reports, which are used only at feature version 0.4. The keys of a lost stream wait for the copy of up to an hour of their records, and for a store that does not answer.
A stream that no listed broker holds has one copy until its repair.

## What remains

No tail is copied during the rebuild of a stream that has had an earlier loss and then loses its shard. [A damaged part](damaged-backup-part-ends-tail.md) hides the later ones.
