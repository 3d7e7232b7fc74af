# `consume` saved its cursor after a failed sync

**Found by** an independent model tester (case `interfaces/07`).

**How it showed.** One fsync of the output file failed. `consume` exited with 1, but the next run skipped all 10,000 records.

**Cause.** The `finally` block of `ConsumeLoop` saved once more. Linux reports a write-back error only once, so that
second sync succeeded. The signal handler could do the same.

**Fix.** All saves go through one method of `ConsumeLoop`, and its first failure is final.

**Test.** `ConsumeLoopTest.failedSaveIsNotRepeated`.

**Cost.** None.
