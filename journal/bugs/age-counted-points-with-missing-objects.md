# The backup's age counted restore points whose archived streams were gone

An independent model tester found this (`backup/03`).

**How it showed.** Restored data directories named objects that the original had deleted. The health was `ok` and the age 2 s, but a restore from the archive had 100 of 500 records.

**Cause.** Nothing compared the archive IDs of streams with local copies with the store. A point leaves such streams out, and the age said only that a point was written.

**Fix.** `ManifestAudit` lists the manifests at the start of each term, when the generation or the store changes, and every hour. It has each stream without a manifest checked, which uploads it again.
`BackupAge` counts no point before the first audit has ended, or while a stream with local copies is suspected or damaged. Such damage also clears the time of the earlier points.

The same held for the backup's own objects, which nothing read after their upload. `ExtentAudit` has the coordinator see each object before a point names it. In the background, it compares them with a listing every 30 s,
and reads four extents per point. A lost object clears the age, and its tails are uploaded again.

**Tests.** `ArchiveCheckTest#lostObjectOfTheBackupIsUploadedAgain`, `#pointNamesNoObjectThatOnlyItsWriterSees`, `ArchiveCheckTest#restoredDirectoriesUploadTheStreamsWhoseObjectsAreGone` and `#ageDoesNotCountPointsWhileADamagedStreamIsNotUploadedAgain`.

**Cost.** One listing of a shard's manifests per term and hour. After a failover, the age grows until that listing has ended, although points are written. Each point waits for one small read per new object, and the first of a term for a listing if it names more than 256.

**What remains.** Flipped bits in an extent are found only when the sample reaches it, which can be after its stream is archived. A Parquet object that is gone while its manifest exists is found only by a read, by the check before the release, or by the check after the loss of a copy.
