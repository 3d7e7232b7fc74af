package io.rangelog.storage.engine;

import io.rangelog.protocol.proto.DiskSpace;
import io.rangelog.storage.StorageConfig;

/**
 * Divides one measurement of the disk into the reserve, the margins and the space for records. The
 * shares are fractions of the <i>capacity</i>, the space that the broker has or could get, so other
 * data on the same file system does not enlarge them.
 *
 * @param freeBytes free in the file system, less the accepted blocks that data files still lack
 * @param reservedBytes size of the {@link ReserveFiles}
 * @param storedBytes size of the streams and of the write-ahead log
 */
record SpaceBudget(StorageConfig config, long freeBytes, long reservedBytes, long storedBytes) {
  private static final int RESERVE_DIVISOR = 12;
  private static final int FULL_MARGIN_DIVISOR = 20;
  private static final int LOW_MARGIN_DIVISOR = 10;
  private static final int MIN_SEGMENT_COUNT = 2;

  /** Returns the size of a complete reserve: at most one flush of the tail cache, and some log. */
  long getReserveTargetBytes() {
    long targetBytes =
        Math.clamp(
            getCapacityBytes() / RESERVE_DIVISOR,
            getMinBytes(),
            config.tailCacheBytes() + 2 * getMinBytes());
    return targetBytes - targetBytes % config.logSegmentBytes();
  }

  /** Returns what would be free beside a complete reserve. It may be negative. */
  long getAvailableBytes() {
    return freeBytes - Math.max(0, getReserveTargetBytes() - reservedBytes);
  }

  /** Returns whether a recovery may copy blocks once {@code addedBytes} more are stored. */
  boolean hasRecoverySpace(long addedBytes) {
    return freeBytes + reservedBytes - addedBytes >= getReserveTargetBytes() / 4;
  }

  /** Returns what {@code level} becomes once {@code addedBytes} more are stored. */
  DiskSpace projectLevel(DiskSpace level, long addedBytes) {
    DiskSpace projected = findLevel(getAvailableBytes() - addedBytes);
    return projected.getNumber() > level.getNumber() ? projected : level;
  }

  /** A level ends half a margin above its start, so that it does not change with each write. */
  DiskSpace computeLevel(DiskSpace previousLevel) {
    DiskSpace level = findLevel(getAvailableBytes());
    if (level.getNumber() >= previousLevel.getNumber()) {
      return level;
    }
    level = findLevel(getAvailableBytes() - getFullMarginBytes() / 2);
    return level.getNumber() < previousLevel.getNumber() ? level : previousLevel;
  }

  /** Returns the size of the smallest reserve and of the smallest margin. */
  long getMinBytes() {
    return (long) MIN_SEGMENT_COUNT * config.logSegmentBytes();
  }

  private DiskSpace findLevel(long availableBytes) {
    if (availableBytes <= 0) {
      return DiskSpace.EXHAUSTED;
    }
    if (availableBytes < getFullMarginBytes()) {
      return DiskSpace.FULL;
    }
    return availableBytes < getFullMarginBytes() + getCapacityBytes() / LOW_MARGIN_DIVISOR
        ? DiskSpace.LOW
        : DiskSpace.SUFFICIENT;
  }

  /** Holds the records that leaders admit before they learn that this disk is full. */
  private long getFullMarginBytes() {
    return Math.clamp(
        getCapacityBytes() / FULL_MARGIN_DIVISOR, getMinBytes(), config.maxLogBytes());
  }

  private long getCapacityBytes() {
    return freeBytes + reservedBytes + storedBytes;
  }
}
