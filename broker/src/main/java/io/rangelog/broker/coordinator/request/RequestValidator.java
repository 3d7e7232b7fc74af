package io.rangelog.broker.coordinator.request;

import static io.rangelog.protocol.Limits.MAX_RETENTION_MILLIS;

import io.rangelog.broker.cluster.replicaset.BrokerLocation;
import io.rangelog.broker.metadata.Location;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.ForcedRequest;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.TopicDefaults;
import io.rangelog.protocol.outbox.StagingTopic;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.Interval;
import io.rangelog.protocol.proto.IntervalPosition;
import io.rangelog.protocol.proto.Locate;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Checks client requests. Each method returns the message for INVALID_ARGUMENT, if there is one.
 */
public final class RequestValidator {
  private static final int MAX_NAME_LENGTH = 249;
  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9._-]*");
  private static final int MAX_LOCATE_POSITION_COUNT = 1 << 16;

  /** A request cannot be cancelled, and it suspends the topic's automatic moves and merges. */
  private static final int MAX_REPEATED_HANDOFF_COUNT = 4096;

  private RequestValidator() {}

  /** Checks everything that does not depend on the metadata. */
  public static Optional<String> findError(ControlRequest request, int maxRangeCount) {
    if (request.getTopicName().length() > MAX_NAME_LENGTH) {
      return Optional.of(
          "topic name has %d characters; the limit is %d"
              .formatted(request.getTopicName().length(), MAX_NAME_LENGTH));
    }
    if (!request.hasListTopics() && !request.hasTopicName() && !request.hasTopicId()) {
      return Optional.of("request has neither topic_name nor topic_id");
    }
    return switch (request.getBodyCase()) {
      case CREATE_TOPIC -> findCreateError(request, maxRangeCount);
      case ALTER_TOPIC -> findSettingsError(request.getAlterTopic().getSettings());
      case LOCATE -> findLocateError(request.getLocate());
      case FORCE_OPERATIONS -> findForceError(request);
      case LIST_TOPICS,
          DELETE_TOPIC,
          DESCRIBE_TOPIC,
          GET_ROUTES,
          LOCATE_KEY,
          LIST_SEALS,
          LIST_UPLOADS ->
          Optional.empty();
      case GET_CLUSTER_STATUS,
          GET_HEALTH,
          SET_BROKER_MODE,
          FINALIZE_UPGRADE,
          DECLARE_BROKER_LOST,
          RESTORE_CLUSTER,
          RESTORE_FROM_ARCHIVE,
          ACKNOWLEDGE_LOSS,
          INIT_CLUSTER,
          GROUP_REQUEST,
          BODY_NOT_SET ->
          Optional.of("a coordinator does not answer request body " + request.getBodyCase());
    };
  }

  /** Checks that the operations are possible once the topic's earlier requests are done. */
  static Optional<String> findForceConflict(
      ForceOperations operations, Topic topic, PlacementView cluster, int maxRangeCount) {
    long rangeCount = topic.getRangeCount();
    for (ForcedRequest earlier : topic.getUnfinishedForcedRequests()) {
      rangeCount += getRangeCountChange(earlier.getOperations(), earlier.getRemainingCount());
    }
    long resultCount = rangeCount + getRangeCountChange(operations, operations.getCount());
    if (resultCount < 1) {
      return Optional.of(
          "count %d is impossible: topic '%s' has %d ranges, which allow at most %d merges"
              .formatted(operations.getCount(), topic.getName(), rangeCount, rangeCount - 1));
    }
    if (resultCount > Math.max(rangeCount, maxRangeCount)) {
      return Optional.of(
          "count %d is impossible: topic '%s' has %d ranges, and the limit is %d"
              .formatted(operations.getCount(), topic.getName(), rangeCount, maxRangeCount));
    }
    long maxHandoffCount = rangeCount + MAX_REPEATED_HANDOFF_COUNT;
    if (operations.getKind() == ForceOperations.Kind.HANDOFF
        && operations.getCount() > maxHandoffCount) {
      return Optional.of(
          "count %d is too large: topic '%s' has %d ranges, which allow at most %d handoffs per request"
              .formatted(operations.getCount(), topic.getName(), rangeCount, maxHandoffCount));
    }
    return operations.getTargetBrokerIdsList().stream()
        .filter(id -> !cluster.getBrokerIds().contains(id) || cluster.isLeaving(id))
        .findFirst()
        .map(
            id ->
                "target broker %d is %s"
                    .formatted(id, cluster.isLeaving(id) ? cluster.getMode(id) : "not registered"))
        .or(() -> findMachineError(operations.getTargetBrokerIdsList(), cluster));
  }

  private static Optional<String> findMachineError(List<Integer> targetIds, PlacementView cluster) {
    List<BrokerLocation> targets = targetIds.stream().map(cluster::getLocation).toList();
    return cluster.getSpreadLimits().permitsMachines(targets)
        ? Optional.empty()
        : Optional.of(
            "target brokers %s are on the machines %s, but a machine may hold at most %d of a stream's replicas"
                .formatted(
                    targetIds,
                    targets.stream().map(BrokerLocation::machineId).toList(),
                    cluster.getSpreadLimits().maxCountPerMachine()));
  }

  private static long getRangeCountChange(ForceOperations operations, int count) {
    return switch (operations.getKind()) {
      case SPLIT -> count;
      case MERGE -> -count;
      case HANDOFF, KIND_UNSPECIFIED, UNRECOGNIZED -> 0;
    };
  }

  private static Optional<String> findCreateError(ControlRequest request, int maxRangeCount) {
    if (!NAME_PATTERN.matcher(request.getTopicName()).matches()
        && StagingTopic.parseName(request.getTopicName()) == null) {
      return Optional.of(
          "topic name '%s' must consist of ASCII letters, digits, '.', '_' and '-', and must not be empty or start with '.' or '-'"
              .formatted(request.getTopicName()));
    }
    int rangeCount = request.getCreateTopic().getRangeCount();
    if (rangeCount < 0 || rangeCount > maxRangeCount) {
      return Optional.of(
          "range count %d is not between 1 and %d".formatted(rangeCount, maxRangeCount));
    }
    return findSettingsError(request.getCreateTopic().getSettings());
  }

  private static Optional<String> findSettingsError(TopicSettings settings) {
    long retentionMillis = settings.getRetentionMillis();
    if (settings.hasRetentionMillis()
        && (retentionMillis < 1 || retentionMillis > MAX_RETENTION_MILLIS)) {
      return Optional.of(
          "retention of %d ms is not between 1 ms and %d ms"
              .formatted(retentionMillis, MAX_RETENTION_MILLIS));
    }
    long localMillis = settings.getLocalRetentionMillis();
    if (settings.hasLocalRetentionMillis()
        && (localMillis < 1 || localMillis > MAX_RETENTION_MILLIS)) {
      return Optional.of(
          "local retention of %d ms is not between 1 ms and %d ms"
              .formatted(localMillis, MAX_RETENTION_MILLIS));
    }
    if (settings.getRetentionBytes() < 0) {
      return Optional.of(
          "retention of %d bytes is negative".formatted(settings.getRetentionBytes()));
    }
    int partitionCount = TopicDefaults.getKafkaPartitionCount(settings);
    if (partitionCount < 1 || partitionCount > Limits.MAX_KAFKA_PARTITION_COUNT) {
      return Optional.of(
          "Kafka partition count of %d is not between 1 and %d"
              .formatted(partitionCount, Limits.MAX_KAFKA_PARTITION_COUNT));
    }
    if (!TopicDefaults.isCompressed(settings)
        && settings.getCompression() != TopicSettings.Compression.NONE) {
      return Optional.of(
          "compression %d is neither ZSTD nor NONE".formatted(settings.getCompressionValue()));
    }
    double splitRate = settings.getSplitRecordsPerSecond();
    if (settings.hasSplitRecordsPerSecond() && !(Double.isFinite(splitRate) && splitRate > 0)) {
      return Optional.of("split rate of " + splitRate + " records/s is not positive and finite");
    }
    return Optional.empty();
  }

  private static Optional<String> findLocateError(Locate locate) {
    if (locate.getPositionsCount() > MAX_LOCATE_POSITION_COUNT) {
      return Optional.of(
          "Locate has %d positions; the limit is %d"
              .formatted(locate.getPositionsCount(), MAX_LOCATE_POSITION_COUNT));
    }
    for (IntervalPosition position : locate.getPositionsList()) {
      Interval interval = position.getInterval();
      if (Long.compareUnsigned(interval.getFirst(), interval.getLast()) > 0) {
        return Optional.of(
            "interval first %016x is above last %016x"
                .formatted(interval.getFirst(), interval.getLast()));
      }
      if (position.getPosition() < Location.EARLIEST_POSITION) {
        return Optional.of("position %d is below -1".formatted(position.getPosition()));
      }
    }
    return Optional.empty();
  }

  private static Optional<String> findForceError(ControlRequest request) {
    ForceOperations operations = request.getForceOperations();
    ForceOperations.Kind kind = operations.getKind();
    List<Integer> targetIds = operations.getTargetBrokerIdsList();
    if (request.getIdempotencyKey() == 0) {
      return Optional.of("ForceOperations needs an idempotency_key other than 0");
    }
    if (kind == ForceOperations.Kind.KIND_UNSPECIFIED
        || kind == ForceOperations.Kind.UNRECOGNIZED) {
      return Optional.of("operation kind %d is unknown".formatted(operations.getKindValue()));
    }
    if (operations.getCount() < 1) {
      return Optional.of("count %d is not positive".formatted(operations.getCount()));
    }
    if (kind != ForceOperations.Kind.HANDOFF && (operations.hasKeyHash() || !targetIds.isEmpty())) {
      return Optional.of("key_hash and target_broker_ids apply only to HANDOFF, not to " + kind);
    }
    if (operations.hasKeyHash() && operations.getCount() != 1) {
      return Optional.of(
          "count is %d, but key_hash selects 1 range".formatted(operations.getCount()));
    }
    if (targetIds.size() > PlacementView.MAX_REPLICATION_FACTOR
        || targetIds.stream().distinct().count() < targetIds.size()) {
      return Optional.of(
          "target_broker_ids must be at most %d distinct brokers"
              .formatted(PlacementView.MAX_REPLICATION_FACTOR));
    }
    return Optional.empty();
  }
}
