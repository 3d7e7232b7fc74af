# The accepted loss of a manifest gave up a stream whose objects were intact

**Found by** a model fixer, by reading.

**How it showed.** The manifest of a released stream was missing, damaged or unreadable. The acceptance gave up all records of the stream.

**Cause.** Only the manifest located the row groups and held their checksums.

**Fix.** The last Parquet object of an upload has a copy of the manifest before its footer (`EmbeddedManifests`). The upload that follows an acceptance reads that copy if the manifest fails, and then gives up nothing.
A second object for the copy was rejected, because it would need a request, a check and a deletion of its own.

**Tests.** `ArchiveLossTest#acceptanceOfADamagedManifestGivesUpNoRecord` fails without the fix. `EmbeddedManifestsTest` fuzzes the parser.

**Cost.** Each stream's last object grows by the size of its manifest. Release 0.3.0 and other Parquet readers ignore that section, so uploads write it before the finalization too.

**What remains.** An acceptance before the finalization still gives up the whole stream, because it starts no upload. An independent model tester found that the manual omitted this condition.
Streams that release 0.3.0 uploaded have no copy. Nor has a stream whose last object is lost together with its manifest. Consumers get `ARCHIVE_DAMAGED` until the acceptance, although it loses nothing.
