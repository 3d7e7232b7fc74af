# A Flink HybridSource skipped records after a task failure

Found by an independent model tester, in three forms.

## How it showed

1. A task failed while one subtask had finished the bounded part. The job then switched too early, and finished with 714 of 1,000 records.
2. After a failure soon after the switch, the job read nothing, and kept completing checkpoints.
3. A source that was built inside the factory evaluated `latest` again at each restart.

## Cause

In Flink 2.3.0, `HybridSourceSplitEnumerator` keeps a reader's "finished" mark across its restart, and sends no end of splits to a reader that returns to an earlier part.
By reading, `HybridSourceReader.snapshotState` also omits restored splits until its first switch event, which would affect the last part too. The third form came from the [random ID of a built source](flink-hybrid-source-shares-cursors.md).

## Fix

The enumerator refuses to be part of a `HybridSource`, and fails the job without restarts. A connector can work around the three forms, but cannot reach the omitted splits.

## Tests

`RangelogSourceIT.hybridSourceIsRefused`.

## Cost

A job that used the source of 0.3.0 in a `HybridSource` no longer starts. No released manual described that use.
