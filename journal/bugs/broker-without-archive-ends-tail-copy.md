# A broker without an archive ends the copy from the backup (open)

**Found by** an independent model tester, in the fix that lets [an accepted loss use the backup](accepted-loss-ignores-backup.md).

**How it showed.** Three replacement brokers started without `--archive`. The acceptance exited with 0, and half of the topics lost records that the backup held.

**Cause.** `DataNode` reports the copy as finished if it has no copier, and `TailCopyDriver` does not prefer brokers whose archive works.

**Fix.** None has been tried. The driver should select only such brokers, and wait for one.

**Test.** `cases/records/broker-without-archive-ends-tail-copy`, which is expected to fail.
