package io.rangelog.broker.cluster.raft;

import io.rangelog.consensus.PauseTolerantClock;
import io.rangelog.protocol.proto.RestoreCluster;
import io.rangelog.runtime.EventLoop;
import java.util.function.LongSupplier;

/**
 * Tells a repeated {@code cluster restore} from one that follows a snapshot of this process. A
 * snapshot has all memory of the earlier restore, so the only evidence is time that has passed
 * while the process did not run. A pause or a clock step gives the same evidence, so a detection
 * only makes the command ask the operator.
 */
final class ResumeDetector {
  /** No machine is stopped, restored and resumed this fast. */
  private static final long MAX_MISSED_NANOS = 3_000_000_000L;

  private static final long MAX_TICK_GAP_NANOS = 1_000_000_000;

  private final EventLoop loop;
  private final LongSupplier restoreTermSupplier;
  private final PauseTolerantClock runClock;
  private long restoreTerm;
  private long restoreRunNanos;

  /** The wall clock minus {@link #runClock} at the latest restore. */
  private long restoreOffsetNanos;

  /** {@code restoreTermSupplier} returns the term of the group's last committed restore, or 0. */
  ResumeDetector(EventLoop loop, LongSupplier restoreTermSupplier) {
    this.loop = loop;
    this.restoreTermSupplier = restoreTermSupplier;
    this.runClock = new PauseTolerantClock(loop::getMonotonicNanos, MAX_TICK_GAP_NANOS);
  }

  void onTick() {
    runClock.updateTime();
    long term = restoreTermSupplier.getAsLong();
    if (term != restoreTerm) {
      restoreTerm = term;
      restoreRunNanos = runClock.getNanos();
      restoreOffsetNanos = loop.getWallClockNanos() - restoreRunNanos;
    }
  }

  /** Returns whether the last restore was committed while the command of {@code request} ran. */
  boolean isRestoreCausedBy(RestoreCluster request) {
    onTick();
    return runClock.getNanos() - restoreRunNanos <= request.getCommandAgeNanos();
  }

  /** Returns whether the process may have resumed between the last restore and {@code request}. */
  boolean mayHaveResumed(RestoreCluster request) {
    onTick();
    long offsetNanos =
        Math.max(loop.getWallClockNanos(), request.getWallClockNanos()) - runClock.getNanos();
    if (isRestoreCausedBy(request)) {
      // Its repetition will have the same client's clock.
      restoreOffsetNanos = offsetNanos;
    }
    return Math.abs(offsetNanos - restoreOffsetNanos) > MAX_MISSED_NANOS;
  }
}
