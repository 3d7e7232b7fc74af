package io.rangelog.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.BrokerConfig;
import io.rangelog.runtime.Durations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class BrokerOptionsTest {
  @TempDir Path directory;

  @Test
  void defaultsToOneBrokerOnLoopback() {
    BrokerConfig config = parseOptions().createBrokerConfig();
    assertThat(config.cluster().listenAddress()).isEqualTo("127.0.0.1:7400");
    assertThat(config.cluster().seeds()).containsExactly("127.0.0.1:7400");
  }

  @Test
  void flagsOverrideTheFileInAnyOrder() throws IOException {
    String file =
        writeConfigFile(
            """
            \ufeffid = 4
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
    BrokerConfig config = options.createBrokerConfig();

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
    assertThatThrownBy(() -> parseOptions("--set=storage.cache=1").createBrokerConfig())
        .hasMessageContainingAll("'storage.cache'", "storage.tailCacheBytes");
    assertThatThrownBy(() -> parseOptions("--set=storage.tailCacheBytes=1").createBrokerConfig())
        .hasMessageStartingWith("storage.tailCacheBytes must be at least");
    assertThatThrownBy(() -> parseOptions("--set=cluster.shardCount=x").createBrokerConfig())
        .hasMessageStartingWith("cluster.shardCount: 'x'");
  }

  private String writeConfigFile(String contents) throws IOException {
    return Files.writeString(directory.resolve("broker.properties"), contents).toString();
  }

  private static BrokerOptions parseOptions(String... arguments) {
    RunCommand command = new RunCommand();
    new CommandLine(command)
        .registerConverter(Duration.class, Durations::parseDuration)
        .parseArgs(arguments);
    return command.options;
  }
}
