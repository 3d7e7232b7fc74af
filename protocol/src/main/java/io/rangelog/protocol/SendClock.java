package io.rangelog.protocol;

import java.util.concurrent.TimeUnit;

/**
 * One process's copy of a topic's logical clock, which gives {@link SendTimes} in seconds. It runs
 * with the monotonic clock, and moves forward to any later time that another copy has shown. No
 * wall clock sets it, so it never steps back, and no copy runs ahead of the topic's age.
 */
public final class SendClock {
  private long baseSeconds;
  private long baseNanos;

  /** Returns the time at the monotonic time {@code nowNanos}, or 0 if the clock was never set. */
  public long getSeconds(long nowNanos) {
    return baseSeconds == 0
        ? 0
        : baseSeconds + TimeUnit.NANOSECONDS.toSeconds(nowNanos - baseNanos);
  }

  /** Sets the clock to {@code seconds}, unless it has passed that time. */
  public void advanceTo(long seconds, long nowNanos) {
    if (seconds > getSeconds(nowNanos)) {
      baseSeconds = seconds;
      baseNanos = nowNanos;
    }
  }
}
