# A burst of repair briefly filled a disk, and sends failed

`DiskSpaceTest#repairAfterRackLossLeavesSpaceForRecords` found it, when an unrelated change shifted the timing of seed 2. Without
that change, it failed in 9 of 60 seeds.

**Cause.** Repair pauses when the projected space is low. The projection counted each block once, but until the next checkpoint a block is
in both its data file and the write-ahead log. A burst of 414 KiB thus took 816 KiB, crossed the whole margin, and the disk refused
records for a second.

**Fix.** For the low level only, `SpaceMonitor` also counts the log's copy of recent blocks. No send has failed in the test since.

**A failed attempt.** At first this estimate also fed the hysteresis of the measured level, and a disk stayed low although its space was sufficient.

**Cost.** Near the limit, repair advances in smaller steps.

**A second cause.** After further changes, seeds 2 and 12 of 12 failed at the test's end: the findings did not end within 90 s of the rack's
return. Ending the hysteresis after a deletion, or after 5 s, changed nothing. The trace showed two brokers that were low for a second again
and again. A copy made its own receiver low until the next checkpoint. `RepairDriver.planRackSpread` then dropped that copy, which freed the
space, and started it again. Such a copy now stays listed, and another broker may only overtake it. The unchanged test passes 24 of 24 seeds.
