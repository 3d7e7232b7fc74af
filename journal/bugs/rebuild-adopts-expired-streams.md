# A rebuild made expired records readable again

An independent model tester found this by reading.

**How it showed.** In the simulation, a record that had expired was delivered again after the loss of its shard.

**Cause.** Restore points keep the objects of an expired stream for `backup-retention`. The rebuild used the point's deletions only for whole topics.

**Fix.** `HistoryFilter` skips an archive that the latest point lists as expired, and the rebuild records its deletion again.

**Test.** `RebuildFromArchiveTest#rebuildDoesNotAdoptAnExpiredStreamThatRestorePointsPin`.

**Cost.** The rebuild no longer recovers producer sequences from those streams. A stream that expired after the latest point can still return.
