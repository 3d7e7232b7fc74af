package io.rangelog.cli.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.CommandResult;
import io.rangelog.s3.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The loss of a whole cluster, and its restore from a real S3 server into one of another size. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackupIT {
  /**
   * {@code cluster up} checks the store in this JVM. The SDK must search for no other credentials.
   */
  private static final Map<String, String> SDK_PROPERTIES =
      Map.of(
          "aws.accessKeyId",
          S3Server.ACCESS_KEY,
          "aws.secretAccessKey",
          S3Server.SECRET_KEY,
          "aws.disableEc2Metadata",
          "true");

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @TempDir Path directory;

  @BeforeEach
  void setCredentials() {
    SDK_PROPERTIES.forEach(System::setProperty);
  }

  @AfterEach
  void killCluster() throws IOException {
    SDK_PROPERTIES.keySet().forEach(System::clearProperty);
    cluster.killBrokers();
  }

  @Test
  void restoredClusterKeepsRecordsCursorsGroupsAndDeduplication() throws Exception {
    try (S3Server server = new S3Server(Files.createDirectory(directory.resolve("s3")))) {
      String sourceUri = server.formatUri(S3Server.BUCKET + "/source");
      String cursorOption = " --cursor-file " + directory.resolve("cursor");
      startCluster("source", 1, sourceUri);
      cluster.runCommand("topic create parcels --retention 30d");
      produceRecords(0, 1000);
      cluster.runCommand("consume parcels --from earliest --until-end --group billing");
      produceRecords(1000, 2000);
      Instant restoreTime = waitForRestorePoint();
      // A point may have records from shortly after its time.
      waitForRestorePoint();
      produceRecords(2000, 3000);
      cluster.runCommand("consume parcels --from earliest --until-end" + cursorOption);
      cluster.killBrokers();

      startCluster("target", 3, server.formatUri(S3Server.BUCKET + "/target"));
      assertThat(
              cluster
                  .tryCommand("cluster restore --from " + server.formatUri("absent"), "")
                  .error())
          .contains("S3 bucket absent does not exist");
      cluster.runCommand("cluster restore --from " + sourceUri + " --at " + restoreTime);

      assertThat(produceRecords(0, 3000)).isEqualTo(NumberedRecords.formatSummary(1000, 2000, 0));
      CommandResult group = cluster.tryCommand("consume parcels --until-end --group billing", "");
      NumberedRecords.assertExactRecords(group.output(), 1000, 3000);
      assertThat(group.error()).contains("DATA_LOST");
      CommandResult saved = cluster.tryCommand("consume parcels --until-end" + cursorOption, "");
      NumberedRecords.assertExactRecords(saved.output(), 2000, 3000);
      assertThat(saved.error()).contains("DATA_LOST");
    }
  }

  @Test
  void restoreWithoutTheProducerNamespacesOfItsSourceIsRefused() throws Exception {
    String archiveUri = Files.createDirectory(directory.resolve("archive")).toUri().toString();
    startCluster("source", 1, archiveUri);
    cluster.runCommand("topic create parcels");
    waitForRestorePoint();
    cluster.killBrokers();

    startCluster("target", 1, archiveUri, "--secure");
    CommandResult.runCommand(
            "token",
            "create",
            "gateway",
            "--produce=parcels",
            "--tokens-file=" + directory.resolve("target/security/tokens"))
        .requireSuccess();
    // A restart loads the token sooner than the broker's next check of the file.
    cluster.stopBrokers();
    cluster.startMissingBrokers(1);
    List<String> restore =
        new ArrayList<>(
            List.of(
                "cluster",
                "restore",
                "--from=" + archiveUri,
                "--dir=" + directory.resolve("target")));

    assertThat(CommandResult.runCommand("", restore).error()).contains("would be stored twice");
    restore.add("--ignore-namespaces");
    assertThat(CommandResult.runCommand("", restore).exitCode()).isZero();
  }

  private void startCluster(String name, int brokerCount, String archiveUri, String... extraOptions)
      throws IOException {
    List<String> options =
        new ArrayList<>(
            List.of("--archive=" + archiveUri, "--set=cluster.shardCount=2", "--set=warm-up=0s"));
    SDK_PROPERTIES.forEach((key, value) -> options.add("--jvm-option=-D" + key + "=" + value));
    options.addAll(List.of(extraOptions));
    cluster.startCluster(directory.resolve(name), brokerCount, options.toArray(String[]::new));
  }

  private String produceRecords(int firstSequence, int endSequence) throws IOException {
    return cluster
        .tryCommand(
            "produce parcels --producer-id gateway --first-sequence " + firstSequence,
            NumberedRecords.createInput(firstSequence, endSequence))
        .requireSuccess()
        .output();
  }

  /** Returns a time by which every shard has a restore point from after this call's start. */
  private Instant waitForRestorePoint() throws Exception {
    // Before a shard's first point, its age is that of its coordinator, which is older than this.
    Instant minPointTime = Instant.now();
    TestCluster.waitUntil(
        "a restore point",
        () -> {
          long elapsedMillis = Duration.between(minPointTime, Instant.now()).toMillis();
          JsonNode status =
              JsonMapper.shared().readTree(cluster.runCommand("cluster status --json").output());
          // A shard reports no age until its coordinator has learned of the archive.
          return status.has("restorePointAgeSeconds")
              && status.get("restorePointAgeSeconds").asDouble() * 1000 < elapsedMillis;
        });
    return Instant.now();
  }
}
