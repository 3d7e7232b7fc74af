# After a drill, an accepted loss reads the drill's restore point (open)

**Found by** an independent model tester, in the fix that lets [an accepted loss use the backup](accepted-loss-ignores-backup.md).

**How it showed.** After a drill on machine snapshots, the original lost the disks of closed streams. It gave up all their records, which its backup held.

**Cause.** `LatestTails.loadTailsBefore` takes the highest series of its branch and generation, without the series' headers.

**Fix.** None has been tried. It should select the series with `SeriesGraph`.

**Test.** `cases/records/drill-hides-backup-from-accepted-loss`, which is expected to fail.
