# A topic stays above a size limit that was set after it had been filled

**This bug is open.** A model found it while it fixed [size retention](size-limit-deletes-newest-records.md).
`cases/reads/lowered-size-limit-not-reached` shows it, and is expected to fail.

**How it shows.** 20 s after the limit had become 500,000 bytes, the topic held 5.1 MB.

**Cause.** Retention deletes whole files, and the stream that was open holds both the oldest and the newest records. It is deleted once newer
records fill the limit. Before that fix, it was deleted at once, with the newest records.

**State.** Truncating the head of a stream was not tried. Raising the floor inside the stream and lowering `sizeBytes` would pass the case, but free no disk space,
which is what the limit is for. Freeing it needs files that start above offset 0, which repair, the scrub, transfers and the rebuild of producer state would all have to accept.
