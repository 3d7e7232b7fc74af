# Correctable damage to metadata files accumulated

An independent model tester found this (`known/K15`): two bits of one entry, flipped a minute apart on every disk, lost a topic.

Only a start read the manifest, the catalog and the state files. `EntryFileScrubber` now reads them after a checkpoint, once per scrub
interval, which writes corrected entries back. `ErrorCorrectionTest#scrubCorrectsStateFilesWhileTheStorageRuns` shows it.

A first version had its own timer and tasks. Those shifted every simulated schedule, and
`LogStorageTest#reserveKeepsStateLogsWritableAfterAnotherProgramFillsTheDisk` failed. That test failed on 8 of 30 fixture seeds without any
scrub, because [a power loss deleted the reserve](reserve-lost-at-power-loss.md). Running inside the checkpoint needs no task, and no check for files
that a checkpoint has replaced.

The cost is up to 16 MiB and one file of reads per checkpoint. The reads use the page cache, so they see the device only once a file has
left it. Uncorrectable damage is only logged, and an unreadable sector is [handled at the next start](unreadable-sector-stops-start.md).

An independent model tester found two mistakes in this fix by reading. A read error on the manifest halted the running broker, and a failed write or fsync of a correction was
only logged, against D9. The scrub now tolerates only read errors and a full disk, on all three kinds of file. `EntryFileScrubberTest` failed on both before.
