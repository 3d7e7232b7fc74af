# Key reads, restores and snapshots take longer with each archived stream

These bugs are open.

**Found by** models, by measurement and by reading. [Archive tiering](../archive-tiering.md) has the figures.

| How it shows | Cause | Test that is expected to fail |
|---|---|---|
| A read of one key makes 160 requests for 80 streams, none of which has the key. | Each stream has its own manifest and filter, and no index covers several streams. | `ArchiveRequestCountTest#keyReadOfTheWholeHistoryTakesFewerRequestsThanStreams` |
| A restore requests each archived object before it serves. | `ArchiveChecks` reads the last byte of each, [to find missing ones](restore-promises-unchecked-streams.md). `ObjectStore.listKeys` returns no sizes. | `ArchiveRequestCountTest#restoreDoesNotRequestEachArchivedObject` |
| The snapshot of a shard with 857,000 archived streams blocks the control loop for 330 ms. | It is encoded in one task. | `ScaleCostTest#snapshotTaskDoesNotGrowWithTheArchivedHistory` |

The tests count requests and allocated bytes on short histories, because times are not repeatable. None covers the time that a restore takes for unarchived records.

**Attempts.** Encoding a snapshot's parts in parallel allocated more than `ScaleCostTest` allows. The others were not attempted.
