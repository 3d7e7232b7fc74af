package io.rangelog.bench.kafka.compare;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** One row per run, grouped by system, in columns as narrow as their contents. */
final class ResultTable {
  private static final List<String> HEADER =
      List.of(
          "system",
          "p50_ms",
          "p99_ms",
          "max_ms",
          "records/s",
          "deliv/s",
          "fanout",
          "cpu_s",
          "deliv/cpu_s",
          "violations");
  private static final String RATE_SEARCH_FIELD = "maxRecordsPerSecondWithinP99Limit";

  private final List<String> header = new ArrayList<>(HEADER);
  private final Map<SystemUnderTest, List<List<String>>> rowsBySystem =
      new EnumMap<>(SystemUnderTest.class);

  void addReport(SystemUnderTest system, JsonNode report) {
    JsonNode latency = report.path("latency").path("deliver");
    double cpuSeconds = report.path("brokerCpuSeconds").asDouble();
    List<String> row = addRow(system);
    for (String field : List.of("p50Millis", "p99Millis", "maxMillis")) {
      row.add(
          latency.path("count").asLong() == 0
              ? "-"
              : formatDecimal(latency.path(field).asDouble()));
    }
    row.add(report.path("recordsPerSecond").asString());
    row.add(report.path("deliveriesPerSecond").asString());
    row.add(formatDecimal(report.path("conditions").path("fanOut").asDouble()));
    row.add(formatDecimal(cpuSeconds));
    row.add(
        cpuSeconds == 0
            ? "-"
            : Long.toString(Math.round(countLoadDeliveries(report) / cpuSeconds)));
    row.add(report.path("violationCount").asString());
    if (report.hasNonNull(RATE_SEARCH_FIELD)) {
      row.add(report.path(RATE_SEARCH_FIELD).asString());
      if (header.size() < row.size()) {
        header.add("max_rate");
      }
    }
  }

  /** Adds a run that ended without a report. */
  void addFailure(SystemUnderTest system) {
    addRow(system).add("FAILED");
  }

  String formatTable() {
    List<List<String>> rows = new ArrayList<>(List.of(header));
    rowsBySystem.values().forEach(rows::addAll);
    int[] widths =
        IntStream.range(0, header.size())
            .map(
                column ->
                    rows.stream()
                        .mapToInt(row -> column < row.size() ? row.get(column).length() : 0)
                        .max()
                        .orElseThrow())
            .toArray();
    StringBuilder text = new StringBuilder();
    for (List<String> row : rows) {
      text.append(row.getFirst()).repeat(' ', widths[0] - row.getFirst().length());
      for (int column = 1; column < row.size(); column++) {
        text.repeat(' ', 1 + widths[column] - row.get(column).length()).append(row.get(column));
      }
      text.append('\n');
    }
    return text.toString();
  }

  private List<String> addRow(SystemUnderTest system) {
    List<String> row = new ArrayList<>(List.of(system.toString()));
    rowsBySystem.computeIfAbsent(system, _ -> new ArrayList<>()).add(row);
    return row;
  }

  /** Leaves out the drain, as the CPU time does, so that a backlog is not delivered for free. */
  private static double countLoadDeliveries(JsonNode report) {
    double deliveryCount = 0;
    double startSeconds = 0;
    for (JsonNode window : report.path("windows")) {
      double endSeconds = window.path("endSeconds").asDouble();
      if (window.path("phase").asString().equals("MEASURED")) {
        deliveryCount += window.path("deliveriesPerSecond").asLong() * (endSeconds - startSeconds);
      }
      startSeconds = endSeconds;
    }
    return deliveryCount;
  }

  private static String formatDecimal(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }
}
