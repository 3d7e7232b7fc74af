package io.rangelog.cli.admin;

import io.rangelog.cli.common.ClientOptions;
import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.client.Futures;
import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SkippedRecords;
import io.rangelog.client.StartPosition;
import io.rangelog.gateway.json.GroupReports;
import io.rangelog.gateway.json.RecordJson;
import io.rangelog.gateway.json.RecordWriter;
import io.rangelog.gateway.json.Selections;
import io.rangelog.gateway.json.StartPositions;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JsonGenerator;

/** {@code rangelog group}. */
@Command(name = "group", description = "Inspects and changes consumer groups.")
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
      name = "skip",
      description =
          "Moves a running group past one record or one key's backlog, and prints those records as JSON Lines.")
  void skipRecords(
      @Mixin GroupName name, @Mixin SkipOptions selection, @Mixin ClientOptions options)
      throws IOException {
    byte[] key = selection.parseKey();
    Instant appendTime = selection.parseAppendTime();
    try (RangelogClient client = options.connectClient()) {
      GroupAdmin admin = client.getGroupAdmin();
      String topic = Objects.requireNonNullElse(selection.inputTopic, name.topic);
      GroupDescription group = admin.describeGroup(name.topic, name.group);
      ConsumerOptions readOptions =
          ConsumerOptions.createDefault()
              .withKey(key)
              .withFilter(
                  group.furtherInputs().stream()
                      .filter(input -> input.topic().equals(topic))
                      .map(GroupDescription.Input::filter)
                      .findFirst()
                      .orElse(group.filter()));
      SkippedRecords skipped =
          Futures.awaitResult(
              appendTime == null
                  ? admin.skipBacklogAsync(name.topic, name.group, topic, key)
                  : admin.skipRecordAsync(name.topic, name.group, topic, key, appendTime));
      streams
          .error()
          .printf(
              "Records skipped in group %s of topic %s: %d%n",
              name.group, name.topic, skipped.recordCount());
      if (skipped.mayIncludeCommitted()) {
        streams
            .error()
            .println(
                "The cluster cannot know the latest commits of the group's checkpoint store, so the"
                    + " first of these records may be committed. Compare them with its output before you process them.");
      }
      printRecords(client, topic, skipped.start(), readOptions.withEnd(skipped.end()));
    }
  }

  @Command(
      name = "discard",
      description =
          "Gives up a committed output that cannot be stored, so that its group continues.")
  void discardOutputs(
      @Mixin GroupName name,
      @Option(
              names = "--output",
              paramLabel = "ID",
              required = true,
              description = "From blockedOutputs of 'group describe'.")
          String outputId,
      @Option(names = "--all", description = "Also give up all outputs that wait behind it.")
          boolean includesLaterOutputs,
      @Mixin ClientOptions options)
      throws IOException {
    try (RangelogClient client = options.connectClient()) {
      client.getGroupAdmin().discardOutputs(name.topic, name.group, outputId, includesLaterOutputs);
      streams
          .error()
          .printf(
              "Discarded output %s%s of group %s of topic %s.%n",
              outputId, includesLaterOutputs ? " and those behind it" : "", name.group, name.topic);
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

  private void printRecords(
      RangelogClient client, String topic, Cursor start, ConsumerOptions options) {
    try (Consumer consumer = client.createConsumer(topic, StartPosition.after(start), options)) {
      printRecords(consumer);
    } catch (DataLostException e) {
      streams.error().println(e.getMessage());
      printRecords(client, topic, e.getResumeCursor(), options);
    }
  }

  private void printRecords(Consumer consumer) {
    try (JsonGenerator generator = RecordJson.createGenerator(streams.output())) {
      RecordWriter writer = new RecordWriter(generator, /* includeAppendTime= */ true);
      while (!consumer.isAtEnd()) {
        for (ConsumerRecord record : consumer.poll(Duration.ofSeconds(1))) {
          writer.writeRecord(record);
          generator.writeRaw('\n');
        }
      }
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

  static final class SkipOptions {
    @Option(names = "--key", paramLabel = "KEY", description = "The key of the records.")
    private @Nullable String key;

    @Option(
        names = "--key-base64",
        paramLabel = "BASE64",
        description = "The same for a binary key.")
    private @Nullable String keyBase64;

    @Option(
        names = "--at",
        paramLabel = "ISO-TIME",
        description = "Skip the record with this exact appendTime, as 'group describe' prints it.")
    private @Nullable String appendTime;

    @Option(names = "--backlog", description = "Skip all uncommitted records that the key has now.")
    private boolean backlog;

    @Option(
        names = "--input",
        paramLabel = "TOPIC",
        description = "The topic of the records, in a group over several (default: the first).")
    private @Nullable String inputTopic;

    byte[] parseKey() {
      byte[] parsed = Selections.parseKey("--key", key, "--key-base64", keyBase64);
      if (parsed == null) {
        throw new IllegalArgumentException("pass either --key or --key-base64");
      }
      return parsed;
    }

    /** Returns null for the whole backlog. */
    @Nullable Instant parseAppendTime() {
      if ((appendTime != null) == backlog) {
        throw new IllegalArgumentException("pass either --at or --backlog");
      }
      return Selections.parseTime("--at", appendTime);
    }
  }

  static final class GroupName {
    @Parameters(index = "0", paramLabel = "TOPIC")
    private String topic = "";

    @Parameters(index = "1", paramLabel = "GROUP")
    private String group = "";
  }
}
