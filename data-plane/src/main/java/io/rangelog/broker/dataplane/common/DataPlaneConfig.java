package io.rangelog.broker.dataplane.common;

import io.rangelog.runtime.MemoryBudgets;
import java.util.concurrent.TimeUnit;

/**
 * Limits and timeouts of the data plane.
 *
 * @param leaderTimeoutNanos the silence after which a follower suspects its leader, or up to 1.8
 *     times as long while the leader is irregular
 * @param stallTimeoutNanos the time without a commit after which a leader rejects records
 * @param followerLagTimeoutNanos the lag after which a leader asks for a follower's replacement
 * @param holdTimeoutNanos how long records and subscriptions wait for their keys to open on this
 *     broker
 * @param maxBlockBytes the size at which a block is cut without further waiting
 * @param maxBufferedBytes the uncommitted or unsynced bytes above which connections are not read
 * @param maxReadBytes the size of one read for a subscriber, a lagging follower or a repair
 * @param chunkCacheBytes the off-heap memory for the records that lagging consumers share
 * @param maxFlushDelayNanos pause between two flushes of a busy delivery loop, which only a flush
 *     of several MB, dozens of sockets or a backlog extends
 * @param repairBytesPerSecond the highest rate at which a broker sends closed streams for repair,
 *     and at which it receives them
 * @param maxProducerCount the number of producer IDs over all topics above which new IDs are
 *     refused
 * @param producerIdleTimeoutNanos how long an idle named producer is kept, unless its topic's
 *     retention is longer
 * @param maxSpanCount the number of spans of sequences over all topics around which the oldest are
 *     dropped
 * @param maxResolvedSpanCount how many spans are kept per producer below its lowest waiting
 *     sequence, memory permitting
 * @param producerPageBytes the size of the pages in which brokers exchange producer state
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
        /* repairBytesPerSecond= */ 2L << 30,
        /* maxProducerCount= */ memory.getMaxProducerCount(),
        /* producerIdleTimeoutNanos= */ TimeUnit.DAYS.toNanos(7),
        /* maxSpanCount= */ memory.getMaxSpanCount(),
        /* maxResolvedSpanCount= */ 1 << 21,
        /* producerPageBytes= */ 64 << 10);
  }
}
