package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.NumberedRecords.assertExactRecords;
import static io.rangelog.cli.integration.NumberedRecords.createInput;
import static io.rangelog.cli.integration.NumberedRecords.formatSummary;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Restores from the archive that {@code bin/record-archive-fixture} recorded with a released
 * version. It has the original's branch, and that of a restore of its data directory.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleasedArchiveIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path directory;

  @AfterEach
  void killCluster() throws IOException {
    cluster.killBrokers();
  }

  @ParameterizedTest
  @CsvSource({"0.3.0, 0, 1000", "0.3.0, 1, 700", "0.4.0, 0, 1000", "0.4.0, 1, 700"})
  void restoresRecordsGroupsAndSequencesOfABranch(String release, int branchIndex, int recordCount)
      throws Exception {
    Path fixture =
        Path.of(getClass().getResource("/released/" + release + "-archive.tar.gz").toURI());
    Process tar =
        new ProcessBuilder("tar", "-xzf", fixture.toString(), "-C", directory.toString()).start();
    assertThat(tar.waitFor()).as("exit code of tar").isZero();
    String archiveUri = directory.resolve("archive").toUri().toString();
    cluster.startCluster(
        directory.resolve("cluster"),
        1,
        "--archive=" + archiveUri,
        "--set=cluster.shardCount=2",
        "--set=warm-up=0s");
    String restore = "cluster restore --from " + archiveUri;
    List<String> branches =
        Pattern.compile("--branch (\\d+) ")
            .matcher(cluster.tryCommand(restore, "").error())
            .results()
            .map(match -> match.group(1))
            .toList();
    assertThat(branches).hasSize(2).startsWith("0");

    cluster.runCommand(restore + " --branch " + branches.get(branchIndex));

    assertExactRecords(
        Files.readString(directory.resolve("before-billing.jsonl"))
            + cluster.tryCommand("consume parcels --until-end --group billing", "").output(),
        0,
        recordCount);
    assertThat(
            cluster
                .tryCommand(
                    "produce parcels --producer-id scanner --first-sequence 0",
                    createInput(0, 1100))
                .output())
        .isEqualTo(formatSummary(1100 - recordCount, recordCount, 0));
    assertExactRecords(
        cluster.tryCommand("consume parcels --from earliest --until-end", "").output(), 0, 1100);
  }
}
