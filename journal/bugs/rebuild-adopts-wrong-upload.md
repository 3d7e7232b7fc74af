# A rebuild adopted the upload of a drill, or a damaged upload instead of its replacement

An independent model tester found both (`operator-02`, `operator-06`).

**How it showed.** After a drill on machine snapshots, an accepted loss of the original cut intact streams to the snapshot's end. Without a drill, it gave `ARCHIVE_DAMAGED` for streams that had been uploaded again.

**Cause.** The rebuild took every manifest of the present generation for its own, and chose between two uploads by their random IDs. A drill shares that generation until its `cluster restore`.

**Fix.** `HistoryFilter` rejects an upload that ends before what the latest restore point has of its stream, unless an accepted loss explains that. Among the others, the one that the point names comes first.

**Tests.** `RebuildFromArchiveTest#rebuildDoesNotCutAnOpenStreamToTheUploadOfADrill` and `#rebuildPrefersTheUploadThatThePointNames`.

**Cost.** None.

**The drill's own streams.** A model fixer reproduced that the rebuild also adopted the streams that a drill had created. Their recovery log then cut the original's streams to the snapshot's end.
`HistoryFilter` now rejects a stream that the point lacks if its log ends another stream below what the point has of it. `RebuildFromArchiveTest#rebuildDoesNotAdoptTheNewStreamsOfADrill` fails without that.
A first attempt compared each stream's start with the point's cut, and missed the streams of a drill that was still running.

**What remains.** A drill's streams are adopted if no stream of their topic has had a block between the snapshot and the latest point, or if the drill has recovered none, as on snapshots with memory. A drill's upload can still cut the records after the latest point, if its stream had none between the snapshot and that point. 
An upload that is replaced after the latest point is preferred to its replacement.
