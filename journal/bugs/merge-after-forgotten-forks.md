# `merge` took a rebuilt shard's cursor for the earlier one

**Update.** After finalization, [history IDs](../declared-restore.md#one-history-id-per-cursor) replace the forks. Cursors of different histories need `resolveCursor` before a merge.

**Found by** a model developer, by reading.

**How it showed.** After an accepted loss had erased 9 or more forks, a new cursor counted as comparable to one from before the loss, and as the earlier of the two. `merge` then lowers its positions, against C11, so records are read again.

**Cause.** A timeline lists 8 forks. `Timeline.mayPrecede` ordered more distant timelines by their fork counts, which a loss can lower.

**Fix.** A timeline that lists a loss is not ordered by its count. `merge` refuses the pair, as it does after fewer forks, and `resolveCursor` makes it comparable.

**Test.** `TimelineTest#cursorOfARebuiltShardIsNotComparableToOneWithManyForgottenForks`.

**Cost.** A cursor that lists a loss and is really 8 or more forks older needs `resolveCursor` too.

**What remains, by reading.** The count still decides if the loss erased 17 or more forks, and 8 more have followed it.
