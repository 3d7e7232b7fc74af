package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.NumberedRecords.assertExactRecords;
import static io.rangelog.cli.integration.NumberedRecords.createInput;
import static io.rangelog.cli.integration.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.CommandResult;
import io.rangelog.localcluster.LocalBrokerProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of a stream's three disks are replaced, and the third lacks acknowledged records. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AcceptedDataLossIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @TempDir Path directory;

  @AfterEach
  void killCluster() throws IOException {
    cluster.killBrokers();
  }

  /** With three brokers, the registry and every shard lose their majority too. */
  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void topicServesAgainAndEachCursorIsTold(int brokerCount) throws Exception {
    // The stream must keep its stopped follower.
    cluster.startCluster(
        directory, brokerCount, "--set=coordinator.maintenance.replacementDelayNanos=1h");
    waitUntil(
        "the shards have all their members",
        () ->
            cluster
                .runCommand("cluster status --json")
                .parseOutput()
                .get("shards")
                .valueStream()
                .allMatch(shard -> shard.get("members").size() == Math.min(brokerCount, 5)));
    cluster.runCommand("topic create parcels --no-autoscale");
    cluster.runCommand("topic handoff parcels --to 1,2,0");
    produceRecords(0, 100);
    String behind = "--cursor-file=" + directory.resolve("behind.cursor");
    assertExactRecords(consumeRecords(behind).requireSuccess().output(), 0, 100);

    cluster.getBroker(0).kill();
    produceRecords(100, 150);
    // Broker 0 now lacks the end of a closed stream, and all of its successor.
    cluster.runCommand("topic handoff parcels --to 2,1,0");
    produceRecords(150, 200);
    String ahead = "--cursor-file=" + directory.resolve("ahead.cursor");
    String group = "--group=billing";
    assertExactRecords(consumeRecords(ahead).requireSuccess().output(), 0, 200);

    replaceDisks(List.of(1, 2));
    for (int brokerId : List.of(1, 2)) {
      int expectedExitCode = brokerId == 1 ? 3 : 0;
      waitUntil(
          "broker " + brokerId + " is declared lost",
          () -> {
            CommandResult result =
                cluster.tryCommand("broker declare-lost " + brokerId + " --accept-data-loss", "");
            // The cluster may still await the restarted broker 0, but no command may succeed early.
            assertThat(result.exitCode()).as(result.error()).isIn(1, 3, expectedExitCode);
            return result.exitCode() == expectedExitCode;
          });
    }
    produceRecords(200, 300);

    for (String reader : List.of(behind, ahead)) {
      assertExactRecords(consumeAcrossLoss(reader), 200, 300);
    }
    assertThat(consumeAcrossLoss(group).lines())
        .containsExactlyInAnyOrderElementsOf(
            (createInput(0, 100) + createInput(200, 300)).lines().toList());
    assertThat(consumeRecords("--from=latest").requireSuccess().output()).isEmpty();
    assertThat(
            cluster.runCommand("topic describe parcels --json").parseOutput().get("possibleLosses"))
        .isNotEmpty();
  }

  /** Leaves all brokers running, those of {@code brokerIds} with empty data directories. */
  private void replaceDisks(List<Integer> brokerIds) throws Exception {
    for (int brokerId : brokerIds) {
      LocalBrokerProcess broker = cluster.getBroker(brokerId);
      broker.kill();
      Files.move(broker.getDataDirectory(), directory.resolve("replaced-" + brokerId));
    }
    cluster.getBroker(0).start();
    for (int brokerId : brokerIds) {
      cluster.getBroker(brokerId).start();
    }
  }

  /**
   * Asserts a report of the loss, and that a second run has nothing left to read or report. The
   * closed stream gets a report of its own if it is truncated after the open one's recovery.
   */
  private String consumeAcrossLoss(String option) throws IOException {
    CommandResult result = consumeRecords(option);
    result.requireFailure("DATA_LOST", "parcels");
    assertThat(result.error().lines())
        .filteredOn(line -> line.contains("DATA_LOST"))
        .hasSizeBetween(1, 2)
        .doesNotHaveDuplicates();
    assertThat(consumeRecords(option).requireSuccess().output()).isEmpty();
    return result.output();
  }

  private CommandResult consumeRecords(String option) throws IOException {
    return cluster.tryCommand("consume parcels --until-end " + option, "");
  }

  private void produceRecords(int start, int end) throws IOException {
    cluster.tryCommand("produce parcels", createInput(start, end)).requireSuccess();
  }
}
