package io.rangelog.client;

import static io.rangelog.client.Futures.awaitResult;

import io.rangelog.protocol.proto.BrokerLost;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.RestoreCluster;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.RestoreProgress;
import io.rangelog.protocol.proto.SealList;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.protocol.proto.UploadList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Operator calls, in the message types of {@code control.proto}. Thread-safe. Each call is retried
 * until {@link ClientConfig#requestTimeout} and applied at most once; a change that fails with
 * {@link ErrorCode#TIMEOUT} may have been applied. Failures are {@link RangelogException}s.
 */
public interface Admin {
  /**
   * Forms a new cluster from running seeds that belong to none, and returns its status. If the
   * broker already belongs to a cluster, this only returns that cluster's status.
   */
  default ClusterStatus initCluster() {
    return awaitResult(initClusterAsync());
  }

  CompletableFuture<ClusterStatus> initClusterAsync();

  /** Returns one broker's view of the cluster. */
  default ClusterStatus getClusterStatus() {
    return awaitResult(getClusterStatusAsync());
  }

  CompletableFuture<ClusterStatus> getClusterStatusAsync();

  /**
   * Enables the formats and features of the brokers' release, and returns the feature version, such
   * as {@code 0.3}. No broker can return to the previous release afterwards. Fails with {@link
   * ErrorCode#UNSUPPORTED_VERSION} while any broker runs that release or is down, unless it is
   * decommissioned or declared lost.
   */
  default String finalizeUpgrade() {
    return awaitResult(finalizeUpgradeAsync());
  }

  CompletableFuture<String> finalizeUpgradeAsync();

  /** Returns the unavailable and under-replicated keys, history and metadata of the cluster. */
  default Health getHealth() {
    return getHealthWithout(List.of());
  }

  /**
   * Returns what stopping {@code brokerIds} now would leave unavailable or under-replicated, and
   * their roles. They are safe to stop if no finding is of an unavailable kind. The report also
   * includes the stop of each impaired broker, and of each other drained broker, unless all of
   * {@code brokerIds} were drained before it.
   */
  default Health getHealthWithout(List<Integer> brokerIds) {
    return awaitResult(getHealthWithoutAsync(brokerIds));
  }

  CompletableFuture<Health> getHealthWithoutAsync(List<Integer> brokerIds);

  /**
   * Moves a broker's leaderships away, and its follower roles where another broker can take them.
   * It stays drained, also across restarts, until {@link #activateBroker}. The wait has no timeout
   * while the cluster answers; cancelling the future ends only the wait.
   *
   * @param onProgress receives each report of the remaining roles, on an I/O thread
   */
  CompletableFuture<Void> drainBrokerAsync(
      int brokerId, java.util.function.Consumer<Health> onProgress);

  /**
   * Like {@link #drainBrokerAsync}, but completes only when no stream, producer state or Raft group
   * depends on the broker, which may be dead. Fails with {@link ErrorCode#INSUFFICIENT_REDUNDANCY},
   * without effect, if its copies cannot be replaced. Calling it again resumes the wait.
   */
  CompletableFuture<Void> decommissionBrokerAsync(
      int brokerId, java.util.function.Consumer<Health> onProgress);

  /**
   * Retires a broker's disks for good, so that nothing waits for them. It needs no metadata quorum.
   * If the broker is running, its current disk stays in use.
   *
   * @param acceptDataLoss whether to continue from the surviving copies where acknowledged data may
   *     exist only on lost or damaged disks. Otherwise the call fails with {@link
   *     ErrorCode#DATA_LOSS_NOT_ACCEPTED}, without effect, unless the cluster can rule that out. If
   *     true, the call returns once the cluster has applied the loss, or awaits another disk that
   *     held the data. Resend lost records only if {@link BrokerLost#getAwaitedBrokerIdsList} is
   *     empty. If the loss is not applied in time, for example because a broker that may have
   *     another copy is down, the call fails with {@link ErrorCode#TIMEOUT}, and the acceptance
   *     stays in force.
   */
  default BrokerLost declareBrokerLost(int brokerId, boolean acceptDataLoss) {
    return awaitResult(declareBrokerLostAsync(brokerId, acceptDataLoss));
  }

  /**
   * Like the other form, but retires only {@code diskIds}, and accepts only their loss. A health
   * report names them. An empty list sets no limit.
   */
  default BrokerLost declareBrokerLost(int brokerId, boolean acceptDataLoss, List<Long> diskIds) {
    return awaitResult(declareBrokerLostAsync(brokerId, acceptDataLoss, diskIds));
  }

  default CompletableFuture<BrokerLost> declareBrokerLostAsync(
      int brokerId, boolean acceptDataLoss) {
    return declareBrokerLostAsync(brokerId, acceptDataLoss, List.of());
  }

  CompletableFuture<BrokerLost> declareBrokerLostAsync(
      int brokerId, boolean acceptDataLoss, List<Long> diskIds);

  /**
   * Declares that the brokers run on restored data directories, and accepts the loss of everything
   * that was written after their backup. Each consumer gets {@link ErrorCode#DATA_LOST} once. The
   * call returns when lost records can be resent. Repeating it changes nothing unless a broker has
   * restarted since.
   *
   * <p>It fails with {@link ErrorCode#TIMEOUT} and without effect if a broker does not answer that
   * is neither decommissioned nor declared lost. After any other timeout, repeat it. It fails with
   * {@link ErrorCode#INVALID_ARGUMENT} if a pause or a clock difference hides whether it is a
   * repetition, or the brokers have resumed from snapshots. Then use {@link
   * #restoreCluster(RestoreCluster)}.
   */
  default void restoreCluster() {
    awaitResult(restoreClusterAsync());
  }

  /**
   * Restores like {@link #restoreCluster()}, without relying on clocks. Give {@code request} a
   * {@code name} that is new for each restore and equal for its repetitions, or set {@code
   * is_repetition} to repeat a call without a name.
   */
  default void restoreCluster(RestoreCluster request) {
    awaitResult(restoreClusterAsync(request));
  }

  default CompletableFuture<Void> restoreClusterAsync() {
    return restoreClusterAsync(RestoreCluster.getDefaultInstance());
  }

  CompletableFuture<Void> restoreClusterAsync(RestoreCluster request);

  /**
   * Fills a cluster that has never had a topic from another cluster's backup. Each consumer gets
   * {@link ErrorCode#DATA_LOST} once. After a timeout, repeat the call with an equal {@code
   * request}.
   *
   * @return the count of topics, and the time before which no acknowledged record is missing
   */
  default RestoreProgress restoreFromArchive(RestoreFromArchive request) {
    return awaitResult(restoreFromArchiveAsync(request));
  }

  CompletableFuture<RestoreProgress> restoreFromArchiveAsync(RestoreFromArchive request);

  /**
   * Ends the precautions that follow a restore or an accepted data loss. Until then, rebuilt topics
   * delete no records, no missing group starts at the end or at a time, and keys that have lost all
   * their producer state refuse named producers.
   */
  default void acknowledgeLoss() {
    awaitResult(acknowledgeLossAsync());
  }

  CompletableFuture<Void> acknowledgeLossAsync();

  /** Undoes a drain or decommission. */
  default void activateBroker(int brokerId) {
    awaitResult(activateBrokerAsync(brokerId));
  }

  CompletableFuture<Void> activateBrokerAsync(int brokerId);

  /** Returns the sorted topic names of all shards. */
  default List<String> listTopics() {
    return awaitResult(listTopicsAsync());
  }

  CompletableFuture<List<String>> listTopicsAsync();

  /** Creates a topic with the default range count and settings. */
  default TopicState createTopic(String topic) {
    return createTopic(topic, 0, TopicSettings.getDefaultInstance());
  }

  /** Creates a topic. A {@code rangeCount} of 0 and absent settings select the defaults. */
  default TopicState createTopic(String topic, int rangeCount, TopicSettings settings) {
    return awaitResult(createTopicAsync(topic, rangeCount, settings));
  }

  CompletableFuture<TopicState> createTopicAsync(
      String topic, int rangeCount, TopicSettings settings);

  /** Changes the settings that are present in {@code settings}. */
  default TopicState alterTopic(String topic, TopicSettings settings) {
    return awaitResult(alterTopicAsync(topic, settings));
  }

  CompletableFuture<TopicState> alterTopicAsync(String topic, TopicSettings settings);

  /** Deletes a topic and its records, and returns its last state. */
  default TopicState deleteTopic(String topic) {
    return awaitResult(deleteTopicAsync(topic));
  }

  CompletableFuture<TopicState> deleteTopicAsync(String topic);

  /** Returns settings and counters, and with {@code includeRanges} also ranges and streams. */
  default TopicState describeTopic(String topic, boolean includeRanges) {
    return awaitResult(describeTopicAsync(topic, includeRanges));
  }

  CompletableFuture<TopicState> describeTopicAsync(String topic, boolean includeRanges);

  /**
   * Forces splits, merges or handoffs, and returns the topic's state when all are done. The request
   * timeout restarts whenever one of them completes.
   */
  default TopicState forceOperations(String topic, ForceOperations operations) {
    return awaitResult(forceOperationsAsync(topic, operations));
  }

  default TopicState forceOperations(String topic, ForceOperations.Kind kind, int count) {
    return awaitResult(forceOperationsAsync(topic, kind, count));
  }

  default CompletableFuture<TopicState> forceOperationsAsync(
      String topic, ForceOperations.Kind kind, int count) {
    return forceOperationsAsync(
        topic, ForceOperations.newBuilder().setKind(kind).setCount(count).build());
  }

  CompletableFuture<TopicState> forceOperationsAsync(String topic, ForceOperations operations);

  /** Returns the uploads in the archive that hold records of the topic, by ascending stream ID. */
  default List<UploadList.Upload> listUploads(String topic) {
    return awaitResult(listUploadsAsync(topic));
  }

  CompletableFuture<List<UploadList.Upload>> listUploadsAsync(String topic);

  /** Returns retained seals whose number is above {@code afterSealNumber}, oldest first. */
  default List<SealList.Seal> listSeals(String topic, long afterSealNumber) {
    return awaitResult(listSealsAsync(topic, afterSealNumber));
  }

  CompletableFuture<List<SealList.Seal>> listSealsAsync(String topic, long afterSealNumber);
}
