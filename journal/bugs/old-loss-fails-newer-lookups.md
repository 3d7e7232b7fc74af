# The loss of an old stream fails the lookups of newer records

**Found by** an independent model tester, on real processes at ba537330.

**How it showed.** A topic had one record in a closed stream, and 64 other keys in its open stream. The closed stream's only data file was deleted, and all 64 lookups still succeeded.
After `declare-lost --accept-data-loss`, each failed with `DATA_LOST`, also after `acknowledge-loss`, although a consumer read all 64 records. One damaged block of 24 records had the same effect, and so had a damaged archived object.
The manual gives that error only if the loss may have taken a newer record. No answer was wrong.

**Cause.** To tell the consumers that have passed a loss, the cluster reopens the keys after a lost run of about one second. `KeyRunLister.tryAddRun` stops at that run like at any other lost one.

**Fix.** See [the four fixes](lookup-availability.md).

**Test.** `cases/reads/old-loss-fails-newer-lookups`. It passes if no stream is lost.
