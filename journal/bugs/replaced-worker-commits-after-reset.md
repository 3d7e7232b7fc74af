# A replaced worker committed after a reset

Found by an independent model tester: `groups/08`. The suspended clock came from reading the code.

A worker was paused between `poll` and `commit`, and replaced. The operator reset the group and truncated the output. The worker resumed,
its commit returned true, and the rebuilt table had 30 rows for 20 records.

Only a claim fenced a worker, and a reset claims nothing. The cluster cannot reach the store, so the worker has to stop itself.

## Fix

A commit needs the worker's lease, as a poll does. A reset needs an empty group, and the coordinator removes a worker only after that
lease has ended. `JdbcCheckpointStore` checks again as its last step, while it holds its locks, so a pause before or inside the
transaction is covered too. After that step, a `TRUNCATE` waits for the transaction, and the stall timeout ends it.

The lease used the monotonic clock, which stops while a machine is suspended. It now ends when either clock says so. A wall clock that
steps forward costs one heartbeat interval, and one that steps back changes nothing.

Asking the coordinator before each commit was rejected: the worker can pause just after the answer, so the lease is needed anyway. If a
hypervisor freezes both clocks, only the next claim fences the worker, as before.

## Tests

`GroupRestoreTest.workerThatWasPausedAcrossAResetWritesNothing` and `workerLosesItsLeaseWhenOnlyTheWallClockShowsASuspend`, and
`JdbcCheckpointStoreIT.workerThatLosesItsLeaseInsideTheTransactionCommitsNothing`.

## Cost

While the group's shard is unreachable for longer than a session timeout, an open batch cannot be committed to the store, and is read again.
