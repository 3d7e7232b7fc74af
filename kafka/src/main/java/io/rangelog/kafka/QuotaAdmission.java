package io.rangelog.kafka;

import io.rangelog.kafka.MemoryPool.TopicOwner;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Decides which batches of one connection join the {@link QuotaBacklog}. Calls must not overlap.
 */
final class QuotaAdmission {
  /** The rest of a request's timeout is left for the other listeners that share a quota. */
  private static final int TIMEOUT_DIVISOR = 3;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  sealed interface Decision {}

  /** The caller must complete {@code end} once the batches have their outcomes. */
  record Admitted(CompletableFuture<Void> end) implements Decision {}

  /** The answer waits for {@code delay}, so that the client does not use up its retries. */
  record Refused(CompletableFuture<?> delay) implements Decision {}

  private final QuotaBacklog backlog;
  private final BooleanSupplier isThrottled;
  private final Map<String, Refused> refusalsByTopic = new HashMap<>();

  QuotaAdmission(QuotaBacklog backlog, BooleanSupplier isThrottled) {
    this.backlog = backlog;
    this.isThrottled = isThrottled;
  }

  /**
   * A quota applies on each broker, so the backlog may drain much faster than one rate. The call
   * therefore waits for room until a leader pauses the token.
   */
  Decision admitBytes(TopicOwner owner, long sizeBytes, long bytesPerSecond, Duration timeout) {
    refusalsByTopic.values().removeIf(refusal -> refusal.delay().isDone());
    Refused earlierRefusal = refusalsByTopic.get(owner.topic());
    if (earlierRefusal != null) {
      // The client has sent these batches behind the refused ones, which they must not pass.
      return earlierRefusal;
    }

    Duration maxDelay = timeout.dividedBy(TIMEOUT_DIVISOR);
    Deadline deadline = Deadline.createAfter(maxDelay);
    while (true) {
      QuotaBacklog.Entry entry = backlog.tryAddEntry(owner, sizeBytes, bytesPerSecond, maxDelay);
      if (entry != null) {
        return new Admitted(entry.end());
      }
      CompletableFuture<Void> progress = backlog.awaitProgress(owner);
      if (isThrottled.getAsBoolean() || deadline.hasPassed()) {
        Refused refusal =
            new Refused(
                progress.completeOnTimeout(
                    null, deadline.getRemainingNanos(), TimeUnit.NANOSECONDS));
        refusalsByTopic.put(owner.topic(), refusal);
        return refusal;
      }
      deadline.limitTo(POLL_INTERVAL).awaitCompletion(progress);
    }
  }
}
