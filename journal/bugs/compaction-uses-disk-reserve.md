# A restart on full disks used up the reserve

**Found by** an independent model tester: `stress/06`.

**How it showed.** After a restart on full disks, group commits stopped, and `topic delete` hung.

**Cause.** The first checkpoint after a start compacts the producer state. That wrote a second copy of 40 MiB, took every reserve file, and kept its partial file
while it waited for space.

**Fix.** A compaction is optional (`StateLog.compact`). It does not start on a full disk. It writes its file only if the file fits the free space, and deletes
the file if the disk fills meanwhile. The old log then stays, and the next attempt waits until the log has grown. Raft snapshots still use the mandatory
replacement, because a member that installs a snapshot has no equivalent log to keep.

**Tests.** `LargeStateLogTest#compactionWithoutSpaceKeepsTheLogAndTheReserve` and `ProducerStateTest#checkpointWithoutDiskSpaceWritesNoSecondCopy`.

**Cost.** On a full disk, the log stays up to four times as large as its table.
