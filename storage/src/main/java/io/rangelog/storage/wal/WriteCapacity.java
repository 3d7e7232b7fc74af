package io.rangelog.storage.wal;

import io.rangelog.storage.StorageConfig;
import java.util.Arrays;

/**
 * Estimates from recent groups how many unwritten bytes keep the disk busy without delaying a
 * further record for long. That is the bandwidth times a target delay plus a few commits' fixed
 * cost, so a disk with a high latency and spare bandwidth is not mistaken for a saturated one.
 */
final class WriteCapacity {
  private static final long TARGET_DELAY_NANOS = 25_000_000;

  /** The backlog limit is at least this fraction of a write buffer. */
  private static final int MIN_BACKLOG_DIVISOR = 32;

  /** The commit of a group up to this size counts as fixed cost. */
  private static final long SMALL_GROUP_BYTES = 16 << 10;

  /** Two groups are unwritten at a time, so this lets the groups of a latency-bound disk double. */
  private static final int FIXED_COST_FACTOR = 4;

  private static final int AVERAGED_GROUP_COUNT = 16;

  private final long minBacklogBytes;
  private double averageSizeBytes;
  private double averageWriteNanos;

  /** The commits of the latest small groups. Their minimum ignores a stall. */
  private final long[] smallCommitNanos = new long[3];

  private int smallCommitIndex;
  private long fixedCostNanos;

  /** The highest bandwidth since the disk became saturated. */
  private double peakBytesPerNano;

  private volatile long backlogLimitBytes;
  private volatile long bytesPerSecond;
  private volatile boolean contended;

  WriteCapacity(StorageConfig config) {
    minBacklogBytes = config.writeBufferBytes() / MIN_BACKLOG_DIVISOR;
    backlogLimitBytes = minBacklogBytes;
  }

  /** One thread at a time may call this. {@code commitNanos} includes {@code writeNanos}. */
  void addGroup(long sizeBytes, long writeNanos, long commitNanos) {
    averageSizeBytes += (sizeBytes - averageSizeBytes) / AVERAGED_GROUP_COUNT;
    averageWriteNanos += (Math.max(1, writeNanos) - averageWriteNanos) / AVERAGED_GROUP_COUNT;
    // At the minimum limit, no group will be smaller than this one.
    if (sizeBytes <= SMALL_GROUP_BYTES || backlogLimitBytes == minBacklogBytes) {
      smallCommitIndex = (smallCommitIndex + 1) % smallCommitNanos.length;
      smallCommitNanos[smallCommitIndex] = commitNanos;
      fixedCostNanos = Arrays.stream(smallCommitNanos).min().orElseThrow();
    }
    fixedCostNanos = Math.min(fixedCostNanos, commitNanos);
    double bytesPerNano = averageSizeBytes / averageWriteNanos;
    bytesPerSecond = (long) (bytesPerNano * 1e9);
    boolean isSaturated = averageWriteNanos >= TARGET_DELAY_NANOS / 4.0;
    peakBytesPerNano = isSaturated ? Math.max(peakBytesPerNano, bytesPerNano) : 0;
    contended = isSaturated && (contended || bytesPerNano < peakBytesPerNano / 2);
    // Writing through pads each stream's part of a group, so it needs larger groups.
    double delayNanos =
        TARGET_DELAY_NANOS * (contended ? 2 : 1) + FIXED_COST_FACTOR * fixedCostNanos;
    backlogLimitBytes = Math.max(minBacklogBytes, (long) (delayNanos * bytesPerNano));
  }

  /**
   * Returns whether the disk is saturated, and other writes have meanwhile taken half of the log's
   * bandwidth. Blocks should then be written only once. Any thread may call this.
   */
  boolean isContended() {
    return contended;
  }

  /** Any thread may call this. */
  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Any thread may call this. */
  long getBacklogLimitBytes() {
    return backlogLimitBytes;
  }
}
