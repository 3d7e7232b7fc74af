package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.NumberedRecords.assertExactRecords;
import static io.rangelog.cli.integration.NumberedRecords.createInput;
import static io.rangelog.cli.integration.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.cli.CommandResult;
import io.rangelog.client.RangelogClient;
import io.rangelog.localcluster.LocalBrokerProcess;
import io.rangelog.runtime.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** No broker, client or command mistakes one cluster for another. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClusterIdentityIT {
  private static final String NO_WARM_UP = "--set=warm-up=0s";

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path directory;
  @TempDir Path otherDirectory;

  @AfterEach
  void killCluster() throws IOException {
    cluster.killBrokers();
  }

  @Test
  void wipedFounderOfAGrownClusterWaitsAndRejoins() throws Exception {
    cluster.startCluster(directory, 1, NO_WARM_UP);
    cluster.startMissingBrokers(3);
    waitUntil(
        "all shards have three members",
        () ->
            getStatus()
                .get("shards")
                .valueStream()
                .allMatch(shard -> shard.get("members").size() == 3));
    cluster.runCommand("topic create parcels");
    cluster.tryCommand("produce parcels", createInput(0, 100)).requireSuccess();
    JsonNode clusterId = getStatus().get("clusterId");
    LocalBrokerProcess founder = cluster.getBroker(0);

    cluster.getBroker(1).pause();
    cluster.getBroker(2).pause();
    wipeBroker(founder);
    CompletableFuture<CommandResult> restart = CompletableFuture.supplyAsync(this::runClusterUp);
    waitUntil(
        "the founder has waited for its seeds, or has formed a cluster",
        () -> founder.readLogTail().matches("(?s).*(Waiting, because|Formed cluster).*"));
    CommandResult.runCommand(
            "topic", "create", "orders", "--timeout=2s", "--bootstrap=" + founder.getAddress())
        .requireFailure("TIMEOUT", "");

    cluster.getBroker(1).resume();
    cluster.getBroker(2).resume();
    restart.get().requireSuccess();
    assertThat(founder.readLogTail()).contains("Found cluster " + clusterId.asString());
    assertExactRecords(cluster.runCommand("consume parcels --until-end").output(), 0, 100);
  }

  @Test
  void clusterUpSucceedsAlthoughAnotherBrokerStopsWhileItWaits() throws Exception {
    cluster.startCluster(directory, 3, NO_WARM_UP);
    cluster.getBroker(0).kill();
    cluster.getBroker(2).pause();

    CompletableFuture<CommandResult> restart = CompletableFuture.supplyAsync(this::runClusterUp);
    waitUntil("broker 0 is started", cluster.getBroker(0)::isRunning);
    CommandResult.runCommand("topic", "list", "--bootstrap=" + cluster.getBroker(0).getAddress())
        .requireSuccess();
    cluster.getBroker(2).kill();

    restart.get().requireSuccess();
  }

  @Test
  void secondClusterOnTheSamePortIsNeverTakenForTheFirst() throws Exception {
    cluster.startCluster(directory, 1, NO_WARM_UP);
    cluster.runCommand("topic create parcels");
    String clusterId = getStatus().get("clusterId").asString();
    String address = cluster.getBroker(0).getAddress();
    String portOption = "--base-port=" + HostAndPort.parse(address).port();
    CommandResult.runCommand("cluster", "up", "--dir=" + otherDirectory, "--brokers=1", portOption)
        .requireFailure("CLUSTER_NOT_READY", "cannot listen on " + address);

    try (RangelogClient oldClient = cluster.connectClient()) {
      assertThat(oldClient.getAdmin().listTopics()).containsExactly("parcels");
      cluster.killBrokers();
      cluster.startCluster(otherDirectory, 1, NO_WARM_UP, portOption);
      cluster.runCommand("topic create parcels");

      assertThatThrownBy(() -> oldClient.createProducer("parcels"))
          .hasMessageStartingWith("WRONG_CLUSTER");
    }
    cluster
        .tryCommand("topic list --cluster-id " + clusterId, "")
        .requireFailure("WRONG_CLUSTER", clusterId);
    CommandResult.runCommand("cluster", "status", "--dir=" + directory)
        .requireFailure("WRONG_CLUSTER", clusterId);
    assertThat(cluster.runCommand("cluster init").getOutputLines())
        .containsExactly(getStatus().get("clusterId").asString());
  }

  private void wipeBroker(LocalBrokerProcess broker) throws Exception {
    broker.kill();
    Files.move(broker.getDataDirectory(), otherDirectory.resolve("wiped"));
    Files.writeString(broker.getLogFile(), "");
  }

  private CommandResult runClusterUp() {
    return CommandResult.runCommand("cluster", "up", "--dir=" + directory);
  }

  private JsonNode getStatus() throws IOException {
    return cluster.runCommand("cluster status --json").parseOutput();
  }
}
