package io.rangelog.cli;

import static io.rangelog.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.localcluster.LocalCluster;
import io.rangelog.localcluster.LocalClusterSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Failures that need no running broker. */
class MainTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "topic; Missing required subcommand",
        "topic craete t; Did you mean",
        "topic create t --retention 7; --retention: '7' is not a duration",
        "topic create t --ranges 0; --ranges must be at least 1",
        "topic split t --count -1; --count must be at least 1",
        "topic alter t; pass --retention",
        "topic list --bootstrap=; RANGELOG_BOOTSTRAP",
        "topic list --bootstrap localhost; HOST:PORT",
        "produce t --producer-id p; --first-sequence",
        "produce t --first-sequence 1; --producer-id",
        "produce t --producer-id p --first-sequence -1; at least 0",
        "consume t --from 2026-01-31T12:00:00; zone offset",
        "produce t --producer-id depot-\ufffd --first-sequence 0; could not be decoded",
        "consume t --cursor-file \ufffd.cursor; could not be decoded",
        "topic handoff t --key \ufffd; could not be decoded",
        "consume t --max-records -1; at least 0",
        "broker run; --data-dir",
        "broker run --data-dir=; must name a directory",
        "broker run --data-dir=a,b; looks like a list",
        "broker run --data-dir=missing/a:/missing/b; looks like a list",
        "cluster up --dir=a,b; looks like a list",
        "broker run --data-dir=~/data; must name a directory",
        "broker run --listen 0.0.0.0:7400; --advertise",
      })
  void rejectsInvalidArguments(String commandLine, String expectedDetail) {
    CommandResult result = runCommand(commandLine.split(" ", -1));
    result.requireFailure("INVALID_ARGUMENT", expectedDetail);
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.output()).isEmpty();
  }

  @Test
  void printsHelpOfNestedCommands() {
    assertThat(runCommand("topic", "create", "--help").requireSuccess().output())
        .contains("--[no-]autoscale");
  }

  @Test
  void reportsMissingAndDamagedCursorFiles() throws IOException {
    Path file = directory.resolve("cursor");
    runCommand("cursor", "merge", file.toString()).requireFailure("IO_ERROR", "no such file");
    Files.writeString(file, "");
    runCommand("cursor", "merge", file.toString())
        .requireFailure("CURSOR_DAMAGED", file.toString());
  }

  @Test
  void reportsTheLogOfABrokerThatExits() throws IOException {
    try (ServerSocket occupied = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String port = Integer.toString(occupied.getLocalPort());
      runCommand(
              "cluster", "up", "--dir", directory.toString(), "--brokers", "1", "--base-port", port)
          .requireFailure("CLUSTER_NOT_READY", "cannot listen on 127.0.0.1:" + port);
    }
  }

  @Test
  void clusterDownStopsABrokerWithALongCommandLine() throws Exception {
    LocalClusterSettings settings =
        LocalClusterSettings.createDefault()
            .withJvmOptions(List.of("-Dpadding=" + "x".repeat(70_000)));
    try (LocalCluster cluster = LocalCluster.open(directory, settings)) {
      cluster.startBrokers(1);
      cluster.waitUntilReady();
      runCommand("cluster", "down", "--dir", directory.toString()).requireSuccess();
      assertThat(cluster.getBroker(0).isRunning()).isFalse();
    }
  }

  @Test
  void clusterDownIgnoresAStalePidFile() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.open(directory, LocalClusterSettings.createDefault())) {
      cluster.startBrokers(1);
    }
    Process unrelatedProcess = new ProcessBuilder("cat").start();
    try {
      Files.writeString(directory.resolve("broker-0/pid"), unrelatedProcess.pid() + "\n");
      runCommand("cluster", "down", "--dir", directory.toString()).requireSuccess();
      unrelatedProcess.getOutputStream().close();
      assertThat(unrelatedProcess.waitFor()).as("exit code without a signal").isZero();
    } finally {
      unrelatedProcess.destroyForcibly();
    }
  }
}
