# A rebuild gave up the intact blocks before a damaged one

**Found by** the simulator's scripted tests, and listed by an independent model reviewer as Q62.

**How it showed.** The shard was destroyed, and the only complete copy of an open stream had a damaged block and a damaged state log. All its records were given up.

**Cause.** The stored markers cannot be trusted after such damage, so the broker reads them from the blocks. It reported none if any block was unreadable.

**Fix.** It reports the markers and the end of the blocks before the damage, and the rebuild treats the copy as one of that length. With a backup, the block is [repaired first](all-brokers-damaged-ignores-backup.md), and nothing is lost.

**Test.** `DamagedOpenStreamTest#everyRecordIsReadOrLiesInAnAcceptedAndReportedLoss` expected the loss of all 20 records in this case, and now demands the first nine.

**Cost.** One field of a copy's description, which older coordinators ignore.

**What remains.** Without a backup, the blocks behind the damage are given up and reported. The unreadable block may have ended or opened keys, so no run can be assigned to them.
