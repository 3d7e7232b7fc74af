# Consumers of archived records halted brokers with a low off-heap limit

An independent model tester found this (`runtime/04`).

**How it showed.** With 64 MiB of direct memory, six consumers of released records halted all three brokers with an `OutOfMemoryError`.

**Cause.** Each read copied a whole row group of 16 MiB into direct buffers before the chunk cache could evict anything.

**Fix.** `ChunkReader` converts at most half of the cache's capacity of a remote result, and adds each chunk to the cache before it allocates the next. Only the first chunk of each read is outside that budget, as for a local read.

**Test.** `ChunkReaderTest#remoteResultNeedsNoMoreMemoryThanTheCacheAndTwoChunks`.

**Cost.** A broker whose chunk cache is smaller than two row groups reads and decodes each of them several times, unless [its last results](small-cache-rereads-row-groups.md) still have it.
