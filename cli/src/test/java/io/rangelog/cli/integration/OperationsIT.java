package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.NumberedRecords.assertExactRecords;
import static io.rangelog.cli.integration.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.CommandResult;
import io.rangelog.client.RangelogClient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Monitoring, lookup and maintenance on four broker processes. Brokers 0 and 3 share a rack. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperationsIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final HttpClient HTTP_CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    CLUSTER.startCluster(directory, 4, "--set=cluster.shardCount=4");
  }

  @AfterAll
  static void killCluster() throws IOException {
    HTTP_CLIENT.close();
    CLUSTER.killBrokers();
  }

  @Test
  @Order(1)
  void metricsCountRecordsAndDoNotGrowWithRanges() throws Exception {
    CLUSTER.runCommand("topic create measured --ranges 2 --no-autoscale");
    CLUSTER.tryCommand("produce measured", NumberedRecords.createInput(0, 500)).requireSuccess();
    assertThat(sendGet(0, "/healthz").body()).isEqualTo("ok\n");
    waitUntil("broker 0 is ready", () -> sendGet(0, "/readyz").body().equals("ready\n"));
    assertThat(sumMetric("rangelog_appended_records_total")).isEqualTo(500);
    List<String> series = listSeries();

    CLUSTER.runCommand("topic split measured --count 200");
    waitUntil("the metrics show the splits", () -> sumMetric("rangelog_ranges") == 202);
    assertThat(listSeries()).isEqualTo(series);
    assertThat(sendGet(0, "/metrics").body())
        .contains(
            "jvm_memory_used_bytes", "rangelog_utilization_ratio", "rangelog_leader_weight_ratio")
        .doesNotContain("measured");
  }

  @Test
  @Order(2)
  void consumeSelectsByKeyAndTime(@TempDir Path directory) throws Exception {
    CLUSTER.runCommand("topic create lookup --ranges 4");
    String binaryLine = "{\"keyBase64\":\"+/8=\",\"value\":\"binary\"}";
    CLUSTER
        .tryCommand("produce lookup", NumberedRecords.createInput(0, 202) + binaryLine)
        .requireSuccess();
    CLUSTER.runCommand("topic split lookup --count 3");
    Instant boundary = Instant.now();
    CLUSTER.tryCommand("produce lookup", NumberedRecords.createInput(202, 404)).requireSuccess();

    List<String> history =
        IntStream.of(7, 108, 209, 310)
            .mapToObj(number -> NumberedRecords.formatLine("parcel-7", "" + number))
            .toList();
    String lookup = "consume lookup --key parcel-7 --cursor-file " + directory.resolve("key");
    assertThat(CLUSTER.runCommand(lookup + " --until " + boundary).getOutputLines())
        .isEqualTo(history.subList(0, 2));
    assertThat(CLUSTER.runCommand(lookup + " --until-end").getOutputLines())
        .isEqualTo(history.subList(2, 4));
    assertThat(CLUSTER.runCommand("consume lookup --key-base64 +/8= --until-end").getOutputLines())
        .containsExactly(binaryLine);
    assertThat(CLUSTER.runCommand("consume lookup --key absent --until-end").output()).isEmpty();

    Path cursorFile = directory.resolve("all");
    CommandResult window =
        CLUSTER.runCommand(
            "consume lookup --until 2200-01-01T00:00:00Z --from "
                + boundary
                + " --cursor-file "
                + cursorFile);
    assertExactRecords(window.output(), 202, 404);
    assertThat(window.error()).contains("--until is in the future");
    String savedCursor = Files.readString(cursorFile);
    CLUSTER
        .tryCommand("consume lookup --key a --until-end --cursor-file " + cursorFile, "")
        .requireFailure("INVALID_ARGUMENT", "covers other keys");
    assertThat(cursorFile).hasContent(savedCursor);
    CLUSTER
        .tryCommand("consume lookup --until 2001-01-01T00:00:00Z --from " + boundary, "")
        .requireFailure("INVALID_ARGUMENT", "before the start time");
    CLUSTER
        .tryCommand("consume lookup --until noon", "")
        .requireFailure("INVALID_ARGUMENT", "zone offset");
    CLUSTER
        .tryCommand("consume lookup --key-base64 ?", "")
        .requireFailure("INVALID_ARGUMENT", "not Base64");

    String records = "/v1/topics/lookup/records?";
    assertThat(sendGet(1, records + "key=parcel-7&until=" + boundary).body())
        .startsWith("{\"records\":[" + history.get(0) + "," + history.get(1) + "]")
        .contains("\"atEnd\":true");
    assertThat(sendGet(1, "/v1/topics/lookup/events?keyBase64=+/8=&untilEnd=true").body())
        .contains("data: [" + binaryLine + "]", "event: end");
  }

  @Test
  @Order(3)
  void drainAndDecommissionUnderLoadLoseNothing() throws Exception {
    CLUSTER.runCommand("topic create traffic --ranges 8");
    // Brokers 0 and 3 share a rack, and the decommission below needs history on broker 0.
    CLUSTER.runCommand("topic handoff traffic --count 8 --to 1,0,2");
    try (RangelogClient client = CLUSTER.connectClient();
        BackgroundTraffic traffic = new BackgroundTraffic(client, "traffic")) {
      traffic.waitForProgress();
      CLUSTER.runCommand("broker drain 1");
      waitUntil("broker 1 is not ready", () -> sendGet(1, "/readyz").statusCode() == 503);
      assertThat(listReplicaIds("traffic", "ranges")).isNotEmpty().doesNotContain(1);
      CLUSTER.runCommand("broker activate 1");
      waitUntil("broker 1 is ready", () -> sendGet(1, "/readyz").statusCode() == 200);

      CLUSTER
          .tryCommand("broker decommission 2", "")
          .requireFailure("INSUFFICIENT_REDUNDANCY", "rack");
      CLUSTER
          .tryCommand("broker safe-to-stop 9", "")
          .requireFailure("INVALID_ARGUMENT", "broker 9 is not registered");
      assertThat(listReplicaIds("traffic", "sealedRuns")).contains(0);
      CLUSTER.runCommand("broker decommission 0");
      assertThat(listReplicaIds("traffic", "ranges")).doesNotContain(0);
      assertThat(listReplicaIds("traffic", "sealedRuns")).doesNotContain(0);
      CLUSTER.getBroker(0).kill();
      waitUntil("the cluster is healthy", () -> readStatus().get("health").asString().equals("ok"));
      CLUSTER
          .tryCommand("broker decommission 3", "")
          .requireFailure("INSUFFICIENT_REDUNDANCY", "[1, 2]");

      CLUSTER.runCommand("broker safe-to-stop 3 --what-if --wait 30s");
      assertThat(CLUSTER.tryCommand("broker safe-to-stop 3", "").exitCode()).isEqualTo(3);
      CLUSTER.runCommand("broker drain 3");
      CLUSTER.runCommand("broker safe-to-stop 3 --wait 30s");
      CLUSTER.getBroker(3).kill();
      traffic.waitForProgress();
      waitUntil(
          "the topic is under-replicated",
          () -> readStatus().get("underReplicated").toString().contains("\"traffic\""));
      CommandResult unsafe = CLUSTER.tryCommand("broker safe-to-stop 2 --what-if", "");
      assertThat(unsafe.exitCode()).isEqualTo(3);
      assertThat(unsafe.output()).contains("false", "metadata");
      int recordCount = traffic.stopAndVerify();
      assertExactRecords(
          CLUSTER.runCommand("consume traffic --until-end").output(), 0, recordCount);
    }
  }

  private static JsonNode readStatus() throws IOException {
    return CLUSTER.runCommand("cluster status --json").parseOutput();
  }

  private static List<Integer> listReplicaIds(String topic, String table) throws IOException {
    return CLUSTER
        .runCommand("topic describe --ranges --json " + topic)
        .parseOutput()
        .get(table)
        .valueStream()
        .flatMap(row -> row.get("replicas").valueStream())
        .map(JsonNode::asInt)
        .toList();
  }

  private static List<String> listSeries() throws Exception {
    return sendGet(0, "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith("rangelog_"))
        .map(line -> line.split(" ", -1)[0])
        .toList();
  }

  private static double sumMetric(String name) throws Exception {
    double sum = 0;
    for (int brokerId = 0; brokerId < 4; brokerId++) {
      sum +=
          sendGet(brokerId, "/metrics")
              .body()
              .lines()
              .filter(line -> line.startsWith(name + " "))
              .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
              .sum();
    }
    return sum;
  }

  private static HttpResponse<String> sendGet(int brokerId, String path) throws Exception {
    URI uri = URI.create(CLUSTER.getBroker(brokerId).findHttpUrl().orElseThrow() + path);
    return HTTP_CLIENT.send(
        HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
  }
}
