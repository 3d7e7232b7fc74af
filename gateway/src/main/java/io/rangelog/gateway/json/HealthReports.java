package io.rangelog.gateway.json;

import io.rangelog.protocol.Findings;
import io.rangelog.protocol.Placements;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.protocol.proto.Interval;
import io.rangelog.protocol.proto.Placement;
import java.util.List;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Defines the fields of a health report. */
public final class HealthReports {
  private static final double HASH_COUNT = 0x1p64;

  private HealthReports() {}

  /**
   * Returns {@code health}, and the findings as {@code unavailable}, {@code underReplicated},
   * {@code lowResources} and {@code degraded}.
   */
  public static ObjectNode describeHealth(Health health) {
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    report.put("health", summarizeHealth(health));
    if (Findings.isLossUnacknowledged(health)) {
      report.put(
          "unacknowledgedLoss",
          "retention is paused, or some groups or producers are refused, until 'rangelog cluster acknowledge-loss'");
    }
    if (health.getFindingsList().stream().noneMatch(HealthReports::isShardUnavailable)) {
      findRestorePointAgeSeconds(health)
          .ifPresent(age -> report.put("restorePointAgeSeconds", age));
    }
    addRepairProgress(health, report);
    ArrayNode unavailable = report.putArray("unavailable");
    ArrayNode underReplicated = report.putArray("underReplicated");
    ArrayNode lowResources = report.putArray("lowResources");
    List<DiskWait> waits =
        health.getFindingsList().stream().map(Finding::getWait).distinct().toList();
    for (Finding finding : health.getFindingsList()) {
      ArrayNode available = isResourceLow(finding) ? lowResources : underReplicated;
      (Findings.isUnavailable(finding) ? unavailable : available)
          .add(describeFinding(finding, waits));
    }
    ArrayNode degraded = report.putArray("degraded");
    health.getAdvisoriesList().forEach(advisory -> degraded.add(describeFinding(advisory, waits)));
    addPlacement(report, health.getPlacement());
    return report;
  }

  private static void addPlacement(ObjectNode report, Placement placement) {
    ArrayNode warnings = report.putArray("loadWarnings");
    Placements.listWarnings(placement).forEach(text -> warnings.addObject().put("warning", text));
    ArrayNode moves = report.putArray("recentMoves");
    for (Placement.Move move : placement.getMovesList()) {
      moves
          .addObject()
          .put("ageSeconds", move.getAgeMillis() / 1000)
          .put("move", Placements.describeMove(move));
    }
  }

  /** Returns the highest age of the shards that have answered, if the cluster has an archive. */
  public static OptionalDouble findRestorePointAgeSeconds(Health health) {
    return health.getShardsList().stream()
        .filter(Health.Shard::hasRestorePointAgeMillis)
        .mapToDouble(shard -> shard.getRestorePointAgeMillis() / 1e3)
        .max();
  }

  /** Returns what {@code kind} is about, such as keys, history or metadata. */
  public static String getSubject(Finding.Kind kind) {
    return switch (kind) {
      case KEYS_UNAVAILABLE, KEYS_UNDER_REPLICATED -> "keys";
      case HISTORY_UNAVAILABLE, HISTORY_UNDER_REPLICATED -> "history";
      case METADATA_UNAVAILABLE, METADATA_UNDER_REPLICATED -> "metadata";
      case DISK_FULL, DISK_LOW -> "disk";
      case DELETION_PENDING -> "deletion";
      case ARCHIVE_FAILING -> "archive";
      case BROKER_IMPAIRED -> "broker";
      case RACK_DOWN -> "rack";
      case COMMITS_SLOW -> "commits";
      case LINK_SATURATED -> "link";
      case DELIVERY_SATURATED -> "delivery";
      case FILE_REFUSED -> "files";
      case OUTBOX_BLOCKED -> "outbox";
      case DESCRIPTORS_LOW -> "descriptors";
      case PRODUCER_IDS_EXHAUSTED -> "producers";
      case KIND_UNSPECIFIED, UNRECOGNIZED -> "unknown";
    };
  }

  /** The shards share the brokers' bandwidth, so the sum of their rates lasts until the end. */
  private static void addRepairProgress(Health health, ObjectNode report) {
    List<Health.Shard> shards = health.getShardsList();
    long remainingBytes = shards.stream().mapToLong(Health.Shard::getRepairRemainingBytes).sum();
    long bytesPerSecond = shards.stream().mapToLong(Health.Shard::getRepairBytesPerSecond).sum();
    if (remainingBytes > 0) {
      report
          .put("repairRemainingBytes", remainingBytes)
          .put("repairBytesPerSecond", bytesPerSecond);
    }
    if (remainingBytes > 0 && bytesPerSecond > 0) {
      report.put("repairRemainingSeconds", Math.ceilDiv(remainingBytes, bytesPerSecond));
    }
  }

  /** Such a shard writes no restore points, and their age is unknown. The registry is shard -1. */
  private static boolean isShardUnavailable(Finding finding) {
    return finding.getKind() == Finding.Kind.METADATA_UNAVAILABLE && finding.getShard() >= 0;
  }

  private static boolean isResourceLow(Finding finding) {
    return finding.getKind() == Finding.Kind.DISK_LOW
        || finding.getKind() == Finding.Kind.DESCRIPTORS_LOW
        || finding.getKind() == Finding.Kind.PRODUCER_IDS_EXHAUSTED;
  }

  private static String summarizeHealth(Health health) {
    List<Finding> findings = health.getFindingsList();
    if (findings.isEmpty()) {
      return health.getAdvisoriesCount() == 0 ? "ok" : "degraded";
    }
    if (findings.stream().anyMatch(Findings::isUnavailable)) {
      return "unavailable";
    }
    if (findings.stream().anyMatch(finding -> !isResourceLow(finding))) {
      return "under-replicated";
    }
    List<Finding.Kind> kinds = findings.stream().map(Finding::getKind).toList();
    if (kinds.contains(Finding.Kind.DISK_LOW)) {
      return "low-disk-space";
    }
    return kinds.contains(Finding.Kind.DESCRIPTORS_LOW) ? "low-descriptors" : "too-many-producers";
  }

  /** Returns the share of the hash space that the finding covers, from 0 to 1. */
  private static double computeKeyShare(Finding finding) {
    double hashCount = 0;
    for (Interval interval : finding.getIntervalsList()) {
      long width = interval.getLast() - interval.getFirst();
      hashCount += (width < 0 ? width + HASH_COUNT : width) + 1;
    }
    return hashCount / HASH_COUNT;
  }

  private static ObjectNode describeFinding(Finding finding, List<DiskWait> allWaits) {
    ObjectNode row =
        JsonNodeFactory.instance
            .objectNode()
            .put("subject", getSubject(finding.getKind()))
            .put("shard", finding.getShard())
            .put("topic", finding.getTopicName().isEmpty() ? null : finding.getTopicName())
            .put("streamCount", finding.getStreamCount())
            .put("keyPercent", Math.ceil(computeKeyShare(finding) * 1e4) / 100);
    finding.getMissingBrokerIdsList().forEach(row.putArray("missingBrokers")::add);
    finding.getWait().getBrokerIdsList().forEach(row.putArray("awaitedBrokers")::add);
    Findings.listCommands(finding.getWait(), allWaits).forEach(row.putArray("commandsIfLost")::add);
    row.put("start", formatBound(finding.getStartPosition()))
        .put("end", formatBound(finding.getEndPosition()))
        .put("error", finding.getError().isEmpty() ? null : finding.getError());
    finding.getIntervalsList().stream()
        .map(Reports::formatInterval)
        .forEach(row.putArray("intervals")::add);
    return row;
  }

  private static @Nullable String formatBound(long position) {
    return position == 0 ? null : Reports.formatPosition(position);
  }
}
