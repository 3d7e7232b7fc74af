# A live consumer's disk reads waited for those of all lagging consumers (Q24)

**Found by** a model that read the code after benchmark runs, in which the live p99 [reached 1.4 s](../chunk-cache.md) while hundreds of consumers caught up.

**Cause.** The reads of a stream start one at a time, by ascending position, so that lagging consumers join each other. A live consumer whose records had left the tail cache had the highest position, and came last.
After a second it also lost its priority at the socket.

**Fix.** The read of a subscription that has reached the end of its stream, and is less than a second behind it, does not wait for its turn.

**Failed attempt.** The distance alone is not enough. Consumers that started on a short burst then all skipped the queue, and `LaggingConsumersTest` read each byte 24 times.

**Test.** `ChunkReaderTest#diskReadOfALiveConsumerDoesNotWaitForLaggingOnes`. It covers the queue, and not the choice of the live subscriptions. The benchmarks were not repeated.

**Cost.** Such reads can take all eight of a delivery loop's concurrent reads. They cover at most a second of each stream, which the chunk cache then shares.

**What remains.** A consumer that is more than a second behind gets an equal share. Brokers of one core with [thousands of restarting workers](../group-rebalancing.md) lack the CPU time, whatever the order.
