# A copy with a gap counted as complete

An independent model tester suspected it from reading (the lead L5), and a test confirmed it.

**How it showed.** A data file was truncated, and the log restored its last block behind the missing ones. After a kill during that start, the closed
copy reported `COMPLETE`, until a read or the scrub reached the gap. A copy whose metadata was lost did so even without a kill, while it was verified.

**Cause.** Only the memory of the salvaging process knew of the gap, whereas the checkpoint already counted the whole file. A kill before that checkpoint hid the
truncation too, because the file had its old size again.

**Fix.** Recovery creates the empty file `stream-<id>-<n>.gap` before it makes a gap. Each start reports the streams that have one, and the replica marks itself
as having an unreadable block before its first status. The storage deletes the markers once those marks are durable. An adopted copy starts with the same mark.

A flag in the catalog would be too late for the kill before the checkpoint, and for [an erased sector](unreadable-sector-stops-start.md).

**Tests.** `BlockRepairTest#copyWithAGapIsIncompleteAlsoAfterAKillDuringItsStart` and `#adoptedCopyIsIncompleteUntilItIsVerified`.

**Cost.** One directory fsync per stream with a gap. After such a kill, the copy is verified from its start.
