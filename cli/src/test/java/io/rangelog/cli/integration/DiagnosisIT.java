package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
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

/** The command line, the metrics and the console name the cause of each injected problem. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DiagnosisIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final ScheduledExecutorService EXECUTOR =
      Executors.newSingleThreadScheduledExecutor();
  private static Path fsyncDelayFile;
  private static RangelogClient client;
  private static Browser browser;

  @BeforeAll
  static void startTraffic(@TempDir Path directory) throws IOException {
    fsyncDelayFile = directory.resolve("fsync-delay");
    CLUSTER.startCluster(
        directory,
        3,
        "--set=warm-up=0s",
        "--set=cluster.shardCount=1",
        "--set=fsync-delay-file=" + fsyncDelayFile);
    CLUSTER.runCommand("topic create parcels --ranges 1 --no-autoscale");
    client = CLUSTER.connectClient();
    GroupOptions options = GroupOptions.createDefault();
    var unusedWorker = client.joinGroup("parcels", "billing", options.withWorkerName("idle \"1\""));
    GroupConsumer worker = client.joinGroup("parcels", "billing", options.withWorkerName("active"));
    Producer producer = client.createProducer("parcels");
    var unusedTask =
        EXECUTOR.scheduleWithFixedDelay(
            () -> runStep(producer, worker), 0, 50, TimeUnit.MILLISECONDS);
    browser = new Browser();
    browser.driver.get(CLUSTER.getBroker(0).findHttpUrl().orElseThrow());
  }

  @AfterAll
  static void killCluster() throws IOException {
    EXECUTOR.close();
    browser.close();
    client.close();
    CLUSTER.killBrokers();
  }

  @Test
  @Order(1)
  void hotKeyAndItsLeaderAreNamed() throws Exception {
    browser.waitForText("#racks", "up, busiest");
    browser.waitForText("#counters", "Ranges 1");
    browser.findElement("#find-hot-keys").click();

    JsonNode keys = CLUSTER.runCommand("topic hot-keys parcels --json").parseOutput().get("keys");

    assertThat(keys.at("/0/key").asString()).isEqualTo("depot-7");
    assertThat(keys.at("/0/recordPercent").asDouble()).isBetween(30.0, 70.0);
    assertThat(keys.at("/1/keyBase64").asString()).endsWith("==");
    browser.waitForText("#hot-keys", "depot-7: [0-9.]+% of the records, led by broker [0-2]");
  }

  @Test
  @Order(2)
  void slowDiskIsNamed() throws Exception {
    Files.writeString(fsyncDelayFile, "250ms");
    try {
      browser.waitForText("#racks", "Broker 0.*Slow disk: [0-9,]{3,} ms.*Broker 1");

      assertThat(fetchText("metrics"))
          .containsPattern("rangelog_delay_seconds\\{cause=\"disk\"} (0\\.)?[1-9]");
    } finally {
      Files.writeString(fsyncDelayFile, "0ms");
    }
  }

  @Test
  @Order(3)
  void workerThatNeverPollsIsNamed() throws Exception {
    browser.waitForText("#groups", "parcels / billing 2.* Stuck: idle \"1\"");

    assertThat(CLUSTER.runCommand("group list").output()).contains("idle \"1\"");
    assertThat(fetchText("v1/groups/metrics"))
        .contains(
            "rangelog_group_stuck_worker{topic=\"parcels\",group=\"billing\",worker=\"idle \\\"1\\\"\"} 1");
  }

  @Test
  @Order(4)
  void pauseIsLoggedAndShownByAnotherBroker() throws Exception {
    Path logFile = CLUSTER.getBroker(1).getLogFile();
    int logLength = Files.readString(logFile).length();

    waitUntil(
        "the console of broker 0 shows the pauses of broker 1",
        () -> {
          CLUSTER.getBroker(1).pause();
          Thread.sleep(300);
          CLUSTER.getBroker(1).resume();
          Thread.sleep(1700);
          return browser
              .findElement("#racks")
              .getText()
              .matches("(?s).*Broker 1.*Process paused.*Broker 2.*");
        });

    assertThat(CLUSTER.runCommand("cluster status --json").parseOutput().get("delays"))
        .anyMatch(row -> row.get("broker").asInt() == 1 && row.get("pauseMillis").asInt() >= 100);
    assertThat(Files.readString(logFile).substring(logLength)).contains("The process was paused");
  }

  private static void runStep(Producer producer, GroupConsumer worker) {
    for (int index = 0; index < 20; index++) {
      var unusedHotSend = producer.send("depot-7".getBytes(UTF_8), new byte[0]);
      var unusedSend = producer.send(new byte[] {(byte) index}, new byte[0]);
    }
    var unusedCommit = worker.commitAsync(worker.pollNow());
  }

  private static String fetchText(String path) {
    return String.valueOf(
        browser.driver.executeScript(
            "return fetch(arguments[0]).then((response) => response.text())", path));
  }
}
