# An unmounted archive counted as lost

A rebuild took an empty listing of the store as proof that retention had deleted the released streams. If the directory was only an empty mount point,
all released history became `DATA_LOST`, and its intact objects were deleted a minute after the mount returned. Brokers that shared such a directory
also passed their check, because they wrote new markers, and then released streams into it.

A data directory now remembers that its store has worked, and never creates its marker again. A rebuild needs the markers of all running brokers, and
the result of an upload or a verification counts only if the marker exists afterwards. A loss that a rebuild derives from a listing deletes no object.

The tests are `ArchiveLossTest#restoreWaitsWhileTheArchiveIsNotMounted` and `#noStreamIsReleasedIntoAnEmptyMountPoint`.

## Three later finds

An independent model tester found each on real processes.

- The check of the markers covered only a broker's own store, so an unmounted source of a restore counted as damage. Each request that misses an object now lists the markers of the store that it read, and then
  reads again (`BackupTest#unmountedSourceDelaysItsConsumersAndCountsAsNoDamage`). The broker logs the failure, but health does not show it.
- After an archive had been replaced by an empty one, new restore points referred to its lost extents, and their age looked normal. Each round now lists the series, and the backup starts again
  if its own is missing (`BackupTest#backupStartsAgainInAnEmptiedArchive`).
- Streams that had been archived before were then uploaded again only at their release, up to a day later. A restore meanwhile gave `ARCHIVE_DAMAGED` for them, although health had been `ok`.
  A shard now checks all streams that have local copies, and writes its first point only when the store has them (`BackupTest#emptiedArchiveGetsTheStreamsWithLocalCopiesAgain`).
  Writing points meanwhile was rejected on paper, because the next coordinator could not tell that the check was unfinished. The cost is that the new archive holds no backup until then, which the age shows.
