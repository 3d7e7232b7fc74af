package io.rangelog.kafka;

import io.rangelog.kafka.MemoryPool.TopicOwner;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The bytes without an outcome that one listener has sent for the tokens with a produce quota. A
 * client repeats a batch that outlasts its timeout, often at another listener, and the quota is
 * charged for each copy. So a listener sends only what the quota lets it store well within that
 * timeout. Thread-safe.
 */
final class QuotaBacklog {
  /** The batches of one request for one topic. {@code end} must complete with their outcomes. */
  record Entry(long sizeBytes, long startNanos, CompletableFuture<Void> end) {}

  private static final class TopicBacklog {
    final SequencedSet<Entry> entries = new LinkedHashSet<>();
    long sizeBytes;
  }

  private final Map<String, Map<String, TopicBacklog>> backlogsByToken = new HashMap<>();
  private volatile ToLongFunction<String> getProduceRate = _ -> 0;

  /** {@code getRate} returns a token's bytes per second, or 0 if it has no quota. */
  void setRates(ToLongFunction<String> getRate) {
    getProduceRate = getRate;
  }

  long getRate(String token) {
    return getProduceRate.applyAsLong(token);
  }

  /**
   * Returns null if the topic has a backlog that is older than {@code maxDelay}, or that would
   * exceed its share of what {@code bytesPerSecond} stores in that time. The age shows a quota that
   * other listeners or clients use too.
   */
  synchronized @Nullable Entry tryAddEntry(
      TopicOwner owner, long sizeBytes, long bytesPerSecond, Duration maxDelay) {
    Map<String, TopicBacklog> backlogs = backlogsByToken.getOrDefault(owner.token(), Map.of());
    TopicBacklog backlog = backlogs.get(owner.topic());
    boolean isFull =
        backlog != null
            && (System.nanoTime() - backlog.entries.getFirst().startNanos() > maxDelay.toNanos()
                || backlog.sizeBytes + sizeBytes
                    > bytesPerSecond * (maxDelay.toMillis() / 1000.0) / backlogs.size());
    return isFull ? null : addEntry(owner, sizeBytes);
  }

  private Entry addEntry(TopicOwner owner, long sizeBytes) {
    Entry entry = new Entry(sizeBytes, System.nanoTime(), new CompletableFuture<>());
    TopicBacklog backlog =
        backlogsByToken
            .computeIfAbsent(owner.token(), _ -> new HashMap<>())
            .computeIfAbsent(owner.topic(), _ -> new TopicBacklog());
    backlog.entries.add(entry);
    backlog.sizeBytes += sizeBytes;
    var _ = entry.end().thenRun(() -> removeEntry(owner, backlog, entry));
    return entry;
  }

  /**
   * The result is the caller's own future. It completes when the topic's oldest entry has ended.
   */
  synchronized CompletableFuture<Void> awaitProgress(TopicOwner owner) {
    TopicBacklog backlog = backlogsByToken.getOrDefault(owner.token(), Map.of()).get(owner.topic());
    return backlog == null ? CompletableFuture.allOf() : backlog.entries.getFirst().end().copy();
  }

  private synchronized void removeEntry(TopicOwner owner, TopicBacklog backlog, Entry entry) {
    backlog.entries.remove(entry);
    backlog.sizeBytes -= entry.sizeBytes();
    if (backlog.entries.isEmpty()) {
      backlogsByToken.computeIfPresent(
          owner.token(),
          (_, backlogs) -> {
            backlogs.remove(owner.topic());
            return backlogs.isEmpty() ? null : backlogs;
          });
    }
  }
}
