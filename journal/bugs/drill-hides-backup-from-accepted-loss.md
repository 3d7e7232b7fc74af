# After a drill, an accepted loss read the drill's restore point

**Found by** an independent model tester, in the fix that lets [an accepted loss use the backup](accepted-loss-ignores-backup.md).

**How it showed.** After a drill on machine snapshots, the original lost the disks of closed streams. It gave up all their records, which its backup held.

**Cause.** `LatestTails` took the highest series of its branch and generation from before the rebuild.

**Fix.** `TailSearch` reads the last point of every such series, and of every live one, and takes each stream's longest tail. A drill's tail of a shared stream is a prefix of the original's, so it needs no headers to lose.
That also finds a tail after a second rebuild, and one that a new coordinator could not carry over.

**Tests.** `BackedUpLossTest#seriesOfADrillDoesNotHideTheBackup` fails without the fix. `cases/records/drill-hides-backup-from-accepted-loss` runs a real drill.

**Cost.** An acceptance reads one point per series, which is about 24 per shard, instead of two.

**What remains.** By reading, a drill on snapshots with memory continues the original's streams. If a client writes to it before `cluster restore`, which the manual forbids, its tail can be the longer one.
