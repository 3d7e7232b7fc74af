# The copy from the backup made an accepted loss give up intact blocks

**Found by** an independent model tester, in the fix that lets [an accepted loss use the backup](accepted-loss-ignores-backup.md).

**How it showed.** Two machines of a stream were destroyed, and the third copy had one damaged block. All 200 records after the restore point were given up, where release 0.3.0 lost only the 20 damaged ones.

**Cause.** The backup's copy was longer than the damaged copy's intact start. It became the longest one, and only the longest one's intact end is kept.

**Fix.** The backup is not copied if the longest copy resumes behind its damage and goes beyond the backup's end.
The first version also skipped a backup that held everything, and so gave up the damaged block needlessly. A further independent model tester found that.

**Test.** `TailCopyDriverTest`, and `cases/records/tail-copy-drops-intact-blocks` and `complete-backup-is-not-copied`.

**Replaced.** [A later fix](all-brokers-damaged-ignores-backup.md) repairs such a copy in place, so no copy from the backup competes with it.
