# One flipped bit in a last copy discarded all later blocks

An independent model tester found this (`known/K09`): 1,960 of 2,000 records were given up for one damaged block of 20.

## Cause

A copy's blocks form one chain, and repair fetches them by offset, so an accepted loss could only cut a suffix.

## Fix

A closed copy that no replica can repair searches for its next intact block (`GapFinder`), and reports where that one continues. After the
acceptance, the coordinator marks only the positions between as lost. The copy then overwrites the damaged bytes with a filler: a marker block
without markers, of the same size and positions. The chain and the offsets are whole again, so reads, repair and the scrub need no special case.
The closure's lost runs are the only permission for a filler, so no further state is stored.

## Test

`DestroyedCopiesTest#closedStreamLosesOnlyABlockThatIsDamagedInItsLastCopy`, which also repairs the copy and reads it without its first holder.

## Cost

Each damaged place needs its own acceptance. A damaged block of markers is reported as a possible loss, although it held no record.

## What remains

The last copy of an open stream, and a gap of more than 8 MiB, still lose the suffix. If the shard later loses the log entry of this
loss, the filler remains but its lost run does not.
