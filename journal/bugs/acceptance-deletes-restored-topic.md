# An accepted loss deleted restored topics whose names were reused

An independent model tester found this while rechecking [the previous fix](restore-with-stopped-broker.md). One broker detected no restore of its directory, because it had not run since the backup.
It had been the last to stop, or had crashed. `declare-lost --accept-data-loss`, as the manual or the status advised it, then deleted the restored topics in favor of later ones in the archive.

## Cause

The election guessed from the disks whether the loss was a restore, and the rebuild acted on that guess. No evidence can decide it: an intact disk with later entries is also what a later backup looks like.

The same guess could override the operator. If `cluster restore` was interrupted after it had stored its declaration, the shard elected a leader as after an accepted loss, and took later records from the archive.

## Fix

- A rebuild deletes no topic on the archive's evidence alone (`RebuildPlanner.listReplacedTopicNames`). If a topic that no disk knows has the name of one that no disk knows as deleted, the shard proposes nothing, and names `cluster restore`.
  This reads no evidence of a restore, so it holds for crashed brokers, damaged backups and feature version 0.3 alike.
- The first log entry declares the restore whenever the operator has declared one to a restored disk (`Ballot.createFirstEntry`).

Two rounds of better guesses had each left another case. Demanding `cluster restore` after every rollback without a running witness would be sound too, but would break the documented recovery from two restored disks.
Keeping both topics would need a new name, which also selects the shard and the rights.

## Test

The two `DirectoryRestoreTest#acceptanceDeletesNoRestoredTopic...` tests fail without the first part, and `#interruptedRestoreTakesNoLaterRecordIfABrokerHadCrashedBeforeTheBackup` without the second.

## Cost

After a real loss that leaves only brokers which missed a topic's deletion, and no copy of its successor, the shard waits. The operator chooses between `cluster restore` and a restore from the archive. The first also drops the later records that only the archive has of the shard's other topics, with `DATA_LOST`. No format changes.

That wait has no fix. The surviving disk equals the only backup of a directory restore, in which the same rebuild must keep the old topic, so only the operator can choose.
The acceptance used to wait 20 s, and then advised `cluster restore` alone, or outlasted the client's timeout. It now ends at once, and names both choices with their costs.
`DirectoryRestoreTest#acceptanceNamesTheChoiceIfTheSurvivorHasMissedTheRecreationOfATopic` fails without that, and shows that the second choice keeps the new topic.

## What remains

With such a broker, an acceptance before `cluster restore` still adds the archive's later records, topics and settings to the shards without a reused name. It deletes nothing, because rebuilt topics keep their records until the loss is acknowledged.
No fix is possible: a broker that has not run since the backup is its own backup, so the disks equal those after an accidental rollback of the others, where the later records must be kept.
`DirectoryRestoreTest#acceptanceInPlaceOfAnUndetectedRestoreKeepsTheLaterRecords` shows that limit.
