# `consume --group` exited during a long outage of its shard

An independent model tester found this by reading.

**How it showed.** If the worker had printed records since its last commit, and the group's shard then had no leader for 30 s, the command
exited with `TIMEOUT`. G9 says that workers keep their keys and wait.

**Cause.** `ConsumeLoop` treated every failed save as final. That is needed for a failed sync of the output, but a commit that timed out can be repeated.

**Fix.** A periodic commit that times out is left to the next one. A timeout of the last commit, or after a signal, is still an error.

**Test.** `ConsumeLoopTest.workerContinuesAfterAPeriodicCommitTimesOut` and `timeoutOfTheLastCommitIsAnError`.

**Cost.** None.

## A related lead that is no bug

While `RangelogClient.close` waits for sends, a worker can still poll, but its commit fails with `CLOSED`. By reading, that breaks no promise.
J6 has the client refuse new calls first and close its consumers last, and the records of a commit that failed are at worst delivered again (G1).
A commit to a checkpoint store does not pass through the client's calls, and still succeeds.
