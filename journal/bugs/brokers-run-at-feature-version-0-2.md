# Brokers of 0.4.0 still ran at feature version 0.2, with its inexact restores

**Found by** independent model testers, as `upgrade/Q04` and `upgrade/Q10`, and by reading, as Q16 and Q17.

**How it showed.** After a restore before the finalization, an erased group skipped records a week later. A cut-off broker of 0.2.0 made the status advise giving up the healthy majority.

**Cause.** Version 0.2 has no formats for history IDs, acknowledgements of losses and the groups' budget, and nothing stopped this release from running at it.

**Fix.** `MembershipStore` refuses a directory or a cluster below version 0.3. With `--offline-upgrade`, it raises the broker's own version durably instead, and the registry's leader then raises the cluster's.
Raising straight to 0.4 was rejected: one old disk in a cluster of 0.3 would then have ended its rollbacks.

**Test.** Four tests of `FinalizationTest`, and `ReleasedFormatsIT`. The `verify` scripts in `cases/upgrade` replace `Q04`, `Q10` and `02`, which rolled from 0.2.0. They roll from 0.3.0, and one restores a backup of 0.2.0 itself.
They have lost the two ways to pass without a fix, which were a refused restore and a sentence in the manual.
The unfinalized variants of the scripted restores now run at version 0.3, so they no longer create the forks of version 0.2.

**Cost.** A cluster of 0.3.0 that was never finalized needs that step first, or a stop of all brokers.

**Not done.** The writers of 0.2 formats remain, although only simulated brokers of that release reach them. A restore's first log entry does not carry the raised version, so [its coordinator starts the archive generation](restore-of-old-backup-reuses-generation.md).
Consumers of 0.2.0 still get `UNSUPPORTED_VERSION` after a restore, which is the explicit error that the design asks for.

## The limits that this removed from the fault model

Until then, the cluster stores only what release 0.2.0 can read, so that every broker can roll back. That excludes history IDs and acknowledgements of losses.
A restore or an accepted loss in that time therefore has more conditions.

| Condition | Otherwise |
|---|---|
| The brokers' clocks do not go back. | A cursor can skip new records after an accepted loss, or after its fifth restore. With a client of 0.2.0, two restores of one backup suffice. A retry can be stored twice. |
| All named producers and groups are restarted or reset within a week, and you check the retention of rebuilt topics and the rows of checkpoint stores at once. | The [refusals](../../docs/operate/lost-disks.md#acknowledging-a-loss) end without an acknowledgement, so a retry can be stored twice and a group can skip records. |
| No second loss follows the first. | A group without a checkpoint store can repeat a batch, and a record that a failover had discarded can return unreported. |
| The surviving member of a shard was not deposed as its coordinator before the loss. | A broker with an intact disk can exit with `MEMBERSHIP_REFUSED`. Keep that disk. |
