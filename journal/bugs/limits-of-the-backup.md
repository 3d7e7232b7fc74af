# Open bugs and limits of the backup that had no test

Model fixers and testers found these by reading. The tests are in `BackupLimitTest`.

## A restore misses changed bytes in old objects (no fix is possible)

A restore [verifies the latest 256 MiB or 64 streams](restore-promises-unchecked-streams.md) of each shard. It succeeds although an older object has changed bytes, and resends of those records get `DUPLICATE` until a read finds the damage.

**Attempt.** Without that budget, the test passes. The change was undone, because the restore then reads the whole history before it serves: 30 days at 100 MB/s are 259 TB.
Only the bytes themselves show the damage, so no cheaper check exists within the `ObjectStore` interface. A scrub in the background would shorten the window, but would not close it.

An object can also change right after any check. The damage is never given up silently: the first read fails, and a resend is stored after the acceptance.

**Test.** `#changedBytesBeforeTheLatestStreamsShowAtTheFirstRead` shows that limit.

## Limits

| Limit | Why no fix exists | Test |
|---|---|---|
| The only broker of a cluster writes its restore points to an exact copy of its store. | The copy answers every request as the store would, and no second broker sees the original. The copy then holds a complete backup. | `#onlyBrokerWritesACompleteBackupToAnExactCopyOfItsStore` |
| After half of the brokers or more have stopped and the others have restarted, no restore point is written until a majority runs. | These brokers cannot tell that from a partition in which the others use another store, as in [the bug that this rule fixed](archive-store-not-proven-shared.md). | `#restartedHalfOfTheBrokersProvesNoStoreUntilAMajorityRuns` |
| The emptied store of an owned source keeps the health `degraded` until it has a marker. | An empty store equals a missing mount, whose objects would never be deleted if the cluster concluded that they are gone. | `#emptiedStoreOfAnOwnedSourceIsReportedUntilItHasAMarker` |
| A restore fails if the store refuses an object of its point. | The bytes may be intact, so an earlier point could give up records that exist. | `#restoreNamesAnUnreadableObjectOfItsPoint` |
