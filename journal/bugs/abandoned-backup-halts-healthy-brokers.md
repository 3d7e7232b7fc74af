# One broker with a backup of an abandoned history halted the healthy brokers

An independent model tester found this (`operator/abandoned-backup-halts-healthy-brokers`).

**How it showed.** After a restore of the whole cluster, one broker was started on a new machine from a newer backup than that one. Two or
all three healthy brokers halted, and again after a restart. A broker in no Raft group was not noticed at all, and its registry
replaced the present one if it had a higher version. A second tester showed the same halts with an untouched disk: that of a broker which had joined after the
backup (`operator2/03`). An original machine that starts after a restore on new ones did it too.

**Cause.** `MemberContext.getRestoreEvidence` gave the same value to a disk on a new machine and to every disk that was ever restored.
`Replicator.onDivergence` decided the tie by `hasPredecessor`, which a restarted leader lacks, and stopped the leader. An untouched disk has no
evidence of a restore, so it always won.

**Fix.**

- A member that has moved and not caught up since has the strongest evidence, like a restored one.
- Every starting broker asks the root group's leader about the last term that its disk knows (`HistoryCheck`). Each term jump
  records the term before it, so a term between the two, or above the present one, is from an abandoned history. The broker then exits.
- Until the answer, it stops no leader, and brokers that know a root leader take neither a registry nor declarations from it.

**Test.** `AbandonedHistoryTest`, for members, a broker in no group, a later broker and an original machine.

**Cost.** One request per start. A broker of the original cluster that starts while it reaches a [fork](metadata-fork.md) can exit, where the fork's
brokers used to. Its directory is unchanged, and it starts again once the fork has stopped.

**Wrong guess.** The first version checked only restored and moved disks, on the assumption that an untouched disk is always in the right history.

## A start together with the whole cluster, and snapshots

Without a root leader, the others still took such a broker's registry, whose version was higher, and its declarations. A declaration from the abandoned history retired a healthy disk
for good. A later snapshot from the same root term as the restored one passed the check.

**Fix.** The registry lists each restore of the cluster with the last version before it, so any two states show whether one descends from the other (`ClusterView.containsPosition`).

- An unconfirmed broker's registry is taken only if it descends from the receiver's, and its declarations only if both have the same last restore.
- Each disk stores the position of its last confirmed registry, and the history check compares that too.
- A restored backup has no such list yet, and can still cache the abandoned registry. The answer to its own check replaces that.

**Test.** `AbandonedHistoryTest`: the two tests that end in `WhileTheWholeClusterStarts`, `#laterSnapshotOfTheSameRootTermStops` and `#restoredBackupReplacesAnAbandonedRegistryThatItHasCached`.

**Cost.** One command and about 15 bytes of the registry per restore, and one more small write on each broker per version of the registry.

**Rejected.** Ignoring every unconfirmed registry: a lagging voter needs the newer one to answer a candidate that has joined since. Raising the version at a restore: the original cluster would then adopt the
registry of a [fork](metadata-fork.md).

**What remains.** The broker serves while it waits for the answer, because its disk may be needed while the root group has no leader.
A consumer that reaches only that broker therefore gets abandoned records (`AbandonedDiskTest`, expected to fail). A later snapshot passes the check if neither the root term nor the registry
has changed since the restored one (`AbandonedHistoryTest#laterSnapshotOfTheSameRootTermAndRegistryStops`, expected to fail). Only the Raft groups of which it is a member notice it. A fix would record each
restored disk's sync counter. An abandoned disk that has not changed its registry since the backup, or a restore by an earlier release, is also not recognized until the root group has a leader.
