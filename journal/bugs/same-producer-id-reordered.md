# Two producer objects with one ID reordered a key

**Found by** an independent model tester (case `writes/07`).

**How it showed.** One thread alternated between two `SequencedProducer` objects with one ID. 499 of 1,000 records followed a later one.

**Cause.** `DispatchOrder` grouped the records of a flush interval by the object's creation number.

**Fix.** A named producer's sort number comes from its ID.

**Test.** `FlushTest.twoObjectsWithOneProducerIdKeepTheSendOrder`.

**Cost.** None.
