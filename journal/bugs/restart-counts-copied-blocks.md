# After a restart, copied blocks counted as evidence of a commit

**Found by** a model developer, by reading, as a remainder of an [earlier fix](rebuild-gives-up-undecided-stream.md).

**How it shows.** A broker that restarts after it has copied blocks to a fenced or new copy lists them as replicated. By reading, a rebuild after an accepted loss can then take an uncommitted tail for committed.
If the recovery log does not reach back to that stream, the tail is served beside its retries. No test shows that effect on a client.

**Cause.** `StreamReplica.positionBeforeCopy` was kept only in memory.

**Fix.** `StoredStream` holds the position, and is written before the first copied block. That adds one log record to a recovery's copy, and no fsync.
Counting no block of a restarted copy would undo the earlier fix, and give up acknowledged records.

**Limit.** The field is written only once the upgrade to 0.3.0 is finalized. Copies from before that count as they did, until their streams are closed.

**Test.** `CopyListTest#copiedBlocksDoNotCountAsReplicatedAfterARestart`.
