package io.rangelog.broker.dataplane.produce;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.leader.LeaderTotals;
import io.rangelog.runtime.bridge.IoLoops;
import io.rangelog.storage.Storage;

/** Decides how many bytes of records one round of the {@link AdmissionQueue} may route. */
final class AdmissionBudget {
  /** The smallest allowance is this fraction of a full block, which is 8 KiB by default. */
  private static final int QUANTUM_DIVISOR = 32;

  private static final int REQUESTS_PER_EXTRA_BLOCK = 256;

  /** Followers that commit within this time have no backlog on their disks. */
  private static final long PROMPT_COMMIT_NANOS = 8_000_000;

  /** The leaders that this broker follows fill the same headroom at the same time. */
  private static final int HEADROOM_DIVISOR = 3;

  private final long blockBytes;
  private final long quantumBytes;

  private final IoLoops ioLoops;
  private final Storage storage;
  private final LeaderTotals totals;
  private final CatchUpThrottle catchUpThrottle;
  private final ReplicationWindow replicationWindow;
  private long currentTickBytes;
  private long lastSyncCounter;
  private long nanosWithoutSync;

  /** The uncommitted bytes that are admitted whatever the state of this broker's own disk. */
  private long commitWindowBytes;

  AdmissionBudget(DataContext context, IoLoops ioLoops, LeaderTotals totals) {
    this.ioLoops = ioLoops;
    this.blockBytes = context.config().maxBlockBytes();
    this.quantumBytes = Math.ceilDiv(blockBytes, QUANTUM_DIVISOR);
    this.storage = context.storage();
    this.catchUpThrottle = new CatchUpThrottle(context, totals);
    this.replicationWindow = new ReplicationWindow(totals);
    this.totals = totals;
  }

  /**
   * A full block takes about a millisecond. Each new request adds a few records, which cost less
   * than the socket calls that it has already caused.
   */
  long computeCpuBytes(int requestCount) {
    return blockBytes + requestCount * blockBytes / REQUESTS_PER_EXTRA_BLOCK;
  }

  /**
   * Returns what the disks and the links to them can take now, which may be negative. One quantum
   * may always be uncommitted, even if other leaders take all of this disk's headroom, unless a
   * follower catches up.
   */
  long computeDiskBytes() {
    long diskBytes =
        Math.max(
            storage.getWriteHeadroomBytes() / HEADROOM_DIVISOR,
            quantumBytes + commitWindowBytes - totals.getUncommittedBytes());
    return Math.min(
        Math.min(diskBytes, ioLoops.computeAdmissibleBytes()),
        Math.min(catchUpThrottle.computeAllowedBytes(), replicationWindow.computeAllowedBytes()));
  }

  void addAdmittedBytes(long sizeBytes) {
    currentTickBytes += sizeBytes;
    ioLoops.addAdmittedBytes(sizeBytes);
    catchUpThrottle.addAdmittedBytes(sizeBytes);
    replicationWindow.addAdmittedBytes(sizeBytes);
  }

  /**
   * Followers commit without this broker's disk. If that is slow, the rate may still grow while
   * their commits are prompt. If it hangs, waiting for it gains nothing, so they may take longer.
   */
  void onTick() {
    replicationWindow.onTick();
    boolean isHung = storage.getSyncCounter() == lastSyncCounter && storage.getUnsyncedBytes() > 0;
    nanosWithoutSync = isHung ? nanosWithoutSync + DataPlaneConfig.TICK_NANOS : 0;
    lastSyncCounter = storage.getSyncCounter();
    double commitNanos = Math.max(PROMPT_COMMIT_NANOS, nanosWithoutSync / 4);
    commitWindowBytes = (long) (currentTickBytes * commitNanos / DataPlaneConfig.TICK_NANOS);
    if (storage.getWriteHeadroomBytes() <= 0) {
      // The leader with the slowest of three saturated disks would otherwise starve.
      long shareBytes = (long) (storage.getWriteBytesPerSecond() * (PROMPT_COMMIT_NANOS / 1e9));
      commitWindowBytes =
          Math.max(commitWindowBytes, Math.min(currentTickBytes, shareBytes - quantumBytes));
    }
    currentTickBytes = 0;
  }
}
