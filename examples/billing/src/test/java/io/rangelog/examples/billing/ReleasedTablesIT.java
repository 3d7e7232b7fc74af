package io.rangelog.examples.billing;

import static io.rangelog.examples.billing.PostgresServer.executeStatement;
import static io.rangelog.examples.billing.PostgresServer.queryColumn;
import static io.rangelog.examples.testing.ExampleFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.GroupAdmin;
import io.rangelog.client.RangelogClient;
import io.rangelog.examples.testing.ExampleFixture;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Continues from the cluster and the tables that {@code bin/record-billing-fixture} recorded with a
 * released version. Two killed workers had billed 1,000 of its 1,500 charges.
 */
@Timeout(180)
class ReleasedTablesIT {
  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  private static final String SELECT_TOTALS =
      "SELECT concat_ws(' ', sum(charge_count), sum(total_cents)) FROM account_totals";

  @ParameterizedTest
  @ValueSource(strings = {"ab1abc30", "0.2.0", "0.3.0"})
  void billsExactlyTheChargesAfterTheReleasedCheckpoints(String release, @TempDir Path directory)
      throws Exception {
    Path clusterDirectory = Files.createDirectory(directory.resolve("cluster"));
    Path archive = Path.of(getClass().getResource("/released/" + release + ".tar.gz").toURI());
    Process tar =
        new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", clusterDirectory.toString())
            .start();
    assertThat(tar.waitFor()).as("exit code of tar").isZero();
    copyStateFiles(clusterDirectory);
    String jdbcUrl = POSTGRES.createSchema();
    executeStatement(jdbcUrl, Files.readString(clusterDirectory.resolve("tables.sql")));
    assertThat(queryColumn(jdbcUrl, SELECT_TOTALS)).containsExactly("1000 500500");

    try (ExampleFixture fixture = new ExampleFixture(directory)) {
      fixture.getCluster().startBrokers(3);
      fixture.getCluster().waitUntilReady();
      String bootstrap = fixture.getCluster().getBootstrap();
      fixture.startProcess(BillingWorker.class, bootstrap, jdbcUrl);
      try (RangelogClient client = RangelogClient.connect(bootstrap)) {
        GroupAdmin admin = client.getGroupAdmin();
        waitUntil(
            "the group has no lag",
            () -> admin.describeGroup("charges", "billing").lag().duration().isZero());
      }
      assertThat(queryColumn(jdbcUrl, SELECT_TOTALS)).containsExactly("1500 1125750");
    }
  }

  /** The boot memory of this run would reveal the archive as an old backup in the next one. */
  @AfterEach
  void deleteMachineState() throws IOException {
    try (Stream<Path> files = Files.list(getStateDirectory())) {
      for (Path file : files.toList()) {
        String diskId = file.getFileName().toString().replace("disk-", "");
        try (DirectoryStream<Path> memories =
            Files.newDirectoryStream(Path.of("/dev/shm"), "rangelog-" + diskId + "-*")) {
          for (Path memory : memories) {
            Files.delete(memory);
          }
        } catch (NoSuchFileException e) {
          // Only Linux has boot memory.
        }
        Files.delete(file);
      }
    }
  }

  /** Without its state directory, the archive would count as restored on a new machine. */
  private static void copyStateFiles(Path clusterDirectory) throws IOException {
    try (Stream<Path> files = Files.walk(clusterDirectory)) {
      for (Path file : files.filter(path -> path.getParent().endsWith("state/rangelog")).toList()) {
        Files.copy(file, getStateDirectory().resolve(file.getFileName()));
      }
    }
  }

  private static Path getStateDirectory() throws IOException {
    Path home = Path.of("target/state").toAbsolutePath();
    assertThat(System.getenv("XDG_STATE_HOME")).isEqualTo(home.toString());
    return Files.createDirectories(home.resolve("rangelog"));
  }
}
