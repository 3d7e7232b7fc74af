package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.NumberedRecords.assertExactRecords;
import static io.rangelog.cli.integration.NumberedRecords.createInput;
import static io.rangelog.cli.integration.NumberedRecords.formatSummary;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.CommandResult;
import io.rangelog.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Opens the data directories and the cursor that {@code bin/record-release-fixture} recorded with a
 * released version. The archive of a release never changes.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleasedFormatsIT {
  /** The archive fixes the brokers' ports, so concurrent runs on one machine take this lock. */
  private static final Path PORT_LOCK_FILE =
      Path.of(System.getProperty("java.io.tmpdir"))
          .resolve("rangelog-released-formats-" + System.getProperty("user.name") + ".lock");

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "ab1abc30", "0.2.0", "0.3.0", "0.3.0-unfinalized", "0.4.0"})
  void opensEverythingThatAReleaseStored(String release) throws Throwable {
    runOnRelease(
        release,
        () -> {
          cluster.startCluster(directory, 3);
          assertReleasedState();

          // The second start reads whatever the first one has converted.
          cluster.killBrokers();
          cluster.startMissingBrokers(3);
          assertExactRecords(consumeRecords(""), 0, 2100);
          assertOnlyNewRecordsAreStored(2100, 2200);
          assertExactRecords(consumeRecords(" --group billing"), 2000, 2200);
        });
  }

  @Test
  void growsTheFirstReleaseAtItsFirstStart() throws Throwable {
    runOnRelease(
        "0.1.0",
        () -> {
          cluster.startCluster(directory, 4);
          assertReleasedState();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0"})
  void restoresABackupOfAReleaseOnNewMachinesWithOneCommand(String release) throws Throwable {
    runOnRelease(
        release,
        () -> {
          deleteFiles(getStateDirectory(), "*");
          CommandResult.runCommand("cluster", "up", "--dir=" + directory)
              .requireFailure("CLUSTER_NOT_READY", "rangelog cluster restore");

          CommandResult.runCommand("cluster", "restore", "--dir=" + directory).requireSuccess();

          cluster.startCluster(directory, 3);
          assertThat(produceRecords(2000)).isEqualTo(formatSummary(0, 2000, 0));
          produceRecords(2100);
          CommandResult read =
              cluster.tryCommand("consume parcels --until-end --group billing", "");
          assertThat(read.error()).containsOnlyOnce("may have been lost");
          assertExactRecords(readFile("before-billing.jsonl") + read.output(), 0, 2100);
        });
  }

  private void runOnRelease(String release, Executable test) throws Throwable {
    extractArchive("/released/" + release + ".tar.gz");
    try (FileChannel lockFile =
        FileChannel.open(PORT_LOCK_FILE, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lockFile.lock();
      resetMachine();
      try {
        test.execute();
      } finally {
        cluster.killBrokers();
        LocalCluster.open(directory).close();
      }
    }
  }

  /**
   * Puts this machine into the state of the archive's after a reboot. The files of an earlier test
   * would reveal the archive as an old backup of its cluster.
   */
  private void resetMachine() throws IOException {
    deleteFiles(getStateDirectory(), "*");
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.toList()) {
        String name = file.getFileName().toString();
        if (file.getParent().endsWith("state/rangelog")) {
          Files.copy(file, getStateDirectory().resolve(name));
        } else if (name.startsWith("state-raft-root-")) {
          deleteFiles(
              Path.of("/dev/shm"),
              name.replaceFirst("state-raft-root-(\\p{XDigit}+).*", "rangelog-*$1*"));
        }
      }
    }
  }

  private static Path getStateDirectory() throws IOException {
    Path stateDirectory = Path.of(System.getenv("XDG_STATE_HOME"), "rangelog");
    assertThat(stateDirectory)
        .as("state directory of this test JVM")
        .startsWithRaw(Path.of("target").toAbsolutePath());
    return Files.createDirectories(stateDirectory);
  }

  private static void deleteFiles(Path parent, String glob) throws IOException {
    if (Files.isDirectory(parent)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(parent, glob)) {
        for (Path file : files) {
          Files.delete(file);
        }
      }
    }
  }

  private void assertReleasedState() throws IOException {
    assertExactRecords(consumeRecords(""), 0, 2000);
    String afterCursor = consumeRecords(" --cursor-file " + directory.resolve("cursor"));
    assertExactRecords(readFile("before-cursor.jsonl") + afterCursor, 0, 2000);
    for (String group : List.of("archive", "billing")) {
      assertExactRecords(
          readFile("before-" + group + ".jsonl") + consumeRecords(" --group " + group), 0, 2000);
    }
    assertOnlyNewRecordsAreStored(2000, 2100);

    JsonNode expected = JsonMapper.shared().readTree(readFile("topic.json"));
    JsonNode actual = cluster.runCommand("topic describe parcels --json").parseOutput();
    for (String field : List.of("rangeCount", "splitCount", "mergeCount")) {
      assertThat(actual.required(field)).as(field).isEqualTo(expected.required(field));
    }
  }

  /**
   * Streams are still recovered just after a start, and a new record that is resent then counts as
   * a duplicate. The read shows whether each record is stored exactly once.
   */
  private void assertOnlyNewRecordsAreStored(int storedCount, int recordCount) throws IOException {
    String summary = produceRecords(recordCount);
    int duplicateCount = JsonMapper.shared().readTree(summary).required("duplicates").asInt();
    assertThat(duplicateCount).isBetween(storedCount, recordCount);
    assertThat(summary).isEqualTo(formatSummary(recordCount - duplicateCount, duplicateCount, 0));
    assertExactRecords(consumeRecords(""), 0, recordCount);
  }

  private void extractArchive(String resourceName) throws Exception {
    Path archive = Path.of(getClass().getResource(resourceName).toURI());
    Process tar =
        new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", directory.toString()).start();
    assertThat(tar.waitFor()).as("exit code of tar").isZero();
  }

  private String produceRecords(int recordCount) throws IOException {
    return cluster
        .tryCommand(
            "produce parcels --producer-id scanner --first-sequence 0", createInput(0, recordCount))
        .requireSuccess()
        .output();
  }

  private String consumeRecords(String options) throws IOException {
    return cluster.runCommand("consume parcels --until-end" + options).output();
  }

  private String readFile(String name) throws IOException {
    return Files.readString(directory.resolve(name));
  }
}
