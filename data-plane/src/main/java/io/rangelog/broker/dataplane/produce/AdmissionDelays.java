package io.rangelog.broker.dataplane.produce;

import java.util.Arrays;

/**
 * Samples how long requests have waited in their clients and in the admission queue. The median
 * keeps one slow client, or one that states a false age, from looking like a backlog.
 */
public final class AdmissionDelays {
  /** Per tick. Reading a request's age parses its first section. */
  private static final int MAX_SAMPLE_COUNT = 32;

  /** The default send timeout. */
  private static final long MAX_AGE_NANOS = 60_000_000_000L;

  /**
   * One tick's result.
   *
   * @param medianNanos -1 if no request was admitted
   * @param isQueued whether requests wait at the end of the tick
   * @param isDiskLimited whether they wait for the disks and the links to them, and not for the CPU
   */
  public record Tick(long medianNanos, boolean isQueued, boolean isDiskLimited) {}

  private final long[] samplesNanos = new long[MAX_SAMPLE_COUNT];
  private int sampleCount;

  void addRequest(PendingRequest request, long queuedNanos) {
    if (sampleCount < MAX_SAMPLE_COUNT) {
      samplesNanos[sampleCount++] =
          queuedNanos + Math.clamp(request.readAgeNanos(), 0, MAX_AGE_NANOS);
    }
  }

  Tick finishTick(boolean isQueued, boolean isDiskLimited) {
    Arrays.sort(samplesNanos, 0, sampleCount);
    long medianNanos = sampleCount == 0 ? -1 : samplesNanos[sampleCount / 2];
    sampleCount = 0;
    return new Tick(medianNanos, isQueued, isDiskLimited);
  }
}
