# A live consumer's disk reads waited for those of all lagging consumers (Q24)

**Found by** a model that read the code after benchmark runs, in which the live p99 [reached 1.4 s](../chunk-cache.md) while hundreds of consumers caught up.

**Cause.** The reads of a stream start one at a time, by ascending position, so that lagging consumers join each other. A live consumer whose records had left the tail cache had the highest position, and came last.
After a second it also lost its priority at the socket.

**Fix.** A read within a second of the end of an open stream does not wait for its turn.

**Test.** `ChunkReaderTest#diskReadOfALiveConsumerDoesNotWaitForLaggingOnes`. The benchmarks were not repeated.

**Cost.** Such reads can take all eight of a delivery loop's concurrent reads. They cover at most a second of each stream, which the chunk cache then shares.

**What remains.** A consumer that is more than a second behind gets an equal share. Brokers of one core with [thousands of restarting workers](../group-rebalancing.md) lack the CPU time, whatever the order.
