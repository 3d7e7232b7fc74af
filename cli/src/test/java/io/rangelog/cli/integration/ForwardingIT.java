package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.RangelogClient;
import io.rangelog.protocol.proto.TopicState;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Ingress groups on nine broker processes, the smallest cluster that has them. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ForwardingIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final int BROKER_COUNT = 9;
  private static final int RACK_COUNT = 3;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    CLUSTER.startCluster(directory, BROKER_COUNT, "--set=cluster.shardCount=1", "--set=warm-up=0s");
  }

  @AfterAll
  static void killCluster() throws IOException {
    CLUSTER.killBrokers();
  }

  @Test
  void recordsAreForwardedExactlyOnceThroughTheKillOfAForwarder() throws Exception {
    // A topic gets one leader per 16 created ranges.
    CLUSTER.runCommand("topic create parcels --ranges 256 --no-autoscale");
    List<Integer> brokerIds = new ArrayList<>(IntStream.range(0, BROKER_COUNT).boxed().toList());

    try (RangelogClient client = CLUSTER.connectClient();
        BackgroundTraffic traffic = new BackgroundTraffic(client, "parcels")) {
      waitUntil(
          "each rack has a forwarder",
          () -> {
            restoreLeaders(client, brokerIds);
            return listForwarders(brokerIds).size() >= RACK_COUNT;
          });
      int killedId = listForwarders(brokerIds).getFirst();
      CLUSTER.getBroker(killedId).kill();
      brokerIds.removeIf(id -> id == killedId);
      traffic.waitForProgress();
      List<Integer> rackIds =
          brokerIds.stream().filter(id -> id % RACK_COUNT == killedId % RACK_COUNT).toList();
      waitUntil(
          "its standby forwards",
          () -> {
            restoreLeaders(client, brokerIds);
            return !listForwarders(rackIds).isEmpty();
          });

      assertThat(traffic.stopAndVerify()).isPositive();
    }
  }

  /**
   * Makes each broker lead a key of the traffic. On few cores, the cold JVMs suspect each other,
   * and the recoveries can leave a rack with one leader, which needs no forwarder.
   */
  private static void restoreLeaders(RangelogClient client, List<Integer> brokerIds)
      throws IOException {
    TopicState topic = client.getAdmin().describeTopic("parcels", true);
    for (int brokerId : brokerIds) {
      if (topic.getStreamsList().stream()
          .noneMatch(
              stream ->
                  !stream.getClosed()
                      && stream.getReplicaBrokerIds(0) == brokerId
                      && topic.getRangesList().stream()
                          .anyMatch(range -> range.getStreamId() == stream.getStreamId()))) {
        // The command fails while the broker is suspected, and the caller then repeats it.
        CLUSTER.tryCommand(
            "topic handoff parcels --timeout 3s --key "
                + NumberedRecords.getKey(brokerId)
                + " --to "
                + selectReplicas(brokerId, brokerIds),
            "");
      }
    }
  }

  private static String selectReplicas(int leaderId, List<Integer> brokerIds) {
    return IntStream.range(leaderId, leaderId + RACK_COUNT)
        .map(id -> id % BROKER_COUNT)
        .map(id -> brokerIds.contains(id) ? id : (id + RACK_COUNT) % BROKER_COUNT)
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(","));
  }

  /** Returns the brokers that have forwarded more frames than opening channels takes. */
  private static List<Integer> listForwarders(List<Integer> brokerIds) throws IOException {
    List<Integer> forwarderIds = new ArrayList<>();
    for (int brokerId : brokerIds) {
      if (readForwardedFrameCount(brokerId) > 100) {
        forwarderIds.add(brokerId);
      }
    }
    return forwarderIds;
  }

  private static double readForwardedFrameCount(int brokerId) throws IOException {
    String prefix = "rangelog_forwarded_frames_total ";
    URI uri = URI.create(CLUSTER.getBroker(brokerId).findHttpUrl().orElseThrow() + "/metrics");
    try (InputStream input = uri.toURL().openStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith(prefix))
          .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
          .sum();
    }
  }
}
