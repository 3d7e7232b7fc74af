# A damaged part of the backup hides its later parts from an accepted loss (open)

**Found by** a model fixer, by reading.

**How it shows.** All disks of a stream are lost, and one object of its backup is damaged or missing. The records of the later, intact objects are given up too, and reported as `DATA_LOST`.

**Cause.** A copy is a chain of blocks without gaps, so `TailCopier` cannot append behind a missing part.

**Attempt.** A filler in the copy, as for a damaged block, was rejected on paper. The copy would report itself complete before any closure has the lost run, and a recovery would then close the stream without a report.
The order that works for [an archived stream](damaged-object-loses-whole-stream.md) needs a closed stream with a known end, and a broker that fetches its blocks from the backup after the truncation. That was not built.

**Second attempt, in code.** `TailCopier` appended a block with a wrong checksum for the missing part, and then the later parts, so that the repair of a [damaged block](blocks-behind-damage-have-one-copy.md) would report the gap.
In the test, a consumer then got the records on both sides of the gap before any `DATA_LOST`, and the resend of the missing record timed out after 60 s. That is worse than a reported loss, so the change was undone. Its cause was not examined.

**Test.** `BackedUpLossTest#partsBehindADamagedPartOfTheBackupAreKept` is expected to fail.
