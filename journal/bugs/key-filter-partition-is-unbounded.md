# One key lookup could read megabytes of a filter

**Found by** an independent model tester, by reading.

**Cause.** `KeyFilter` took its count of partitions from the first row group of a run. If that had few keys and the later ones many, a single partition held up to 8 MiB, and each of 128 concurrent lookups read it whole, in no budget.

**Fix.** A row group with over eight times as many keys as the partitions are meant for starts a new run. Readers of release 0.3.0 already accept any number of runs.

**Test.** `ArchiveFormatTest#keyLookupReadsLittleOfAStreamThatStartsWithOneKey`.

**Cost.** A lookup takes one more request for each such increase. Streams that are archived already keep their filters.
