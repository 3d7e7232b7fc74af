# The SQL store missed stalled sessions, and ended a healthy one

Found by independent model testers: `groups/05`, `groups/17`, and a default role. All tests are in `JdbcCheckpointStoreIT`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A worker that was paused in a statement batch blocked another group for good. | Only the transaction after a lock timeout was watched for blockers, and that was always the next poll's claim. The test had skipped the poll. | The group's next *commit* is watched. | `commitTerminatesAPausedWorkerThatLocksTheSameOutputRow` |
| With a default role, no session was ever terminated. | PostgreSQL shows and ends a session only for its login role. | The candidates are found in `pg_locks` under the default role, which may own the tables, and ended after `SET LOCAL ROLE NONE`. | `claimTerminatesAWorkerThatIsPausedInsideAStatementBatch` |
| The same with a short `statement_timeout`, by reading. | Only a lock timeout started the check. | A statement timeout does too. | The same |
| A `COPY` that received a row every 20 ms was terminated. | `state_change` is the start of the statement, not of the wait. | A `COPY` must also show the same `bytes_processed` for a whole `stallTimeout`. | `claimTerminatesACopyOnlyOnceItReceivesNoData` |

## What remains

PostgreSQL has no progress counter for the transfer of a query's result. A worker that needs longer than `stallTimeout` to read one
result can still be terminated. Its batch is rolled back and read again, so the output stays right.

## Cost

`pg_stat_progress_copy` needs PostgreSQL 14. A stalled `COPY` ends one lock timeout later than other statements.
