# One broker with a backup of an abandoned history halted the healthy brokers

An independent model tester found this (`operator/abandoned-backup-halts-healthy-brokers`).

**How it showed.** After a restore of the whole cluster, one broker was started on a new machine from a newer backup than that one. Two or
all three healthy brokers halted, and again after a restart. A broker in no Raft group was not noticed at all, and its registry
replaced the present one if it had a higher version.

**Cause.** `MemberContext.getRestoreEvidence` gave the same value to a disk on a new machine and to every disk that was ever restored.
`Replicator.onDivergence` decided the tie by `hasPredecessor`, which a restarted leader lacks, and stopped the leader.

**Fix.**

- A member that has moved and not caught up since has the strongest evidence, like a restored one.
- Every restored or moved broker asks the root group's leader about the last term that its disk knows (`HistoryCheck`). Each term jump
  records the term before it, so a term between the two, or above the present one, is from an abandoned history. The broker then exits.
- Until the answer, other brokers take no registry from it, and no declaration while the root group has a leader.

**Test.** `AbandonedHistoryTest`, for each of four brokers.

**Cost.** One request after a restore or a move.

**What remains.** The broker serves while it waits for the answer, because its disk may be needed while the root group has no leader. A
snapshot from the same root term as the restored backup passes the check, and so does a history that ended in an accepted loss of the root
group. Only the Raft groups of which the disk is a member notice those.
