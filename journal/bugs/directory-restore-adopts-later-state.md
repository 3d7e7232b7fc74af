# A restore of data directories took topics, settings and records from after its backup

An independent model tester found two forms. After a restore of snapshots of running brokers, `cluster status` named `declare-lost`, which deleted the restored topics in favor of later ones with their names (`records/04`).
A restore of stopped brokers took a later, mistaken retention from the archive, and then deleted the restored records (`records/05`).

## Cause

- A snapshot of a process that went on writing counts as a truncation, and a truncated disk excluded a restore. The rollback of all disks was therefore an ordinary loss, which continues the archive's latest history.
- A restore adopted every archived stream below the highest position that any machine remembered. The state directories are not restored, so that was the end of the abandoned history.

## Fix

- A truncated disk counts as restored (`RaftGroup.isExcludedFromRestore`). A damaged one does once the restore is declared, so the first log entry after `cluster restore` declares it. [A later fix](restore-with-stopped-broker.md) covers an intact disk that equals its backup.
- If all remaining disks are rolled back, only `cluster restore` ends the wait (`Ballot.awaitsRestore`). `declare-lost` retires disks and nothing more.
- `HistoryFilter` takes a stream of an earlier generation only if no restored disk has a copy, and the backup knows it: the metadata lists it, or a disk has a later stream of its topic. It takes no settings from such a manifest.

## Test

`DirectoryRestoreTest`. Its first three tests fail without the fix, and the fourth shows that snapshots from different times still find their released streams.

## Cost and limits

A cluster whose remaining disks have all lost their last writes now needs `cluster restore`, and does not adopt what it archived after those writes. `cluster restore --from` can still get those records.
A stream that was created just before the backup needed [a further fix](directory-restore-adopts-new-stream.md).
