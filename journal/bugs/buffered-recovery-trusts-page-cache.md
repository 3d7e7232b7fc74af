# Without direct I/O, recovery could trust the pages of a failed fsync

**Found by** an independent model tester, by reading.

**Cause.** After a failed fsync, Linux keeps the unwritten pages cached and marks them as clean, and the broker halts. Recovery avoids that cache by direct I/O. A file system with blocks above 4 KiB, or without `O_DIRECT`,
gets buffered I/O instead, so the next process could find a group that the device lacks, and report it as durable (D9).

**Fix.** On such a file system, `FileDisk` first drops the clean cached pages of all its files with `posix_fadvise`. Dirty pages stay, and recovery syncs them as before.

**Test.** `PageCacheTest` shows that the pages are dropped. The failure itself was not reproduced.

**Cost.** A broker on such a file system starts with a cold cache.
