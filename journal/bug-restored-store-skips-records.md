# The cluster's copy of a store's cursor was taken for the truth

Found by an independent model tester: `groups/01` and `groups/04`.

## How it showed

After a `group reset` and a restore of older SQL tables, billing counted 1,100 of 3,100 charges. After any restore of the tables,
`group describe` reported a lag of 0 while the worker was far behind.

## Cause

One cursor in the cluster served as the group's start, as the reset's target and as the copy for lag, and it could only rise. A reset
stayed in force forever, so each later claim replaced older rows with the *advanced* copy. Keys without a row also started there.

## Fix

- `Group.startLine` keeps the cursor from before the store's progress. A reset uses only that.
- A reset is pending only until a worker reports that its store has applied it. Tables that are restored later resume at their own cursor.
- A store worker's heartbeat replaces the copy instead of raising it. A sequence number keeps a delayed heartbeat from undoing that.

## What was rejected

Keeping the reset in force, with its own cursor, passes `groups/01`, but only because that reset skips nothing. If records are billed
between the backup and the reset, the restored tables would lose those. Exactly-once output needs the restored cursor.

Two histories cannot be told apart, because a reset does not touch the store: "backup, reset, run, restore" and "reset, backup, run,
restore". Both resume at the restored cursor, as the documents promise, and `docs/sql.md` says to repeat the reset in the second.
A database failover that loses the first claim *can* be told apart: the worker is still running, and applies the reset again.

## A regression of the first fix

The first fix also started keys without a row at `startLine`. An independent model tester moved the output to a database without the
store's tables, and billing counted 2,100 of 1,100 charges. Such keys are promised to start at the cluster's cursor, and do so again
(`GroupRestoreTest.storeWithoutRowsStartsAtTheClustersCursor`).

A backup from before the first claim looks exactly like a new store, so its keys start there too, and the output between is not
written again unless the group is reset. The worker logs a warning in both cases. Failing the claim would be wrong in neither, but
would break the promise, and programs that rely on it.

## Tests

`GroupRestoreTest` (`storeThatIsRestored…`, `lagFollowsARestoredStore`) and `GroupShardTest.storeCursorMovesBackButNotByADelayedHeartbeat`.

## Cost

A group with a store keeps two cursors, and the larger counts against the limits. Group data has format version 2.
