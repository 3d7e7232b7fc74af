# A restore from before a loss lowered cursors to a fork that the loss had forgotten

**Update.** After finalization, [history IDs](../declared-restore.md#one-history-id-per-cursor) replace the forks. A cursor or store from after a loss that the restore has erased gets `CURSOR_DIVERGED` (`ForgottenForkTest`).

A model found this by reading, while it fixed [a related bug](stale-worker-rewinds-group.md).

**How it showed.** In the simulator, a cluster with one fork, F, was backed up. The topic's shard was then lost and rebuilt, and a group with a store read on.
After the backup was restored, the group wrote the output of all records since F a second time, although the clocks were right.

**Cause.** The rows had the timeline of the loss, which lacked F, and the restored shard had F and the restore's fork. A cursor fell to the first fork that it lacked,
but this one had passed F and only forgotten it.

**Fix.** If a cursor diverges from the topic's timeline, and has a loss that the topic's lacks, it falls only to the topic's last fork (`Timeline.findForkFrom`).
The cursor cannot have passed that one. The two timelines do not tell which of the earlier forks it has passed.

**Tests.** `ForgottenForkTest#storeRepeatsNoOutputAfterARestoreFromBeforeTheLoss`, which failed with repeated output before the fix, and `TimelineTest#positionsAfterAnAbandonedLossFallOnlyToTheLastFork`.

**Cost.** If the whole cluster is moved or restored again before the cursor's next use, the last fork is that later one. The cursor then skips records
if the machines are new, and their clocks were behind its positions while those records were appended.
