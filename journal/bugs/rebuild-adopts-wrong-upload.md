# A rebuild adopted the upload of a drill, or a damaged upload instead of its replacement

An independent model tester found both (`operator-02`, `operator-06`).

**How it showed.** After a drill on machine snapshots, an accepted loss of the original cut intact streams to the snapshot's end. Without a drill, it gave `ARCHIVE_DAMAGED` for streams that had been uploaded again.

**Cause.** The rebuild took every manifest of the present generation for its own, and chose between two uploads by their random IDs. A drill shares that generation until its `cluster restore`.

**Fix.** `HistoryFilter` rejects an upload that ends before what the latest restore point has of its stream, unless an accepted loss explains that. Among the others, the one that the point names comes first.

**Tests.** `RebuildFromArchiveTest#rebuildDoesNotCutAnOpenStreamToTheUploadOfADrill` and `#rebuildPrefersTheUploadThatThePointNames`.

**Cost.** None.

**What remains.** A drill's upload can still cut the records after the latest point, if its stream had none between the snapshot and that point. Streams that a drill creates and uploads before its `cluster restore` are not recognized.
An upload that is replaced after the latest point is preferred to its replacement.
