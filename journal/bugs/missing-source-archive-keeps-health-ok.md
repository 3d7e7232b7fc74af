# After a second restore, the health stayed `ok` without the archive of `--from`

**Found by** an independent model tester, on real processes.

**How it showed.** Cluster A was restored into B, and B into C. Without the archive of B, C reported `ok`, and reads hung.

**Cause.** `SourceProbe` checked only the source of each topic's oldest archived stream.

**Fix.** It checks the sources of all archived streams.

**Test.** `RestoredClusterTest.healthNamesTheMissingSourceOfLaterStreams` failed without the fix.

**Cost.** The coordinator of a restored shard visits all its closed streams every 10 s.
