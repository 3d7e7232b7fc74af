package io.rangelog.cli.records;

import io.rangelog.cli.common.ClientOptions;
import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.gateway.json.StartPositions;
import io.rangelog.server.process.SignalHook;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rangelog consume}. */
@Command(name = "consume", description = "Prints the records of a topic as JSON Lines.")
public final class ConsumeCommand implements Callable<Integer> {
  private final StandardStreams streams;

  @Parameters(paramLabel = "TOPIC")
  private String topic = "";

  @Option(
      names = "--from",
      paramLabel = "earliest|latest|ISO-TIME",
      description =
          "Where to start unless the cursor file or the group exists (default: earliest).")
  private String from = "earliest";

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "Resume from FILE if it exists, and keep it after the last printed record.")
  private @Nullable Path cursorFile;

  @Option(
      names = "--group",
      paramLabel = "GROUP",
      description =
          "Share the topic with the other workers of GROUP, and keep the cursor in the cluster.")
  private @Nullable String group;

  @Option(names = "--max-records", paramLabel = "N", description = "Stop after N records.")
  private long maxRecordCount = Long.MAX_VALUE;

  @Option(
      names = "--until-end",
      description = "Stop after everything that was acknowledged before the start.")
  private boolean untilEnd;

  @Mixin private SelectionOptions selection = new SelectionOptions();

  @Option(names = "--append-time", description = "Add the field appendTime.")
  private boolean includeAppendTime;

  @Option(names = "--rack", paramLabel = "NAME", description = "Prefer replicas in this rack.")
  private String rack = "";

  @Option(
      names = "--compression",
      negatable = true,
      defaultValue = "true",
      fallbackValue = "true",
      description = "Whether to accept compressed deliveries (default: on).")
  private boolean compression;

  @Mixin private ClientOptions clientOptions = new ClientOptions();

  public ConsumeCommand(StandardStreams streams) {
    this.streams = streams;
  }

  @Override
  public Integer call() throws IOException {
    if (maxRecordCount < 0) {
      throw new IllegalArgumentException(
          "--max-records must be at least 0, but is " + maxRecordCount);
    }
    if (group != null && cursorFile != null) {
      throw new IllegalArgumentException("--group and --cursor-file exclude each other");
    }
    StartPosition start = StartPositions.parseStartPosition("--from", from);
    // A file whose existence cannot be determined must fail instead of causing a fresh start.
    if (cursorFile != null && !Files.notExists(cursorFile)) {
      start = StartPosition.after(CursorFiles.readCursor(cursorFile));
    }
    ConsumerOptions options =
        selection.applySelection(
            ConsumerOptions.createDefault().withStopAtEnd(untilEnd).withCompression(compression),
            streams);
    try (RangelogClient client =
        RangelogClient.connect(clientOptions.createConfigBuilder().setRack(rack).build())) {
      ConsumeLoop loop =
          new ConsumeLoop(openSource(client, start, options), streams, includeAppendTime);
      try (SignalHook _ = new SignalHook(loop::stopAfterSignal)) {
        loop.printRecords(maxRecordCount);
      }
      return loop.isDataLost() ? ExitCode.SOFTWARE : ExitCode.OK;
    }
  }

  private RecordSource openSource(
      RangelogClient client, StartPosition start, ConsumerOptions options) {
    if (group == null) {
      Consumer consumer = client.createConsumer(topic, start, options);
      SelectionOptions.requireWholeCursor(start, consumer);
      return new CursorFileSource(
          consumer,
          (cursor, end) ->
              client.createConsumer(topic, StartPosition.after(cursor), options.withEnd(end)),
          streams,
          cursorFile);
    }
    GroupOptions groupOptions =
        GroupOptions.createDefault().withStart(start).withConsumerOptions(options);
    return new GroupSource(client.joinGroup(topic, group, groupOptions), streams);
  }
}
