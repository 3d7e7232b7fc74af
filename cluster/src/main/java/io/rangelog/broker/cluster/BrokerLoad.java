package io.rangelog.broker.cluster;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.proto.BrokerChecks;
import io.rangelog.broker.cluster.proto.MemoryLimits;
import io.rangelog.protocol.proto.BrokerDelays;
import io.rangelog.protocol.proto.DiskSpace;
import java.util.List;

/**
 * A broker's measured load over all topics.
 *
 * @param writeDelayNanos the recent time for a write to become durable
 * @param draining whether the broker is about to stop or is impaired, and should lead and follow
 *     nothing
 * @param producerIdSketch summarizes the producer IDs that the broker holds; empty if they are few
 * @param delays only shown to operators; no decision depends on them
 */
public record BrokerLoad(
    long ledRecordsPerSecond,
    long replicatedBytesPerSecond,
    long deliveredBytesPerSecond,
    int ledStreamCount,
    long writeDelayNanos,
    boolean draining,
    ByteString producerIdSketch,
    DiskSpace diskSpace,
    boolean shortOfDescriptors,
    BrokerDelays delays,
    BrokerUtilization utilization,
    BrokerChecks checks,
    MemoryLimits memory) {
  public static final BrokerLoad NONE = new BrokerLoad(0, 0, 0, 0, 0, false, ByteString.EMPTY);

  /** The default write delay below which no disk counts as slow. */
  public static final long MIN_SLOW_WRITE_DELAY_NANOS = 40_000_000;

  /** A link counts as saturated from this many failed bandwidth checks. */
  public static final int SATURATED_LINK_CHECK_COUNT = 3;

  private static final int OUTLIER_FACTOR = 4;

  /** Creates the load of a broker with sufficient disk space and file descriptors. */
  public BrokerLoad(
      long ledRecordsPerSecond,
      long replicatedBytesPerSecond,
      long deliveredBytesPerSecond,
      int ledStreamCount,
      long writeDelayNanos,
      boolean draining,
      ByteString producerIdSketch) {
    this(
        ledRecordsPerSecond,
        replicatedBytesPerSecond,
        deliveredBytesPerSecond,
        ledStreamCount,
        writeDelayNanos,
        draining,
        producerIdSketch,
        DiskSpace.SUFFICIENT,
        /* shortOfDescriptors= */ false,
        BrokerDelays.getDefaultInstance(),
        BrokerUtilization.IDLE,
        BrokerChecks.getDefaultInstance(),
        MemoryLimits.getDefaultInstance());
  }

  /** Returns the write delay above which a disk is an outlier among {@code loads}. */
  public static long computeSlowWriteDelayNanos(List<BrokerLoad> loads, long minDelayNanos) {
    // A delay of 0 means that the broker has not measured a write, which says nothing of its disk.
    long[] delays =
        loads.stream()
            .mapToLong(BrokerLoad::writeDelayNanos)
            .filter(delay -> delay > 0)
            .sorted()
            .toArray();
    long medianDelay = delays.length == 0 ? 0 : delays[(delays.length - 1) / 2];
    return Math.max(minDelayNanos, OUTLIER_FACTOR * medianDelay);
  }

  public boolean isLinkSaturated() {
    return checks.getFailedBandwidthCheckCount() >= SATURATED_LINK_CHECK_COUNT;
  }

  /** Returns whether the broker has a reduced share, and its link is saturated all the same. */
  public boolean hasSlowLink() {
    return isLinkSaturated() && utilization.leaderWeightPercent() < 100;
  }

  public BrokerLoad withDraining() {
    return copyLoad(/* isDraining= */ true, delays, utilization, checks, memory);
  }

  public BrokerLoad withDelays(BrokerDelays newDelays) {
    return copyLoad(draining, newDelays, utilization, checks, memory);
  }

  public BrokerLoad withUtilization(BrokerUtilization newUtilization) {
    return copyLoad(draining, delays, newUtilization, checks, memory);
  }

  public BrokerLoad withChecks(BrokerChecks newChecks) {
    return copyLoad(draining, delays, utilization, newChecks, memory);
  }

  public BrokerLoad withMemory(MemoryLimits newMemory) {
    return copyLoad(draining, delays, utilization, checks, newMemory);
  }

  private BrokerLoad copyLoad(
      boolean isDraining,
      BrokerDelays newDelays,
      BrokerUtilization newUtilization,
      BrokerChecks newChecks,
      MemoryLimits newMemory) {
    return new BrokerLoad(
        ledRecordsPerSecond,
        replicatedBytesPerSecond,
        deliveredBytesPerSecond,
        ledStreamCount,
        writeDelayNanos,
        isDraining,
        producerIdSketch,
        diskSpace,
        shortOfDescriptors,
        newDelays,
        newUtilization,
        newChecks,
        newMemory);
  }
}
