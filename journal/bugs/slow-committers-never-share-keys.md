# Workers that committed rarely kept unequal shares, and a new coordinator forgot vacant slices

An independent model tester found both (`consumers/03` and `consumers/08`).

**How it showed.** Of twelve workers that committed every 24 s, one kept a third of the keys. Named workers that restarted across a restart of the brokers got none of their keys back.

**Cause.** The balancer took a worker for dead 6 s after its last commit, and balanced only when all were alive at once. The slices of workers that had left were only in the coordinator's memory.

**Fix.** A commit since the group's last join or leave counts as proof of life, however old it is. Each restart in a restart loop voids that proof, so keys still do not pass among dead workers.

The first leave stores the group's workers in its replicated state, from which a new coordinator starts. The coordinator clears them once no slice is vacant.

**Tests.** `GroupRebalanceTest.workersThatCommitRarelyAndAtDifferentTimesGetEqualShares` and `workersGetTheSlicesOfTheirNamesBackInAnyOrder`, and `GroupShardTest.slicesFromBeforeALeaveAreInTheSnapshotUntilTheirVacancyEnds`.

**Cost.** Three fields in the log and the snapshot, from feature version 0.4. A shard whose groups fill their heap budget stores no slices. A new coordinator starts the two minutes again, and forgets the hold of 6 s after a replacement.
