package io.rangelog.broker.coordinator.archive;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * The streams of one shard whose latest upload has failed. Each failed upload stays in the shard's
 * ledger until its objects are deleted, so many failing streams together retry as often as a few.
 */
final class UploadBackoffs {
  /** This many streams retry at their own pace. */
  private static final int MAX_UNPACED_STREAM_COUNT = 16;

  /** Each further stream adds up to this much to the delay of a long series of failures. */
  private static final long MAX_DELAY_NANOS_PER_STREAM = TimeUnit.SECONDS.toNanos(32);

  private static final int MIN_PACED_FAILURE_COUNT = 5;

  /** Streams whose first failures are this close always count as having the same fault. */
  private static final long MIN_FAULT_WINDOW_NANOS = TimeUnit.MINUTES.toNanos(2);

  /**
   * The added delay of one stream.
   *
   * @param nanosPerStream what each excess stream adds
   * @param maxExcessCount the excess streams that may share its fault
   */
  private record Pacing(long nanosPerStream, int maxExcessCount) {}

  private final Map<Long, Backoff> backoffsByStreamId = new LinkedHashMap<>();
  private final Map<Long, Long> firstFailureNanosByStreamId = new LinkedHashMap<>();
  private final Map<Long, Pacing> pacingsByStreamId = new LinkedHashMap<>();

  /** The delay follows the present count of failing streams, so it falls when some are deleted. */
  Backoff getBackoff(long streamId) {
    Backoff backoff = backoffsByStreamId.getOrDefault(streamId, Backoff.NONE);
    Pacing pacing = pacingsByStreamId.getOrDefault(streamId, new Pacing(0, 0));
    long addedNanos =
        pacing.nanosPerStream() * Math.min(pacing.maxExcessCount(), countExcessStreams());
    return backoff.withRetryNanos(backoff.retryNanos() + addedNanos);
  }

  /** Returns why some stream's uploads fail repeatedly. */
  Optional<String> findError() {
    return backoffsByStreamId.values().stream()
        .filter(Backoff::isRepeated)
        .map(Backoff::error)
        .findFirst();
  }

  void retainStreams(Set<Long> streamIds) {
    backoffsByStreamId.keySet().retainAll(streamIds);
    firstFailureNanosByStreamId.keySet().retainAll(streamIds);
    pacingsByStreamId.keySet().retainAll(streamIds);
  }

  void addFailure(
      long streamId, int brokerId, String error, long nowNanos, RandomGenerator random) {
    Backoff backoff = getBackoff(streamId).addFailure(brokerId, error, nowNanos);
    backoffsByStreamId.put(streamId, backoff);
    long firstNanos = firstFailureNanosByStreamId.computeIfAbsent(streamId, _ -> nowNanos);
    if (countExcessStreams() > 0 && backoff.failureCount() >= MIN_PACED_FAILURE_COUNT) {
      // Streams that have failed for over twice as long have another fault, which may be permanent.
      long minFirstNanos = firstNanos - Math.max(nowNanos - firstNanos, MIN_FAULT_WINDOW_NANOS);
      long streamCount =
          firstFailureNanosByStreamId.values().stream()
              .filter(nanos -> nanos >= minFirstNanos)
              .count();
      pacingsByStreamId.put(
          streamId,
          new Pacing(
              random.nextLong(MAX_DELAY_NANOS_PER_STREAM),
              (int) Math.max(0, streamCount - MAX_UNPACED_STREAM_COUNT)));
    }
  }

  /** The success of a stream that has long failed shows that the store works again. */
  void addSuccess(long streamId) {
    if (pacingsByStreamId.containsKey(streamId)) {
      pacingsByStreamId.clear();
    }
    firstFailureNanosByStreamId.remove(streamId);
    backoffsByStreamId.remove(streamId);
  }

  private int countExcessStreams() {
    return Math.max(0, backoffsByStreamId.size() - MAX_UNPACED_STREAM_COUNT);
  }
}
