package io.rangelog.broker.dataplane.producerstate.table;

import io.rangelog.protocol.SendClock;
import java.util.concurrent.TimeUnit;

/**
 * Finds the send times that are older than the timeout of automatic producers. A {@link SendClock}
 * jumps forward when it merges a copy that ran through an outage, and the send times from before
 * the jump are then younger than they seem. This clock therefore follows a jump only after one
 * timeout, or after at most two if another jump is pending. It also stays with the clock of a
 * leader that is behind.
 */
final class ExpiryClock {
  /** Copies of a send clock round down at different instants. */
  private static final long ROUNDING_SECONDS = 1;

  private SendClock delayedClock = new SendClock();
  // The time that the send clock showed at pendingNanos, or 0 if no jump is pending.
  private long pendingSeconds;
  private long pendingNanos;
  // Of the latest update.
  private long timeoutNanos = ProducerBudget.MIN_AUTOMATIC_TIMEOUT_NANOS;
  // Above the send times in blocks whose position was over a timeout from the wall clock.
  private long oldBlockEndSeconds;

  /** Returns the end of the send times that are at least {@code timeoutSeconds} old. */
  long updateEndSeconds(long sendSeconds, long timeoutSeconds, long nowNanos) {
    timeoutNanos = TimeUnit.SECONDS.toNanos(timeoutSeconds);
    if (pendingSeconds != 0 && nowNanos - pendingNanos >= timeoutNanos) {
      delayedClock.advanceTo(pendingSeconds, pendingNanos);
      pendingSeconds = 0;
    }
    long lagSeconds = getLagSeconds(sendSeconds, nowNanos);
    if (pendingSeconds == 0 && lagSeconds > ROUNDING_SECONDS) {
      pendingSeconds = sendSeconds;
      pendingNanos = nowNanos;
    }
    long maxEndSeconds = sendSeconds - timeoutSeconds;
    return Math.min(maxEndSeconds, Math.max(oldBlockEndSeconds, maxEndSeconds - lagSeconds));
  }

  long getLagSeconds(long sendSeconds, long nowNanos) {
    return Math.max(0, sendSeconds - delayedClock.getSeconds(nowNanos));
  }

  /** Merges a time that needs no delay, such as the delayed time of a page. */
  void advanceTo(long delayedSeconds, long nowNanos) {
    delayedClock.advanceTo(delayedSeconds, nowNanos);
  }

  /**
   * Notes the send time of a block's section, and returns whether this clock has moved back. The
   * block's age comes from wall clocks, so it never moves the expiry past that of the send clock.
   */
  boolean addBlockTime(long sendSeconds, long blockAgeNanos, long nowNanos) {
    if (Math.abs(blockAgeNanos) > timeoutNanos) {
      // A replay moves the send clock through days within seconds, and would keep every producer
      // of those days if its jumps were delayed.
      oldBlockEndSeconds = Math.max(oldBlockEndSeconds, sendSeconds + 1);
      return false;
    }
    long senderSeconds = sendSeconds + TimeUnit.NANOSECONDS.toSeconds(Math.max(0, blockAgeNanos));
    if (senderSeconds
        >= delayedClock.getSeconds(nowNanos) - ProducerState.MAX_CLIENT_CLOCK_LAG_SECONDS) {
      return false;
    }
    // The block's leader has omitted an outage through which this broker ran.
    delayedClock = new SendClock();
    delayedClock.advanceTo(senderSeconds, nowNanos);
    pendingSeconds = 0;
    return true;
  }
}
