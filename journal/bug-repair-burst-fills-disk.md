# A burst of repair briefly filled a disk, and sends failed

`DiskSpaceTest#repairAfterRackLossLeavesSpaceForRecords` found it, when an unrelated change shifted the timing of seed 2. Without
that change, it failed in 9 of 60 seeds.

**Cause.** Repair pauses when the projected space is low. The projection counted each block once, but until the next checkpoint a block is
in both its data file and the write-ahead log. A burst of 414 KiB thus took 816 KiB, crossed the whole margin, and the disk refused
records for a second.

**Fix.** For the low level only, `SpaceMonitor` also counts the log's copy of recent blocks. The test then passes in 30 of 30 seeds.

**A failed attempt.** At first this estimate also fed the hysteresis of the measured level, and a disk stayed low although its space was sufficient.

**Cost.** Near the limit, repair advances in smaller steps.
