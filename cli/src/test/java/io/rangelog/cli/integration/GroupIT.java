package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.NumberedRecords.assertExactRecords;
import static io.rangelog.cli.integration.NumberedRecords.createInput;
import static io.rangelog.cli.integration.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.RangelogClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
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
      CLUSTER
          .tryCommand("group delete parcels tracking", "")
          .requireFailure("GROUP_NOT_EMPTY", "worker count is 2");
      process.destroyForcibly().waitFor();
      produceRecords("parcels", 0, 1000);

      StringBuilder output = new StringBuilder();
      for (int count = 0; count < 1000; ) {
        GroupBatch batch = survivor.poll(Duration.ofSeconds(1));
        batch.forEach(
            record ->
                output
                    .append(
                        NumberedRecords.formatLine(
                            new String(record.getKey(), UTF_8),
                            new String(record.getValue(), UTF_8)))
                    .append('\n'));
        assertThat(survivor.commit(batch)).isTrue();
        count += batch.getRecordCount();
      }
      assertExactRecords(output.toString(), 0, 1000);
    } finally {
      process.destroyForcibly();
    }
  }

  private static void produceRecords(String topic, int start, int end) throws IOException {
    CLUSTER.tryCommand("produce " + topic, createInput(start, end)).requireSuccess();
  }

  private static JsonNode describeGroup(String topicAndGroup) throws IOException {
    return CLUSTER.runCommand("group describe " + topicAndGroup + " --json").parseOutput();
  }
}
