package io.rangelog.broker.dataplane.common;

import io.rangelog.runtime.MemoryBudgets;
import java.util.concurrent.TimeUnit;

/**
 * Limits and timeouts of the data plane.
 *
 * @param leaderTimeoutNanos silence after which a follower suspects its leader; up to 1.8 times as
 *     long while the leader is irregular
 * @param stallTimeoutNanos time without a commit after which a leader rejects records
 * @param followerLagTimeoutNanos lag after which a leader asks for a follower's replacement
 * @param holdTimeoutNanos how long records and subscriptions wait for an interval to open
 * @param maxBlockBytes size at which a block is cut within one loop pass
 * @param maxBufferedBytes uncommitted or unsynced bytes above which connections are not read
 * @param maxReadBytes size of one read for a subscriber, a lagging follower or a repair
 * @param chunkCacheBytes off-heap memory for the records that lagging subscribers share
 * @param maxFlushDelayNanos pause between two flushes of a busy delivery loop, which only a flush
 *     of several MB, over a hundred sockets or a backlog extends
 * @param maxProducerCount producer IDs over all topics, above which new IDs are refused
 * @param producerIdleTimeoutNanos how long an idle named producer is kept, unless its topic's
 *     retention is longer
 * @param maxSpanCount spans of sequences over all topics, around which the oldest are dropped
 * @param maxResolvedSpanCount spans kept per producer below its lowest unresolved sequence, memory
 *     permitting
 * @param producerPageBytes size of one page of producer state
 */
public record DataPlaneConfig(
    long leaderTimeoutNanos,
    long stallTimeoutNanos,
    long followerLagTimeoutNanos,
    long holdTimeoutNanos,
    int maxBlockBytes,
    long maxBufferedBytes,
    int maxReadBytes,
    long chunkCacheBytes,
    long maxFlushDelayNanos,
    long repairBytesPerSecond,
    int maxProducerCount,
    long producerIdleTimeoutNanos,
    int maxSpanCount,
    int maxResolvedSpanCount,
    int producerPageBytes) {
  /**
   * The period of all data plane housekeeping. Timeouts add this up per tick instead of reading the
   * clock, so a pause of the broker itself does not expire them.
   */
  public static final long TICK_NANOS = 100_000_000;

  public static DataPlaneConfig createDefault() {
    MemoryBudgets memory = MemoryBudgets.createDefault();
    return new DataPlaneConfig(
        /* leaderTimeoutNanos= */ 500_000_000,
        /* stallTimeoutNanos= */ 1_000_000_000,
        /* followerLagTimeoutNanos= */ 3_000_000_000L,
        /* holdTimeoutNanos= */ 400_000_000,
        /* maxBlockBytes= */ 256 << 10,
        /* maxBufferedBytes= */ memory.getRecordBufferBytes(),
        /* maxReadBytes= */ 256 << 10,
        /* chunkCacheBytes= */ 1 << 30,
        /* maxFlushDelayNanos= */ 6_000_000,
        /* repairBytesPerSecond= */ 50 << 20,
        /* maxProducerCount= */ memory.getMaxProducerCount(),
        /* producerIdleTimeoutNanos= */ TimeUnit.DAYS.toNanos(7),
        /* maxSpanCount= */ memory.getMaxSpanCount(),
        /* maxResolvedSpanCount= */ 1 << 21,
        /* producerPageBytes= */ 64 << 10);
  }
}
