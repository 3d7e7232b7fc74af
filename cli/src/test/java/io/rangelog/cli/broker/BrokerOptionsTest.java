package io.rangelog.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangelog.broker.BrokerConfig;
import io.rangelog.runtime.Durations;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.server.process.ProcessLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class BrokerOptionsTest {
  private static final MemoryBudgets LIMITS =
      new ProcessLimits(512 << 20, 512 << 20, 2L << 30, 1024, false).createMemoryBudgets();

  @TempDir Path directory;

  @Test
  void defaultsToOneBrokerOnLoopback() {
    BrokerConfig config = parseOptions().createBrokerConfig(LIMITS);
    assertThat(config.cluster().listenAddress()).isEqualTo("127.0.0.1:7400");
    assertThat(config.cluster().seeds()).containsExactly("127.0.0.1:7400");
  }

  @Test
  void flagsOverrideTheFileInAnyOrder() throws IOException {
    String file =
        writeConfigFile(
            """
            \ufeffid =\u00a04
            rack = east
            listen = 0.0.0.0:7404\s
            advertise = broker-4:7404
            seeds = broker-1:7401, broker-0:7400
            data-dir = /data/${name}
            fsync-delay = 2ms
            storage.tailCacheBytes = 8388608
            cluster.timeouts.peerTimeoutNanos = 1s
            """);
    BrokerOptions options =
        parseOptions(
            "--rack=west",
            "--set=cluster.timeouts.peerTimeoutNanos=2s",
            "--config=" + file,
            "--fsync-delay=5ms");
    BrokerConfig config = options.createBrokerConfig(LIMITS);

    assertThat(config.cluster().brokerId()).isEqualTo(4);
    assertThat(config.cluster().rack()).isEqualTo("west");
    assertThat(config.cluster().listenAddress()).isEqualTo("0.0.0.0:7404");
    assertThat(config.cluster().advertisedAddress()).isEqualTo("broker-4:7404");
    assertThat(config.cluster().seeds()).containsExactly("broker-0:7400", "broker-1:7401");
    assertThat(config.cluster().timeouts().peerTimeoutNanos()).isEqualTo(2_000_000_000);
    assertThat(config.storage().tailCacheBytes()).isEqualTo(8 << 20);
    assertThat(options.getDataDirectory()).isEqualTo(Path.of("/data/${name}"));
    assertThat(options.getFsyncDelay()).isEqualTo(Duration.ofMillis(5));
  }

  @Test
  void rejectsUnknownNamesAndInvalidValues() throws IOException {
    String file = writeConfigFile("datadir = /data");
    assertThatThrownBy(() -> parseOptions("--config", file))
        .hasMessageContaining("unknown property 'datadir'");
    assertThatThrownBy(() -> parseOptions("--set=storage.cache=1").createBrokerConfig(LIMITS))
        .hasMessageContainingAll("'storage.cache'", "storage.tailCacheBytes");
    assertThatThrownBy(
            () -> parseOptions("--set=storage.tailCacheBytes=1").createBrokerConfig(LIMITS))
        .hasMessageStartingWith("storage.tailCacheBytes must be at least");
    assertThatThrownBy(() -> parseOptions("--set=cluster.shardCount=x").createBrokerConfig(LIMITS))
        .hasMessageStartingWith("cluster.shardCount: 'x'");
  }

  @ParameterizedTest
  @CsvSource({
    "storage.tailCacheBytes, 536870912, -Xmx",
    "dataPlane.maxBufferedBytes, 536870912, -Xmx",
    "dataPlane.maxProducerCount, 100000000, -Xmx",
    "dataPlane.maxBlockBytes, 16777216, at most 4194304",
    "coordinator.maintenance.maxReplacementsPerInterval, 0, positive",
    "coordinator.maintenance.intervalNanos, 0s, positive",
    "coordinator.placement.createdRangesPerLeader, 0, positive",
    "coordinator.placement.imbalanceTolerance, NaN, at least 0",
    "coordinator.placement.recordsPerSecondPerLeader, Infinity, at most",
    "cluster.timeouts.peerTimeoutNanos, 50ms, at least 200ms"
  })
  void rejectsAValueThatWouldStopTheBrokerLater(String name, String value, String expectedDetail) {
    assertThatThrownBy(() -> parseOptions("--set=" + name + "=" + value).createBrokerConfig(LIMITS))
        .hasMessageStartingWith(name + " must be")
        .hasMessageContaining(expectedDetail);
  }

  @Test
  void rejectsANegativeValueOfEverySetting() {
    Throwable unknownName =
        catchThrowable(() -> parseOptions("--set=a.b=1").createBrokerConfig(LIMITS));

    assertThat(unknownName.getMessage().lines().skip(1).map(String::strip))
        .hasSizeGreaterThan(50)
        .allSatisfy(
            name ->
                assertThatThrownBy(
                        () -> parseOptions("--set=" + name + "=-1").createBrokerConfig(LIMITS))
                    .hasMessageStartingWith(name));
  }

  @Test
  void defaultBuffersShrinkToFitTheMemoryLimits() {
    MemoryBudgets smallLimits =
        new ProcessLimits(128 << 20, 64 << 20, 1 << 30, 1024, false).createMemoryBudgets();
    BrokerConfig config = parseOptions().createBrokerConfig(smallLimits);

    assertThat(config.storage().tailCacheBytes()).isEqualTo(16 << 20);
    assertThat(config.dataPlane().maxBufferedBytes()).isEqualTo(8 << 20);
    assertThat(new SecurityOptions().createLimits(LIMITS, 64 << 20).maxBufferedBytes())
        .isEqualTo(128 << 20);
    assertThat(new SecurityOptions().createLimits(LIMITS, 256 << 20).maxBufferedBytes())
        .isEqualTo(64 << 20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"east # hall 2", "east\t; hall 2", "east // hall", "\"east\"", "'east'", "east;"})
  void rejectsQuotesAndTrailingComments(String value) throws IOException {
    String file = writeConfigFile("rack = " + value);

    assertThatThrownBy(() -> parseOptions("--config", file))
        .hasMessageContainingAll("'rack'", value, "without quotes");
  }

  private String writeConfigFile(String contents) throws IOException {
    return Files.writeString(directory.resolve("broker.properties"), contents).toString();
  }

  static BrokerOptions parseOptions(String... arguments) {
    RunCommand command = new RunCommand();
    new CommandLine(command)
        .registerConverter(Duration.class, Durations::parseDuration)
        .parseArgs(arguments);
    return command.options;
  }
}
