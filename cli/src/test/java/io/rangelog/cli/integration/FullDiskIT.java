package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Three broker processes, each on a {@link SmallFileSystem}. */
@EnabledOnOs(OS.LINUX)
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FullDiskIT {
  private static final int BROKER_COUNT = 3;
  private static final long SIZE_BYTES = 192 << 20;
  private static final int VALUE_BYTES = 256 << 10;
  private static final List<SmallFileSystem> FILE_SYSTEMS = new ArrayList<>();

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  @TempDir static Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      FILE_SYSTEMS.add(new SmallFileSystem(directory.resolve("mount-" + brokerId), SIZE_BYTES));
      Path brokerDirectory =
          Files.createDirectories(directory.resolve("cluster/broker-" + brokerId));
      Files.createSymbolicLink(brokerDirectory.resolve("data"), FILE_SYSTEMS.getLast().getRoot());
    }
    CLUSTER.startCluster(directory.resolve("cluster"), BROKER_COUNT);
  }

  @AfterAll
  static void killCluster() throws IOException {
    if (FILE_SYSTEMS.size() == BROKER_COUNT) {
      CLUSTER.killBrokers();
    }
    FILE_SYSTEMS.forEach(SmallFileSystem::close);
  }

  @Test
  void fullDisksRefuseRecordsAndServeEverythingElse() throws Exception {
    CLUSTER.runCommand("topic create small");
    CLUSTER.runCommand("topic create large");
    CLUSTER.tryCommand("produce small", NumberedRecords.createInput(0, 100)).requireSuccess();
    try (RangelogClient client = CLUSTER.connectClient()) {
      Producer producer = client.createProducer("large");
      long storedBytes = 0;
      while (trySend(producer)) {
        storedBytes += VALUE_BYTES;
      }
      assertThat(storedBytes).isGreaterThan(SIZE_BYTES / 2);
    }
    CLUSTER.killBrokers();
    for (SmallFileSystem fileSystem : FILE_SYSTEMS) {
      fileSystem.fillSpace();
    }
    CLUSTER.startMissingBrokers(BROKER_COUNT);

    assertRecordCount(100);
    CLUSTER
        .tryCommand("produce small", NumberedRecords.createInput(0, 1))
        .requireFailure("RESOURCE_EXHAUSTED", "disks");
    waitUntil(
        "health names the disks",
        () ->
            CLUSTER
                .tryCommand("cluster status --json", "")
                .parseOutput()
                .get("unavailable")
                .valueStream()
                .anyMatch(finding -> finding.get("subject").asString().equals("disk")));
    CLUSTER.runCommand("topic alter small --retention 1d");
    CLUSTER.runCommand("topic delete large");
    try (RangelogClient client = CLUSTER.connectClient()) {
      Producer producer = client.createProducer("small");
      waitUntil("a record is admitted", () -> trySend(producer));
    }
    assertRecordCount(101);
  }

  private static void assertRecordCount(int expectedCount) throws IOException {
    assertThat(CLUSTER.runCommand("consume small --from earliest --until-end").output().lines())
        .hasSize(expectedCount);
  }

  /** Returns false if the record is refused for lack of space. */
  private static boolean trySend(Producer producer) {
    byte[] value = new byte[VALUE_BYTES];
    new SplittableRandom(1).nextBytes(value);
    try {
      producer.send(new byte[] {'k'}, value).join();
      return true;
    } catch (CompletionException e) {
      assertThat(((SendException) e.getCause()).getCode()).isEqualTo(ErrorCode.RESOURCE_EXHAUSTED);
      return false;
    }
  }
}
