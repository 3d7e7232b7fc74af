# The accepted loss of one archived object gave up its whole stream

**Found by** an independent model reviewer, as Q06.

**How it showed.** One object of a released stream was damaged. The acceptance gave up all records of the stream, and deleted its intact objects a day later.

**Cause.** The loss was one change per stream, because a stream's archive must pass its check as a whole.

**Fix.** After the acceptance, a broker uploads the stream again from its own archive (`SourceArchiveReader`). The attempt ends at the first damaged row groups that the closure still needs, and reports their positions.
The coordinator gives up exactly those, keeps the archive, and starts another attempt, which writes a filler in their place. The loss is thus committed before any manifest has a filler for it.

**Test.** `ArchiveLossTest#acceptanceGivesUpOnlyTheDamagedObjectsOfAStream` fails without the fix.

**Cost.** Three fields of changes and reports, which are used only at feature version 0.4. The acceptance now needs a store that takes writes, and one partial upload per separate damaged span.

**What remains.** The unit is a row group, with all of its keys. A damaged manifest is [replaced by its copy](damaged-manifest-loses-whole-stream.md).
