package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.CommandResult;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.file.DirectoryObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Tiered history on three broker processes, with a directory as their archive. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ArchiveIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static final int RECORD_COUNT = 20_000;

  @TempDir static Path archiveDirectory;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    CLUSTER.startCluster(
        directory,
        3,
        "--archive=" + archiveDirectory.toUri(),
        "--set=cluster.shardCount=1",
        "--set=warm-up=0s");
  }

  @AfterAll
  static void killCluster() throws IOException {
    CLUSTER.killBrokers();
  }

  @Test
  void releasedRecordsAreReadExactlyAndTheirDamageIsAnError() throws Exception {
    List<String> topics = List.of("parcels", "damaged");
    for (String topic : topics) {
      CLUSTER.runCommand("topic create " + topic + " --local-retention 1s");
      assertThat(
              CLUSTER
                  .tryCommand("produce " + topic, NumberedRecords.createInput(0, RECORD_COUNT))
                  .exitCode())
          .isZero();
    }
    for (String topic : topics) {
      waitUntil("the release of " + topic, () -> isReleased(topic));
    }
    ObjectStore store = new DirectoryObjectStore(archiveDirectory);
    for (String key : store.listKeys("")) {
      if (key.contains("/topics/damaged/")) {
        store.deleteObject(key);
      }
    }

    NumberedRecords.assertExactRecords(
        CLUSTER.runCommand("consume parcels --from earliest --until-end").output(),
        0,
        RECORD_COUNT);
    CommandResult failed = CLUSTER.tryCommand("consume damaged --from earliest --until-end", "");
    assertThat(failed.error()).contains("ARCHIVE_DAMAGED", "00000.parquet does not exist");
    assertThat(failed.output()).isEmpty();
  }

  @Test
  void missingDirectoryIsRefusedBeforeABrokerStarts(@TempDir Path directory) {
    CommandResult result =
        CommandResult.runCommand(
            "",
            List.of(
                "cluster",
                "up",
                "--dir=" + directory,
                "--archive=" + directory.resolve("absent").toUri()));

    assertThat(result.error()).contains("absent does not exist");
    assertThat(directory).isEmptyDirectory();
  }

  private static boolean isReleased(String topic) throws IOException {
    JsonNode report =
        JsonMapper.shared()
            .readTree(CLUSTER.runCommand("topic describe " + topic + " --json").output());
    return report.get("archivedBytes").asLong() > 0 && report.get("localBytes").asLong() == 0;
  }
}
