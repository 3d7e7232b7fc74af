package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.NumberedRecords.assertExactRecords;
import static io.rangelog.cli.integration.NumberedRecords.createInput;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** HTTP consumers and group workers of a topic with an accepted data loss between its records. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpDataLossIT {
  private static final String TOPIC_PATH = "/v1/topics/parcels";
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static HttpCaller caller;

  private final StringBuilder output = new StringBuilder();

  @BeforeAll
  static void loseTwoOfThreeDisks(@TempDir Path directory) throws Exception {
    CLUSTER.startCluster(directory, 3, "--set=warm-up=0s", "--set=cluster.shardCount=1");
    CLUSTER.runCommand("topic create parcels --ranges 1 --no-autoscale");
    CLUSTER.tryCommand("produce parcels", createInput(0, 10)).requireSuccess();
    int followerId =
        CLUSTER
            .runCommand("topic describe parcels --ranges --json")
            .parseOutput()
            .at("/ranges/0/replicas/1")
            .intValue();
    List<Integer> lostIds = List.of((followerId + 1) % 3, (followerId + 2) % 3);
    for (int brokerId : lostIds) {
      CLUSTER.getBroker(brokerId).pause();
    }
    for (int brokerId : lostIds) {
      CLUSTER.getBroker(brokerId).kill();
    }
    for (int brokerId : lostIds) {
      Files.move(
          directory.resolve("broker-" + brokerId + "/data"), directory.resolve("lost-" + brokerId));
      String command = "broker declare-lost " + brokerId + " --accept-data-loss";
      // Resending is safe only after the last command.
      assertThat(CLUSTER.tryCommand(command, "").exitCode())
          .isEqualTo(brokerId == lostIds.getLast() ? 0 : 3);
    }
    CLUSTER.startMissingBrokers(3);
    CLUSTER.tryCommand("produce parcels", createInput(10, 20)).requireSuccess();
    caller = new HttpCaller(CLIENT, CLUSTER.getBroker(followerId).findHttpUrl().orElseThrow(), "");
  }

  @AfterAll
  static void killCluster() throws IOException {
    CLUSTER.killBrokers();
    CLIENT.shutdownNow();
  }

  @Test
  void longPollContinuesFromTheResumeCursor() throws Exception {
    String path = TOPIC_PATH + "/records?untilEnd";
    HttpCaller.Result result = caller.sendGet(path);
    while (result.status() == 200 && !result.body().get("atEnd").asBoolean()) {
      result = caller.sendGet(path + "&cursor=" + result.body().get("cursor").asString());
    }

    assertThat(result.formatError()).isEqualTo("410 DATA_LOST");
    appendRecords(caller.sendGet(path + "&cursor=" + result.body().get("resumeCursor").asString()));
    assertExactRecords(output.toString(), 10, 20);
  }

  @Test
  void workerGetsTheErrorUntilItCommitsIt() throws Exception {
    String groupPath = TOPIC_PATH + "/groups/billing";
    String workerPath =
        groupPath
            + "/workers/"
            + caller.sendPost(groupPath + "/workers", "").body().get("workerId").asString();
    HttpCaller.Result result = caller.sendPost(workerPath + "/poll", "");
    while (result.status() == 200) {
      commitBatch(workerPath, result);
      result = caller.sendPost(workerPath + "/poll", "");
    }

    assertThat(result.formatError()).isEqualTo("410 DATA_LOST");
    assertThat(caller.sendPost(workerPath + "/poll", "")).isEqualTo(result);
    assertThat(caller.sendGet(groupPath).body().get("lagSeconds").asDouble()).isPositive();

    commitBatch(workerPath, result);
    // A poll after an uncommitted batch starts at the last commit, which is after the loss.
    do {
      result = caller.sendPost(workerPath + "/poll", "");
      assertThat(result.status()).isEqualTo(200);
    } while (result.body().get("records").isEmpty());
    while (output.toString().lines().count() < 10) {
      result = caller.sendPost(workerPath + "/poll", "");
      appendRecords(result);
      commitBatch(workerPath, result);
    }
    assertExactRecords(output.toString(), 10, 20);
    assertThat(caller.sendGet(groupPath).body().get("lagSeconds").asDouble()).isZero();
  }

  @Test
  void workerWithAStoreGetsTheErrorAndThenEachLaterRecord() throws Exception {
    String workersPath = TOPIC_PATH + "/groups/fraud/workers";
    JsonNode worker = caller.sendPost(workersPath, "{\"checkpointStore\": true}").body();
    String workerPath = workersPath + "/" + worker.get("workerId").asString();
    ObjectNode store = JsonNodeFactory.instance.objectNode().put("storeId", "7");
    ArrayNode rows = store.putArray("checkpoints");
    int lossCount = 0;
    while (lossCount == 0 || output.toString().lines().count() < 10) {
      HttpCaller.Result result = caller.sendPost(workerPath + "/poll", "");
      if (result.formatError().equals("409 CLAIM_REQUIRED")) {
        JsonNode changes = caller.sendPost(workerPath + "/claim", store.toString()).body();
        changes.get("delete").forEach(row -> rows.removeIf(row::equals));
        changes.get("insert").forEach(rows::add);
        continue;
      }
      if (result.formatError().equals("410 DATA_LOST")) {
        assertThat(++lossCount).isOne();
        output.setLength(0);
      } else {
        appendRecords(result);
        result
            .body()
            .optional("checkpoint")
            .ifPresent(update -> ((ObjectNode) rows.get(0)).set("cursor", update.get("cursor")));
      }
      commitBatch(workerPath, result);
    }
    assertExactRecords(output.toString(), 10, 20);
  }

  private void appendRecords(HttpCaller.Result result) {
    result.body().get("records").forEach(record -> output.append(record).append('\n'));
  }

  private static void commitBatch(String workerPath, HttpCaller.Result batch) throws Exception {
    assertThat(
            caller
                .sendPost(
                    workerPath + "/commit", "{\"batchId\": " + batch.body().get("batchId") + "}")
                .status())
        .isEqualTo(200);
  }
}
