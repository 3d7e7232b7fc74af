# Idle HTTP workers kept their last batch in the heap

**Found by** an independent model tester.

**How it showed.** Fewer than 120 idle workers, each of which had committed a batch of small records, filled the default heap.

**Cause.** `SliceReader` and `HttpWorker` kept the last batch for its positions, and with it an object per record. No budget counted that.

**Fix.** Both keep `GroupBatch.withoutRecords()`, which commits the same positions.

**Test.** `WorkerMemoryTest#workerKeepsNoPolledRecordAlive`.

**Cost.** Each poll with records computes its cursor, which only a commit did before.
