# A restore hid the original behind a drill, took an old series of 0.3.0, or refused the offered `--branch`

An independent model tester found all three (`operator-01`, `operator-05`, `operator-03`). They came with the series headers, and were never released.

| How it showed | Cause | Fix |
|---|---|---|
| After a drill on machine snapshots with memory, `--branch 0` failed, and a restore without it silently took the drill. | Such a drill keeps the original's disk generations, so its first series superseded the original's. | A series that has a point after the start of the superseding branch is not superseded. Only the first series of a restore adds superseded ones. |
| After a corrected clock step, a restore from a backup of 0.3.0 took an old state and printed a future time. | Series without a header were ordered by their times alone. | Their numbers order them within one epoch. |
| The value of `--branch` that one shard offered matched no chain of another. | A header lists only the disk generations at its start, and a broker had rebooted. | If a value matches nothing, `ChainSelection` adds the disk generations that share a header with it in any shard. |

**Tests.** `BackupChainTest#seriesThatContinuesAfterTheRestoreOfADrillIsNotSuperseded`, `#seriesWithoutHeadersKeepTheirOrderAfterACorrectedClockStep` and `ChainSelectionTest`.

**Cost.** A restore with such a value reads the headers of all shards. If the clocks go back by more than 2 s during a `cluster restore`, a later restore from the archive can ask for `--branch`.

**Later fixes.** A tester found these by reading. Each has a test in `BackupChainTest`.

| How it showed | Fix | Test |
|---|---|---|
| A drill that reached the store late counted as its original's continuation. | An ancestor's limit is the start of the coordinator's term, and not of its first series. | `#drillThatReachesTheStoreLateIsNoContinuationOfItsOriginal` |
| No `--branch` selected an original that had stopped before the `cluster restore` of a drill with memory. | `--branch` includes superseded series that compete with no other. | `#branchSelectsAnOriginalThatHadStoppedBeforeTheRestoreOfItsDrill` |
| The second copy of a rolling move brought back a deleted series, which became a branch after a reboot. | A header names every earlier series of its own disk generations. | `#deletedSeriesThatReturnsIsNoBranch` |

**A drill on snapshots with memory** continued its original's series, and a restore took whichever had written last. Such a cluster now finds the number of its next point taken, or `RollbackDetector` finds a later point or series of its own disk generations.
It then writes no point until `cluster restore`, and its health says so. The IDs of backup objects include the time, because both copies draw the same random numbers.
`CompetingClusterTest#drillWithMemoryWritesNoPointUntilItsRestore` shows it. It costs one listing per point. If the drill runs ahead of a paused original, the original stops its backup instead.

**Still open.** Two copies that write the same point number at once do not notice each other, which `BackupChainTest#drillWithMemoryInStepWithItsOriginalIsNotTakenForIt` shows, and is expected to fail.
A drill also resumes its backup if it changes its coordinator after it has run for longer than its original did since the snapshot. No object can record the detection, because the original would read it too.
Series of 0.3.0 on both sides of a reboot of most brokers are still ordered by time.

**The limit.** A drill that runs `cluster restore` after its original has stopped leaves the same archive as a real restore of those snapshots. A restore from the archive therefore takes it, unless `--branch` names the original.
