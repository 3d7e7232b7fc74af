# A restore of data directories adopted a stream that was created just before the backup

**Found by** a model fixer, by reading, as a limit of [an earlier fix](directory-restore-adopts-later-state.md).

**How it showed.** The restored metadata had an open stream of which no restored disk had a block. The cluster took that stream from the archive, with its records from after the backup.

**Cause.** Such a stream looked like one that later snapshots of its replicas have released, whose records must come from the archive.

**Fix.** Each disk already stores the highest stream ID that it has deleted, and now lists it for a rebuild. `HistoryFilter.startsAfterBackup` rejects the archive if no disk can have deleted the stream,
a majority of its replicas has answered, and no disk has a later block of its topic. None of its blocks was then committed at the time of those backups.

**Test.** `DirectoryRestoreTest#streamThatNoRestoredDiskHasStartedDoesNotComeFromTheArchive` fails without the fix. `#streamsThatLaterSnapshotsHaveReleasedComeFromTheArchive` shows the opposite case.

**Cost.** One field of a message, which 0.3.0 ignores. No stored format changes.

**What remains.** Without that proof, the stream is adopted as before, because rejecting it could lose records from before the backup. That applies if a disk is damaged, runs 0.3.0, has deleted a later stream, or restarts during the restore.
`DirectoryRestoreTest#newStreamDoesNotComeFromTheArchiveIfALaterOneWasDeleted` is expected to fail.
