package io.rangelog.cli.admin;

import io.rangelog.cli.common.ClientOptions;
import io.rangelog.cli.common.CommandException;
import io.rangelog.cli.common.StandardStreams;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.gateway.json.HealthReports;
import io.rangelog.gateway.json.Reports;
import io.rangelog.localcluster.LocalBrokerProcess;
import io.rangelog.localcluster.LocalCluster;
import io.rangelog.localcluster.LocalCredentials;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.RestoreCluster;
import io.rangelog.protocol.proto.RestoreProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** {@code rangelog cluster}. */
@Command(
    name = "cluster",
    description = "Starts and stops a local cluster, or forms or shows any cluster.")
public final class ClusterCommand {
  private final StandardStreams streams;

  public ClusterCommand(StandardStreams streams) {
    this.streams = streams;
  }

  @Command(
      name = "up",
      description =
          "Starts the brokers of a directory that are not running, waits until the cluster serves,"
              + " and prints its bootstrap addresses. Omitted options keep their previous values.")
  void startCluster(@Mixin LaunchOptions options) throws IOException, InterruptedException {
    LocalCluster cluster = options.openCluster();
    boolean isNewCluster = cluster.getBrokers().isEmpty();
    try {
      cluster.startBrokers(options.getBrokerCount(cluster));
      cluster.waitUntilReady();
    } catch (IOException e) {
      // The brokers of an existing cluster may be serving clients, so they stay.
      if (isNewCluster) {
        cluster.close();
      }
      throw new CommandException("CLUSTER_NOT_READY", e);
    }
    streams.error().println("The cluster is ready. Brokers: " + cluster.getBrokers().size());
    writeHttpUrls(cluster, options.getDirectory());
    cluster
        .findKafkaBootstrap()
        .ifPresent(addresses -> streams.error().println("Kafka listeners: " + addresses));
    LocalCredentials credentials = cluster.getCredentials();
    if (credentials.exists()) {
      streams
          .error()
          .println(
              "Clients need: RANGELOG_TLS_CA="
                  + credentials.getCertificateFile()
                  + " RANGELOG_TOKEN_FILE="
                  + credentials.getAdminTokenFile());
    }
    streams.printLine(cluster.getBootstrap());
  }

  private void writeHttpUrls(LocalCluster cluster, Path directory) throws IOException {
    List<String> urls = new ArrayList<>();
    for (LocalBrokerProcess broker : cluster.getBrokers()) {
      broker.findHttpUrl().ifPresent(urls::add);
    }
    Files.write(directory.resolve("http-urls"), urls);
    if (!urls.isEmpty()) {
      streams.error().println("Console and HTTP API: " + urls.getFirst());
    }
  }

  @Command(
      name = "init",
      description =
          "Forms a new cluster from running seeds that belong to none, and prints its ID. Run it once in a cluster's life, never from a start script.")
  void initCluster(@Mixin ClientOptions clientOptions) throws IOException {
    try (RangelogClient client = clientOptions.connectClient()) {
      String clusterId = ClusterIds.formatId(client.getAdmin().initCluster().getClusterId());
      streams
          .error()
          .println(
              "The cluster is formed. Add 'cluster-id = "
                  + clusterId
                  + "' to each broker's configuration.");
      streams.printLine(clusterId);
    }
  }

  @Command(
      name = "restore",
      description =
          "Fills a new cluster from an archive, or without --from declares that the brokers run on restored data directories. It accepts the loss of everything that was written after the backup, and cannot be undone.")
  void restoreCluster(
      @ArgGroup(exclusive = false) @Nullable RestoreOptions source,
      @ArgGroup @Nullable RepetitionOptions repetition,
      @Mixin ClusterOptions cluster)
      throws IOException {
    if (source != null && repetition != null) {
      throw new IllegalArgumentException("--name and --repeat cannot be combined with --from");
    }
    RestoreCluster request =
        repetition == null ? RestoreCluster.getDefaultInstance() : repetition.createRequest();
    try (RangelogClient client = RangelogClient.connect(cluster.createConfig())) {
      if (source == null) {
        client.getAdmin().restoreCluster(request);
      } else {
        RestoreProgress result = client.getAdmin().restoreFromArchive(source.createRequest());
        if (result.getHasDamagedRecords()) {
          printRestoreDetails(result);
          throw new RangelogException(
              ErrorCode.ARCHIVE_DAMAGED,
              "the cluster is restored to %s, but some earlier records are unreadable, because objects of the archive are damaged, missing or unreachable. 'rangelog cluster status' names them. Before producers resend, put them back or accept their loss"
                  .formatted(Instant.EPOCH.plusNanos(result.getPointTimeNanos())));
        }
        streams
            .error()
            .printf(
                "Topics from cluster %s: %d. They have every record that was acknowledged before %s.%n",
                ClusterIds.formatId(result.getSourceClusterId()),
                result.getTopicCount(),
                Instant.EPOCH.plusNanos(result.getPointTimeNanos()));
        printRestoreDetails(result);
      }
    }
    streams
        .error()
        .println(
            "The cluster is restored. Each consumer gets DATA_LOST once, and producers can resend the records that followed the backup. Check the topics' retention, reset the missing groups, and then run 'rangelog cluster acknowledge-loss'.");
  }

  private void printRestoreDetails(RestoreProgress result) {
    for (RestoreProgress.EarlierTopic topic : result.getEarlierTopicsList()) {
      streams
          .error()
          .printf(
              topic.getIsOmitted()
                  ? "Topic '%s' is not restored: it was created after %s, and is unusable in every restore point. Create it again before producers resend.%n"
                  : "Topic '%s' was unavailable or is damaged in later restore points, so it returns to %s.%n",
              topic.getName(),
              Instant.EPOCH.plusNanos(topic.getPointTimeNanos()));
    }
    if (result.getEarlierTopicsCount() > 0) {
      streams
          .error()
          .printf(
              "Any other topic returns to %s or later.%n",
              Instant.EPOCH.plusNanos(result.getOtherTopicsTimeNanos()));
    }
    for (String uri : result.getOtherSourceUrisList()) {
      streams
          .error()
          .printf(
              "Some older records are read from '%s', which must stay valid until they expire.%n",
              uri);
    }
  }

  @Command(
      name = "acknowledge-loss",
      description =
          "Ends the precautions after a restore or an accepted data loss: retention resumes, missing groups may start at the end, and keys without producer state accept named producers.")
  void acknowledgeLoss(@Mixin ClusterOptions cluster) throws IOException {
    try (RangelogClient client = RangelogClient.connect(cluster.createConfig())) {
      client.getAdmin().acknowledgeLoss();
    }
    streams.error().println("Every loss so far is acknowledged.");
  }

  @Command(name = "down", description = "Stops the brokers of a directory, and keeps their data.")
  void stopCluster(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIR",
              description = "Cluster directory.")
          Path directory)
      throws IOException {
    // A drain would have no broker to move work to, and acknowledged records are durable.
    LocalCluster.open(directory).close();
    streams.error().println("The cluster is stopped.");
  }

  @Command(
      name = "finalize-upgrade",
      description =
          "Enables the formats and features of the release that all brokers now run. No broker can roll back afterwards.")
  void finalizeUpgrade(@Mixin ClientOptions clientOptions) throws IOException {
    try (RangelogClient client = clientOptions.connectClient()) {
      streams
          .error()
          .println(
              "The upgrade is finalized. Feature version: " + client.getAdmin().finalizeUpgrade());
    }
  }

  @Command(
      name = "status",
      description =
          "Shows the brokers, the metadata shards, and what is unavailable or under-replicated.")
  void showStatus(
      @Mixin ReportOptions report,
      @Option(
              names = "--traffic",
              description = "Add the bytes that each broker has sent to peers.")
          boolean includesTraffic,
      @Mixin ClusterOptions cluster)
      throws IOException {
    ClientConfig config = cluster.createConfig();
    try (RangelogClient client = RangelogClient.connect(config)) {
      ClusterStatus status = client.getAdmin().getClusterStatus();
      Function<String, ClientConfig.Builder> configFactory =
          address ->
              cluster
                  .clientOptions
                  .createConfigBuilder(address)
                  .setSecurity(config.security())
                  .setClusterId(ClusterIds.formatId(status.getClusterId()));
      ObjectNode description =
          Reports.describeCluster(BrokerStatuses.correctReleases(status, configFactory));
      description.setAll(HealthReports.describeHealth(client.getAdmin().getHealth()));
      if (includesTraffic) {
        TrafficReport.addTraffic(description, status, configFactory);
      }
      report.printReport(description, streams);
    }
  }
}
