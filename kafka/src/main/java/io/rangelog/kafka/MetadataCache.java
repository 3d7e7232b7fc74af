package io.rangelog.kafka;

import io.rangelog.client.Admin;
import io.rangelog.client.Futures;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.TopicDefaults;
import io.rangelog.protocol.proto.ClusterStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Reads metadata with one token, and returns the previous answer while the shard that has it is
 * unavailable. A Metadata request blocks its connection, and streams need no shard. Thread-safe.
 */
final class MetadataCache {
  /** How long a request waits for fresh answers where it has previous ones. */
  static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(1);

  /** A health report scans all shards, so the producers that start in this period share one. */
  private static final Duration HEALTH_PERIOD = Duration.ofSeconds(5);

  private static final int MAX_TOPIC_COUNT = 4096;

  private record HealthCall(CompletableFuture<?> result, Deadline waitDeadline, Deadline expiry) {}

  /** The last answer to one question. */
  private static final class Entry<T> {
    private volatile @Nullable T value;

    /** Set while a call that has missed its deadline is running, so that no other waits as well. */
    private volatile CompletableFuture<?> overdueCall = CompletableFuture.allOf();

    T readValue(Supplier<CompletableFuture<T>> startCall, Deadline refreshDeadline) {
      T previous = value;
      if (previous != null && !overdueCall.isDone()) {
        return previous;
      }
      CompletableFuture<T> call =
          startCall
              .get()
              .whenComplete(
                  (result, error) -> {
                    if (error == null || !isTemporary(error)) {
                      value = result;
                    }
                  });
      if (previous == null) {
        return Futures.awaitResult(call);
      }
      if (!refreshDeadline.awaitCompletion(call)) {
        overdueCall = call;
        return previous;
      }
      return call.isCompletedExceptionally() && isTemporary(call.exceptionNow())
          ? previous
          : Futures.awaitResult(call);
    }

    private static boolean isTemporary(Throwable error) {
      return Errors.maybeUnwrapException(error) instanceof RangelogException failure
          && KafkaErrors.isTemporary(failure);
    }
  }

  private final Admin admin;
  private final Entry<ClusterStatus> status = new Entry<>();
  private final Entry<List<String>> topicNames = new Entry<>();
  private final Map<String, Entry<Integer>> partitionCountsByTopic =
      Collections.synchronizedMap(
          new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true) {
            @Override
            protected boolean removeEldestEntry(
                Map.Entry<String, MetadataCache.Entry<Integer>> eldest) {
              return size() > MAX_TOPIC_COUNT;
            }
          });

  private @Nullable HealthCall healthCall;
  private volatile boolean isLossUnacknowledged;

  MetadataCache(Admin admin) {
    this.admin = admin;
  }

  /** Returns false if no health report has arrived yet. */
  boolean isLossUnacknowledged() {
    HealthCall call = getOrStartHealthCall();
    call.waitDeadline().awaitCompletion(call.result());
    return isLossUnacknowledged;
  }

  private synchronized HealthCall getOrStartHealthCall() {
    if (healthCall == null || (healthCall.result().isDone() && healthCall.expiry().hasPassed())) {
      healthCall =
          new HealthCall(
              admin
                  .getHealthWithoutAsync(List.of())
                  .thenAccept(
                      health -> isLossUnacknowledged = Findings.isLossUnacknowledged(health)),
              Deadline.createAfter(REFRESH_TIMEOUT),
              Deadline.createAfter(HEALTH_PERIOD));
    }
    return healthCall;
  }

  ClusterStatus readStatus(Deadline refreshDeadline) {
    return status.readValue(admin::getClusterStatusAsync, refreshDeadline);
  }

  List<String> readTopicNames(Deadline refreshDeadline) {
    return topicNames.readValue(admin::listTopicsAsync, refreshDeadline);
  }

  int readPartitionCount(String topic, Deadline refreshDeadline) {
    Entry<Integer> entry = partitionCountsByTopic.getOrDefault(topic, new Entry<>());
    int partitionCount =
        entry.readValue(
            () ->
                admin
                    .describeTopicAsync(topic, /* includeRanges= */ false)
                    .thenApply(state -> TopicDefaults.getKafkaPartitionCount(state.getSettings())),
            refreshDeadline);
    partitionCountsByTopic.putIfAbsent(topic, entry);
    return partitionCount;
  }
}
