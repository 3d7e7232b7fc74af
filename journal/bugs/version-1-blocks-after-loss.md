# Blocks of release 0.1.0 gave wrong answers after an accepted loss

**Found by** an independent model tester: `known/K03`.

**How it showed.** After an accepted loss, the retry of a lost record returned `DUPLICATE`, and that of a surviving record was stored again.

**Cause.** A block of version 1 merges its own sequences with those that the producer reported. The rebuild guessed which were which from the length of a span.

**Fix.** `OwnSequences` counts the sequences from each producer's lowest unresolved one on. If the count equals the block's record count, all are the block's own.
Otherwise the block does not say which are, and the rebuild raises the producer's floor above them.

**Test.** `OwnSequencesTest`.

**Cost.** In the second case, every retry of those producers up to that sequence gets `STALE_SEQUENCE` on the lost keys, also that of a lost record. No exact answer
is possible, because a block stores no sequence per record.
