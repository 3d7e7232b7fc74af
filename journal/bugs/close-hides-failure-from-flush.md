# `flush()` returned normally after `close()` had seen a failed send

**Found by** an independent model tester, as `flush-after-close`. Commit ab1abc30 has it too.

**How it showed.** A send timed out during `producer.close()`, and a later `flush()` threw nothing. A shutdown hook could thus let a worker commit a record whose dead letter had failed.

**Cause.** `close` called `flush` and discarded its exception, so the failure counted as reported.

**Fix.** The wait of `close` leaves its failure to the next flush, as a cancelled flush does.

**Test.** `FlushTest.failureThatACloseHasSeenGoesToTheNextFlush`.

**Cost.** None.
