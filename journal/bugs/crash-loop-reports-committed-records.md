# After a SQL worker's crash, `group describe` and `group skip` named committed records

An independent model tester found this (`consumers/01`).

**How it showed.** A worker with a checkpoint store died at a bad record, five times. All 16 `failingRecords` were committed in the database, and `group skip --backlog` printed 32 billed records as skipped.

**Cause.** The cluster's copy of the store's cursor moved only with a periodic heartbeat. A worker that died within a second never sent one, so the copy stayed wrong for good. After a restore of the tables, it stayed ahead in the same way.

**Fix.** If a claim finds other positions in the store than the worker expected, the worker reports them at once, and returns no record until the cluster has answered. One restart thus corrects the copy.

The cluster still cannot know a commit that a running or just killed worker has not reported, because the store's transaction does not include it. The result of a skip says so for every group with a store (`mayIncludeCommitted`), and the command prints it.

**Test.** `GroupSkipTest.restartLoopOfAStoreWorkerReportsOnlyUncommittedRecords`.

**Cost.** A worker that takes over from a killed one waits for one heartbeat, about 20 ms.

**Rejected.** A heartbeat after each transaction would put every commit into the Raft log, and would only narrow the window.
