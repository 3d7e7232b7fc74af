package io.rangelog.client;

import io.rangelog.protocol.GroupLimits;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Settings of one worker of a consumer group.
 *
 * @param start where the group starts if this worker creates it; it must cover all keys
 * @param workerName identifies the worker in descriptions, and gives a restarted worker its keys
 *     back; it need not be unique. An empty name selects the process ID and host
 * @param sessionTimeout how long the worker may be out of contact before it is replaced, from 1
 *     second to 5 minutes. An I/O thread sends the heartbeats.
 * @param processingTimeout how long the application may go without a poll, or delay a move of keys
 *     by not committing, before the worker is replaced
 * @param consumerOptions its filter must be the one with which the group was created
 * @param checkpointStore holds the group's cursor instead of the cluster; all workers of a group
 *     must use the same store, or none
 * @param assignmentListener learns which keys this worker has
 * @param filtersByTopic replace the filter of {@code consumerOptions} for some of the group's
 *     topics
 */
public record GroupOptions(
    StartPosition start,
    String workerName,
    Duration sessionTimeout,
    Duration processingTimeout,
    ConsumerOptions consumerOptions,
    @Nullable CheckpointStore checkpointStore,
    @Nullable AssignmentListener assignmentListener,
    Map<String, HeaderFilter> filtersByTopic) {
  public GroupOptions {
    Objects.requireNonNull(start, "start");
    Objects.requireNonNull(workerName, "workerName");
    Objects.requireNonNull(consumerOptions, "consumerOptions");
    filtersByTopic = Map.copyOf(filtersByTopic);
    if (consumerOptions.key() != null
        || consumerOptions.keys() != null
        || consumerOptions.until() != null
        || consumerOptions.end() != null) {
      throw new IllegalArgumentException(
          "a group reads all keys and has no end time or end cursor, so end, key, keys and until must be absent");
    }
    if (sessionTimeout.compareTo(GroupLimits.MIN_SESSION_TIMEOUT) < 0
        || sessionTimeout.compareTo(GroupLimits.MAX_SESSION_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          String.format(
              "sessionTimeout must be from %s to %s, but is %s",
              GroupLimits.MIN_SESSION_TIMEOUT, GroupLimits.MAX_SESSION_TIMEOUT, sessionTimeout));
    }
    if (processingTimeout.isNegative() || processingTimeout.isZero()) {
      throw new IllegalArgumentException(
          "processingTimeout must be positive, but is " + processingTimeout);
    }
  }

  /** Returns the earliest start, a session timeout of 3 s and a processing timeout of 60 s. */
  public static GroupOptions createDefault() {
    return new GroupOptions(
        StartPosition.earliest(),
        "",
        Duration.ofSeconds(3),
        Duration.ofSeconds(60),
        ConsumerOptions.createDefault(),
        /* checkpointStore= */ null,
        /* assignmentListener= */ null,
        Map.of());
  }

  public GroupOptions withStart(StartPosition newStart) {
    return new GroupOptions(
        newStart,
        workerName,
        sessionTimeout,
        processingTimeout,
        consumerOptions,
        checkpointStore,
        assignmentListener,
        filtersByTopic);
  }

  public GroupOptions withWorkerName(String newName) {
    return new GroupOptions(
        start,
        newName,
        sessionTimeout,
        processingTimeout,
        consumerOptions,
        checkpointStore,
        assignmentListener,
        filtersByTopic);
  }

  public GroupOptions withSessionTimeout(Duration newTimeout) {
    return new GroupOptions(
        start,
        workerName,
        newTimeout,
        processingTimeout,
        consumerOptions,
        checkpointStore,
        assignmentListener,
        filtersByTopic);
  }

  public GroupOptions withProcessingTimeout(Duration newTimeout) {
    return new GroupOptions(
        start,
        workerName,
        sessionTimeout,
        newTimeout,
        consumerOptions,
        checkpointStore,
        assignmentListener,
        filtersByTopic);
  }

  public GroupOptions withConsumerOptions(ConsumerOptions newOptions) {
    return new GroupOptions(
        start,
        workerName,
        sessionTimeout,
        processingTimeout,
        newOptions,
        checkpointStore,
        assignmentListener,
        filtersByTopic);
  }

  public GroupOptions withCheckpointStore(CheckpointStore newStore) {
    return new GroupOptions(
        start,
        workerName,
        sessionTimeout,
        processingTimeout,
        consumerOptions,
        newStore,
        assignmentListener,
        filtersByTopic);
  }

  public GroupOptions withAssignmentListener(AssignmentListener newListener) {
    return new GroupOptions(
        start,
        workerName,
        sessionTimeout,
        processingTimeout,
        consumerOptions,
        checkpointStore,
        newListener,
        filtersByTopic);
  }

  public GroupOptions withFilter(String topic, HeaderFilter filter) {
    Map<String, HeaderFilter> newFilters = new HashMap<>(filtersByTopic);
    newFilters.put(topic, filter);
    return new GroupOptions(
        start,
        workerName,
        sessionTimeout,
        processingTimeout,
        consumerOptions,
        checkpointStore,
        assignmentListener,
        newFilters);
  }

  /** Returns the options with which the worker reads {@code topic}. */
  public ConsumerOptions getConsumerOptions(String topic) {
    return consumerOptions.withFilter(filtersByTopic.getOrDefault(topic, consumerOptions.filter()));
  }
}
