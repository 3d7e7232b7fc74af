# A broker without an archive ended the copy from the backup

**Found by** an independent model tester, in the fix that lets [an accepted loss use the backup](accepted-loss-ignores-backup.md).

**How it showed.** Three replacement brokers started without `--archive`. The acceptance exited with 0, and half of the topics lost records that the backup held.

**Cause.** `DataNode` reported the copy as finished if it had no copier. A coordinator without an archive likewise took the backup for empty.

**Fix.** Only an answer of the store ends the wait. A broker without an archive ignores the command. `TailCopyDriver` selects among the brokers whose archive works and that have space, and changes its target if a better one exists.
A coordinator without an archive waits if its shard has a series, or another broker has the setting.

**Tests.** `BackedUpLossTest#brokersWithoutTheArchiveSettingDoNotEndTheCopy` and `#coordinatorWithoutTheArchiveSettingWaits` fail without the fix.

**Cost.** A cluster that has had a backup applies no accepted loss until its brokers have the `archive` setting again. The coordinator's log says so.
