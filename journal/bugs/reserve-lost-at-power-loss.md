# A power loss deleted the disk reserve

`LogStorageTest#reserveKeepsStateLogsWritableAfterAnotherProgramFillsTheDisk` found it, on 24 of 100 fixture seeds.

**Cause.** `ReserveFiles` synced the contents of a new file, but not its name. A power loss before the next checkpoint removed the file, and another
program could then take its space. An idle broker makes no checkpoint.

**Fix.** It syncs the directory too. The unchanged test passes 500 of 500 seeds.

**Test.** `LogStorageTest#reserveSurvivesPowerLoss`.

**Cost.** One more fsync per reserve file, at most one per second.
