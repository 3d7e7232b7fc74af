# A restore deleted the restored topics if one broker had been stopped since the backup

An independent model tester found this while rechecking [the fix for restores of data directories](directory-restore-adopts-later-state.md). `cluster status` named `declare-lost` instead of `cluster restore`.
That command continued the archive's later history, and deleted all eight restored topics in favor of later ones with their names. Release 0.3.0 has the bug too.

## Cause

The stopped broker's directory equals its backup, so it detects no restore. One intact disk excluded a restore of the cluster, although this one knew nothing that the others lacked.

## Fix

A vote has `idle_since_stop` if the disk is intact, its previous process stopped gracefully, and the present one has known no leader. Such a broker serves no stream.
It counts as restored unless it knows of a committed entry beyond the logs of the restored disks (`LossEvidence.mayEqualBackup`). A broker that ran after a backup of stopped brokers knows a later term.

Ignoring the graceful stop would also cover a crashed broker. But a power loss that truncates two of three disks would then demand `cluster restore`.

## Test

`DirectoryRestoreTest#brokerThatWasStoppedSinceTheBackupCountsAsRestored` fails without the fix. `#stoppedBrokerThatRanAfterTheBackupExcludesARestore` guards the other side.

## Cost

One field of the vote, which is set only at feature version 0.4. A shard whose only intact disk is a stopped one without later entries now waits for `cluster restore` instead of an accepted loss.

## What remains

By reading, the status still names `declare-lost` if that broker had crashed instead of stopping, if one of the backups is damaged, or if the backup precedes feature version 0.4.
That command [no longer deletes a topic](acceptance-deletes-restored-topic.md).
