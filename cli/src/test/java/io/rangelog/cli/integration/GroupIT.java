package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.NumberedRecords.assertExactRecords;
import static io.rangelog.cli.integration.NumberedRecords.createInput;
import static io.rangelog.cli.integration.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Header;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Consumer groups on a broker process. Each test has its own topic. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GroupIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    CLUSTER.startCluster(directory, 1);
  }

  @AfterAll
  static void killCluster() throws IOException {
    CLUSTER.killBrokers();
  }

  @Test
  void groupResumesAfterABrokerRestartAndCanBeResetAndDeleted() throws IOException {
    CLUSTER.runCommand("topic create orders --ranges 4 --retention 1h");
    produceRecords("orders", 0, 1000);
    String output = CLUSTER.runCommand("consume orders --group billing --max-records 77").output();
    JsonNode behind = describeGroup("orders billing");
    assertThat(behind.get("state").asString()).isEqualTo("empty");
    assertThat(behind.get("lagSeconds").asDouble()).isPositive();
    assertThat(behind.get("expiresInSeconds").asLong()).isBetween(3400L, 3599L);

    CLUSTER.killBrokers();
    CLUSTER.startMissingBrokers(1);
    String consume = "consume orders --group billing --until-end";
    assertExactRecords(output + CLUSTER.runCommand(consume).output(), 0, 1000);
    JsonNode listed = CLUSTER.runCommand("group list orders --json").parseOutput().get("groups");
    assertThat(listed).hasSize(1);
    assertThat(listed.at("/0/lagSeconds").asDouble()).isZero();
    assertThat(listed.at("/0/expiresInSeconds").isNull()).isTrue();
    assertThat(CLUSTER.runCommand("group list").output()).contains("orders", "billing");

    CLUSTER.runCommand("group reset orders billing --to-cursor " + behind.get("cursor").asString());
    assertExactRecords(output + CLUSTER.runCommand(consume).output(), 0, 1000);
    CLUSTER.runCommand("group reset orders billing --to earliest");
    assertExactRecords(CLUSTER.runCommand(consume).output(), 0, 1000);

    CLUSTER.runCommand("group delete orders billing");
    CLUSTER.tryCommand("group describe orders billing", "").requireFailure("GROUP_NOT_FOUND", "");
    assertThat(CLUSTER.runCommand(consume + " --from latest").output()).isEmpty();
    CLUSTER
        .tryCommand("consume orders --group a/b", "")
        .requireFailure("INVALID_ARGUMENT", "group name 'a/b'");
  }

  @Test
  void filterSelectsRecordsAndBelongsToItsGroup() throws IOException {
    CLUSTER.runCommand("topic create alerts --ranges 1");
    String line =
        """
        {"key":"k","value":"v","headers":[{"name":"type","value":"%s"},{"name":"hub","value":"%s"}]}
        """;
    String expected = line.formatted("late", "ams") + line.formatted("lost", "ath");
    String input = line.formatted("late", "ber") + expected + line.formatted("scan", "ams");
    assertThat(CLUSTER.tryCommand("produce alerts", input).exitCode()).isZero();
    String consume = "consume alerts --until-end --filter type=late,lost --filter hub=a*";

    assertThat(CLUSTER.runCommand(consume).output()).isEqualTo(expected);
    assertThat(CLUSTER.runCommand(consume + " --group paging").output()).isEqualTo(expected);

    assertThat(describeGroup("alerts paging").get("expiresInSeconds").isNull()).isTrue();
    CLUSTER
        .tryCommand("consume alerts --group paging", "")
        .requireFailure("INVALID_ARGUMENT", "its filter is 'hub=a* and type=late,lost'");
    CLUSTER
        .tryCommand("consume alerts --filter late", "")
        .requireFailure("INVALID_ARGUMENT", "expected NAME=VALUE");
  }

  @Test
  void survivorTakesOverTheKeysOfAKilledWorkerProcess() throws Exception {
    CLUSTER.runCommand("topic create parcels --ranges 1");
    Process process = CLUSTER.startProcess("consume parcels --group tracking");
    try (RangelogClient client = CLUSTER.connectClient();
        GroupConsumer survivor = client.joinGroup("parcels", "tracking")) {
      waitUntil(
          "both workers have their keys",
          () -> {
            JsonNode group = describeGroup("parcels tracking");
            return group.get("workerCount").asInt() == 2
                && group.get("state").asString().equals("stable");
          });
      assertThat(describeGroup("parcels tracking").get("workers").findValuesAsString("name"))
          .anyMatch(name -> name.startsWith(process.pid() + "@"))
          .anyMatch(name -> name.startsWith(ProcessHandle.current().pid() + "@"));
      CLUSTER
          .tryCommand("group delete parcels tracking", "")
          .requireFailure("GROUP_NOT_EMPTY", "worker count is 2");
      process.destroyForcibly().waitFor();
      produceRecords("parcels", 0, 1000);

      StringBuilder output = new StringBuilder();
      for (int count = 0; count < 1000; ) {
        GroupBatch batch = survivor.poll(Duration.ofSeconds(1));
        output.append(formatLines(batch));
        assertThat(survivor.commit(batch)).isTrue();
        count += batch.getRecordCount();
      }
      assertExactRecords(output.toString(), 0, 1000);
    } finally {
      process.destroyForcibly();
    }
  }

  /**
   * The loop of docs/develop/consumer-groups.md, on a backlog that would take 3 hours in one batch.
   */
  @Test
  void defaultPollsFitASlowWorkerAndDoNotLimitAFastOne() throws Exception {
    int backlogCount = 100_000;
    Duration recordCost = Duration.ofMillis(100);
    CLUSTER.runCommand("topic create backlog --ranges 1 --no-autoscale");
    produceRecords("backlog", 0, backlogCount);
    List<Integer> batchSizes = new ArrayList<>();

    try (RangelogClient client = CLUSTER.connectClient();
        GroupConsumer slowWorker = client.joinGroup("backlog", "slow");
        GroupConsumer fastWorker = client.joinGroup("backlog", "fast")) {
      for (int count = 0; count < 50; ) {
        GroupBatch batch = slowWorker.poll(Duration.ofSeconds(1));
        Duration batchCost = recordCost.multipliedBy(batch.getRecordCount());
        assertThat(batchCost).isLessThan(GroupOptions.createDefault().processingTimeout());
        Thread.sleep(batchCost);
        assertThat(slowWorker.commit(batch)).isTrue();
        count += batch.getRecordCount();
      }
      assertThat(slowWorker.poll(Duration.ofSeconds(30)).getRecordCount()).isBetween(1, 400);
      for (int count = 0; count < backlogCount; count += batchSizes.getLast()) {
        GroupBatch batch = fastWorker.poll(Duration.ofSeconds(1));
        assertThat(fastWorker.commit(batch)).isTrue();
        batchSizes.add(batch.getRecordCount());
      }
    }

    assertThat(batchSizes).anyMatch(size -> size > 10_000);
  }

  /** The recipe of docs/develop/consumer-groups.md. */
  @Test
  void malformedRecordGoesToADeadLetterTopicAndItsKeyContinues() throws IOException {
    CLUSTER.runCommand("topic create weights --ranges 1");
    CLUSTER.runCommand("topic create dead-letters --ranges 1");
    String malformedLine =
        NumberedRecords.formatLine(NumberedRecords.getKey(0), "malformed") + "\n";
    CLUSTER
        .tryCommand("produce weights", createInput(0, 50) + malformedLine + createInput(50, 200))
        .requireSuccess();

    List<Integer> weights = new ArrayList<>();
    try (RangelogClient client = CLUSTER.connectClient();
        GroupConsumer consumer = client.joinGroup("weights", "parser")) {
      Producer deadLetters = client.createProducer("dead-letters");
      while (weights.size() < 200) {
        GroupBatch batch = consumer.poll(Duration.ofSeconds(1));
        for (ConsumerRecord record : batch) {
          try {
            weights.add(Integer.parseInt(new String(record.getValue(), UTF_8)));
          } catch (NumberFormatException e) {
            List<Header> headers = new ArrayList<>(record.getHeaders());
            headers.add(new Header("error", e.getClass().getName().getBytes(UTF_8)));
            var _ = deadLetters.send(record.getKey(), record.getValue(), headers);
          }
        }
        deadLetters.flush(); // Throws if a send failed, so that the batch is not committed.
        consumer.commit(batch);
      }
      JsonNode group = describeGroup("weights parser");
      assertThat(group.get("lagSeconds").asDouble()).isZero();
      // The worker has no uncommitted record. Only the offset between the clocks remains.
      assertThat(group.at("/workers/0/cursorAgeSeconds").asDouble(-1)).isBetween(0.0, 0.1);
    }

    assertThat(weights).hasSize(200).doesNotHaveDuplicates();
    assertThat(CLUSTER.runCommand("consume dead-letters --until-end").output())
        .hasLineCount(1)
        .contains("malformed", "NumberFormatException");
  }

  @Test
  void skipPrintsTheFailingRecordAndTheWorkerGetsAllOthers() throws Exception {
    CLUSTER.runCommand("topic create scans --ranges 4");
    produceRecords("scans", 0, 1000);
    String poisonLine = NumberedRecords.formatLine("bad", "poison") + "\n";
    CLUSTER.tryCommand("produce scans", poisonLine.repeat(3)).requireSuccess();
    produceRecords("scans", 1000, 2000);
    StringBuilder output = new StringBuilder();
    try (RangelogClient client = CLUSTER.connectClient();
        GroupConsumer worker = client.joinGroup("scans", "billing")) {
      JsonNode failing;
      do {
        processUnlessPoisoned(worker, output);
        failing = describeGroup("scans billing").get("failingRecords");
      } while (failing.size() != 1 || !failing.at("/0/key").asString().equals("bad"));

      String skip = "group skip scans billing --key bad";
      String time = failing.at("/0/appendTime").asString();
      CLUSTER.tryCommand(skip, "").requireFailure("INVALID_ARGUMENT", "--at or --backlog");
      assertThat(CLUSTER.runCommand(skip + " --at " + time).getOutputLines())
          .containsExactly(
              "{\"key\":\"bad\",\"value\":\"poison\",\"appendTime\":\"" + time + "\"}");
      assertThat(describeGroup("scans billing").get("failingRecords")).isEmpty();
      assertThat(CLUSTER.runCommand(skip + " --backlog").getOutputLines()).hasSize(3);
      while (describeGroup("scans billing").get("lagSeconds").asDouble() > 0) {
        processUnlessPoisoned(worker, output);
      }
      assertExactRecords(output.toString(), 0, 2000);
    }
  }

  private static void processUnlessPoisoned(GroupConsumer worker, StringBuilder output) {
    for (int pollCount = 0; pollCount < 10; pollCount++) {
      GroupBatch batch = worker.poll(Duration.ofMillis(20));
      String lines = formatLines(batch);
      if (lines.contains("poison")) {
        worker.rewind();
      } else if (worker.commit(batch)) {
        output.append(lines);
      }
    }
  }

  private static String formatLines(GroupBatch batch) {
    StringBuilder lines = new StringBuilder();
    batch.forEach(
        record ->
            lines
                .append(
                    NumberedRecords.formatLine(
                        new String(record.getKey(), UTF_8), new String(record.getValue(), UTF_8)))
                .append('\n'));
    return lines.toString();
  }

  private static void produceRecords(String topic, int start, int end) throws IOException {
    CLUSTER.tryCommand("produce " + topic, createInput(start, end)).requireSuccess();
  }

  private static JsonNode describeGroup(String topicAndGroup) throws IOException {
    return CLUSTER.runCommand("group describe " + topicAndGroup + " --json").parseOutput();
  }
}
