# Shards and streams continued from shortened logs without a command

An independent model tester found this (`storage/04`, `storage/11`, `operator/09`, `operator/11`, `known/K06`, and the opposite error
`operator/03`).

## How it showed

Topics or their last records vanished, with health `ok` and no `DATA_LOST`, after: damage to two of three shard logs; a reboot during
the wait for an acceptance; a second, partial restore; a restore of three replicas; a restore with reboots. A complete restore with one
rebooted machine demanded an acceptance instead.

## Cause

A loss was excused if "everything" seemed restored, judged by two flags in boot memory. They vanished at a reboot and went stale without
one. `Ballot` also demanded an acceptance only if all voters had lost writes, and `RecoveryRule` none if every disk had replied.

## Fix

- The data directory stores its lineages, and the loss with which each began (`LineageHistory`). The question is no longer "is this disk
  rolled back?" but "what has it lost since the incarnation that this stream or membership names?", which needs no clearing.
- The checkpoint of a salvage stores the damage. The state directory holds the numbers of the last start and checkpoint, which reveal a restore after a reboot.
- Every broker stores the highest announced term of every group (`AnnouncedTerms`). A majority that has lost writes is excused only if
  none of it is damaged and no disk knows a committed entry beyond the backups (`LossEvidence`). A disk on a new machine asks all brokers.
- A stream's majority is excused only if each backup is from after the end of the incarnation that the stream names.

The design proposed storing each peer's latest incarnation. That needs a set per peer, since the restored process overwrites the evidence.
Terms are ordered and already broadcast, and the restart after a backup always starts new ones. The design also asked for one function
for elections and recoveries. They have different evidence, so there are two; `declare-lost` uses the waits that they report.

A first version counted a founder's lineage that ended before its first write as a loss, which `FormationTest` caught. It also took a backup
for truncated if the next process had found one more group in the page cache, which was never acknowledged. `RandomRestoreTest` caught that
in 73 of 300 seeds. Simulator seed 21000397 found a third false demand: a lagging candidate took an announced term for lost, because its
outdated membership did not name the disk that held it. Only the candidate with the latest log now judges that (`LossEvidenceTest`).

## Test

`RestoreTest`, `RandomRestoreTest`, `RolledBackReplicasTest`, three tests in `LineageTest`, and two planted bugs of `model/recovery.pml`.

## Cost

Two restored disks of three now wait for an acceptance even if the third has everything, because it may have lagged. After a move to
a new machine, an election without a verified majority waits for every registered broker. Each election costs every broker one small write.

## What remains

- The loss of the last writes together with a reboot has [its own file](final-writes-lost-with-a-reboot.md).
- A broker stores an announced term within a tick. A partial restore is missed if every unrestored broker was down or cut off since the backup.
  The streams that the shard has forgotten are then kept.
- L22 is the wait for a registered broker that was gone before the backup. It is by design (I8), and the runbook now has the step.
