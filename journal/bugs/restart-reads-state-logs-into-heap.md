# A broker with a million producer IDs could not start again

**Found by** an independent model tester: `stress/04`.

**How it showed.** A healthy broker was killed while its producer state log had 255 MiB, and exited with `OutOfMemoryError` at every start.

**Cause.** Start-up read all state logs into the heap, and copied each entry again for its owner. The log grows to four times the compacted table.

**Fix.** Start-up verifies each log entry by entry, and keeps at most 16 MiB of files. Producer state reads a larger file a second time, one page at a time.
Damage that appears between the two reads halts the broker, and the next start salvages the log.

The same log restored expired named producers at a restart, up to several times the ID limit. It is now compacted once a fifth of its producers have expired.

**Tests.** `LargeStateLogTest#largeLogStaysOnDiskUntilItIsRead` and `ProducerStateTest#restartDoesNotRestoreExpiredProducers`.

**Cost.** A large producer state log is read three times at start-up: to verify it, to find its send time floor, and to import it.
