# The second command of `commandsIfLost` failed, and advised stopping a healthy broker

**Found by** a model that ran the audit's schedules `two_old_disks` and `backup_before_growth`.

**How it showed.** After the restore of a majority, `cluster status` proposed `declare-lost --accept-data-loss` for each restored broker. The first command ended the wait.
The next one exited with `INVALID_ARGUMENT` and "stop it first", which would retire a disk that is in use. A command that was repeated after `TIMEOUT` got the same answer.

**Cause.** One acceptance covers all damage that the waiting groups know, but `DeclareLostHandler` refused any running broker that nothing awaited.

**Fix.** Once a loss has been accepted, such a command succeeds and changes nothing. It accepts no further damage.

**Test.** `OldDiskTest.backupsFromBeforeTheClusterGrewDoNotLeadAlone` now checks each command's answer.

**Cost.** None.

## The schedules

`two_old_disks`, `backup_before_growth` and `declared_while_partitioned` expected health `ok` without a command. In each, a majority of some shards is restored or declared lost.
Commit ab1abc30 continued from the longest log there, which [loses writes silently](volatile-loss-evidence.md) if the remaining disk was behind. No broker can tell the two apart, so the
cluster now waits, and the schedules failed. They now require that the status, the log and the metrics name exactly the expected brokers, run the commands, and then require that every reader
gets every acknowledged record. They tolerate `DATA_LOST` without missing records, which they did not before.
