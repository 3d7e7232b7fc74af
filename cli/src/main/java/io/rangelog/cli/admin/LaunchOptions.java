package io.rangelog.cli.admin;

import static java.util.Objects.requireNonNullElse;

import io.rangelog.cli.common.ArchiveOption;
import io.rangelog.cli.common.DirectoryConverter;
import io.rangelog.localcluster.LocalCluster;
import io.rangelog.localcluster.LocalClusterSettings;
import io.rangelog.runtime.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code cluster up}. */
final class LaunchOptions {
  private static final int DEFAULT_BROKER_COUNT = 3;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      converter = DirectoryConverter.class,
      description = "Cluster directory.")
  private Path directory = Path.of("");

  @Option(
      names = "--brokers",
      paramLabel = "N",
      description = "Broker count (default: 3). A higher count than before adds brokers.")
  private @Nullable Integer brokerCount;

  @Option(
      names = "--racks",
      paramLabel = "N",
      description = "Broker i is in rack i mod N (default: 3).")
  private @Nullable Integer rackCount;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "Broker i listens on port P + i (default: free ports).")
  private @Nullable Integer basePort;

  @Option(
      names = "--fsync-delay",
      paramLabel = "DURATION",
      description = "Added to every fsync, to simulate a slower disk (default: 0).")
  private @Nullable Duration fsyncDelay;

  @Option(
      names = "--cores-per-broker",
      paramLabel = "N",
      description = "Pin each broker to N cores with taskset (default: 0, no pinning).")
  private @Nullable Integer coresPerBroker;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "For the broker JVMs, such as --jvm-option=-Xmx1g. Repeatable.")
  private @Nullable List<String> jvmOptions;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A property for the brokers' configuration files. Repeatable.")
  private @Nullable Map<String, String> brokerProperties;

  @Option(
      names = "--secure",
      description = "Create a certificate and a token in DIR/security, and require TLS and tokens.")
  private boolean secure;

  @Option(
      names = "--kafka",
      description = "Start Kafka listeners, and write their addresses to DIR/kafka-bootstrap.")
  private boolean kafka;

  @Mixin private final ArchiveOption archive = new ArchiveOption();

  LocalCluster openCluster() throws IOException, InterruptedException {
    LocalClusterSettings previous =
        LocalCluster.containsCluster(directory)
            ? LocalCluster.open(directory).getSettings()
            : LocalClusterSettings.createDefault();
    Map<String, String> properties =
        new TreeMap<>(requireNonNullElse(brokerProperties, previous.brokerProperties()));
    // Released records exist only in the archive, so a later --set must not drop it.
    Optional.ofNullable(previous.brokerProperties().get("archive"))
        .ifPresent(uri -> properties.putIfAbsent("archive", uri));
    archive.getUri().ifPresent(uri -> properties.put("archive", uri));
    Optional<ObjectStore> store = archive.openStore();
    if (store.isPresent()) {
      // Fails for a missing directory or bucket, and for wrong credentials.
      store.get().listKeys("check/");
    }
    LocalCluster cluster =
        LocalCluster.open(
            directory,
            new LocalClusterSettings(
                requireNonNullElse(rackCount, previous.rackCount()),
                requireNonNullElse(basePort, previous.basePort()),
                requireNonNullElse(fsyncDelay, previous.fsyncDelay()),
                requireNonNullElse(coresPerBroker, previous.coresPerBroker()),
                requireNonNullElse(jvmOptions, previous.jvmOptions()),
                properties));
    if (secure) {
      cluster.enableSecurity();
    }
    if (kafka) {
      cluster.enableKafka();
    }
    return cluster;
  }

  Path getDirectory() {
    return directory;
  }

  int getBrokerCount(LocalCluster cluster) {
    int existingCount = cluster.getBrokers().size();
    return requireNonNullElse(
        brokerCount, existingCount > 0 ? existingCount : DEFAULT_BROKER_COUNT);
  }
}
