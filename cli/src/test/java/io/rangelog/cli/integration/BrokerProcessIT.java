package io.rangelog.cli.integration;

import static io.rangelog.cli.integration.NumberedRecords.assertExactRecords;
import static io.rangelog.cli.integration.NumberedRecords.createInput;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.cli.CommandResult;
import io.rangelog.cli.Main;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.localcluster.LoopbackAddresses;
import io.rangelog.runtime.SharedConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One broker that {@code broker run} and {@code cluster init} start, under a low {@code ulimit}.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BrokerProcessIT {
  private static final int DESCRIPTOR_LIMIT = 512;

  @TempDir static Path directory;
  private static String address;
  private static Process broker;

  @BeforeAll
  static void startBroker() throws IOException {
    // The broker listens only on the last address.
    Files.writeString(
        directory.resolve("hosts"), "127.0.0.2 brokers\n127.0.0.3 brokers\n127.0.0.1 brokers\n");
    address = LoopbackAddresses.findFreeAddress(List.of());
    broker =
        startProcess(
            "broker.log",
            "broker run --data-dir=data --warm-up=0s --http-listen=off --listen=" + address);
    runCommand("cluster init --timeout=90s", "");
    runCommand("topic create parcels", "");
  }

  @AfterAll
  static void killBroker() throws InterruptedException {
    broker.destroyForcibly().waitFor();
  }

  @Test
  void leakedConsumersAreRefusedWhileStorageAndOtherRequestsContinue() throws Exception {
    runCommand("produce parcels", createInput(0, 1));
    int consumerCount = DESCRIPTOR_LIMIT * SharedConnection.MAX_SESSION_COUNT;
    try (RangelogClient leakingClient = RangelogClient.connect(address)) {
      assertThatThrownBy(
              () -> {
                for (int count = 0; count < consumerCount; count++) {
                  assertThat(
                          leakingClient
                              .createConsumer("parcels", StartPosition.earliest())
                              .poll(Duration.ofSeconds(30)))
                      .isNotEmpty();
                }
              })
          .hasMessageStartingWith("RESOURCE_EXHAUSTED")
          .hasMessageContaining("file descriptors");
      TestCluster.waitUntil(
          "health names the shortage",
          () -> runCommand("cluster status", "").contains("low-descriptors"));

      for (int index = 0; index < 10; index++) {
        runCommand("topic create orders-" + index, "");
        runCommand("produce orders-" + index, createInput(0, 100));
      }
    }

    assertExactRecords(runCommand("consume orders-9 --until-end", ""), 0, 100);
    assertThat(Files.readString(directory.resolve("broker.log")))
        .contains("short of file descriptors")
        .doesNotContain("Too many open files");
  }

  @Test
  void clientTriesAllAddressesOfAHostName() throws Exception {
    Process client =
        startProcess(
            "client.log", "topic list --bootstrap=" + address.replace("127.0.0.1", "brokers"));

    assertThat(client.waitFor()).isZero();
    assertThat(Files.readString(directory.resolve("client.log"))).contains("parcels");
  }

  @Test
  void brokerServesAndStopsAlthoughNobodyReadsItsLog() throws Exception {
    String blockedAddress = LoopbackAddresses.findFreeAddress(List.of(address));
    ProcessBuilder builder =
        prepareProcess(
            "broker run --data-dir=blocked --warm-up=0s --http-listen=off --listen="
                + blockedAddress);
    // The pipe is full before the broker starts.
    builder.command().addAll(0, List.of("sh", "-c", "timeout 1 cat /dev/zero; exec \"$@\"", "sh"));
    Process blocked = builder.start();
    try {
      CommandResult.runCommand("cluster", "init", "--timeout=60s", "--bootstrap=" + blockedAddress)
          .requireSuccess();
      blocked.toHandle().destroy();
      assertThat(blocked.waitFor()).isEqualTo(143);
    } finally {
      blocked.destroyForcibly();
    }
  }

  @Test
  void onlyARestartAfterACrashSkipsTheWarmUp() throws Exception {
    String ownAddress = LoopbackAddresses.findFreeAddress(List.of(address));
    String bootstrap = "--bootstrap=" + ownAddress;
    String command =
        "broker run --data-dir=warming --warm-up=1ms --http-listen=off --listen=" + ownAddress;
    for (String start : List.of("first", "after-crash", "after-stop")) {
      Process process = startProcess(start + ".log", command);
      try {
        if (start.equals("first")) {
          CommandResult.runCommand("cluster", "init", "--timeout=60s", bootstrap).requireSuccess();
          CommandResult.runCommand("topic", "create", "parcels", "--ranges=1", bootstrap)
              .requireSuccess();
        }
        CommandResult.runCommand(createInput(0, 1), List.of("produce", "parcels", bootstrap))
            .requireSuccess();
        if (start.equals("after-crash")) {
          process.toHandle().destroy();
          assertThat(process.waitFor()).isEqualTo(143);
        }
      } finally {
        process.destroyForcibly().waitFor();
      }
      assertThat(
              Files.readString(directory.resolve(start + ".log")).contains("Skipping the warm-up"))
          .as(start)
          .isEqualTo(start.equals("after-crash"));
    }
  }

  @Test
  void archiveWorksWithoutAUsableTemporaryDirectory() throws Exception {
    String archivingAddress = LoopbackAddresses.findFreeAddress(List.of(address));
    Path archive = Files.createDirectory(directory.resolve("archive"));
    Process process =
        startProcess(
            "archiving.log",
            "broker run --data-dir=archiving --warm-up=0s --http-listen=off --listen=%s --archive=%s"
                .formatted(archivingAddress, archive.toUri()),
            "-Djava.io.tmpdir=/dev/null");
    try {
      String bootstrap = "--bootstrap=" + archivingAddress;
      CommandResult.runCommand("cluster", "init", "--timeout=60s", bootstrap).requireSuccess();
      CommandResult.runCommand("topic", "create", "parcels", "--ranges=1", bootstrap)
          .requireSuccess();
      CommandResult.runCommand(createInput(0, 1), List.of("produce", "parcels", bootstrap))
          .requireSuccess();
      CommandResult.runCommand("topic", "handoff", "parcels", bootstrap).requireSuccess();

      TestCluster.waitUntil(
          "the closed stream is archived",
          () ->
              CommandResult.runCommand("topic", "describe", "parcels", "--json", bootstrap)
                      .parseOutput()
                      .path("archivedBytes")
                      .asLong(0)
                  > 0);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void stateInsideTheDataDirectoryIsRefusedBeforeAnyWrite() throws Exception {
    ProcessBuilder builder = prepareProcess("broker run --data-dir=unsafe --listen=" + address);
    builder.environment().put("XDG_STATE_HOME", directory.resolve("unsafe/state").toString());

    Process process = builder.start();

    assertThat(process.inputReader().readAllAsString()).contains("is inside data-dir");
    assertThat(process.waitFor()).isEqualTo(2);
    assertThat(directory.resolve("unsafe")).doesNotExist();
  }

  @Test
  void refusedMembershipIsAConfigurationError() throws Exception {
    Process process =
        startProcess(
            "duplicate.log",
            "broker run --data-dir=duplicate --warm-up=0s --http-listen=off --seeds=%s --listen=%s"
                .formatted(address, LoopbackAddresses.findFreeAddress(List.of(address))));
    try {
      assertThat(process.waitFor()).isEqualTo(2);
      assertThat(Files.readString(directory.resolve("duplicate.log")))
          .contains("MEMBERSHIP_REFUSED: broker ID 0 is in use");
    } finally {
      process.destroyForcibly();
    }
  }

  /** systemd does not restart a broker that exits with 2. */
  @Test
  void unresolvedListenHostIsNoConfigurationError() throws Exception {
    Process process =
        startProcess("unresolved.log", "broker run --data-dir=unused --listen=missing:7400");

    assertThat(process.waitFor()).isEqualTo(1);
    assertThat(Files.readString(directory.resolve("unresolved.log")))
        .contains("IO_ERROR: cannot listen on missing:7400: unknown host");
  }

  @ParameterizedTest
  @CsvSource({
    "-Xmx512m, storage.tailCacheBytes=536870912, storage.tailCacheBytes must be at most",
    "-Xmx512m, coordinator.placement.createdRangesPerLeader=0, must be positive",
    "-XX:MaxDirectMemorySize=128m, storage.tailCacheBytes=134217728, is 128 MiB",
    "-Xmx64m, cluster.shardCount=1, needs at least 128 MiB of heap",
    "-XX:MaxDirectMemorySize=16m, cluster.shardCount=1, 64 MiB off the heap",
    "-Xmx4t, cluster.shardCount=1, of this machine or container"
  })
  void invalidSettingStopsTheBrokerBeforeItCreatesFiles(
      String jvmOption, String setting, String expectedMessage) throws Exception {
    Process process =
        startProcess(
            "invalid.log",
            "broker run --data-dir=invalid --listen=" + address + " --set=" + setting,
            "-XX:+UseZGC",
            jvmOption);

    assertThat(process.waitFor()).isEqualTo(2);
    assertThat(Files.readString(directory.resolve("invalid.log")))
        .contains("INVALID_ARGUMENT", expectedMessage);
    assertThat(directory.resolve("invalid")).doesNotExist();
  }

  private static String runCommand(String commandLine, String input) {
    return CommandResult.runCommand(
            input, List.of((commandLine + " --bootstrap=" + address).split(" ", -1)))
        .requireSuccess()
        .output();
  }

  private static Process startProcess(String logFileName, String commandLine, String... jvmOptions)
      throws IOException {
    return prepareProcess(commandLine, jvmOptions)
        .redirectOutput(directory.resolve(logFileName).toFile())
        .start();
  }

  private static ProcessBuilder prepareProcess(String commandLine, String... jvmOptions) {
    List<String> command =
        new ArrayList<>(
            List.of("sh", "-c", "ulimit -n " + DESCRIPTOR_LIMIT + " && exec \"$@\"", "sh"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-Xmx512m",
            "-XX:TieredStopAtLevel=1",
            "-Djdk.net.hosts.file=hosts",
            "--enable-native-access=ALL-UNNAMED"));
    command.addAll(List.of(jvmOptions));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(List.of(commandLine.split(" ", -1)));
    return new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
  }
}
