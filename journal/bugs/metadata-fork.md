# Restored brokers forked the metadata, and the healing halted the healthy side

**Update.** [A restore now needs `cluster restore`](../declared-restore.md), so restored founders no longer lead alone. The test that is described below as expected to fail passes.

An independent model tester found this (`known/K04`, `known/K05`), and the lead L14.

## Cause

A broker without a writable state directory only warned, and so could not tell a backup from a power loss. The watermark was synced in
the background. When two diverged logs met, the leader stopped unless its process had seen the follower's earlier lineage.

## Fix

A broker does not start without its state directory, ignores an empty or relative `XDG_STATE_HOME`, and syncs the watermark before it
reports a version as durable. Of two diverged members, the one whose disk has the stronger record of a restore or a new machine stops.
The earlier rule decides only a tie.

## Test

`PersistentMemoryTest`, `RaftDivergenceTest#restoredFollowerStopsInsteadOfALeaderThatNeverKnewItsPredecessor`. No test shows the order of the
sync, because the simulated state directory is always durable.

## Cost

A container with a read-only home needs `XDG_STATE_HOME`. Two copies of one data directory cannot run with the same state directory.

## What remains

**Founders that are restored on new machines behind a partition still fork**
(`OldDiskTest#backupsFromBeforeTheClusterGrewDoNotLeadAloneOnNewMachines`, expected to fail). No fix is possible within P16. Take a cluster
of three that is backed up and destroyed, and one that is backed up, grows, and is cut off from the new machines. The restored brokers have the same
disks, state directories, settings and messages in both. P16 demands that they serve by themselves in the first case, so they do in the second.
Only a command for every restore on new machines would separate the two.

A second review checked that against the text of P16. Its first sentence makes an older backup wait "for the brokers that it knows", and all of those answer. Its second says that "a whole backup on new machines serves
by itself", which rules out a command as well as a wait that only a later broker could end. A delay would let a reachable later broker speak first, but ends the same way behind a partition.
The later brokers could leave evidence only on the founders' old machines, which the restore has replaced.

The healing is repaired. If both sides had been restored at some time, a healthy leader could stop. That tie now goes against the log with the
later restore of the whole cluster, which is how a fork starts (`RaftDivergenceTest#followerWithTheLaterClusterRestoreStopsIfBothWereRestored`).
The wrong side can still stop if the original was restored after the backup was taken.

## A replaced disk that returns

A disk that was replaced but not declared lost retakes its broker ID once the replacement is stopped. By reading `RegistryLeader.mayReplaceDisk`,
that is no bug: it may hold the only copy, so P4 needs it to return. Members and replicas name their disk, so it never answers for the
replacement (`OldDiskTest#replacedDiskThatReturnsRejoins`). A disk that was declared lost is refused.
