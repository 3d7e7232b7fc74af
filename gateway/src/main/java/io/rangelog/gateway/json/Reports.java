package io.rangelog.gateway.json;

import io.rangelog.protocol.CompressionNames;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.TopicDefaults;
import io.rangelog.protocol.proto.BrokerDelays;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.Interval;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.Durations;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Defines the fields of the operator reports. IDs and positions are strings, because many JSON
 * readers round 64-bit integers.
 */
public final class Reports {
  private Reports() {}

  public static ObjectNode describeCluster(ClusterStatus status) {
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    report.put("clusterId", formatId(status.getClusterId()));
    report.put(
        "featureVersion",
        status.getFeatureVersion().isEmpty()
            ? FeatureVersion.OLDEST.getRelease()
            : status.getFeatureVersion());
    report.put("brokerCount", status.getBrokersCount());
    report.put(
        "aliveBrokerCount",
        status.getBrokersList().stream().filter(ClusterStatus.Broker::getAlive).count());
    report.put("electionCount", status.getElectionCount());
    if (status.getTokensWithoutIsolationCount() > 0) {
      status
          .getTokensWithoutIsolationList()
          .forEach(report.putArray("tokensWithoutIsolation")::add);
    }
    ArrayNode brokers = report.putArray("brokers");
    for (ClusterStatus.Broker broker : status.getBrokersList()) {
      ObjectNode entry = brokers.addObject();
      entry
          .put("id", broker.getEndpoint().getBrokerId())
          .put("rack", broker.getEndpoint().getRack())
          .put("machine", broker.getMachineId())
          .put("address", broker.getEndpoint().getAddress())
          .put("alive", broker.getAlive())
          .put("mode", broker.getMode().name().toLowerCase(Locale.ROOT))
          .put("release", broker.getRelease().isEmpty() ? "unknown" : broker.getRelease())
          .put("recordsPerSecond", broker.getLedRecordsPerSecond())
          .put("utilizationPercent", broker.getUtilizationPercent())
          .put("leaderWeightPercent", broker.getLeaderWeightPercent());
      broker.getReplicaSetIdsList().forEach(entry.putArray("replicaSets")::add);
    }
    ArrayNode delays = report.putArray("delays");
    for (ClusterStatus.Broker broker : status.getBrokersList()) {
      if (broker.getAlive() && broker.getDelays().getMainCause() != BrokerDelays.Cause.NONE) {
        delays
            .addObject()
            .put("broker", broker.getEndpoint().getBrokerId())
            .setAll(describeDelays(broker.getDelays()));
      }
    }
    ArrayNode shards = report.putArray("shards");
    for (ClusterStatus.Shard shard : status.getShardsList()) {
      ObjectNode row = shards.addObject().put("shard", shard.getShard());
      if (shard.hasCoordinatorBrokerId()) {
        row.put("coordinator", shard.getCoordinatorBrokerId());
      } else {
        row.putNull("coordinator");
      }
      shard.getMemberBrokerIdsList().forEach(row.putArray("members")::add);
    }
    return report;
  }

  public static ObjectNode describeDelays(BrokerDelays delays) {
    ObjectNode report =
        JsonNodeFactory.instance
            .objectNode()
            .put("mainCause", delays.getMainCause().name().toLowerCase(Locale.ROOT))
            .put("pauseMillis", delays.getPauseMillis())
            .put("cpuMillis", delays.getCpuMillis())
            .put("diskMillis", delays.getDiskMillis())
            .put("networkMillis", delays.getNetworkMillis());
    delays.getSlowPeerIdsList().forEach(report.putArray("slowPeers")::add);
    return report;
  }

  public static ObjectNode describeTopic(TopicState topic, boolean includeRanges) {
    TopicSettings settings = topic.getSettings();
    ObjectNode report =
        JsonNodeFactory.instance
            .objectNode()
            .put("name", topic.getName())
            .put("id", formatId(topic.getTopicId()))
            .put(
                "retention",
                Durations.formatDuration(Duration.ofMillis(settings.getRetentionMillis())))
            .put("retentionBytes", settings.getRetentionBytes())
            .put(
                "localRetention",
                Durations.formatDuration(
                    Duration.ofMillis(TopicDefaults.getLocalRetentionMillis(settings))))
            .put("splitRate", settings.getSplitRecordsPerSecond())
            .put("autoscale", settings.getAutoscale())
            .put("compression", CompressionNames.formatName(TopicDefaults.getCompression(settings)))
            .put("sizeBytes", topic.getSizeBytes())
            .put("archivedBytes", topic.getArchivedSizeBytes())
            .put("localBytes", topic.getSizeBytes() - topic.getReleasedSizeBytes())
            .put("rangeCount", topic.getRangeCount())
            .put("splitCount", topic.getSplitCount())
            .put("mergeCount", topic.getMergeCount())
            .put("handoffCount", topic.getHandoffCount())
            .put("recoveryCount", topic.getRecoveryCount())
            .put("pendingOperationCount", topic.getPendingOperationCount())
            .put("openStreamCount", topic.getOpenStreamCount());
    if (topic.getRatesPending()) {
      report.put("ratesPending", true);
    }
    ArrayNode losses = report.putArray("possibleLosses");
    topic.getLostRunsList().forEach(run -> losses.add(describeRun(run)));
    if (includeRanges) {
      describeRangeTables(topic).forEach((name, rows) -> rows.forEach(report.putArray(name)::add));
    }
    return report;
  }

  /** Returns the arrays that a report with ranges adds, by field name. Rows are built on demand. */
  public static Map<String, Stream<ObjectNode>> describeRangeTables(TopicState topic) {
    Map<Long, List<Integer>> replicasByStreamId = new HashMap<>();
    for (TopicState.Stream stream : topic.getStreamsList()) {
      replicasByStreamId.put(stream.getStreamId(), stream.getReplicaBrokerIdsList());
    }
    Map<String, Stream<ObjectNode>> tables = new LinkedHashMap<>();
    tables.put(
        "ranges",
        topic.getRangesList().stream()
            .map(
                range ->
                    describeRange(
                        range, replicasByStreamId.getOrDefault(range.getStreamId(), List.of()))));
    tables.put(
        "sealedRuns",
        topic.getStreamsList().stream()
            .flatMap(
                stream -> stream.getSealedRunsList().stream().map(run -> Map.entry(stream, run)))
            // An iterator would otherwise buffer the rows of a whole stream.
            .toList()
            .stream()
            .map(entry -> describeSealedRun(entry.getKey(), entry.getValue())));
    return tables;
  }

  private static ObjectNode describeRange(TopicState.Range range, List<Integer> replicaIds) {
    ObjectNode row =
        JsonNodeFactory.instance
            .objectNode()
            .put("interval", formatInterval(range.getInterval()))
            .put("recordsPerSecond", Math.round(range.getRecordsPerSecond()))
            .put("segmentStart", formatPosition(range.getSegmentStartPosition()))
            .put("stream", formatId(range.getStreamId()));
    replicaIds.forEach(row.putArray("replicas")::add);
    range.getParentsList().stream()
        .map(Reports::formatInterval)
        .forEach(row.putArray("parents")::add);
    return row;
  }

  private static ObjectNode describeSealedRun(TopicState.Stream stream, TopicState.Run run) {
    ObjectNode row =
        describeRun(run)
            .put("stream", formatId(stream.getStreamId()))
            .put("streamClosed", stream.getClosed());
    stream.getReplicaBrokerIdsList().forEach(row.putArray("replicas")::add);
    return row;
  }

  private static ObjectNode describeRun(TopicState.Run run) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("interval", formatInterval(run.getInterval()))
        .put(
            "start",
            formatPosition(
                run.hasLossStartPosition() ? run.getLossStartPosition() : run.getStartPosition()))
        .put("end", formatPosition(run.getEndPosition()));
  }

  private static String formatId(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  static String formatInterval(Interval interval) {
    return HashInterval.fromProto(interval).toString();
  }

  static String formatPosition(long position) {
    return Instant.ofEpochSecond(0, position).toString();
  }
}
