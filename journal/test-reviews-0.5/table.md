# Changed tests: the producer table and repair

No test was deleted, and no limit, seed or workload was changed.

| Test | Change |
|---|---|
| `PendingSequencesTest`, both earlier tests | They pass a hash seed, and parse the bytes that `finishBlock` now returns. The assertions are the same. |
| `SequenceBitmapTest` | `addLaterSpans` takes the end of the first span as an argument. |
| `ProducerNamespaceTest` | `applyNamespace` takes an ID instead of a summary. |
| `DeduplicationTest#blocksCarryAcknowledgedSpans` | It passed with its mutation, so it now also resends a sequence that only a report names. |
| `DiskFailureTest#corruptRepairSourceIsDetectedAndRepairedFromAGoodCopy` | It corrupts the survivor that a repair now asks first, instead of the last replica. It still asserts that the first request goes there. |
| Random seeds | `repairBytesPerSecond` is drawn up to the new default of 2 GiB/s instead of 50 MiB/s. |
| `FormatChecker` | Release 0.4.0 may discard a repair's size hint and the two progress fields of the health. |

These mutations were refreshed with the same fault: `blocks-carry-acknowledged-spans`, `blocks-carry-lowest-unresolved`, `exact-sequence-set`, `planted-high-water-mark`,
`planted-skipped-producer-state-import`, `producer-state-import`, `prepare-needs-source-coverage` and `repair-follows-the-present-state`.
