# The first `cluster restore` was taken for a later one

**Found by** an independent model tester, on real processes.

**How it showed.** After a restore of data directories, a command whose machine's clock was over 3 s ahead failed with `INVALID_ARGUMENT`, although it had applied the restore. [An earlier fix](repeated-restore-reports-new-loss.md) had caused that, and was never released.

**Cause.** The request to a shard waited for its election, and arrived with the age that the command had at its start. The election's restore then seemed to precede the command.

**Fix.** `RestoreHandler` asks the groups again after the first refusal, with the present age. The simulator's operator now accepts a refusal only for a repetition. With `--name`, a group can still apply the restore twice, which consumers see as one `DATA_LOST`.

**Test.** `ClusterRestoreTest.firstCommandIsNotRefusedAlthoughItsClockIsAhead`, whose four inputs fail without the fix.

**Cost.** A refusal takes one more round of requests.

**What remains.** In seed 37000464, the clocks differ by 115 s, and the second request also reaches its leader 130 ms late, so the first command is still refused. `--repeat` then completes the restore.
An allowance for late requests would let a real second restore pass for a repetition, which loses records silently. An exact fix needs the leader to return the age of its last restore, for comparison with the command's age at that response.
In 0.4.0, its seed was an expected failure of `LossSimulationTest`.

The faults that 0.5.0 added to the random runs changed the schedule of that seed, which now passes. The bug is not fixed, and needs a scripted test.
