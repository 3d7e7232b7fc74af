# An unreadable sector halted its broker, or was never repaired

An independent model tester found it (`storage/03`, `storage/01`).

**How it showed.** One 4 KiB sector of a data file returned `EIO` until it was written. In `storage/03` the broker halted in its own
repair, four starts in a row. In `storage/01` it repeated the failing read 850 times in 90 s, and never wrote the sector.

**Cause.** The storage had two notions of damage. A bad checksum located a block. A failed read located only a window of 1 MiB, and
the repair overwrote the first 256 KiB of that window. When it did reach the sector, it wrote one block at a time through the page
cache. The kernel reads a page before it changes a part of it, so that write failed, and a failed write halts the broker.

**Fix.** `Sectors` turns the second notion into the first. A read that fails is repeated sector by sector, and an unreadable sector
counts as zeros, so the checksums find the block. A buffered write that fails is repeated with its first and last sector whole, but only
if that sector is unreadable; any other failed write still halts. Reads, the scrub, block repair and indexes use it. Recovery and
appends did too, which [lost records](transient-read-error-discards-log.md), and so did [the repair's write](repair-overwrites-neighbor.md).

The design proposed to fetch the copy into a new file. That needs space for a second copy and a complete source, whereas copies that
are damaged at different offsets heal each other in place.

**Tests.** `UnreadableSectorTest` and `BlockRepairTest#unreadableSectorsOfDataFileAndIndexAreRepaired`. The simulated disk now has
unreadable sectors that also fail partial writes.

**Cost.** None without errors.

A sector that start-up has to read needs [another rule](unreadable-sector-stops-start.md).
