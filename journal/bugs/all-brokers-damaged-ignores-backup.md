# An accepted loss ignores the backup if every broker's copy is damaged (open)

**Found by** an independent model tester.

**How it showed.** All three brokers had the same block damaged, and the acceptance gave it up although the backup held it. On a cluster of one broker, one damaged block is enough.

**Cause.** `TailCopyDriver.selectTarget` excludes brokers with a damaged copy, and no target counts as a finished copy.

**Fix.** None has been tried. A damaged copy should be repaired from the backup.

**Test.** `cases/records/all-brokers-damaged-ignores-backup`, which is expected to fail.
