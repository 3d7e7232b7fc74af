# After a restore with earlier clocks, cursors skipped records and generations fell

This was left open by the fixes of [stream IDs](bug-reused-stream-ids.md) and [generations](bug-generations-reused-after-restore.md), whose bugs
independent model testers found. **It is fixed unless every machine is replaced too.**

**How it showed.** In the simulator, a cluster was restored with its clocks a day behind. A cursor from after the backup then skipped every new
record, and a new worker got a lower generation than an earlier one. D13 says that no promise depends on clocks.

**Cause.** Only the wall clock put the new positions and generations above those of the abandoned history.

**Fix.** The state directory, which is never restored, holds the highest position and generation that its broker has had (`MachineWatermarks`).
The ballot after a restore of the whole cluster asks every broker, and its first entry carries the maximum. The shard seals the restored open streams at
that position or above, and continues above that generation. The cursor's format is unchanged, and running consumers need to learn nothing.

**Test.** `CursorRestoreTest`. Four tests of `GroupRestoreTest` now replace the machines, so that they still need the rules that they cover.

**Cost.** The watermark covers all topics. If the append times of one topic are ahead at a restore, those of every topic continue from there.

## What remains

If every broker is also restored on a new machine, the cluster holds no evidence of the abandoned history
(`CursorRestoreTest#cursorOfTheAbandonedHistoryYieldsTheNewRecordsOnNewMachines`, expected to fail). After a power loss, the watermarks may lack their
last half minute, so clocks that also go back can hide that much.

- For generations, no fix is possible then: no worker, store or broker remembers the later value.
- For cursors, an epoch in the cursor would work. It was designed, but not built. `merge` and a group's commits combine positions from different
  times, so each step of the cursor needs its own epoch. A position of an earlier epoch must then fall to the restore's seal, but the group table, the
  stores' claims and `CursorHistory` all rely on positions that only rise. Cursors of the released formats would still have no epoch.
