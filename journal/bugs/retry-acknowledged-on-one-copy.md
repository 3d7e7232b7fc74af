# A retry was acknowledged while its record was on one disk

The simulator found the closure (seed 24000213 at b338c3d7), and a directed test showed the acknowledgement.

## How it showed

Two replicas of an open stream had lost writes, and the third had a damaged block. After the acceptance, a retry of a record behind that block got
`DUPLICATE` while only the third disk held it, although all three brokers ran. The record may never have been acknowledged before, so that broke promise 1.

## Cause

A recovery [keeps the suffix behind a damaged block](damaged-block-discards-suffix.md), which no replica can copy until the gap is filled. The successor's leader then
rebuilt its producer rows from that one disk, in a race with the other replicas.

## Fix

`ScopeDescriber` names no replica to read for a closed stream with a lost run, until two copies are marked complete. It does not wait if fewer than
two listed replicas run and have space, because the keys must continue on a single survivor (P14).

## Test

`DestroyedCopiesTest#retryOfARecordBehindADamagedBlockIsAcknowledgedOnlyWithASecondCopy` fails without the fix. The first version asked `PlacementView.isUsable`,
which excludes slow disks, and those are the ones that lose the race.

## Cost

After an accepted loss, the affected keys also wait for the completion marks, which are committed once per maintenance interval, and for the second copy of a shortened stream.

## What remains

If the other replicas are destroyed, retries are acknowledged before repair has listed a new one, as on any single survivor. `DiskChecker` still reports the closure itself.
