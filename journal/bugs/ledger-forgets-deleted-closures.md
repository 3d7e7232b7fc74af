# The loss checker forgot the closure of a deleted copy

**Found by** the simulator, in seeds 41000213 and 43950226. It is an error of the checker.

**How it showed.** P3: a reader had skipped a record that the final read contained.

**Cause.** In seed 41000213, killed brokers were backed up with an unacknowledged block. Their recovery then discarded it, the reader got its retry, and the stream's copies were deleted. The restore brought the block back, which the
[fault model](../../docs/reference/fault-model.md#after-a-restore-or-an-accepted-data-loss) allows if it erases the closure that excluded it. The checker looked for that closure only on the disks at the time of the restore.

**Fix.** `DiskLedger` also remembers the closures of the copies that were deleted between the backup and the restore. The allowance and its other conditions are unchanged.

**Test.** Seed 41000213 fails at commit `2f7a52a3`, and passes there with only these two classes of the checker replaced. Seed 43950226 no longer fails at that commit, and was not rerun at its own.

**A second gap.** In seed 38502007, a resend got `DUPLICATE` for a record that had been archived and had then expired. The checker took it for destroyed, because `DiskLedger` counted no released stream with a lost run as archived.
It now counts the records below the first lost run, which also demands that they survive a later loss. The seed fails at commit `fbc80e18`, and passes there with that change.
