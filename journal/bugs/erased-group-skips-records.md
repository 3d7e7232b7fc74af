# A group that an accepted loss had erased started again at `latest`

**Update.** [A restore now needs `cluster restore`](../declared-restore.md), so the refusal also applies on new machines (`GroupRestoreTest#groupThatIsNewerThanTheBackupNeedsAReset`).
After finalization, it lasts until [`cluster acknowledge-loss`](../declared-restore.md#one-acknowledgement-in-place-of-timers) instead of 7 days.

**Found by** reading, as a remainder of the [rebuild](forgotten-topics.md), which restores no consumer groups.

**How it showed.** A worker with the start `latest` was restarted after its group's shard had been lost. It created the group again, and skipped the surviving records after its last commit without an error.

**Cause.** A restarted worker looks like the first worker of a new group.

**Fix.** For 7 days after a loss of log entries (`GroupLoss`), the shard refuses a join that would create a group at `latest` or at a time, with `INVALID_ARGUMENT`. The message names `group reset`, which
creates a missing group during that time. A start from `earliest`, an explicit cursor and a checkpoint store skip nothing, and are served.

The coordinator decides both, and not the state machine, because a member with a snapshot of an earlier release does not know of an earlier loss.

An independent model tester found that the refusal never ended on a shard without groups, because only a group command gave the loss its time. The coordinator now proposes an empty one
(`GroupShardTest#refusalOfNewGroupsEndsAWeekAfterALossWithoutAnyGroupCommand`).

**After a restore.** The same tester restored a backup from before a group's creation. The restarted worker skipped the 100 records that had been produced since. Each join issues a generation, and each machine
remembers the highest in its state directory. If that exceeds the restored shard's, the shard now starts the same refusal. The value covers all shards, so nearly every restore of a cluster with groups starts it.
A reboot does not. By reading, a move of most disks to new machines can. `GroupRestoreTest` has each case:

| Evidence of the group | Result | Test |
|---|---|---|
| A state directory | `INVALID_ARGUMENT` until a reset | `#groupThatIsNewerThanTheBackupNeedsAResetOnTheSameMachines` |
| A running worker | It gets `GROUP_NOT_FOUND`. | `#runningWorkerOfAGroupThatIsNewerThanTheBackupFails` |
| Rows in a store | Their keys skip nothing. | `#storeOfAGroupThatIsNewerThanTheBackupSkipsNoRecord` |

**Open on new machines.** Without any of these, the disks and the join equal those of a cluster that was only moved, where a new group must start at the end (`#newGroupsStartAtTheEndAfterARebootOfAllBrokers`).
`#groupThatIsNewerThanTheBackupSkipsNoRecordAfterTheRestore` now uses new machines, and is still expected to fail. The runbook has the order of steps that avoids it.
By reading, a worker with a store is not refused, so keys without a row also start at the end.

**Tests.** `MetadataRebuildTest#erasedGroupIsNotCreatedAgainAboveItsCursorWithoutAReset` and `GroupLossTest`.

**The simulator's application** did not expect the refusal, so seeds 25000355, 25000382, 25000584, 25000885 and 25000943 failed at commit e06cb407. In each, a group at `latest` first joined after an accepted loss.
The application now follows the message, and starts from `earliest`, which obliges the group to process more records. The refusal still fails a run if no loss was accepted, or if the group had joined before. The five seeds pass.

**Cost.** During those 7 days, a group that is really new needs the same reset, also on a new topic.

**What remains, by reading.** A group whose workers all stay away for 7 days counts as deleted. An outdated log can lack a reset to an earlier cursor, and the group then continues from its last known commit.
A group that starts again from `earliest` is not told if its erased cursor had expired.
