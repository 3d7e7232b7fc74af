package io.rangelog.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.CommandResult;
import io.rangelog.localcluster.LocalBrokerProcess;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A data directory is restored from a copy while the only other holder of its records is away. */
class OldDiskIT {
  private static final String DECLARE_LOST_COMMAND =
      "rangelog broker declare-lost 0 --accept-data-loss";

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path directory;

  @AfterEach
  void killBrokers() throws IOException {
    cluster.killBrokers();
  }

  @Test
  void keysWaitUntilTheHolderReturnsOrIsDeclaredLost() throws Exception {
    cluster.startCluster(directory.resolve("cluster"), 3);
    cluster.runCommand("topic create parcels");
    LocalBrokerProcess holder = cluster.getBroker(0);
    LocalBrokerProcess restored = cluster.getBroker(1);
    LocalBrokerProcess lagging = cluster.getBroker(2);
    lagging.kill();
    Path backup = copyDataDirectory(restored, "first-backup");
    cluster.runCommand("topic create later");
    assertThat(produceRecords(1000)).isEqualTo(NumberedRecords.formatSummary(1000, 0, 0));

    holder.pause();
    restoreDataDirectory(restored, backup);
    lagging.start();
    waitUntilHolderIsAwaited(lagging);
    TestCluster.waitUntil(
        "the metrics name the broker",
        () -> readMetrics(lagging).contains("rangelog_awaited_broker{broker=\"0\""));
    TestCluster.waitUntil(
        "the log names the command",
        () -> Files.readString(lagging.getLogFile()).contains(DECLARE_LOST_COMMAND));
    holder.resume();

    assertTopicHasRecords(1000);
    assertThat(cluster.runCommand("topic list").output()).contains("later");

    TestCluster.waitUntil(
        "all copies are complete",
        () -> readStatus(holder).parseOutput().get("health").asString().equals("ok"));
    backup = copyDataDirectory(restored, "second-backup");
    assertTopicHasRecords(1000);
    TestCluster.waitUntil(
        "the restarted broker has written",
        () -> readStatus(restored).parseOutput().get("health").asString().equals("ok"));
    holder.kill();
    restoreDataDirectory(restored, backup);
    waitUntilHolderIsAwaited(restored);
    waitUntilHolderIsAwaited(lagging);
    // The restored disk and the lost one are a commit quorum.
    cluster
        .tryCommand("broker declare-lost 0", "")
        .requireFailure("DATA_LOSS_NOT_ACCEPTED", "--accept-data-loss");
    cluster.runCommand("broker declare-lost 0 --accept-data-loss");

    assertThat(produceRecords(1500)).isEqualTo(NumberedRecords.formatSummary(500, 1000, 0));
  }

  private Path copyDataDirectory(LocalBrokerProcess broker, String name) throws Exception {
    broker.kill();
    Path copy = Files.createDirectory(directory.resolve(name));
    try (Stream<Path> files = Files.list(broker.getDataDirectory())) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    broker.start();
    return copy;
  }

  private static void restoreDataDirectory(LocalBrokerProcess broker, Path backup)
      throws Exception {
    broker.kill();
    Files.move(
        broker.getDataDirectory(), backup.resolveSibling("replaced-by-" + backup.getFileName()));
    Files.move(backup, broker.getDataDirectory());
    broker.start();
  }

  private static void waitUntilHolderIsAwaited(LocalBrokerProcess observer) throws Exception {
    TestCluster.waitUntil(
        "the status names the command",
        () -> readStatus(observer).output().contains(DECLARE_LOST_COMMAND));
  }

  private static CommandResult readStatus(LocalBrokerProcess broker) {
    return CommandResult.runCommand(
            "cluster", "status", "--json", "--bootstrap=" + broker.getAddress())
        .requireSuccess();
  }

  private static String readMetrics(LocalBrokerProcess broker) throws IOException {
    try (InputStream input =
        URI.create(broker.findHttpUrl().orElseThrow()).resolve("/metrics").toURL().openStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private String produceRecords(int recordCount) throws IOException {
    return cluster
        .tryCommand(
            "produce parcels --producer-id=scanner --first-sequence=0",
            NumberedRecords.createInput(0, recordCount))
        .requireSuccess()
        .output();
  }

  private void assertTopicHasRecords(int recordCount) throws IOException {
    NumberedRecords.assertExactRecords(
        cluster.runCommand("consume parcels --from=earliest --until-end").output(), 0, recordCount);
  }
}
