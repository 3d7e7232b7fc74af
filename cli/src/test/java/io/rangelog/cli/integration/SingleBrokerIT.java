package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.NumberedRecords.assertExactRecords;
import static io.rangelog.cli.integration.NumberedRecords.createInput;
import static io.rangelog.cli.integration.NumberedRecords.formatLine;
import static io.rangelog.cli.integration.NumberedRecords.formatSummary;
import static io.rangelog.cli.integration.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.CommandResult;
import io.rangelog.client.Cursor;
import io.rangelog.client.RangelogClient;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.TopicCursor;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The behavior of the commands, against one broker process. Each test has its own topic. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SingleBrokerIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  @TempDir Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) throws IOException {
    CLUSTER.startCluster(clusterDirectory, 1);
  }

  @AfterAll
  static void killCluster() throws IOException {
    CLUSTER.killBrokers();
  }

  @Test
  void managesTopics() throws IOException {
    CLUSTER.runCommand(
        "topic create managed --ranges 4 --retention 2h --split-rate 50 --no-autoscale");
    CLUSTER
        .tryCommand("topic create managed", "")
        .requireFailure("TOPIC_ALREADY_EXISTS", "managed");
    CLUSTER.runCommand("topic alter managed --retention 3d");
    assertThat(CLUSTER.runCommand("topic list").getOutputLines()).contains("managed");

    JsonNode topic = CLUSTER.runCommand("topic describe managed --json --ranges").parseOutput();
    assertThat(topic.get("rangeCount").asInt()).isEqualTo(4);
    assertThat(topic.get("ranges").size()).isEqualTo(4);
    assertThat(topic.get("retention").asString()).isEqualTo("3d");
    assertThat(topic.get("splitRate").asDouble()).isEqualTo(50);
    assertThat(topic.get("autoscale").asBoolean()).isFalse();
    assertThat(CLUSTER.runCommand("topic describe managed --ranges").output())
        .containsPattern("rangeCount +4\n")
        .contains("0000000000000000-3fffffffffffffff");

    CLUSTER.runCommand("topic delete managed");
    CLUSTER.tryCommand("produce managed", "").requireFailure("TOPIC_NOT_FOUND", "managed");
  }

  @Test
  void getPrintsTheLatestRecordOfAKey() throws IOException {
    String latest = "{\"key\":\"a\",\"value\":\"2\"}";
    CLUSTER.runCommand("topic create latest");
    CLUSTER.tryCommand("produce latest", "{\"key\":\"a\",\"value\":\"1\"}\n" + latest + "\n");

    assertThat(CLUSTER.runCommand("get latest a").getOutputLines()).containsExactly(latest);
    assertThat(CLUSTER.runCommand("get latest --key-base64 YQ==").output()).contains(latest);
    CLUSTER.tryCommand("get latest b", "").requireFailure("KEY_NOT_FOUND", "latest");
  }

  @Test
  void retentionSizeDeletesOldRecordsAndExpiresTheirCursors() throws Exception {
    CLUSTER
        .tryCommand("topic create sized --retention-bytes 1gb", "")
        .requireFailure("INVALID_ARGUMENT", "--retention-bytes");
    CLUSTER.runCommand("topic create sized --retention-bytes 1GiB --compression none");
    String consume = "consume sized --until-end --cursor-file " + directory.resolve("cursor");
    CLUSTER.runCommand(consume);
    CLUSTER.tryCommand("produce sized", NumberedRecords.createInput(0, 1000)).requireSuccess();
    CLUSTER.runCommand("topic alter sized --retention-bytes 10KB");
    TestCluster.waitUntil(
        "the stream has rolled",
        () -> {
          JsonNode topic = CLUSTER.runCommand("topic describe sized --json").parseOutput();
          return topic.get("handoffCount").asInt() > 0
              && topic.get("pendingOperationCount").asInt() == 0;
        });
    // A roll among these records would rightly let the limit delete the first of them too.
    CLUSTER.runCommand("topic alter sized --retention-bytes 1GiB");
    CLUSTER.tryCommand("produce sized", NumberedRecords.createInput(1000, 2000)).requireSuccess();
    CLUSTER.runCommand("topic alter sized --retention-bytes 10KB");
    TestCluster.waitUntil(
        "the first stream is deleted",
        () -> CLUSTER.tryCommand("consume sized --until-end", "").getOutputLines().size() == 1000);

    NumberedRecords.assertExactRecords(
        CLUSTER.runCommand("consume sized --until-end").output(), 1000, 2000);
    CLUSTER.tryCommand(consume, "").requireFailure("CURSOR_EXPIRED", "sized");
    assertThat(CLUSTER.runCommand("topic list --sizes").output())
        .containsPattern("sized +7d +10000 +[1-9][0-9]{4}\n");

    // Appends alone, without a change of the limit, also delete the oldest stream.
    AtomicInteger nextIndex = new AtomicInteger(2000);
    String resume = "consume sized --max-records 1 --cursor-file " + directory.resolve("second");
    CLUSTER.runCommand(resume);
    TestCluster.waitUntil(
        "the second stream is deleted",
        () -> {
          int first = nextIndex.getAndAdd(1000);
          CLUSTER
              .tryCommand("produce sized", NumberedRecords.createInput(first, first + 1000))
              .requireSuccess();
          return CLUSTER.tryCommand(resume, "").getOutputLines().isEmpty();
        });
    CLUSTER.tryCommand(resume, "").requireFailure("CURSOR_EXPIRED", "sized");
  }

  @Test
  void newProducerFindsTopicThatAnotherClientHasRecreated() throws Exception {
    CLUSTER.runCommand("topic create reused");
    try (RangelogClient client = CLUSTER.connectClient()) {
      client.createProducer("reused").send(new byte[1], new byte[1]).get();
      CLUSTER.runCommand("topic delete reused");
      CLUSTER.runCommand("topic create reused");
      client.createProducer("reused").send(new byte[1], new byte[1]).get();
    }
    assertThat(CLUSTER.runCommand("consume reused --until-end").getOutputLines()).hasSize(1);
  }

  @Test
  void cursorFileThatIsADirectoryIsNamed() throws IOException {
    CLUSTER
        .tryCommand("consume any --cursor-file " + directory, "")
        .requireFailure("IO_ERROR", directory.toString());
  }

  @Test
  void consumePrintsExactlyWhatProduceRead() throws IOException {
    String input =
        """
        {"key":"k","value":"quote \\" newline \\n null \\u0000 é 📦"}
        {"key":"k","value":""}
        {"key":"k","valueBase64":"/wCA"}
        {"key":"k","value":"v","headers":[{"name":"a","value":"1"},{"name":"a","valueBase64":"/w=="}]}
        """
            + formatLine("k", "x".repeat(1_000_000))
            + "\n{\"keyBase64\":\"7aCA\",\"value\":\"v\"}\n";
    CLUSTER.runCommand("topic create bytes");
    CLUSTER.tryCommand("produce bytes", input).requireSuccess();
    assertThat(CLUSTER.runCommand("consume bytes --until-end").getOutputLines())
        .containsExactlyInAnyOrderElementsOf(input.lines().toList());
  }

  @Test
  void failedLinesAreReportedAndKeepTheirSequences() throws IOException {
    CLUSTER.runCommand("topic create lines");
    String command = "produce lines --producer-id p --first-sequence 10";
    String invalidInput =
        String.join(
            "\r\n",
            "\ufeff" + createInput(0, 1).strip(),
            "",
            "{\"key\": ",
            formatLine("k", "x".repeat(2 << 20)),
            formatLine("k", "x".repeat(9 << 20)),
            createInput(4, 5).strip());

    CommandResult result = CLUSTER.tryCommand(command, invalidInput);
    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).isEqualTo(formatSummary(2, 0, 3));
    assertThat(result.error())
        .contains(
            "MALFORMED_INPUT: line 3: ",
            "RECORD_TOO_LARGE: line 4: ",
            "RECORD_TOO_LARGE: line 5: ");

    assertThat(CLUSTER.tryCommand(command, createInput(0, 5)).requireSuccess().output())
        .isEqualTo(formatSummary(3, 2, 0));
    assertExactRecords(CLUSTER.runCommand("consume lines --until-end").output(), 0, 5);
  }

  @Test
  void resumesFromTheCursorFileAfterAnyRecord() throws IOException {
    createTopicWithRecords("resume", 5000);
    String command = "consume resume --cursor-file " + directory.resolve("cursor");
    StringBuilder output = new StringBuilder();
    for (int count : new int[] {0, 1, 7, 1024, 1500}) {
      CommandResult result = CLUSTER.runCommand(command + " --max-records " + count);
      assertThat(result.getOutputLines()).hasSize(count);
      output.append(result.output());
    }
    assertExactRecords(output + CLUSTER.runCommand(command + " --until-end").output(), 0, 5000);
    assertThat(CLUSTER.runCommand(command + " --until-end").output()).isEmpty();
    assertThat(directory.toFile().list()).containsExactly("cursor");
  }

  @Test
  void startsFromLatestOrFromATime() throws IOException {
    createTopicWithRecords("start", 100);
    String command =
        "consume start --until-end --from latest --cursor-file " + directory.resolve("cursor");
    assertThat(CLUSTER.runCommand(command).output()).isEmpty();
    Instant time = Instant.now();
    CLUSTER.tryCommand("produce start", createInput(100, 200)).requireSuccess();

    assertExactRecords(CLUSTER.runCommand(command).output(), 100, 200);
    assertExactRecords(
        CLUSTER.runCommand("consume start --until-end --from " + time).output(), 100, 200);
  }

  @Test
  void splitCursorsDivideTheBacklogAndMergeAgain() throws IOException {
    createTopicWithRecords("slices", 1000);
    String cursor = directory.resolve("cursor").toString();
    String command = "consume slices --cursor-file " + cursor;
    StringBuilder output =
        new StringBuilder(CLUSTER.runCommand(command + " --max-records 100").output());

    CommandResult.runCommand("cursor", "split", cursor, "--count=2", "--output-prefix=" + cursor)
        .requireSuccess();
    output.append(CLUSTER.runCommand(command + "0 --max-records 150").output());
    output.append(CLUSTER.runCommand(command + "1 --until-end").output());
    CommandResult.runCommand("cursor", "merge", cursor + 0, cursor + 1, "--output=" + cursor)
        .requireSuccess();

    assertExactRecords(output + CLUSTER.runCommand(command + " --until-end").output(), 0, 1000);
  }

  /** Topic IDs are random, so the result is like the cursor of another cluster. */
  private static String changeTopicId(String cursor) {
    TopicCursor old = CursorCodec.decode(Cursor.parse(cursor.strip()).toBytes());
    TopicCursor changed =
        new TopicCursor(
            old.topicId() ^ 1,
            old.topicNameHash(),
            old.positions(),
            old.timeline(),
            old.timePositions());
    return Cursor.parse(CursorCodec.encode(changed)).toString();
  }

  @Test
  void refusesDamagedAndForeignCursors() throws IOException {
    createTopicWithRecords("own", 10);
    createTopicWithRecords("other", 10);
    Path cursorFile = directory.resolve("cursor");
    String options = " --until-end --cursor-file " + cursorFile;
    CLUSTER.runCommand("consume own" + options);
    String cursor = Files.readString(cursorFile);

    CLUSTER.tryCommand("consume other" + options, "").requireFailure("CURSOR_WRONG_TOPIC", "other");
    CLUSTER.runCommand("topic delete own");
    createTopicWithRecords("own", 10);
    CLUSTER.tryCommand("consume own" + options, "").requireFailure("CURSOR_TOPIC_DELETED", "own");
    assertThat(cursorFile).hasContent(cursor);

    Files.writeString(cursorFile, changeTopicId(cursor));
    CLUSTER
        .tryCommand("consume own" + options, "")
        .requireFailure("CURSOR_WRONG_TOPIC", "another cluster's topic");

    Files.writeString(cursorFile, cursor.substring(4));
    CLUSTER.tryCommand("consume own" + options, "").requireFailure("CURSOR_DAMAGED", "cursor");
  }

  @Test
  void retentionFreesDiskSpaceAndExpiresCursors() throws Exception {
    int recordCount = 200;
    int valueBytes = 100_000;
    CLUSTER.runCommand("topic create expiring --compression none");
    String command = "consume expiring --cursor-file " + directory.resolve("cursor");
    String input = (formatLine("k", "x".repeat(valueBytes)) + "\n").repeat(recordCount);
    long minStoredBytes = measureDataBytes() + (long) recordCount * valueBytes * 3 / 4;
    CLUSTER.tryCommand("produce expiring", input).requireSuccess();
    CLUSTER.runCommand(command + " --max-records 1");
    waitUntil("the records are in stream files", () -> measureDataBytes() > minStoredBytes);
    long bytesBeforeExpiry = measureDataBytes();

    CLUSTER.runCommand("topic alter expiring --retention 1s");
    waitUntil(
        "most of the topic's disk space is free",
        () -> measureDataBytes() < bytesBeforeExpiry - (long) recordCount * valueBytes / 2);

    CLUSTER.tryCommand(command + " --until-end", "").requireFailure("CURSOR_EXPIRED", "");
    assertThat(CLUSTER.runCommand("consume expiring --until-end").output()).isEmpty();
  }

  @Test
  void sigtermSavesTheCursorOfExactlyThePrintedRecords() throws Exception {
    createTopicWithRecords("sigterm", 50_000);
    String command = "consume sigterm --cursor-file " + directory.resolve("cursor");
    Process process = CLUSTER.startProcess(command);
    try (BufferedReader reader = process.inputReader(UTF_8)) {
      String output = reader.readLine() + "\n";
      process.toHandle().destroy();
      output += reader.lines().map(line -> line + "\n").collect(Collectors.joining());
      assertThat(process.waitFor()).isEqualTo(143);
      assertExactRecords(output + CLUSTER.runCommand(command + " --until-end").output(), 0, 50_000);
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void consumeEndsAPartialLineOfItsOutputFileBeforeItAppends() throws Exception {
    createTopicWithRecords("partial", 3);
    String records = CLUSTER.runCommand("consume partial --until-end").output();
    Path file = Files.writeString(directory.resolve("output.jsonl"), "{\"key\":\"par");
    ProcessBuilder builder =
        CLUSTER
            .createProcessBuilder("consume partial --until-end")
            .redirectOutput(ProcessBuilder.Redirect.appendTo(file.toFile()));
    assertThat(builder.start().waitFor()).isZero();
    assertThat(builder.start().waitFor()).isZero();
    assertThat(Files.readString(file)).isEqualTo("{\"key\":\"par\n" + records + records);
  }

  @Test
  void cursorGoesToTheMissingTargetOfASymbolicLink() throws Exception {
    createTopicWithRecords("link", 3);
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("target"));
    CLUSTER.runCommand("consume link --until-end --cursor-file " + link);
    assertThat(link).isSymbolicLink();
    assertThat(directory.resolve("target")).isNotEmptyFile();
  }

  @Test
  void closedPipeDoesNotAdvanceTheCursor() throws Exception {
    createTopicWithRecords("pipe", 1000);
    String command = "consume pipe --cursor-file " + directory.resolve("cursor");
    Process process = CLUSTER.startProcess(command);
    try {
      process.getInputStream().close();
      assertThat(process.waitFor()).isEqualTo(1);
      assertThat(process.errorReader(UTF_8).lines())
          .singleElement()
          .asString()
          .startsWith("IO_ERROR: cannot write to stdout");
      assertExactRecords(CLUSTER.runCommand(command + " --until-end").output(), 0, 1000);
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void produceSendsLinesAsTheyArriveAndPrintsItsSummaryOnSigterm() throws Exception {
    CLUSTER.runCommand("topic create streaming");
    Process process = CLUSTER.startProcess("produce streaming");
    try {
      process.getOutputStream().write(createInput(0, 3).getBytes(UTF_8));
      process.getOutputStream().flush();
      assertExactRecords(CLUSTER.runCommand("consume streaming --max-records 3").output(), 0, 3);
      process.toHandle().destroy();
      assertThat(process.getInputStream()).hasContent(formatSummary(3, 0, 0));
    } finally {
      process.destroyForcibly();
    }
  }

  private static void createTopicWithRecords(String topic, int recordCount) throws IOException {
    CLUSTER.runCommand("topic create " + topic + " --ranges 4");
    CLUSTER.tryCommand("produce " + topic, createInput(0, recordCount)).requireSuccess();
  }

  private static long measureDataBytes() throws IOException {
    try (Stream<Path> files = Files.list(CLUSTER.getBroker(0).getDataDirectory())) {
      // The write-ahead log preallocates segments at any time, which would hide the freed space.
      return files
          .map(Path::toFile)
          .filter(file -> file.getName().startsWith("stream-"))
          .mapToLong(File::length)
          .sum();
    }
  }
}
