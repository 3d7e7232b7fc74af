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

A database failover that loses the first claim *can* be told apart: the worker is still running, and applies the reset again.

## A regression of the first fix

The first fix also started keys without a row at `startLine`. An independent model tester moved the output to a database without the
store's tables, and billing counted 2,100 of 1,100 charges. Such keys started at the cluster's cursor again, until the last change below.

## Two restores that still skipped output

Both were first left to a warning and a sentence in the documents. They now fail the claim with `INVALID_ARGUMENT` until the group is reset.

**A backup from before the group's first claim** has no rows, like a new store. The evidence is a random ID that `createTables()` stores, and that heartbeats
report: a store with the ID that the group has used, and without its rows, has lost them. Replaying from `startLine` would be right for a restore, but would repeat
output after rows were deleted by hand, hence the error. When the ID changes, `startLine` becomes the present cursor, or the second worker to claim keys in a new store would fail too.

**A backup from between a reset and its claim** has the same rows as one from just before the reset, and the cluster is the same too. If the output was deleted for
a replay, resuming skips it. If not, repeating the reset duplicates it. Only resets that move a key back have this ambiguity, and only for exactly the rows that the claim replaced.
The group therefore keeps the hash of that cursor for its last 16 such resets, and every other backup resumes as before. The reset's marker row keeps the
replaced cursor, so that a successor can report it if the claiming worker dies first.

## A new store is refused too

A backup from before the tables' creation leaves the store and the cluster exactly as a move to a new database does. Release 0.2.0 promised that a move continues at the cluster's
cursor, so such a restore skipped output with only a warning. No rule can serve both, and the promise was changed: a claim now fails if keys without a row have progress in the
cluster, or if the store is empty although the group has used one. A move costs one `group reset`.

**Partly claimed moves.** A prototype checked only the claimed keys. A worker whose keys had no progress then succeeded, and reported the new store's ID. The broker moved
`startLine` to the present cursor, and the other workers' keys started there silently. A worker now reports the ID only once the store has rows for all keys. Removing the broker's rule would be
simpler, but it would change how a replicated command is applied, and clients of 0.2.0 rely on it.

## Tests

`GroupRestoreTest` (`storeThatIsRestored…`, `rewindIsReported…`, `workersThatClaimANewStore…`, `databaseThatIsRestored…`, `groupContinuesInANewStore…`, `lagFollowsARestoredStore`),
`CheckpointClaimTest` (`firstClaimInAnotherStore…`, `partlyClaimedStore…`), `JdbcCheckpointStoreIT.backupOfNewTablesIncludesTheStoreId` and `GroupShardTest.storeCursorMovesBackButNotByADelayedHeartbeat`.

## Cost

A group with a store keeps two cursors, and the larger counts against the limits. Group data has format version 2.
Each claim takes one more transaction, for the ID. Undoing a rewinding reset with a backup from just before it now takes a second reset, to the cursor that the error names.

An independent model tester found that `createTables()` stored no ID in tables that a migration or an earlier release had created. It now does
(`JdbcCheckpointStoreIT.createTablesStoresAnIdInTablesThatAMigrationHasCreated`).
