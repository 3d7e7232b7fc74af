# After a restore of machines with their memory, the lost records lay outside the reported span

An independent model tester found this while rechecking [the fix for restores of whole machines](machine-restore-hides-span.md). A read of the lost period returned nothing, without an error. Release 0.3.0 has the bug too.

## Cause

The rebuild recognized the empty successor that spans the lost period by its epoch. Brokers whose `/dev/shm` is restored look merely restarted, and start no epoch.

## Fix

The log entry of a restore that no disk has detected has no `restored_term`. The shard records that until its rebuild ends, and then removes all of a topic's streams since the last one with records, whatever their epochs.
Doing so after every restore would need no state, but would widen the span of each idle topic after an ordinary restore too.

## Test

The variants with memory of `LossReportTest#restoreOfMachinesLosesTheTimeBeforeTheirStart` fail without the fix.

## Cost

`Snapshot.restore_undetected`, at feature version 0.4. After a restore of whole machines, the span of an idle topic starts at the end of its last stream with records.

## What remains

Nothing known. [A later fix](machine-restore-of-running-brokers.md) covers brokers that resume from a snapshot of their running processes.
