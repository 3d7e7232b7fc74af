# A second loss before the next restore point adopted an upload that was given up

**Found by** a model fixer, by reading, as a limit of [the rebuild from the archive](rebuild-guesses-its-archives.md).

**How it showed.** An acceptance gave up a stream whose objects were missing, and they returned. The shard then lost all its members before it had written another restore point. The rebuild adopted the stream, so its resent records were read twice.

**Cause.** Only the shard's log and its restore points recorded which streams were given up.

**Fix.** The topic record that each copy stores now lists the latest 64 lost runs of its keys. The copies of the resent records, and of their successors, thus know the loss.
A rebuild rejects the archive of a stream without a local copy if those runs cover all of its own (`AcceptedSpans`). It ignores the lists in manifests, which a drill may have written.

**Test.** `RebuildFromArchiveTest#rebuildBeforeTheNextPointDoesNotAdoptAnUploadThatWasGivenUp` fails without the fix.

**Cost.** About 45 bytes per lost run in each stream command and stored descriptor, until that run expires. The field is written only at feature version 0.4.

**Rejected.** The scope changes in later copies name no lost span exactly. A tombstone in the store cannot be written while the store refuses the restore points too.

**What remains.** The upload is still adopted if no restore point, no lost run's own copy or manifest, and no later copy of its keys on a broker survives, or if only a part of it was given up.
`RebuildFromArchiveTest#rebuildWithoutALaterCopyDoesNotAdoptAnUploadThatWasGivenUp` is expected to fail.
