package io.rangelog.cli.admin;

import io.rangelog.cli.common.ClientOptions;
import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.Admin;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.gateway.json.HotKeyReport;
import io.rangelog.gateway.json.Reports;
import io.rangelog.protocol.CompressionNames;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.protocol.proto.UploadList;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** {@code rangelog topic}. */
@Command(name = "topic", description = "Creates, inspects and changes topics.")
public final class TopicCommand {
  private final StandardStreams streams;

  public TopicCommand(StandardStreams streams) {
    this.streams = streams;
  }

  @Command(name = "create", description = "Creates a topic.")
  void createTopic(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--ranges",
              paramLabel = "N",
              description = "Initial range count. Automatic merges never go below it.")
          @Nullable Integer rangeCount,
      @Mixin SettingsOptions settings,
      @Mixin ClientOptions client) {
    int requestedCount = rangeCount == null ? 0 : requirePositive("--ranges", rangeCount);
    changeTopic(
        client, "Created", admin -> admin.createTopic(name, requestedCount, settings.toSettings()));
  }

  @Command(name = "list", description = "Prints the topic names.")
  void listTopics(
      @Option(names = "--sizes", description = "Add each topic's bytes and retention.")
          boolean includeSizes,
      @Mixin ReportOptions report,
      @Mixin ClientOptions client)
      throws IOException {
    if (includeSizes) {
      report.printReport(callAdmin(client, TopicCommand::describeSizes), streams);
    } else {
      report.printList(callAdmin(client, Admin::listTopics), streams);
    }
  }

  @Command(name = "describe", description = "Prints a topic's settings and counters.")
  void describeTopic(
      @Parameters(paramLabel = "NAME") String name,
      @Option(names = "--ranges", description = "Add ranges, segments, replicas and lineage.")
          boolean includeRanges,
      @Mixin ReportOptions report,
      @Mixin ClientOptions client)
      throws IOException {
    TopicState topic = callAdmin(client, admin -> admin.describeTopic(name, includeRanges));
    report.printReport(Reports.describeTopic(topic, includeRanges), streams);
  }

  @Command(
      name = "hot-keys",
      description =
          "Reads new records for 2 s, and prints the most frequent keys with their leaders.")
  void findHotKeys(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ReportOptions report,
      @Mixin ClientOptions clientOptions)
      throws IOException {
    try (RangelogClient client = clientOptions.connectClient()) {
      report.printReport(HotKeyReport.createReport(client, name), streams);
    }
  }

  @Command(
      name = "uploads",
      description = "Prints the uploads in the archive that hold a topic's records, as CSV.")
  void listUploads(@Parameters(paramLabel = "NAME") String name, @Mixin ClientOptions client)
      throws IOException {
    List<UploadList.Upload> uploads = callAdmin(client, admin -> admin.listUploads(name));
    streams.printLine("upload,end_time_nanos");
    for (UploadList.Upload upload : uploads) {
      streams.printLine(upload.getName() + "," + upload.getEndPosition());
    }
  }

  @Command(name = "alter", description = "Changes the given settings of a topic.")
  void alterTopic(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin SettingsOptions settings,
      @Mixin ClientOptions client) {
    if (settings.toSettings().equals(TopicSettings.getDefaultInstance())) {
      throw new IllegalArgumentException(
          "pass --retention, --retention-bytes, --local-retention, --compression, --split-rate or --[no-]autoscale");
    }
    changeTopic(client, "Altered", admin -> admin.alterTopic(name, settings.toSettings()));
  }

  @Command(name = "delete", description = "Deletes a topic and its records.")
  void deleteTopic(@Parameters(paramLabel = "NAME") String name, @Mixin ClientOptions client) {
    changeTopic(client, "Deleted", admin -> admin.deleteTopic(name));
  }

  @Command(name = "split", description = "Forces splits, and returns when they are done.")
  void splitRanges(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin CountOption count,
      @Mixin ClientOptions client) {
    ForceOperations operations = count.createOperations(ForceOperations.Kind.SPLIT).build();
    changeTopic(client, "Split", admin -> admin.forceOperations(name, operations));
  }

  @Command(name = "merge", description = "Forces merges, and returns when they are done.")
  void mergeRanges(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin CountOption count,
      @Mixin ClientOptions client) {
    ForceOperations operations = count.createOperations(ForceOperations.Kind.MERGE).build();
    changeTopic(client, "Merged", admin -> admin.forceOperations(name, operations));
  }

  @Command(
      name = "handoff",
      description = "Moves ranges to other brokers, and returns when they are moved.")
  void handOffRanges(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin CountOption count,
      @Option(names = "--key", paramLabel = "KEY", description = "Move the range of this key.")
          @Nullable String key,
      @Option(
              names = "--to",
              paramLabel = "BROKER_ID",
              split = ",",
              description = "The new replicas, leader first (default: chosen by load).")
          @Nullable List<Integer> targetBrokerIds,
      @Mixin ClientOptions client) {
    ForceOperations.Builder operations = count.createOperations(ForceOperations.Kind.HANDOFF);
    if (key != null) {
      operations.setKeyHash(Hashes.hashKey(key.getBytes(StandardCharsets.UTF_8)));
    }
    if (targetBrokerIds != null) {
      operations.addAllTargetBrokerIds(targetBrokerIds);
    }
    changeTopic(
        client, "Moved ranges of", admin -> admin.forceOperations(name, operations.build()));
  }

  private void changeTopic(ClientOptions client, String verb, Function<Admin, TopicState> change) {
    TopicState topic = callAdmin(client, change);
    streams
        .error()
        .printf(
            "%s topic %s. Total ranges in the topic: %d%n",
            verb, topic.getName(), topic.getRangeCount());
  }

  private static ObjectNode describeSizes(Admin admin) {
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    ArrayNode rows = report.putArray("topics");
    for (String name : admin.listTopics()) {
      try {
        TopicState topic = admin.describeTopic(name, /* includeRanges= */ false);
        rows.add(
            Reports.describeTopic(topic, /* includeRanges= */ false)
                .retain("name", "retention", "retentionBytes", "sizeBytes"));
      } catch (RangelogException e) {
        // A topic may have been deleted since it was listed.
        if (e.getCode() != ErrorCode.TOPIC_NOT_FOUND) {
          throw e;
        }
      }
    }
    return report.put("topicCount", rows.size());
  }

  private static <T> T callAdmin(ClientOptions options, Function<Admin, T> call) {
    try (RangelogClient client = options.connectClient()) {
      return call.apply(client.getAdmin());
    }
  }

  private static int requirePositive(String optionName, int value) {
    if (value < 1) {
      throw new IllegalArgumentException(optionName + " must be at least 1, but is " + value);
    }
    return value;
  }

  static final class CountOption {
    @Option(names = "--count", paramLabel = "N", description = "Operation count (default: 1).")
    private int count = 1;

    ForceOperations.Builder createOperations(ForceOperations.Kind kind) {
      return ForceOperations.newBuilder().setKind(kind).setCount(requirePositive("--count", count));
    }
  }

  static final class SettingsOptions {
    @Option(
        names = "--retention",
        paramLabel = "DURATION",
        description = "How long records are kept (initially 7d).")
    private @Nullable Duration retention;

    @Option(
        names = "--retention-bytes",
        paramLabel = "SIZE",
        description =
            "Delete the oldest records beyond SIZE, such as 500MiB or 2TB (initially 0, no limit).")
    private @Nullable String retentionSize;

    @Option(
        names = "--local-retention",
        paramLabel = "DURATION",
        description = "How long archived records also stay on the brokers (initially 24h).")
    private @Nullable Duration localRetention;

    @Option(
        names = "--split-rate",
        paramLabel = "RECORDS_PER_S",
        description = "The rate above which a range splits.")
    private @Nullable Double splitRate;

    @Option(
        names = "--autoscale",
        negatable = true,
        description = "Whether ranges split, merge and move by load (initially on).")
    private @Nullable Boolean autoscale;

    @Option(
        names = "--kafka-partitions",
        paramLabel = "N",
        description = "The partition count that Kafka producers see (initially 1).")
    private @Nullable Integer kafkaPartitionCount;

    @Option(
        names = "--compression",
        paramLabel = "zstd|none",
        description = "How stored and delivered records are compressed (initially zstd).")
    private @Nullable String compression;

    TopicSettings toSettings() {
      TopicSettings.Builder settings = TopicSettings.newBuilder();
      if (compression != null) {
        settings.setCompression(CompressionNames.parseName(compression));
      }
      if (kafkaPartitionCount != null) {
        settings.setKafkaPartitionCount(kafkaPartitionCount);
      }
      if (retention != null) {
        settings.setRetentionMillis(retention.toMillis());
      }
      if (retentionSize != null) {
        settings.setRetentionBytes(ByteSizes.parseSize("--retention-bytes", retentionSize));
      }
      if (localRetention != null) {
        settings.setLocalRetentionMillis(localRetention.toMillis());
      }
      if (splitRate != null) {
        settings.setSplitRecordsPerSecond(splitRate);
      }
      if (autoscale != null) {
        settings.setAutoscale(autoscale);
      }
      return settings.build();
    }
  }
}
