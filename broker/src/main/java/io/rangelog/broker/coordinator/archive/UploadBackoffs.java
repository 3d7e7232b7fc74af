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

  private final Map<Long, Backoff> backoffsByStreamId = new LinkedHashMap<>();

  Backoff getBackoff(long streamId) {
    return backoffsByStreamId.getOrDefault(streamId, Backoff.NONE);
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
  }

  void addFailure(
      long streamId, int brokerId, String error, long nowNanos, RandomGenerator random) {
    Backoff backoff = getBackoff(streamId).addFailure(brokerId, error, nowNanos);
    if (isPaced(backoff)) {
      int excessCount = backoffsByStreamId.size() - MAX_UNPACED_STREAM_COUNT;
      long addedNanos = random.nextLong(excessCount * MAX_DELAY_NANOS_PER_STREAM);
      backoff = backoff.withRetryNanos(backoff.retryNanos() + addedNanos);
    }
    backoffsByStreamId.put(streamId, backoff);
  }

  /** The success of a stream that has long failed shows that the store works again. */
  void addSuccess(long streamId, long nowNanos) {
    if (isPaced(getBackoff(streamId))) {
      backoffsByStreamId.replaceAll(
          (_, backoff) -> backoff.withRetryNanos(Math.min(backoff.retryNanos(), nowNanos)));
    }
    backoffsByStreamId.remove(streamId);
  }

  private boolean isPaced(Backoff backoff) {
    return backoffsByStreamId.size() > MAX_UNPACED_STREAM_COUNT
        && backoff.failureCount() >= MIN_PACED_FAILURE_COUNT;
  }
}
