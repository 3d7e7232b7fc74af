# One slowdown exceeded the processing timeout many times

Found by independent model testers: `groups/11` and `interfaces/17`. The batch limit judged only the previous batch.

**Slow records behind cheap ones** caused seven timeouts. Each replay began among the cheap records, whose batches raised the limit
again. After a timeout, `BatchSizeLimit` now stays at 16 records until the uncommitted records have been read again. A limit from the
failed batch's average would not do, because its time can lie in a small part of it. The small batches end after ten processing timeouts at
the latest, so that an application with a high cost per batch recovers. `BatchSizeLimitTest.slowRecordsBehindCheapOnesExceedTheTimeoutOnlyOnce` shows it.

**`consume --group` into a slow pipe** printed the same records again and again. A pipe accepts the first batches at once, and again after
each refill of its reader, so no measurement predicts the next write. The command now polls at most 16 records. It also saves its progress
from a second thread, so a blocked write delays neither a commit nor the cursor file. `ConsumeLoopTest` shows both. The cost is one write
per 16 records in a group; it was not measured.
