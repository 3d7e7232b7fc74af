package io.rangelog.broker.dataplane.replica;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.runtime.TickDeadline;
import io.rangelog.storage.Storage;

/**
 * Detects that this broker's disk limits the copying of blocks that it has missed. Leaders admit
 * records at the rate of their fastest majority, so an equal third disk would never catch up.
 */
final class CatchUpMonitor {
  private static final long IDLE_TIMEOUT_NANOS = 1_000_000_000;

  /** A disk that is slower than this counts as hung, and would gain nothing from a lower load. */
  private static final long MAX_WRITE_DELAY_NANOS = 10_000_000_000L;

  private final Storage storage;
  private final TickDeadline idleDeadline = new TickDeadline(DataPlaneConfig.TICK_NANOS, 0);

  /** The backlog of a brief stall ends by itself, and must not slow the leaders. */
  private final TickDeadline lagDeadline;

  CatchUpMonitor(DataContext context) {
    this.storage = context.storage();
    this.lagDeadline =
        new TickDeadline(DataPlaneConfig.TICK_NANOS, context.config().followerLagTimeoutNanos());
  }

  /** Records that missed blocks are being written, and have exceeded the disk's headroom. */
  void recordSaturation() {
    idleDeadline.restart(IDLE_TIMEOUT_NANOS);
  }

  void onTick() {
    if (idleDeadline.hasExpired() || !isWritingBacklog()) {
      idleDeadline.onTick();
    }
    lagDeadline.onTick();
    if (idleDeadline.hasExpired()) {
      lagDeadline.restart();
    }
  }

  /** No further blocks arrive while the disk holds over twice the backlog that admission allows. */
  private boolean isWritingBacklog() {
    return storage.getWriteHeadroomBytes() < -storage.getUnsyncedBytes() / 2
        && storage.getWriteDelayNanos() < MAX_WRITE_DELAY_NANOS;
  }

  /** Returns the disk's bandwidth while leaders should leave a part of it free, otherwise 0. */
  long getCatchUpBytesPerSecond() {
    return lagDeadline.hasExpired() ? storage.getWriteBytesPerSecond() : 0;
  }
}
