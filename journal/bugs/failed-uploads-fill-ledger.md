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

**A second bug of that fix.** An independent model tester found by reading that 100 streams which fail for good delayed any other stream by up to 45 minutes after its fifth failure.
A stream's delay now ignores the streams that have failed for over twice as long, and for over two minutes longer. `UploadBackoffsTest#streamsThatFailPermanentlyDoNotProlongAShortFault` fails without that.
If streams keep starting to fail, the rate of new entries grows with the logarithm of their count. Streams whose faults start together still wait for the first success of one of them.

**Failed attempt.** A limit that grew with each stream's own failures added too many entries for the first test.
