# A repeated `cluster restore` reported a new loss after a pause

**Found by** an independent model tester, on real processes. [An earlier fix](second-restore-in-one-process.md) had caused it, and it was never released.

**How it showed.** A broker was paused for 5 s, or the command ran with a clock that was 30 s ahead. The repeated command then gave every cursor another `DATA_LOST`, although nothing was lost.

**Cause.** Missing time counted as proof that the brokers had resumed from snapshots. A pause or a clock step gives the same evidence.

**Fix.** In that case the command changes nothing, and fails with `INVALID_ARGUMENT`. The operator states which it is, with `--name` for a new restore or `--repeat` for a repetition.

**Test.** `ClusterRestoreTest#secondCommandIsRefusedIfTheBrokersMayHaveResumedFromSnapshots` fails without the fix. `cases/restores/repeated-restore-after-pause-reports-new-loss` checks both options on real processes.

**Cost.** A script that repeats the command can get that error after a pause or a clock step, unless it passes `--name`. Succeeding silently instead would hide the loss of a real second restore.
