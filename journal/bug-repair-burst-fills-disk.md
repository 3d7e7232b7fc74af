# A burst of repair briefly filled a disk, and sends failed

`DiskSpaceTest#repairAfterRackLossLeavesSpaceForRecords` found it, when an unrelated change shifted the timing of seed 2. Without
that change, it failed in 9 of 60 seeds.

**Cause.** Repair pauses when the projected space is low. The projection counted each block once, but until the next checkpoint a block is
in both its data file and the write-ahead log. A burst of 414 KiB thus took 816 KiB, crossed the whole margin, and the disk refused
records for a second.

**Fix.** For the low level only, `SpaceMonitor` also counts the log's copy of recent blocks. No send has failed in the test since.

**A failed attempt.** At first this estimate also fed the hysteresis of the measured level, and a disk stayed low although its space was sufficient.

**Cost.** Near the limit, repair advances in smaller steps.

**Still open.** The test passed 30 of 30 seeds with the fix, but after further unrelated changes seeds 2 and 12 of 12 fail at its end: the findings do
not end within 90 s of the rack's return. It is not known how many of the 9 earlier failures were of this kind, nor whether the fix
makes it likelier. In seed 2, two brokers hold completed copies that leave them at or below the low level. Two others keep gaining and losing about
250 KiB of streams, and are low for a second each time, which suggests that repairs are started and abandoned. Ending the hysteresis after a
deletion, or after 5 s, changed nothing.
