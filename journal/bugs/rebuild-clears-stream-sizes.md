# A restore or a rebuild set the size of every released stream to 0

An independent model tester found it (`records/06`). After `cluster restore`, `sizeBytes` and `archivedBytes` were 0, and a topic grew far beyond its size limit.

A loss of log entries cleared the sizes until a replica reported them again, and a released stream has no replica. Streams that were adopted from the archive started at 0 too.

From feature version 0.4 on, the loss keeps each size. The rebuild also sets the size of each released stream that has none, from the latest restore point or else from the manifest.
That covers adopted streams, clusters that are not finalized, and the sizes that 0.3.0 has cleared. It costs one read of a manifest per such stream, and no rebuild waits for a failed one.
A size from a manifest includes the markers between the records.

The tests are `DirectoryRestoreTest#restoreKeepsTheSizesOfReleasedStreams` and `RebuildFromArchiveTest#adoptedStreamsHaveTheirSizes`.
