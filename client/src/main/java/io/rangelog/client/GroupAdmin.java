package io.rangelog.client;

import static io.rangelog.client.Futures.awaitResult;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Operator calls for consumer groups. Thread-safe. Retries and failures are as in {@link Admin}.
 */
public interface GroupAdmin {
  /**
   * Returns the topic's groups in name order. To keep the call cheap, a group with workers whose
   * cursor is less than 3 s old reports that age as an upper bound of its lag.
   */
  default List<GroupDescription> listGroups(String topic) {
    return awaitResult(listGroupsAsync(topic));
  }

  CompletableFuture<List<GroupDescription>> listGroupsAsync(String topic);

  /** Returns the groups of every topic that the caller may read, ordered by topic and name. */
  default List<GroupDescription> listAllGroups() {
    return awaitResult(listAllGroupsAsync());
  }

  CompletableFuture<List<GroupDescription>> listAllGroupsAsync();

  /** Describes one group, or fails with {@link ErrorCode#GROUP_NOT_FOUND}. */
  default GroupDescription describeGroup(String topic, String group) {
    return awaitResult(describeGroupAsync(topic, group));
  }

  CompletableFuture<GroupDescription> describeGroupAsync(String topic, String group);

  /**
   * Moves the group's cursor to {@code start}, which must cover all keys. The reset also overrides
   * a checkpoint store. Fails with {@link ErrorCode#GROUP_NOT_EMPTY} while the group has workers.
   */
  default void resetGroup(String topic, String group, StartPosition start) {
    awaitResult(resetGroupAsync(topic, group, start));
  }

  CompletableFuture<Void> resetGroupAsync(String topic, String group, StartPosition start);

  /**
   * Makes the group's later polls omit one record. Its workers may be running, and may still
   * process a batch that they have polled. Fails with {@link ErrorCode#INVALID_ARGUMENT} unless
   * {@code key} has an uncommitted record with exactly that {@code appendTime}.
   */
  default SkippedRecords skipRecord(String topic, String group, byte[] key, Instant appendTime) {
    return awaitResult(skipRecordAsync(topic, group, key, appendTime));
  }

  default CompletableFuture<SkippedRecords> skipRecordAsync(
      String topic, String group, byte[] key, Instant appendTime) {
    return skipRecordAsync(topic, group, topic, key, appendTime);
  }

  /** Skips a record of {@code inputTopic}, which is any topic of a group over several. */
  CompletableFuture<SkippedRecords> skipRecordAsync(
      String topic, String group, String inputTopic, byte[] key, Instant appendTime);

  /** As {@link #skipRecord}, for all uncommitted records that {@code key} has now. */
  default SkippedRecords skipBacklog(String topic, String group, byte[] key) {
    return awaitResult(skipBacklogAsync(topic, group, key));
  }

  default CompletableFuture<SkippedRecords> skipBacklogAsync(
      String topic, String group, byte[] key) {
    return skipBacklogAsync(topic, group, topic, key);
  }

  /** Skips records of {@code inputTopic}, which is any topic of a group over several. */
  CompletableFuture<SkippedRecords> skipBacklogAsync(
      String topic, String group, String inputTopic, byte[] key);

  /**
   * Gives up a committed output that blocks its outbox, and with {@code includesLaterOutputs} all
   * others of that outbox that are not stored yet. Fails with {@link ErrorCode#INVALID_ARGUMENT}
   * unless an outbox still waits at {@code outputId}, which is from {@link
   * GroupDescription#blockedOutputs}.
   */
  default void discardOutputs(
      String topic, String group, String outputId, boolean includesLaterOutputs) {
    awaitResult(discardOutputsAsync(topic, group, outputId, includesLaterOutputs));
  }

  CompletableFuture<Void> discardOutputsAsync(
      String topic, String group, String outputId, boolean includesLaterOutputs);

  /**
   * Deletes the group and its cursor in the cluster; a checkpoint store keeps its own. Fails with
   * {@link ErrorCode#GROUP_NOT_EMPTY} while the group has workers.
   */
  default void deleteGroup(String topic, String group) {
    awaitResult(deleteGroupAsync(topic, group));
  }

  CompletableFuture<Void> deleteGroupAsync(String topic, String group);
}
