# A restored topic kept more than its size limit

**Found by** a model fixer, from a tester's lead about the elapsed times of imported streams.

**How it showed.** The new cluster had run for longer than its source. Imported streams did not count as newer than those of other keys, so the size limit deleted nothing until new records filled it.

**Cause.** `ShardImporter` shifted the closing time of each stream, but not its opening time. The limit compares the two.

**Fix.** It shifts both, by one amount for the whole shard.

**Test.** `RestoreCheckTest#sizeLimitAppliesInAClusterThatHasRunLongerThanItsSource` fails without the fix.
