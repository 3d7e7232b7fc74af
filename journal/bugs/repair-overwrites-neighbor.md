# The repair of an unreadable sector destroyed a neighboring block

A model found it by reading, while it fixed [the same mistake in recovery](transient-read-error-discards-log.md). No release has it.

**How it showed.** Two blocks shared a sector that was unreadable for a while, and no other replica had the second one intact. After the
error had ended, that block was damaged on all three replicas.

**Cause.** An unreadable sector can only be written whole. The repair wrote the blocks that it had fetched, and filled the rest of the sector with zeros.

**Fix.** `BlockOverwriter` leaves out an unreadable sector that its blocks cover only in part, and returns where the repair must continue.
`BlockRepair` keeps the blocks that end in the sector, and obtains the next ones in the usual ways: from a replica, by reconstruction, or as the filler of an accepted
loss. If the blocks begin in such a sector, the repair goes back to an earlier index entry. Behind the file's last block, the sector gets the unwritten blocks
of the tail cache, because a group may have written those through. Only bytes above a closed end or behind all blocks become zeros.

A block with only zeros in the unreadable sector used to pass the scrub, so a repair could never have begun with it. The scrub now reports every block that overlaps such a sector.

**Tests.** `BlockRepairTest#repairKeepsBlockThatSharesAnUnreadableSectorAndThatNoOtherReplicaHas` failed before the fix.
`#unreadableSectorIsRepairedWithBlocksFromDifferentReplicas`, the two tests of overwrites in `TransientReadErrorTest`, and
`UnreadableSectorTest#sectorThatHeldOnlyZerosIsReportedToo` cover the other paths.

**Cost.** While no replica has one block of an unreadable sector, the other blocks of that sector are not repaired in this copy either.
