# A merged cursor lost the earlier of two future start times

**Update.** With a [declared restore](../declared-restore.md), the future start of a version 1 cursor still falls, but its consumer gets `DATA_LOST` first.

An independent model tester found this on real processes. [Timelines](restore-with-earlier-clocks.md) had introduced it.

**How it showed.** Two key slices started one and two hours ahead, and their cursors were merged. After a move of the cluster to new machines,
the merged cursor returned 44 records of the first slice, an hour before its time.

**Cause.** A cursor marked only one position as a start time, and `merge` kept the later one. The other looked like a position of an abandoned history, and fell to the fork.

**Fix.** A cursor lists all of its start times, and `merge` keeps each one at which a key remains. The additional times follow the steps in the encoding,
so every cursor with at most one time has the same bytes as before.

**Tests.** `TimelineRestoreTest#mergedCursorKeepsEachFutureStartAtAFork`, which failed before the fix, and `TimelineTest#mergeKeepsTheStartTimesAtWhichKeysRemain`.

**Cost.** Each additional start time adds 9 bytes to the cursor.

**What remains.** A cursor of version 1 marks no time, so its future start still falls at the first fork, and it returns earlier records. Nothing in it tells
that position from an abandoned one, which must fall. `TimelineRestoreTest#futureStartOfAnEarlierReleaseOutlivesAFork` shows it, and is expected to fail.
`StartTimeCheck` compares only the latest start time with the leaders' clocks, as before.
