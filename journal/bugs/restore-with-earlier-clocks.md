# After a restore with earlier clocks, cursors skipped records and generations fell

**Update.** After finalization, [history IDs](../declared-restore.md#one-history-id-per-cursor) replace the forks. A cursor from between two restores gets `CURSOR_DIVERGED` (`TopicHistoryRestoreTest`).
The test of generations that is described below as expected to fail passes with a [declared restore](../declared-restore.md).

This was left open by the fixes of [stream IDs](reused-stream-ids.md) and [generations](generations-reused-after-restore.md), whose bugs
independent model testers found.

**How it showed.** In the simulator, a cluster was restored with its clocks a day behind. A cursor from after the backup then skipped every new
record, and a new worker got a lower generation than an earlier one. D13 says that no promise depends on clocks.

**Cause.** Only the wall clock put the new positions and generations above those of the abandoned history.

## First fix: the machines remember

The state directory, which is never restored, holds the highest position and generation that its broker has had (`MachineWatermarks`).
The ballot after a restore of the whole cluster asks every broker, and its first entry carries the maximum. The shard seals the restored open streams at
that position or above, and continues above that generation. New machines remember nothing, so cursors still skipped there.

## Second fix: cursors name their timeline

Each such ballot adds a *fork* to the shard's `Timeline`: a random ID, and that seal position, which now also covers every block on the disks and
every seal in the metadata. So all that survived is at or below the fork, and every new record is above it. A cursor carries its timeline.
When it meets another one, its positions fall to the first fork that it lacks. That changes no cursor of the surviving history.

| Holder of positions | Learns of a fork from | Then |
|---|---|---|
| A new consumer, an end cursor, a reset | The routes | Starts from the rebased cursor |
| A running consumer | `Locate`, which it needs to leave a recovered stream | Drops its subscriptions, and rebases in the order of its prefetch queue |
| A worker | A lookup at each new epoch of its group's shard, or its consumer | Rebases its lines, and each older batch or row that it meets |
| A group's cursor | A commit | Takes the commit's timeline if that is later, or if the worker has looked it up in the present epoch |

Cursors of the released formats stand for the timeline without forks, which is true of them, so they are covered too. A start time in the future is
marked in the cursor, because it would otherwise fall at a move of all disks to new machines.

### Options that were dropped

- An epoch for each step of the cursor, as first designed. One position per fork for all keys makes the rebase a function of two timelines, so `merge` can apply it by itself.
- The epoch's ID alone. A backup is often followed by a reboot, so the abandoned cursor has an epoch that the restored cluster never knew. Only its ancestors tell where it left.
- Accepting a position that lies in the downtime of any restart. After the clocks are corrected and the cluster is restarted again, the abandoned position lies in that second gap.
- Refusing an abandoned cursor. With right clocks it has always worked.

A consumer's first cursor no longer always equals its start cursor. `consume` had relied on that to compare their keys, which `ReleasedFormatsIT` showed.

**Tests.** `TimelineRestoreTest`, `TimelineTest` and `CursorRestoreTest`. Four tests of `GroupRestoreTest` replace the machines, so that they still need the rules that they cover.

### Three bugs of the second fix

An independent model tester found them on real processes. The first two made cursors and groups repeat records.

- **The upgrade from ab1abc30 with a reboot.** Such a directory does not say which lineage last heard of a leader, so the ballot took it for a possible restore. It was no known loss, though,
  so only the shard's members were asked. The fork lay below the blocks of the other brokers, and readers returned 310 records instead of 10.
- **The replay of an earlier restore.** An entry that was written before timelines existed added a fork, to which all cursors that had been issued since fell back.

A ballot now records whether it has asked every broker, and only such an entry forks. `TopicShardTest#onlyARestoreThatCoversAllBrokersForksTheTimeline` and `RestoreTest#restoreCoversAllBrokersButARebootOfAnEarlierReleaseDoesNot` show it.

The third was a shard that had lost its entries, and with them a fork that groups and cursors still listed. New cursors seemed to precede that fork, and fell to it, so `consume --group --until-end`
printed nothing. An accepted loss of entries now adds a fork of its own, which lowers no position (`TopicShardTest#timelineAfterALossOfEntriesSupersedesAForgottenForkAndLowersNoPosition`).
A stale worker could still [return its group to the forgotten fork](stale-worker-rewinds-group.md), and so could [a restore after the loss](restore-after-loss-repeats-records.md).

## Cost

- A move of all disks to new machines cannot be told from a restore, but a reboot that keeps the state directories adds no fork. Each fork adds 13 bytes to every cursor, up to 115 in all, and such cursors have version 2.
- `merge` refuses two cursors whose timelines both have a fork that the other lacks, since either could be the abandoned one. `resolveCursor` rebases them.
- After a fork, a running consumer subscribes again, and a worker waits for its topic's coordinator before it takes its new generation.
- The fork's position covers all topics. If the append times of one topic are ahead at a restore, those of every topic continue from there.

## What remains

- For generations on new machines with earlier clocks, no fix is possible if every worker has ended and there is no store. The restored disks, the new machines and
  the new worker are then the same whatever the abandoned history has issued, so some abandoned history has passed any value that they choose.
  `TimelineRestoreTest#newWorkerAfterARestoreWithEarlierClocksHasAHigherGeneration` shows it, and is expected to fail.
- A timeline lists 8 forks. If the one at which a cursor left is older, the cursor falls only to a later fork, and so depends on the clocks as before.
- If an older backup is restored and then a newer one, a cursor from between the two restores passes the records that only the newer backup has, whatever the clocks say.
  That was so before timelines, and needs two backups without a fork between them. `TimelineRestoreTest#cursorFromBetweenTwoRestoresYieldsTheRecordsOfTheNewerBackup` shows it, and is expected to fail.
  Lowering such a cursor to its own first fork would be no fix. A consumer that had read those records before the first restore has the same cursor, and would repeat them.
