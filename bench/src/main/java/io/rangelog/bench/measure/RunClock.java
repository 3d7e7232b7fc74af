package io.rangelog.bench.measure;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Monotonic time since the start of the load. Threads that read it start after {@link #start}. */
public final class RunClock {
  private long originNanos;
  private long originEpochNanos;

  public static long getEpochNanos() {
    return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
  }

  public void start() {
    originEpochNanos = getEpochNanos();
    originNanos = System.nanoTime();
  }

  public long getNanos() {
    return System.nanoTime() - originNanos;
  }

  public long convertEpochNanos(long epochNanos) {
    return epochNanos - originEpochNanos;
  }

  public void sleepUntil(Duration time) throws InterruptedException {
    Thread.sleep(time.minusNanos(getNanos()));
  }
}
