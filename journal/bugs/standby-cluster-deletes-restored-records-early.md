# A standby cluster deleted restored records early after a clock step

**Found by** an independent model tester, on real processes.

**How it showed.** A cluster that had run for longer than its source restored it. After a step of its clocks by 6 h, records with a retention of 80 s were deleted 23 s after their send.

**Cause.** Imported streams kept the source's elapsed time of their closure, and the shard kept its own, higher elapsed time. Only the wall clock then protected them.

**Fix.** The import adds the difference to each stream, so that it keeps its age.

**Test.** `RestoredClusterTest.clockStepInAnOlderClusterDeletesNoRestoredRecordEarly` failed without the fix.

**Cost.** None.
