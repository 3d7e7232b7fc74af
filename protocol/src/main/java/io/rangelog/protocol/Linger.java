package io.rangelog.protocol;

/**
 * The interval at which a client transmits its records to a busy broker. A lingering client
 * transmits at multiples of the interval in Unix time, so that the requests of all clients reach
 * one commit cycle. A difference between two clocks costs at most one interval.
 */
public final class Linger {
  /** The latency budget. The shorter intervals divide it, so their multiples coincide. */
  public static final long MAX_NANOS = 5_000_000;

  public static final long MIN_NANOS = MAX_NANOS / 4;

  private Linger() {}

  /** Returns a peer's interval limited to {@link #MAX_NANOS}, or 0 if it is below the minimum. */
  public static long limitNanos(long intervalNanos) {
    return intervalNanos < MIN_NANOS ? 0 : Math.min(intervalNanos, MAX_NANOS);
  }

  /** Returns the time from {@code timeNanos} to the next higher multiple of {@code periodNanos}. */
  public static long computeDelayNanos(long timeNanos, long periodNanos) {
    return periodNanos - Math.floorMod(timeNanos, periodNanos);
  }
}
