# A backup that stalled after an accepted loss deleted its last restore point

An independent model tester found this by reading.

**How it showed.** In the simulation, a shard that wrote no point for `backup-retention` after a loss of log entries had no usable point left, so the whole cluster could not be restored.

**Cause.** That loss retires all series. While the backup is stalled, `ObjectDeleter` deletes retired series by the present time, so that a full store recovers. It assumed that a later point had replaced each.

**Fix.** It keeps a series that was retired after the latest counted point.

**Test.** `RebuildFromArchiveTest#lastPointOutlastsABackupThatStallsAfterARebuild`.

**Cost.** A full store can keep one more series per shard.

A model fixer later found, by reading, that the guard lapsed once lost objects had cleared the time of the counted point. The series that were retired last now stay in that case, which `StalledBackupTest#lastPointOutlastsAStallAfterARebuildAndLostObjects` shows.

A second loss of log entries in that state retired a later series, so the one with the last point was deleted. Without a counted point, every pinned series now stays. A full store then recovers only by the expiry of records.
`StalledBackupTest#lastPointOutlastsAStallAfterTwoRebuildsAndLostObjects` fails without that.
