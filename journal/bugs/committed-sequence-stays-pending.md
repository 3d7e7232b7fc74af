# A committed sequence could stay pending without a block

**Found by** an independent model tester, by reading.

**Cause.** `PendingSequences` kept its producers after the last commit if a report was waiting for the next block, and reports start no block. If the producer's row then expired from the table while the stream stayed open,
a retry looked like the duplicate of an uncommitted record. `StreamLeader` would have asked an empty queue for that record's block, and halted the broker. That did not run, because it takes the whole idle timeout.

**Fix.** The last commit drops all sequences, and keeps only the waiting reports.

**Test.** `PendingSequencesTest#noSequenceIsPendingAfterTheLastCommitAlthoughAReportWaits`.

**Cost.** That commit visits the producers of the next block.
