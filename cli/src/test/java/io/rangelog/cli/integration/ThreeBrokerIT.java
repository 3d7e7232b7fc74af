package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.NumberedRecords.assertExactRecords;
import static io.rangelog.cli.integration.NumberedRecords.createInput;
import static io.rangelog.cli.integration.NumberedRecords.formatSummary;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.RangelogClient;
import io.rangelog.localcluster.LocalBrokerProcess;
import java.io.IOException;
import java.nio.file.Path;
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

/** Seals and broker failures on three broker processes. Each test has its own topic. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ThreeBrokerIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    CLUSTER.startCluster(directory, 3, "--fsync-delay=1ms");
  }

  @AfterAll
  static void killCluster() throws IOException {
    CLUSTER.killBrokers();
  }

  @Test
  void forcedSealsAreInvisibleToClientsAndCursors(@TempDir Path directory) throws Exception {
    CLUSTER.runCommand("topic create seals --ranges 1 --no-autoscale");
    String consume = "consume seals --cursor-file " + directory.resolve("cursor");
    try (RangelogClient client = CLUSTER.connectClient();
        BackgroundTraffic traffic = new BackgroundTraffic(client, "seals")) {
      StringBuilder output = new StringBuilder();
      for (String operation :
          new String[] {
            "split seals --count 100", "handoff seals --count 20", "merge seals --count 100"
          }) {
        traffic.waitForProgress();
        output.append(CLUSTER.runCommand(consume + " --max-records 77").output());
        CLUSTER.runCommand("topic " + operation);
      }
      traffic.waitForProgress();
      int recordCount = traffic.stopAndVerify();
      assertExactRecords(
          output + CLUSTER.runCommand(consume + " --until-end").output(), 0, recordCount);
    }
    JsonNode topic = describeTopic("seals");
    assertThat(topic.get("splitCount").asInt()).isEqualTo(100);
    assertThat(topic.get("mergeCount").asInt()).isEqualTo(100);
    assertThat(topic.get("handoffCount").asInt()).isGreaterThanOrEqualTo(20);
    assertThat(topic.get("rangeCount").asInt()).isEqualTo(1);
  }

  @Test
  void killingPausingOrStoppingALeaderOnlyDelaysClients() throws Exception {
    CLUSTER.runCommand("topic create failover --ranges 4");
    try (RangelogClient client = CLUSTER.connectClient();
        BackgroundTraffic traffic = new BackgroundTraffic(client, "failover")) {
      traffic.waitForProgress();
      findLeader("failover").kill();
      traffic.waitForProgress();
      CLUSTER.startMissingBrokers(3);
      traffic.waitForProgress();

      LocalBrokerProcess pausedLeader = findLeader("failover");
      pausedLeader.pause();
      try {
        traffic.waitForProgress();
      } finally {
        pausedLeader.resume();
      }
      traffic.waitForProgress();

      LocalBrokerProcess drainedLeader = findLeader("failover");
      drainedLeader.stop();
      assertThat(drainedLeader.readLogTail()).endsWith("Stopping");
      traffic.waitForProgress();
      CLUSTER.startMissingBrokers(3);
      int recordCount = traffic.stopAndVerify();
      assertExactRecords(
          CLUSTER.runCommand("consume failover --until-end").output(), 0, recordCount);
    }
    assertThat(describeTopic("failover").get("recoveryCount").asInt()).isGreaterThanOrEqualTo(2);
  }

  @Test
  void deduplicatesAcrossSealsAndRestartsOfAllBrokers() throws IOException {
    CLUSTER.runCommand("topic create outbox --ranges 2");
    assertThat(produceRecords("outbox", 0, 1000)).isEqualTo(formatSummary(1000, 0, 0));
    CLUSTER.runCommand("topic split outbox --count 6");
    CLUSTER.runCommand("topic handoff outbox --count 4");
    assertThat(produceRecords("outbox", 500, 2000)).isEqualTo(formatSummary(1000, 500, 0));

    CLUSTER.killBrokers();
    CLUSTER.startMissingBrokers(3);
    assertThat(produceRecords("outbox", 0, 3000)).isEqualTo(formatSummary(1000, 2000, 0));

    CLUSTER.stopBrokers();
    CLUSTER.startMissingBrokers(3);
    assertThat(produceRecords("outbox", 0, 3000)).isEqualTo(formatSummary(0, 3000, 0));
    assertExactRecords(CLUSTER.runCommand("consume outbox --until-end").output(), 0, 3000);
  }

  @Test
  void clusterStatusReportsElectionsAndEachBrokersTraffic() throws IOException {
    CLUSTER.runCommand("topic create traffic --ranges 1 --no-autoscale");
    JsonNode before = CLUSTER.runCommand("cluster status --json --traffic").parseOutput();
    assertThat(produceRecords("traffic", 0, 1000)).isEqualTo(formatSummary(1000, 0, 0));
    JsonNode after = CLUSTER.runCommand("cluster status --json --traffic").parseOutput();

    assertThat(after.get("electionCount").asInt()).isGreaterThan(after.get("shards").size());
    assertThat(after.get("traffic")).hasSize(3);
    assertThat(after.get("traffic")).allMatch(row -> row.get("controlBytes").asLong() > 0);
    // A block holds each record's 8-byte key hash, and reaches at least one follower.
    assertThat(after.get("replicationBytes").asLong())
        .isGreaterThan(before.get("replicationBytes").asLong() + 1000 * Long.BYTES);
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void joiningBrokerTakesOverARangeWithItsProducerState() throws IOException {
    CLUSTER.runCommand("topic create join --ranges 1 --no-autoscale");
    assertThat(produceRecords("join", 0, 1000)).isEqualTo(formatSummary(1000, 0, 0));

    CLUSTER.startMissingBrokers(4);
    JsonNode status = CLUSTER.runCommand("cluster status --json").parseOutput();
    assertThat(status.get("aliveBrokerCount").asInt()).isEqualTo(4);
    assertThat(status.at("/brokers/3/rack").asString()).isEqualTo("rack-0");
    CLUSTER.runCommand("topic handoff join --key any --to 3,1,2");

    assertThat(findLeader("join").getId()).isEqualTo(3);
    assertThat(produceRecords("join", 0, 2000)).isEqualTo(formatSummary(1000, 1000, 0));
    assertExactRecords(CLUSTER.runCommand("consume join --until-end").output(), 0, 2000);
  }

  private static String produceRecords(String topic, int start, int end) throws IOException {
    String command = "produce " + topic + " --producer-id gateway --first-sequence " + start;
    return CLUSTER.tryCommand(command, createInput(start, end)).requireSuccess().output();
  }

  private static JsonNode describeTopic(String topic) throws IOException {
    return CLUSTER.runCommand("topic describe " + topic + " --json --ranges").parseOutput();
  }

  /** Returns the leader of the topic's first range. */
  private static LocalBrokerProcess findLeader(String topic) throws IOException {
    return CLUSTER.getBroker(describeTopic(topic).at("/ranges/0/replicas/0").asInt());
  }
}
