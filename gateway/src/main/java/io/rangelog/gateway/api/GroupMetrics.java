package io.rangelog.gateway.api;

import io.rangelog.client.GroupDescription;
import io.rangelog.client.group.VisibleGroups;
import io.rangelog.gateway.json.GroupReports;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The state of consumer groups in the Prometheus text format. */
final class GroupMetrics {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private static final String STUCK_WORKER_NAME = "rangelog_group_stuck_worker";

  private static final String TOPICS_NAME = "rangelog_group_listed_topics";

  private record Gauge(String name, String help, ToDoubleFunction<GroupDescription> getValue) {}

  private static final List<Gauge> GAUGES =
      List.of(
          new Gauge(
              "rangelog_group_lag_seconds",
              "The age of the oldest uncommitted record.",
              group -> group.lag().duration().toMillis() / 1000.0),
          new Gauge(
              "rangelog_group_workers",
              "The workers of the group.",
              group -> group.workers().size()),
          new Gauge(
              "rangelog_group_expired",
              "1 if retention may have deleted an uncommitted record.",
              group -> group.lag().expired() ? 1 : 0));

  private GroupMetrics() {}

  /** No valid name of a topic or group has a character that a label would have to escape. */
  static String formatMetrics(VisibleGroups visible) {
    List<GroupDescription> groups = visible.groups();
    StringBuilder text =
        new StringBuilder(formatHeader(TOPICS_NAME, "The topics whose groups the token may list."))
            .append(TOPICS_NAME + " " + visible.topicCount() + "\n");
    for (Gauge gauge : GAUGES) {
      text.append(formatHeader(gauge.name(), gauge.help()));
      for (GroupDescription group : groups) {
        text.append(
            "%s{topic=\"%s\",group=\"%s\"} %s\n"
                .formatted(
                    gauge.name(),
                    group.topic(),
                    group.name(),
                    gauge.getValue().applyAsDouble(group)));
      }
    }
    text.append(formatHeader(STUCK_WORKER_NAME, "1 for a worker that is far behind its group."));
    for (GroupDescription group : groups) {
      GroupReports.findStuckWorker(group)
          .map(worker -> escapeLabel(GroupReports.formatWorker(worker)))
          .ifPresent(
              name ->
                  text.append(
                      "%s{topic=\"%s\",group=\"%s\",worker=\"%s\"} 1\n"
                          .formatted(STUCK_WORKER_NAME, group.topic(), group.name(), name)));
    }
    return text.toString();
  }

  private static String formatHeader(String name, String help) {
    return "# HELP %1$s %2$s\n# TYPE %1$s gauge\n".formatted(name, help);
  }

  private static String escapeLabel(String value) {
    return value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
  }
}
