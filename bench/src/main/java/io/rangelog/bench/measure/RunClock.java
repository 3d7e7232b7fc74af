package io.rangelog.bench.measure;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;

/**
 * Time since the start of the load, on the reference clock: the monotonic clock of generator 0.
 * Threads that read it start after {@link #start}.
 */
public final class RunClock {
  private final LongSupplier localClock;
  private volatile long offsetNanos;
  private long originNanos;
  private long originEpochNanos;

  public RunClock() {
    this(System::nanoTime);
  }

  public RunClock(LongSupplier localClock) {
    this.localClock = localClock;
  }

  public static long getEpochNanos() {
    return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
  }

  /** Makes {@code referenceNanos} time 0. */
  public void start(long referenceNanos) {
    originNanos = referenceNanos;
    originEpochNanos = getEpochNanos() - getNanos();
  }

  public long getLocalNanos() {
    return localClock.getAsLong();
  }

  /** Sets the estimate of the reference clock minus the local clock. */
  public void setOffsetNanos(long estimateNanos) {
    offsetNanos = estimateNanos;
  }

  public long getReferenceNanos() {
    return getLocalNanos() + offsetNanos;
  }

  public long getNanos() {
    return getReferenceNanos() - originNanos;
  }

  public Instant getStartTime() {
    return Instant.ofEpochSecond(0, originEpochNanos);
  }

  public long convertEpochNanos(long epochNanos) {
    return epochNanos - originEpochNanos;
  }

  public void sleepUntil(Duration time) throws InterruptedException {
    Thread.sleep(time.minusNanos(getNanos()));
  }
}
