# Unsynced compressed blocks kept their plain form

**How it showed.** A review found it before any release. The limit on unsynced bytes counts stored bytes, but the write-ahead log's queue could hold up to a thousand times as much heap. That needed a slow or hung disk, and very repetitive values.

**Cause.** A compressed `Block` can keep its plain form for live consumers, and the log kept that object until its fsync. The other two replicas commit without that disk, so the limit on uncommitted bytes did not apply.

**Fix.** `LogStorage.append` keeps a view of the stored bytes only.

**Test.** `LogStorageTest.unsyncedCompressedBlockDoesNotKeepItsPlainFormOnTheHeap`, which fails without the fix.
