package io.rangelog.storage.engine;

import io.rangelog.protocol.proto.DiskSpace;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskQueue;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.stream.StreamTable;
import io.rangelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the disk on a queue of its own, publishes what the {@link SpaceBudget} admits, and
 * refills the reserve.
 */
final class SpaceMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpaceMonitor.class);

  /** Stands for the free space of a disk without a limit, and keeps sums from overflowing. */
  private static final long UNLIMITED_BYTES = Long.MAX_VALUE / 2;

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
  private final AtomicLong appendedBytes = new AtomicLong();
  private volatile Measurement measurement;

  /**
   * Is set from a write that found no space until a reserve file was written, because the free
   * bytes show neither a quota nor a lack of inodes.
   */
  private volatile boolean allocationFailed;

  /**
   * The budget when this process had appended {@code appendedBytes} of blocks, and the log lacked
   * {@code unloggedBytes}.
   */
  private record Measurement(
      SpaceBudget budget, DiskSpace level, long appendedBytes, long unloggedBytes) {}

  /** Takes the first measurement, blocking the calling thread. */
  SpaceMonitor(
      StorageConfig config, Disk disk, ReserveFiles reserve, StreamTable streams, WriteAheadLog log)
      throws IOException {
    this.config = config;
    this.disk = disk;
    this.reserve = reserve;
    this.streams = streams;
    this.log = log;
    this.queue = disk.createQueue("space");
    this.measurement = new Measurement(measureBudget(), DiskSpace.SUFFICIENT, 0, 0);
    disk.setSpaceReleaser(
        () -> {
          allocationFailed = true;
          requestMeasurement();
          return reserve.releaseFile();
        });
    measureSpace();
  }

  /** Counts the blocks since the last measurement, so a burst cannot overrun a level. */
  DiskSpace getLevel() {
    Measurement last = measurement;
    long addedBytes = appendedBytes.get() - last.appendedBytes();
    DiskSpace level = projectLevel(last);
    // Until a checkpoint, a block is also in the log. A repair must stop before that fills the
    // disk.
    long peakBytes = 2 * addedBytes + last.unloggedBytes();
    return level == DiskSpace.SUFFICIENT && last.budget().projectLevel(level, peakBytes) != level
        ? DiskSpace.LOW
        : level;
  }

  boolean hasRecoverySpace() {
    Measurement last = measurement;
    return last.budget().hasRecoverySpace(appendedBytes.get() - last.appendedBytes());
  }

  /** Called on the data loop. */
  void onBlockAppended(int sizeBytes) {
    long totalBytes = appendedBytes.getPlain() + sizeBytes;
    appendedBytes.setRelease(totalBytes);
    if (totalBytes - measurement.appendedBytes() >= log.getSpaceLimitBytes()) {
      requestMeasurement();
    }
  }

  /** Each call adds at most one reserve file, which spreads their writes. */
  void runMaintenance() {
    refillDue.set(true);
    requestMeasurement();
  }

  private DiskSpace projectLevel(Measurement last) {
    return last.budget().projectLevel(last.level(), appendedBytes.get() - last.appendedBytes());
  }

  private void requestMeasurement() {
    if (!measurementQueued.getAndSet(true)) {
      queue.submit(this::measureSpace, () -> {});
    }
  }

  private void measureSpace() throws IOException {
    measurementQueued.set(false);
    if (refillDue.get() && measurement.level() == DiskSpace.SUFFICIENT) {
      reserve.deleteSharedFile();
    }
    long measuredBytes = appendedBytes.get();
    long unloggedBytes = log.getUnsyncedBytes();
    SpaceBudget budget = measureBudget();
    DiskSpace level =
        allocationFailed ? DiskSpace.EXHAUSTED : budget.computeLevel(projectLevel(measurement));
    if (level != measurement.level()) {
      LOGGER.warn(
          "Disk space is now {}, with {} MiB available beside the reserve: {}",
          level,
          Math.max(0, budget.getAvailableBytes()) >> 20,
          describeLevel(level));
    }
    measurement = new Measurement(budget, level, measuredBytes, unloggedBytes);
    log.setSpaceLimitBytes(
        Math.max(config.logSegmentBytes(), budget.getAvailableBytes() / LOG_SPACE_DIVISOR));
    if (refillDue.getAndSet(false) && isReserveFileNeeded(budget)) {
      allocationFailed = !reserve.addFile();
      requestMeasurement();
    }
  }

  private SpaceBudget measureBudget() throws IOException {
    // In this order, a concurrent flush is counted twice instead of not at all.
    long unwrittenBytes = streams.getUnwrittenBytes();
    long freeBytes = Math.min(disk.getFreeBytes() - unwrittenBytes, UNLIMITED_BYTES);
    return new SpaceBudget(
        config, freeBytes, reserve.getSizeBytes(), streams.getSizeBytes() + log.getSizeBytes());
  }

  private boolean isReserveFileNeeded(SpaceBudget budget) {
    // A broker that stores little has little to flush.
    long neededBytes =
        Math.clamp(budget.storedBytes(), budget.getMinBytes(), budget.getReserveTargetBytes());
    boolean isIncomplete =
        budget.freeBytes() < UNLIMITED_BYTES && budget.reservedBytes() < neededBytes;
    return (allocationFailed || isIncomplete) && budget.freeBytes() >= budget.getMinBytes();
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
