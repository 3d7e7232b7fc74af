# An unmounted archive counted as lost

A rebuild took an empty listing of the store as proof that retention had deleted the released streams. If the directory was only an empty mount point,
all released history became `DATA_LOST`, and its intact objects were deleted a minute after the mount returned. Brokers that shared such a directory
also passed their check, because they wrote new markers, and then released streams into it.

A data directory now remembers that its store has worked, and never creates its marker again. A rebuild needs the markers of all running brokers, and
the result of an upload or a verification counts only if the marker exists afterwards. A loss that a rebuild derives from a listing deletes no object.

The tests are `ArchiveLossTest#restoreWaitsWhileTheArchiveIsNotMounted` and `#noStreamIsReleasedIntoAnEmptyMountPoint`.
