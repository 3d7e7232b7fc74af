# One flipped bit in a last copy discarded all later blocks

An independent model tester found this (`known/K09`): 1,960 of 2,000 records were given up for one damaged block of 20.

## Cause

A copy's blocks form one chain, and repair fetches them by offset, so an accepted loss could only cut a suffix.

## Fix

A closed copy that no replica can repair searches for its next intact block (`GapFinder`), and reports where that one continues. After the
acceptance, the coordinator marks only the positions between as lost. The copy then overwrites the damaged bytes with a filler: a marker block
without markers, of the same size and positions. The chain and the offsets are whole again, so reads, repair and the scrub need no special case.
The closure's lost runs are the only permission for a filler, so no further state is stored.

An open stream at first still lost its suffix, because a recovery ends a stream only where a majority holds it, and no replica can
copy past the damage. An open copy now searches for the gap too. If intact blocks follow, the recovery copies the prefix to a majority
and closes the stream at the end of the whole log, and the closed stream then loses only the gap. The damage ID of an open stream
names the position of the damage, so that one acceptance covers both steps and no other damage. The suffix is kept only if
another replica has lost writes. Otherwise it was never acknowledged, and seed 20000165 closed a stream at such a tail on one disk.

A shard that lost the log entry of such a loss kept the filler without its lost run, and so passed the records silently. The rebuild
([bugs/forgotten-topics.md](forgotten-topics.md)) now takes the lost runs from the copies' closures.

A gap of more than 8 MiB still lost the suffix, because one filler had to replace it. The search now runs to the end of the file, and the gap gets the fewest fillers that fit.
Each but the last takes one position, so every copy with that gap writes the same bytes. While it waits for an acceptance, a copy repeats the search at each retry, up to 10 s apart.

## Test

`DestroyedCopiesTest#closedStreamLosesOnlyABlockThatIsDamagedInItsLastCopy`, which also repairs the copy and reads it without its first holder.
`DestroyedCopiesTest#openStreamLosesOnlyABlockThatIsDamagedInItsLastCopy` lost 11 of 20 records before the second fix.
`MetadataRebuildTest#lossOfADamagedBlockIsStillReportedAfterItsLogEntryIsLost` shows the third.
`DestroyedCopiesTest#intactRecordsAfterMebibytesOfDamageSurviveTheAcceptance` has gaps of 7, 9 and 17 MiB.

## Cost

Each damaged place needs its own acceptance. A damaged block of markers is reported as a possible loss, although it held no record.
The keys of a damaged open stream now wait until every broker has been searched for a copy, as those of a closed one do.

## What remains

A kept suffix is on one disk until repair has copied it, and may end with
unacknowledged records. `DiskChecker` reports that closure if a random run draws it while two of the stream's disks are not declared lost (seed 24000213 at b338c3d7).
Consumers can read the suffix in that time, but [retries wait](retry-acknowledged-on-one-copy.md).
