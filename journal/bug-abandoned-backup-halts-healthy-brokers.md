# One broker with a backup of an abandoned history halts the healthy brokers

**This bug is open.** An independent model tester found it. `cases/operator/abandoned-backup-halts-healthy-brokers` shows it, and is expected to fail.

**How it shows.** After a restore of the whole cluster, one broker was started on a new machine from a newer backup than that one. Two or
all three healthy brokers halted, and again after a restart. Commit ab1abc30 has it too.

**Cause.** `MemberContext.getRestoreEvidence` gives the same value to a disk on a new machine and to every disk that was ever restored.
`Replicator.onDivergence` decides the tie by `hasPredecessor`, which a restarted leader lacks, and stops the leader.

**State.** The fix of [forks](bug-metadata-fork.md) covers only a tie-free case. No further fix was tried yet.
