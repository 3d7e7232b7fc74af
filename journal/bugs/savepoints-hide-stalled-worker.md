# A claim could not terminate a stalled worker whose driver releases savepoints

**Found by** a model that read the code (lead L26).

**How it showed.** With pgjdbc's `autosave=always&cleanupSavepoints=true`, a worker that was paused inside a statement batch kept its
rows locked, and its successor's claim failed after ten lock timeouts. `autosave` alone did no harm.

**Cause.** A claim finds the blocker by the `xmax` of the locked row. That is the ID of a subtransaction, which leaves `pg_locks` when its
savepoint is released.

**Fix.** After two lock timeouts, a claim does what a blocked commit already did: a second connection asks `pg_blocking_pids` while it
waits. The first method stays, because it works with a pool of one connection.

**Test.** `JdbcCheckpointStoreIT.claimTerminatesAPausedWorkerWhoseDriverSetsSavepoints`.

**Cost.** Such a claim takes two stall timeouts instead of one, and briefly a second connection.

The rest of the lead is in [bugs/http-commit-keeps-processing-timeout.md](http-commit-keeps-processing-timeout.md) and
[bugs/shard-outage-exceeds-processing-timeout.md](shard-outage-exceeds-processing-timeout.md).
