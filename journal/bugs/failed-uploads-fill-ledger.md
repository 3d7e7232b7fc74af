# Failing uploads filled a shard's ledger

**Found by** an independent model tester, by reading.

**Cause.** Each failed upload leaves an entry in `ArchiveLedger` until its objects are deleted, a day later. With a store that passes the probe and refuses large objects, each waiting stream added an entry every 16 s, in no budget.

**Fix.** Once more than 16 streams of a shard fail, `UploadBackoffs` lengthens their delays in proportion to their count. A shard then adds at most about one entry per second, and one per 16 s when many streams wait, plus five for each new stream.
The first success of such a stream ends all delays.

The entries of expired streams follow the rolls. Those that age causes stop when the measured heap is exhausted (`RangeBudget.isHistoryFull`).

**Test.** `ArchiveCheckTest#manyFailingUploadsRetryRarelyAndAllResumeAfterOneSuccess`.

**Cost.** After such a fault has ended, the first upload starts after 16 s on average instead of at most.

**A bug of the first fix.** An independent model tester deleted the topic with most of the failing streams. The others kept their long delays, and stayed unarchived for up to hours after the fault had ended.
The delay is now computed from the present count of failing streams (`UploadBackoffsTest`).
