# `--take-ownership` deleted the objects of clusters that still ran

An independent model tester found both forms (`backup/07`, `backup/Q05`). The owner of a destroyed drill deleted all restore points of the drill's running original.
A drill that took the ownership of its running source deleted the source's backup and its released records.

## Cause

The owner deleted the prefix `CLUSTER/backup/SHARD/`, which all clusters with that ID share. Nothing checked the operator's declaration that the source was gone.

## Fix

`OwnershipGuard` precedes each deletion in a source's prefix.

- It deletes only the series of the restored point's branch. The rest of the prefix goes only when no series is listed there. If two copies of the cluster share the branch, it deletes neither.
- It deletes nothing if the source, or a cluster that may have been restored from the source's directories, has written a point later than any that existed at the restore (`RestoreSource.latest_point_time_nanos`).
  The deletion is then dropped with a warning, because a running source deletes its objects itself.

The ledger's entry for "the source's backup" is unchanged, and is resolved when it is due. The pending entries of 0.3.0 are therefore guarded too.

## Test

`SourceOwnershipTest`. Its first two tests fail without the fix.

## Cost and limits

A due deletion lists the source's points, at most once per second and shard. The series of other branches stay until the operator deletes them.
A restore before feature version 0.4 lacks the new field, and its owner never deleted after `--at`, which a tester found. Such a source now counts as gone if its latest point is about `backup-retention` old (`#ownerAtFeatureVersion03DeletesASourceWithLaterPoints`).
A source that is stopped, or writes no point, for the owner's whole `backup-retention` cannot be told from one that is gone.
