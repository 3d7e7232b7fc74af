# An unreadable restore point makes an accepted loss ignore the backup (open)

**Found by** an independent model tester, in the fix that lets [an accepted loss use the backup](accepted-loss-ignores-backup.md).

**How it showed.** The latest point could not be read during an acceptance, which then gave up all 400 records that several points held.

**Cause.** `LatestTails` reuses `PointLoader.loadLatestTails`, which returns no tails for an unreadable point.

**Fix.** None has been tried. The failure should reach `LatestTails`, which retries.

**Test.** `cases/records/unreadable-point-gives-up-backup`, which is expected to fail.
