# The restore of a backup from before feature version 0.3 started no archive generation

**Found by** a model fixer, by reading.

**How it showed.** It has not been seen on real processes. If the abandoned history had used an archive, the restored shards wrote and deleted objects in the same generation.

**Cause.** A restore's log entry starts a generation only at feature version 0.3, and the backup's metadata reaches that version only with a later command. The entry must keep that meaning, because old logs are replayed.

**Fix.** `ReconcilingCoordinator` proposes the generation itself if the restore has left none, before it reads the archive.

**Test.** `AcceptedLossTest#restoreOfMetadataOfFeatureVersion02StartsAnArchiveGeneration` in the module `broker` fails without the fix.

**Cost.** One command, of a kind that release 0.3.0 knows.
