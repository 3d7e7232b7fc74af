package io.rangelog.cli.admin;

import io.rangelog.cli.common.StandardStreams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Prints a report as JSON, or the same fields as aligned text with one table per array of objects.
 */
public final class ReportOptions {
  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  void printList(List<String> items, StandardStreams streams) throws IOException {
    for (String line : json ? List.of(JsonMapper.shared().writeValueAsString(items)) : items) {
      streams.printLine(line);
    }
  }

  public void printReport(ObjectNode report, StandardStreams streams) throws IOException {
    streams.printLine(json ? report.toPrettyString() : formatText(report));
  }

  private static String formatText(ObjectNode report) {
    List<List<String>> scalarRows = new ArrayList<>();
    StringBuilder tables = new StringBuilder();
    for (Map.Entry<String, JsonNode> field : report.properties()) {
      JsonNode value = field.getValue();
      if (!value.isArray() || (!value.isEmpty() && !value.get(0).isObject())) {
        scalarRows.add(List.of(field.getKey(), formatCell(value)));
      } else if (!value.isEmpty()) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.copyOf(value.get(0).propertyNames()));
        value.forEach(row -> rows.add(row.valueStream().map(ReportOptions::formatCell).toList()));
        tables.append("\n\n").append(field.getKey()).append(":\n").append(formatTable(rows));
      }
    }
    return formatTable(scalarRows) + tables;
  }

  private static String formatCell(JsonNode value) {
    if (value.isNull() || (value.isArray() && value.isEmpty())) {
      return "-";
    }
    return value.isArray()
        ? value.valueStream().map(JsonNode::asString).collect(Collectors.joining(","))
        : value.asString();
  }

  private static String formatTable(List<List<String>> rows) {
    StringBuilder rowFormat = new StringBuilder();
    for (int column = 0; column < rows.getFirst().size(); column++) {
      int width = 1;
      for (List<String> row : rows) {
        width = Math.max(width, row.get(column).length());
      }
      rowFormat.append("%-").append(width).append("s  ");
    }
    return rows.stream()
        .map(row -> rowFormat.toString().formatted(row.toArray()).stripTrailing())
        .collect(Collectors.joining("\n"));
  }
}
