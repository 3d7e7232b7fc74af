# The copy from the backup made an accepted loss give up intact blocks

**Found by** an independent model tester, in the fix that lets [an accepted loss use the backup](accepted-loss-ignores-backup.md).

**How it showed.** Two machines of a stream were destroyed, and the third copy had one damaged block. All 200 records after the restore point were given up, where release 0.3.0 lost only the 20 damaged ones.

**Cause.** The backup's copy was longer than the damaged copy's intact start. It became the longest one, and only the longest one's intact end is kept.

**Fix.** The backup is not copied if the longest copy resumes behind its damage and reaches the backup's end.

**Test.** `TailCopyDriverTest`, and `cases/records/tail-copy-drops-intact-blocks`.

**Still open.** The damaged block is then given up although the backup holds it, as in 0.3.0. A rebuild chooses its copies in `RebuildTailCopier`, which was not changed or tried with this fault.
