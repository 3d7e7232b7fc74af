# An unreadable restore point made an accepted loss ignore the backup

**Found by** an independent model tester, in the fix that lets [an accepted loss use the backup](accepted-loss-ignores-backup.md).

**How it showed.** The latest point could not be read during an acceptance, which then gave up all 400 records that several points held.

**Cause.** `LatestTails` reused the loader of the backup's writer, which returns no tails for an unreadable point.

**Fix.** `TailSearch` records the failure. Each stream that the series may hold waits, and the search is repeated every 2 s. Only a missing or corrupt point is skipped.

**Test.** `BackedUpLossTest#lossWaitsWhileTheRestorePointsAreUnreadable` fails without the fix.

**Cost.** The keys wait until the object is readable, or the operator deletes it. The coordinator's log names it.
