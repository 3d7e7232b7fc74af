package io.rangelog.gateway.json;

import io.rangelog.client.GroupDescription;
import io.rangelog.client.GroupDescription.FailingBatch;
import io.rangelog.client.GroupDescription.RecordId;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Defines the fields of the reports on consumer groups. */
public final class GroupReports {
  /** Exceeds the time between the commits of a slow worker with the default options. */
  private static final Duration MIN_STUCK_LAG = Duration.ofSeconds(10);

  private GroupReports() {}

  public static ObjectNode listGroups(List<GroupDescription> groups) {
    ObjectNode report = JsonNodeFactory.instance.objectNode().put("groupCount", groups.size());
    ArrayNode rows = report.putArray("groups");
    groups.forEach(group -> rows.add(summarizeGroup(group)));
    return report;
  }

  public static ObjectNode describeGroup(GroupDescription group) {
    ObjectNode report =
        summarizeGroup(group)
            .put("checkpointStore", group.usesCheckpointStore())
            .put("cursor", group.cursor().encode())
            .put("cursorExact", !group.usesCheckpointStore())
            .put("pendingSkipCount", group.pendingSkipCount())
            .put(
                "failedAttemptCount",
                group.failingBatch().map(FailingBatch::attemptCount).orElse(0));
    group.filter().formatConditions().forEach(report.putArray("filter")::add);
    ArrayNode rows = report.putArray("workers");
    for (GroupDescription.Worker worker : group.workers()) {
      rows.addObject()
          .put("name", worker.name())
          .put("generation", worker.generation())
          .put("keyPercent", Math.round(worker.keyShare() * 1000) / 10.0)
          .put("cursorAgeSeconds", worker.cursorAge().toMillis() / 1000.0);
    }
    ArrayNode failingRows = report.putArray("failingRecords");
    for (RecordId record : group.failingBatch().map(FailingBatch::records).orElse(List.of())) {
      failingRows
          .addObject()
          .put(RecordJson.APPEND_TIME, record.appendTime().toString())
          .setAll(RecordJson.describeKey(record.key()));
    }
    ArrayNode inputRows = report.putArray("furtherTopics");
    for (GroupDescription.Input input : group.furtherInputs()) {
      ObjectNode row =
          inputRows
              .addObject()
              .put("topic", input.topic())
              .put("lagSeconds", input.lag().duration().toMillis() / 1000.0)
              .put("cursor", input.cursor().encode());
      input.filter().formatConditions().forEach(row.putArray("filter")::add);
    }
    ArrayNode blockedRows = report.putArray("blockedOutputs");
    for (GroupDescription.BlockedOutput output : group.blockedOutputs()) {
      blockedRows
          .addObject()
          .put("id", output.id())
          .put("waitingCount", output.waitingCount())
          .put("error", output.error());
    }
    return report;
  }

  private static ObjectNode summarizeGroup(GroupDescription group) {
    GroupDescription.Lag lag = group.lag();
    return JsonNodeFactory.instance
        .objectNode()
        .put("topic", group.topic())
        .put("name", group.name())
        .put("state", getState(group))
        .put("workerCount", group.workers().size())
        .put("lagSeconds", lag.duration().toMillis() / 1000.0)
        .put("lagExact", lag.exact())
        .put("expiresInSeconds", lag.timeUntilExpiry().map(Duration::toSeconds).orElse(null))
        .put("stuckWorker", findStuckWorker(group).map(GroupReports::formatWorker).orElse(null));
  }

  /**
   * Returns the worker with the oldest cursor, if the group lags and another worker is far ahead.
   */
  public static Optional<GroupDescription.Worker> findStuckWorker(GroupDescription group) {
    if (group.lag().duration().compareTo(MIN_STUCK_LAG) < 0) {
      return Optional.empty();
    }
    return group.workers().stream()
        .max(Comparator.comparing(GroupDescription.Worker::cursorAge))
        .filter(
            oldest ->
                group.workers().stream()
                    .anyMatch(
                        other -> other.cursorAge().compareTo(oldest.cursorAge().dividedBy(2)) < 0));
  }

  /** Returns the worker's name or, because that is optional, its generation. */
  public static String formatWorker(GroupDescription.Worker worker) {
    return worker.name().isEmpty() ? "generation " + worker.generation() : worker.name();
  }

  private static String getState(GroupDescription group) {
    if (!group.blockedOutputs().isEmpty()) {
      return "blocked";
    }
    if (group.lag().expired()) {
      return "expired";
    }
    if (group.workers().isEmpty()) {
      return "empty";
    }
    return group.rebalancing() ? "rebalancing" : "stable";
  }
}
