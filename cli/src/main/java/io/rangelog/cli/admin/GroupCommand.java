package io.rangelog.cli.admin;

import io.rangelog.cli.common.ClientOptions;
import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.Cursor;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.gateway.json.GroupReports;
import io.rangelog.gateway.json.StartPositions;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rangelog group}. */
@Command(name = "group", description = "Inspects, resets and deletes consumer groups.")
public final class GroupCommand {
  private final StandardStreams streams;

  public GroupCommand(StandardStreams streams) {
    this.streams = streams;
  }

  @Command(name = "list", description = "Prints the groups of one topic or of all, with their lag.")
  void listGroups(
      @Parameters(paramLabel = "TOPIC", arity = "0..1") @Nullable String topic,
      @Mixin ReportOptions report,
      @Mixin ClientOptions options)
      throws IOException {
    try (RangelogClient client = options.connectClient()) {
      List<GroupDescription> groups =
          topic == null
              ? client.getGroupAdmin().listAllGroups()
              : client.getGroupAdmin().listGroups(topic);
      report.printReport(GroupReports.listGroups(groups), streams);
    }
  }

  @Command(name = "describe", description = "Prints a group's lag, cursor and workers.")
  void describeGroup(
      @Mixin GroupName name, @Mixin ReportOptions report, @Mixin ClientOptions options)
      throws IOException {
    try (RangelogClient client = options.connectClient()) {
      GroupDescription group = client.getGroupAdmin().describeGroup(name.topic, name.group);
      report.printReport(GroupReports.describeGroup(group), streams);
    }
  }

  @Command(
      name = "reset",
      description = "Moves the cursor of a group without workers, and describes the result.")
  void resetGroup(
      @Mixin GroupName name,
      @Option(
              names = "--to",
              paramLabel = "earliest|latest|ISO-TIME",
              description = "The new start.")
          @Nullable String target,
      @Option(names = "--to-cursor", paramLabel = "CURSOR", description = "A cursor of all keys.")
          @Nullable String cursor,
      @Mixin ReportOptions report,
      @Mixin ClientOptions options)
      throws IOException {
    StartPosition start = parseTarget(target, cursor);
    try (RangelogClient client = options.connectClient()) {
      client.getGroupAdmin().resetGroup(name.topic, name.group, start);
      GroupDescription group = client.getGroupAdmin().describeGroup(name.topic, name.group);
      report.printReport(GroupReports.describeGroup(group), streams);
    }
  }

  @Command(
      name = "delete",
      description = "Deletes a group without workers, and prints its last description.")
  void deleteGroup(@Mixin GroupName name, @Mixin ReportOptions report, @Mixin ClientOptions options)
      throws IOException {
    try (RangelogClient client = options.connectClient()) {
      GroupDescription group = client.getGroupAdmin().describeGroup(name.topic, name.group);
      client.getGroupAdmin().deleteGroup(name.topic, name.group);
      streams.error().printf("Deleted group %s of topic %s.%n", name.group, name.topic);
      report.printReport(GroupReports.describeGroup(group), streams);
    }
  }

  private static StartPosition parseTarget(@Nullable String target, @Nullable String cursor) {
    if (target != null && cursor == null) {
      return StartPositions.parseStartPosition("--to", target);
    }
    if (target == null && cursor != null) {
      return StartPosition.after(Cursor.parse(cursor));
    }
    throw new IllegalArgumentException("pass either --to or --to-cursor");
  }

  static final class GroupName {
    @Parameters(index = "0", paramLabel = "TOPIC")
    private String topic = "";

    @Parameters(index = "1", paramLabel = "GROUP")
    private String group = "";
  }
}
