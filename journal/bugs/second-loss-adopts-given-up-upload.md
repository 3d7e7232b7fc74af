# A second loss before the next restore point adopts an upload that was given up (open)

**Found by** a model fixer, by reading, as a limit of [the rebuild from the archive](rebuild-guesses-its-archives.md).

**How it shows.** An acceptance gives up a stream whose objects are missing, and they return. The shard then loses all its members before it has written another restore point. The rebuild adopts the stream, so its resent records are read twice.

**Cause.** Only the shard's log and its restore points record which streams were given up.

**Attempt.** An acceptance now [checks an interrupted upload](finished-upload-given-up.md), which removes the usual source of such objects. The scope changes in later copies were rejected as evidence: they name the span of a loss, which also has surviving streams.
A tombstone in the store before each loss would close the gap. It was not built, because a rebuild would need one per span of which it knows no stream.

**Test.** `RebuildFromArchiveTest#rebuildBeforeTheNextPointDoesNotAdoptAnUploadThatWasGivenUp` is expected to fail.
