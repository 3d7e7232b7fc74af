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

**Cost.** One request per start. A broker of the original cluster that starts while it reaches a [fork](bug-metadata-fork.md) can exit, where the fork's
brokers used to. Its directory is unchanged, and it starts again once the fork has stopped.

**Wrong guess.** The first version checked only restored and moved disks, on the assumption that an untouched disk is always in the right history.

**What remains.** The broker serves while it waits for the answer, because its disk may be needed while the root group has no leader. A
snapshot from the same root term as the restored backup passes the check, and so does a history that ended in an accepted loss of the root
group. Only the Raft groups of which the disk is a member notice those. If the whole cluster restarts together with such a broker, the others
have no root leader yet, and can still cache its registry (`AbandonedHistoryTest#abandonedRegistryIsIgnoredWhileTheWholeClusterStarts`, expected to fail).
Ignoring every unconfirmed registry is no fix, because a lagging voter needs the newer one to answer a candidate that has joined since.
