package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.NumberedRecords.assertExactRecords;
import static io.rangelog.cli.integration.NumberedRecords.createInput;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.CommandResult;
import io.rangelog.client.RangelogClient;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs brokers and clients of the previous release together with those of this one. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RollingUpgradeIT {
  private static final int STEP_RECORD_COUNT = 200;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path directory;
  private PreviousRelease previous;
  private int chargeCount;

  @Test
  void upgradesRollsBackAndFinalizesUnderLoad(@TempDir Path commandDirectory) throws Exception {
    previous = PreviousRelease.build(commandDirectory);
    cluster.attachCluster(
        directory,
        startOldBrokers(
            " --brokers=3 --set=cluster.raft.snapshotThresholdBytes=1 --jvm-option="
                + TestCluster.FAST_START_OPTION));
    cluster.runCommand("topic create parcels --ranges 4 --no-autoscale");
    cluster.runCommand("topic create charges --ranges 2");
    tryFinalization().requireFailure("UNSUPPORTED_VERSION", "needs release 0.5");

    int recordCount;
    try (RangelogClient client = cluster.connectClient();
        BackgroundTraffic traffic = new BackgroundTraffic(client, "parcels")) {
      cluster.getBroker(0).stop();
      upgradeBrokers(traffic, 0);
      tryFinalization().requireFailure("UNSUPPORTED_VERSION", "an older");
      String oldAddress = cluster.getBroker(1).getAddress();
      JsonNode mixedStatus =
          CommandResult.runCommand("cluster", "status", "--json", "--bootstrap=" + oldAddress)
              .parseOutput();
      assertThat(mixedStatus.required("brokers").findValuesAsString("release"))
          .containsExactly("0.5", "0.4", "0.4");
      upgradeBrokers(traffic, 1, 2);
      exchangeChargesWithOldClients();

      // An attempt that fails must leave the option to roll back.
      cluster.getBroker(2).kill();
      tryFinalization().requireFailure("UNSUPPORTED_VERSION", "brokers [2] have not confirmed");
      changeRanges(traffic, "split");
      cluster.getBroker(1).kill();
      startOldBrokers("").requireSuccess();
      changeRanges(traffic, "handoff");
      upgradeBrokers(traffic, 1, 2);

      tryFinalization().requireSuccess();
      changeRanges(traffic, "handoff");
      exchangeChargesWithOldClients();
      JsonNode status = cluster.runCommand("cluster status --json").parseOutput();
      assertThat(status.required("featureVersion").asString()).isEqualTo("0.5");
      assertThat(status.required("brokers").findValuesAsString("release"))
          .containsExactly("0.5", "0.5", "0.5");
      recordCount = traffic.stopAndVerify();
      assertExactRecords(runOldClient("consume parcels --until-end", ""), 0, recordCount);
    }

    cluster.getBroker(0).kill();
    // The old release replays its log, which can hold compressed blocks, before its membership.
    CommandResult refusal = startOldBrokers("");
    refusal.requireFailure("CLUSTER_NOT_READY", "broker 0 exited");
    assertThat(refusal.toString())
        .containsAnyOf("has membership format 4", "unsupported block version 3");
    cluster.getBroker(0).kill();

    // The refused start must have left the directory fit to be one of the two remaining copies.
    cluster.startMissingBrokers(3);
    cluster.getBroker(1).kill();
    assertExactRecords(runOldClient("consume parcels --until-end", ""), 0, recordCount);
  }

  @Test
  void previousReleaseRefusesAFinalizedDirectoryWithoutRecords(@TempDir Path commandDirectory)
      throws Exception {
    previous = PreviousRelease.build(commandDirectory);
    cluster.attachCluster(
        directory, startOldBrokers(" --brokers=1 --jvm-option=" + TestCluster.FAST_START_OPTION));
    cluster.getBroker(0).kill();
    cluster.startMissingBrokers(1);
    tryFinalization().requireSuccess();

    cluster.getBroker(0).kill();

    startOldBrokers("").requireFailure("CLUSTER_NOT_READY", "has membership format 4");
    cluster.getBroker(0).kill();
  }

  private void upgradeBrokers(BackgroundTraffic traffic, int... brokerIds) throws Exception {
    for (int brokerId : brokerIds) {
      cluster.getBroker(brokerId).kill();
    }
    cluster.startMissingBrokers(3);
    changeRanges(traffic, "handoff");
  }

  private void changeRanges(BackgroundTraffic traffic, String operation) throws Exception {
    cluster.runCommand("topic " + operation + " parcels --count 2");
    traffic.waitForProgress();
  }

  /** Repeats all earlier charges too, so the producer state and the group's cursor must survive. */
  private void exchangeChargesWithOldClients() throws Exception {
    chargeCount += STEP_RECORD_COUNT;
    runOldClient(
        "produce charges --producer-id till --first-sequence 0", createInput(0, chargeCount));
    assertExactRecords(
        runOldClient("consume charges --group billing --until-end", ""),
        chargeCount - STEP_RECORD_COUNT,
        chargeCount);
  }

  private String runOldClient(String commandLine, String input) throws Exception {
    return previous
        .tryCommand(commandLine + " --bootstrap=" + cluster.getBroker(0).getAddress(), input)
        .requireSuccess()
        .output();
  }

  private CommandResult startOldBrokers(String options) throws Exception {
    return previous.tryCommand("cluster up --dir=" + directory + options, "");
  }

  private CommandResult tryFinalization() throws IOException {
    return cluster.tryCommand("cluster finalize-upgrade", "");
  }
}
