package io.rangelog.gateway.json;

import io.rangelog.client.GroupDescription;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Defines the fields of the reports on consumer groups. */
public final class GroupReports {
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
            .put("cursor", group.cursor().encode());
    ArrayNode rows = report.putArray("workers");
    for (GroupDescription.Worker worker : group.workers()) {
      rows.addObject()
          .put("name", worker.name())
          .put("generation", worker.generation())
          .put("keyPercent", Math.round(worker.keyShare() * 1000) / 10.0)
          .put("cursorAgeSeconds", worker.cursorAge().toMillis() / 1000.0);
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
        .put("expiresInSeconds", lag.timeUntilExpiry().map(Duration::toSeconds).orElse(null));
  }

  private static String getState(GroupDescription group) {
    if (group.lag().expired()) {
      return "expired";
    }
    if (group.workers().isEmpty()) {
      return "empty";
    }
    return group.rebalancing() ? "rebalancing" : "stable";
  }
}
