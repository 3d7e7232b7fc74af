# Checkpoints in SQL: fencing, and the locks of a paused worker

## The problem

A commit compares and replaces one checkpoint row, and a claim changes every row that it takes keys
from. That fences a replaced worker without any timeout. But a worker that is paused inside its
transaction holds the lock of that row, and of its output rows, so its successor waits for as long as
the pause lasts.

## Which rows a claim locks

`SELECT ... FOR UPDATE` on all rows of the group is the simplest claim. It was not built: one paused
worker would block the claims of all keys, and each claim would wait for every open transaction.
Instead, a row per group serializes the claims, and a claim deletes only the rows that it changes,
comparing their cursors. If a commit came between its read and its deletion, it starts again.

With that comparison removed (`jdbc-claim-compares-cursor.patch`), the successor started at the
cursor from before the commit. Only `READ COMMITTED` showed it; the two stricter levels abort the claim.

## Ending a paused transaction

| Option | Result |
|---|---|
| `idle_in_transaction_session_timeout` alone | Ends a worker that is paused between statements. It misses one that is paused while the driver sends a statement batch. With a timeout of 1 s, a claim was still blocked after 10 attempts of 300 ms (`jdbc-terminates-stalled-session.patch`). |
| The successor terminates the holder of the checkpoint row | Not built. A successor that waits for an output row of the paused worker never reaches its claim. |
| The idle timeout, and any worker that reaches its lock timeout terminates the stalled writers of the store's tables | Chosen. Both cases have a test. |

In `BillingIT`, with two workers paused and two killed, all accounts had caught up 3.0 to 3.9 s after
the last fault in six runs (up to 1,000 charges/s, a busy machine). That is the session timeout of
3 s, which the stall timeout overlaps.

## One more round trip per commit

PostgreSQL answers `COMMIT` of an aborted transaction with a rollback, and no error. A writer that
catches an `SQLException` to skip a bad record, without a savepoint, would so be told that its batch
was committed. The store therefore reads its row again after the writer. Updating the row last would
save that read, but a replaced worker would then do all its writes first, and the table lock that
identifies a stalled session would be missing.

## Testing the fence

The client refuses an outdated batch by itself once it has heard that it was replaced, so a signal
from outside tests the database's fence only by chance. The test's workers signal themselves at exact
points, one of them between the client's check and the transaction. With the fence removed
(`jdbc-commit-is-fenced.patch`), 3 accounts were each charged once too often.
