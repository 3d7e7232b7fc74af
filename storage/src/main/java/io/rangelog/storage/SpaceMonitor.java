package io.rangelog.storage;

import io.rangelog.protocol.proto.DiskSpace;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskQueue;
import io.rangelog.storage.stream.StreamTable;
import io.rangelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the disk on a queue of its own, publishes what the {@link SpaceBudget} admits, and
 * refills the reserve.
 */
final class SpaceMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpaceMonitor.class);
  private static final int MEASUREMENTS_PER_SEGMENT = 8;

  /** The log between two checkpoints, and its spare segments, each get this part of the space. */
  private static final int LOG_SPACE_DIVISOR = 8;

  private final StorageConfig config;
  private final Disk disk;
  private final ReserveFiles reserve;
  private final StreamTable streams;
  private final WriteAheadLog log;
  private final DiskQueue queue;
  private final AtomicBoolean measurementQueued = new AtomicBoolean();
  private final AtomicBoolean refillDue = new AtomicBoolean();
  private long unmeasuredBytes;
  private volatile long measurementIntervalBytes = Long.MAX_VALUE;
  private volatile DiskSpace level = DiskSpace.SUFFICIENT;
  private volatile boolean recoverySpaceAvailable = true;

  /**
   * Is set from a write that found no space until a reserve file was written, because the free
   * bytes show neither a quota nor a lack of inodes.
   */
  private volatile boolean allocationFailed;

  SpaceMonitor(
      StorageConfig config,
      Disk disk,
      ReserveFiles reserve,
      StreamTable streams,
      WriteAheadLog log) {
    this.config = config;
    this.disk = disk;
    this.reserve = reserve;
    this.streams = streams;
    this.log = log;
    this.queue = disk.createQueue("space");
  }

  /** Takes the first measurement, blocking the calling thread. */
  void start() throws IOException {
    disk.setSpaceReleaser(
        () -> {
          allocationFailed = true;
          requestMeasurement();
          return reserve.releaseFile();
        });
    measureSpace();
  }

  DiskSpace getLevel() {
    return level;
  }

  boolean hasRecoverySpace() {
    return recoverySpaceAvailable;
  }

  /** Called on the data loop. */
  void onBlockAppended(int sizeBytes) {
    unmeasuredBytes += sizeBytes;
    if (unmeasuredBytes >= measurementIntervalBytes) {
      unmeasuredBytes = 0;
      requestMeasurement();
    }
  }

  /** Each call adds at most one reserve file, which spreads their writes. */
  void runMaintenance() {
    refillDue.set(true);
    requestMeasurement();
  }

  private void requestMeasurement() {
    if (!measurementQueued.getAndSet(true)) {
      queue.submit(this::measureSpace, () -> {});
    }
  }

  private void measureSpace() throws IOException {
    measurementQueued.set(false);
    long freeBytes = disk.getFreeBytes();
    SpaceBudget budget =
        new SpaceBudget(
            config,
            Math.min(freeBytes, Long.MAX_VALUE / 2) - streams.getUnwrittenBytes(),
            reserve.getSizeBytes(),
            streams.getSizeBytes() + log.getSizeBytes());
    publishBudget(budget);
    // A broker that stores little has little to flush, and a disk without a limit never fills.
    long neededBytes =
        freeBytes == Long.MAX_VALUE
            ? 0
            : Math.min(
                budget.getReserveTargetBytes(),
                Math.max(budget.getMinBytes(), budget.storedBytes()));
    if (refillDue.getAndSet(false)
        && (allocationFailed || budget.reservedBytes() < neededBytes)
        && budget.freeBytes() >= budget.getMinBytes()) {
      allocationFailed = !reserve.addFile();
    }
  }

  private void publishBudget(SpaceBudget budget) {
    long availableBytes = budget.getAvailableBytes();
    DiskSpace newLevel = allocationFailed ? DiskSpace.EXHAUSTED : budget.computeLevel(level);
    if (newLevel != level) {
      LOGGER.warn(
          "Disk space is now {}, with {} MiB available beside the reserve: {}",
          newLevel,
          Math.max(0, availableBytes) >> 20,
          describeLevel(newLevel));
    }
    level = newLevel;
    recoverySpaceAvailable = budget.hasRecoverySpace();
    long logBytes = Math.max(config.logSegmentBytes(), availableBytes / LOG_SPACE_DIVISOR);
    log.setSpaceLimitBytes(logBytes);
    measurementIntervalBytes = logBytes / MEASUREMENTS_PER_SEGMENT;
  }

  private static String describeLevel(DiskSpace space) {
    return switch (space) {
      case SUFFICIENT, UNRECOGNIZED -> "all writes are admitted";
      case LOW -> "repair onto this broker is paused";
      case FULL, EXHAUSTED ->
          "new records need other brokers. Lower a topic's retention, delete a topic or add space.";
    };
  }
}
