package io.rangelog.cli.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.localcluster.LoopbackAddresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A production scenario, scaled down, in two generator processes. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BenchWorkersIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  @TempDir static Path directory;

  @AfterAll
  static void killCluster() throws IOException {
    CLUSTER.killBrokers();
  }

  @Test
  void firstWorkerReportsDeliveriesOfBoth() throws Exception {
    CLUSTER.startCluster(directory, 1);
    String command =
        String.join(
            " ",
            "bench run ../scenarios/production/peak.json --time-scale=0.02 --rate-scale=0.001",
            "--set=topics[0].ranges=32 --set=load.clients=2 --set=load.producerIds=100",
            "--set=consumers.clients=2 --set=consumers.classes[*].slices=4",
            "--set=consumers.classes[0].services=20 --set=consumers.classes[1].services=4",
            "--worker-count=2 --coordinator=" + LoopbackAddresses.findFreeAddress(List.of()));

    Process secondWorker = CLUSTER.startProcess(command + " --worker-index=1");
    try {
      JsonNode report = CLUSTER.runCommand(command + " --worker-index=0").parseOutput();
      String secondProgress = new String(secondWorker.getErrorStream().readAllBytes(), UTF_8);

      assertThat(secondWorker.waitFor()).as(secondProgress).isZero();
      assertThat(report.path("generators")).hasSize(2);
      assertThat(report.at("/verification/deliveryCount").asLong())
          .isPositive()
          .isEqualTo(6 * report.at("/verification/sentCount").asLong());
    } finally {
      secondWorker.destroyForcibly();
    }
  }
}
