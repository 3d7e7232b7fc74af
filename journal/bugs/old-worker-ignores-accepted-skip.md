# A worker of 0.2.0 processed records that `group skip` had reported as skipped

An independent model tester found this (`upgrade/06`).

**How it showed.** The worker was between two runs during the command. Its next run got the skipped records, and exited with 0.

**Cause.** Only the command checked for such workers, and only for those whose heartbeat the present coordinator had seen.

**Fix.** The coordinator sends an assignment with skips only in answer to a heartbeat that declares support for them. Any other heartbeat gets `INVALID_ARGUMENT` in its place. A join does not declare it,
so one whose keys have skips is answered with the worker's first generation, which has no keys. That needs no new field, and so works with clients of 0.3.0.

**Test.** `GroupShardTest.onlyAWorkerThatSupportsSkipsGetsAKeyWithAPendingSkip`.

**Cost.** While a skip is pending, the first worker of a group gets its keys one round trip later.

**Since 0.5.0.** Release 0.5.0 refuses clients of 0.2.0, so the fix and its tests are gone.
