package io.rangelog.server.monitoring;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.rangelog.broker.DataStatistics;
import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.dataplane.delivery.DeliveryStatistics;
import io.rangelog.broker.dataplane.forwarding.ForwardingStatistics;
import io.rangelog.broker.security.TokenTraffic;
import io.rangelog.gateway.json.HealthReports;
import io.rangelog.protocol.DiskSpaces;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.BrokerDelays;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.DiskSpace;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.runtime.LatencyStage;
import io.rangelog.runtime.netty.LoopMetrics;
import io.rangelog.runtime.netty.SocketBudget;
import java.io.IOException;
import java.nio.file.FileStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The metrics of one scrape. Only those of tokens grow with the topics and clients. */
public final class BrokerMetrics {
  private static final String PREFIX = "rangelog_";

  private final MetricSnapshots jvmSnapshots;
  private final Map<String, GaugeSnapshot.Builder> gauges = new TreeMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new TreeMap<>();

  BrokerMetrics(MetricSnapshots jvmSnapshots) {
    this.jvmSnapshots = jvmSnapshots;
  }

  void addProcess(boolean isReady, FileStore disk) throws IOException {
    addGauge("ready", "1 if /readyz succeeds.", isReady ? 1 : 0);
    addGauge(
        "disk_free_bytes",
        "Usable space on the data directory's file system.",
        disk.getUsableSpace());
    addGauge("disk_size_bytes", "Size of the data directory's file system.", disk.getTotalSpace());
    SocketBudget sockets = SocketBudget.PROCESS;
    addGauge("sockets", "Open sockets of clients, HTTP and peers.", sockets.getSocketCount());
    addGauge(
        "socket_limit",
        "The sockets that the limit of open files allows.",
        sockets.getMaxSocketCount());
    addCounter(
        "refused_sockets",
        "Connections refused for lack of file descriptors.",
        sockets.getRefusalCount());
    addCounter(
        "socket_writes",
        "Writes to the sockets of clients and peers.",
        LoopMetrics.PROCESS.getSocketWriteCount());
  }

  void addDelays(BrokerDelays delays, double pausedSeconds) {
    String help =
        "The delay by each cause, over the last " + DelayWindow.LENGTH.toSeconds() + " s.";
    addGauge("delay_seconds", help, delays.getPauseMillis() / 1e3, "cause", "pause");
    addGauge("delay_seconds", help, delays.getCpuMillis() / 1e3, "cause", "cpu");
    addGauge("delay_seconds", help, delays.getDiskMillis() / 1e3, "cause", "disk");
    addGauge("delay_seconds", help, delays.getNetworkMillis() / 1e3, "cause", "network");
    addCounter("paused_seconds", "Time for which the whole process was paused.", pausedSeconds);
  }

  void addArchive(ArchiveStore store) {
    addCounter("archive_requests", "Operations on the object store.", store.getRequestCount());
    addCounter(
        "archive_failures", "Operations on the object store that failed.", store.getFailureCount());
    addCounter(
        "archive_read_bytes",
        "Bytes fetched for reads and checks of the archive.",
        store.getReadBytes());
  }

  void addClientBytes(TokenTraffic.Flow flow, long sizeBytes) {
    addCounter(
        "client_bytes",
        "Bytes of produce requests and deliveries.",
        sizeBytes,
        "token",
        flow.tokenName(),
        "topic",
        flow.topicName(),
        "direction",
        flow.right().getKeyword());
  }

  void addDataPlane(DataStatistics data) {
    addCounter("appended_records", "Records appended as a leader.", data.appendedRecordCount());
    addCounter(
        "appended_bytes", "Block bytes appended as a leader or follower.", data.appendedBytes());
    addCounter("delivered_bytes", "Bytes sent to consumers.", data.deliveredBytes());
    addGauge("uncommitted_bytes", "Led blocks that wait for a majority.", data.uncommittedBytes());
    addGauge("unsynced_bytes", "Writes that wait for the disk.", data.unsyncedBytes());
    addGauge(
        "write_delay_seconds",
        "Mean time until a write is durable, over the last second.",
        data.writeDelayNanos() / 1e9);
    addGauge(
        "disk_low",
        "1 while repair onto this broker is paused for lack of space.",
        data.diskSpace() == DiskSpace.SUFFICIENT ? 0 : 1);
    addGauge(
        "disk_full",
        "1 while this broker has no space for new records.",
        DiskSpaces.isFull(data.diskSpace()) ? 1 : 0);
    addGauge("led_streams", "Open streams that this broker leads.", data.ledStreamCount());
    addGauge(
        "active_streams",
        "Open streams that this broker leads or follows.",
        data.activeStreamCount());
    addGauge(
        "stored_streams", "Streams of which this broker has a copy.", data.storedStreamCount());
    addGauge("producer_ids", "Entries of this broker's producer tables.", data.producerIdCount());
    addGauge(
        "producer_id_limit_reached",
        "1 while new producer IDs are refused.",
        data.admitsProducerIds() ? 0 : 1);
    addForwarding(data.forwarding());
    addDelivery(data.delivery());
  }

  private void addDelivery(DeliveryStatistics delivery) {
    addGauge(
        "delivery_saturated",
        "1 while lagging consumers wait for the delivery threads.",
        delivery.saturated() ? 1 : 0);
    addGauge(
        "lagging_subscriptions",
        "Subscriptions that are behind their stream.",
        delivery.laggingSubscriptionCount());
    addGauge(
        "subscribed_intervals",
        "Subscribed key intervals, and the gaps between them.",
        delivery.subscribedIntervalCount());
    addGauge(
        "chunk_cache_bytes",
        "Memory of the records that lagging consumers share.",
        delivery.cacheBytes());
    addCounter(
        "chunk_cache_hits",
        "Chunks that lagging consumers found in the cache.",
        delivery.cacheHitCount());
    addCounter("chunk_cache_misses", "Chunks read into the cache.", delivery.cacheMissCount());
  }

  private void addForwarding(ForwardingStatistics forwarding) {
    addCounter(
        "forwarded_frames",
        "Frames copied between clients and other brokers.",
        forwarding.forwardedFrameCount());
    addCounter(
        "forwarded_bytes", "Payload bytes of forwarded frames.", forwarding.forwardedBytes());
    addGauge(
        "forwarding_links",
        "Links from clients, including standby links.",
        forwarding.clientLinkCount());
    addGauge(
        "forwarding_channels",
        "Produce connections on links from clients.",
        forwarding.channelCount());
  }

  void addCluster(int ownId, BrokerMode ownMode, ClusterStatus status) {
    for (ClusterStatus.Broker broker : status.getBrokersList()) {
      if (broker.getEndpoint().getBrokerId() == ownId) {
        addGauge(
            "utilization_ratio",
            "How near the thread that carries records is to its limit.",
            broker.getUtilizationPercent() / 100.0);
        addGauge(
            "leader_weight_ratio",
            "This broker's share of the load, relative to a broker that is not slow.",
            broker.getLeaderWeightPercent() / 100.0);
        addGauge(
            "impaired",
            "1 while this broker cannot serve all clients.",
            broker.getImpaired() ? 1 : 0);
      }
    }
    for (BrokerMode mode : BrokerMode.values()) {
      if (mode != BrokerMode.UNRECOGNIZED) {
        addGauge(
            "mode",
            "1 for this broker's mode.",
            mode == ownMode ? 1 : 0,
            "mode",
            mode.name().toLowerCase(Locale.ROOT));
      }
    }
    long aliveCount =
        status.getBrokersList().stream().filter(ClusterStatus.Broker::getAlive).count();
    String brokersHelp = "Registered brokers, as this one sees them.";
    addGauge("brokers", brokersHelp, aliveCount, "state", "alive");
    addGauge("brokers", brokersHelp, status.getBrokersCount() - aliveCount, "state", "down");
    addGauge(
        "shards_without_coordinator",
        "Metadata shards for which this broker knows no coordinator.",
        status.getShardsList().stream().filter(shard -> !shard.hasCoordinatorBrokerId()).count());
    addCounter("elections", "Sum of the terms of all Raft groups.", status.getElectionCount());
    ClusterStatus.PeerTraffic traffic = status.getPeerTraffic();
    String trafficHelp = "Bytes sent to other brokers.";
    addCounter("peer_sent_bytes", trafficHelp, traffic.getControlBytes(), "kind", "control");
    addCounter(
        "peer_sent_bytes", trafficHelp, traffic.getReplicationBytes(), "kind", "replication");
    addCounter("peer_sent_bytes", trafficHelp, traffic.getTransferBytes(), "kind", "transfer");
  }

  /**
   * {@code health} covers the shards that this broker coordinates, so sums over brokers are right.
   */
  void addShards(Health health) {
    addGauge(
        "coordinated_shards",
        "Shards that this broker coordinates, the registry included.",
        health.getShardsCount());
    addGauge(
        "registry_leader",
        "1 if this broker leads the registry. The sum over all brokers is 0 during its outage.",
        health.getShardsList().stream()
            .filter(shard -> shard.getShard() == ClusterView.ROOT_GROUP)
            .count());
    addShardSum(health, "topics", "Topics", Health.Shard::getTopicCount);
    addShardSum(health, "ranges", "Ranges", Health.Shard::getRangeCount);
    addShardSum(health, "open_streams", "Open streams", Health.Shard::getOpenStreamCount);
    addShardSum(
        health, "closed_streams", "Retained closed streams", Health.Shard::getClosedStreamCount);
    addShardSum(
        health,
        "pending_operations",
        "Unfinished seal steps",
        Health.Shard::getPendingOperationCount);
    addShardSum(health, "splits", "Splits of the topics", Health.Shard::getSplitCount);
    addShardSum(health, "merges", "Merges of the topics", Health.Shard::getMergeCount);
    addShardSum(health, "handoffs", "Handoffs of the topics", Health.Shard::getHandoffCount);
    addShardSum(health, "recoveries", "Recoveries of the topics", Health.Shard::getRecoveryCount);
    addMoveTotals(health);
    addShardSum(
        health,
        "unacknowledged_losses",
        "Shards that await cluster acknowledge-loss",
        shard -> shard.getLossUnacknowledged() ? 1 : 0);
    HealthReports.findRestorePointAgeSeconds(health)
        .ifPresent(
            age ->
                addGauge(
                    "restore_point_age_seconds",
                    "Age of the oldest of the shards' latest restore points.",
                    age));
    addFindings(health, "unavailable", Finding.Kind.KEYS_UNAVAILABLE);
    addFindings(health, "unavailable", Finding.Kind.HISTORY_UNAVAILABLE);
    addFindings(health, "unavailable", Finding.Kind.METADATA_UNAVAILABLE);
    addFindings(health, "unavailable", Finding.Kind.DISK_FULL);
    addFindings(health, "unavailable", Finding.Kind.DELETION_PENDING);
    addFindings(health, "under_replicated", Finding.Kind.KEYS_UNDER_REPLICATED);
    addFindings(health, "under_replicated", Finding.Kind.HISTORY_UNDER_REPLICATED);
    addFindings(health, "under_replicated", Finding.Kind.METADATA_UNDER_REPLICATED);
    for (Finding.Kind kind :
        List.of(
            Finding.Kind.RACK_DOWN,
            Finding.Kind.COMMITS_SLOW,
            Finding.Kind.LINK_SATURATED,
            Finding.Kind.OUTBOX_BLOCKED,
            Finding.Kind.ARCHIVE_FAILING)) {
      addDegradation(
          kind, health.getAdvisoriesList().stream().anyMatch(each -> each.getKind() == kind));
    }
  }

  public void addDegradation(Finding.Kind kind, boolean isDegraded) {
    addGauge(
        "degraded",
        "1 while this broker, or a shard that it coordinates, reports the subject as degraded.",
        isDegraded ? 1 : 0,
        "subject",
        HealthReports.getSubject(kind));
  }

  void addDiskWaits(List<DiskWait> groupWaits, Health health) {
    List<DiskWait> waits =
        Stream.concat(groupWaits.stream(), health.getFindingsList().stream().map(Finding::getWait))
            .distinct()
            .toList();
    waits.stream()
        .flatMap(wait -> wait.getBrokerIdsList().stream())
        .distinct()
        .forEach(
            brokerId ->
                addGauge(
                    "awaited_broker",
                    "1 while keys or metadata wait for the broker's disk. The command ends the wait if the disk is lost, and is empty in a minority.",
                    1,
                    "broker",
                    brokerId.toString(),
                    "command",
                    Findings.findCommand(brokerId, waits).orElse("")));
  }

  MetricSnapshots createSnapshots() {
    List<MetricSnapshot> snapshots = new ArrayList<>(jvmSnapshots.stream().toList());
    gauges.values().forEach(gauge -> snapshots.add(gauge.build()));
    counters.values().forEach(counter -> snapshots.add(counter.build()));
    snapshots.add(createStageHistograms());
    return new MetricSnapshots(snapshots);
  }

  private static HistogramSnapshot createStageHistograms() {
    HistogramSnapshot.Builder histograms =
        HistogramSnapshot.builder()
            .name(PREFIX + "stage_latency_seconds")
            .help("The time spent in each stage of the data path.");
    for (LatencyStage stage : LatencyStage.values()) {
      histograms.dataPoint(
          HistogramDataPointSnapshot.builder()
              .labels(Labels.of("stage", stage.getLabel()))
              .classicHistogramBuckets(
                  ClassicHistogramBuckets.of(
                      LoopMetrics.getUpperBoundsSeconds(),
                      LoopMetrics.PROCESS.getBucketCounts(stage)))
              .sum(LoopMetrics.PROCESS.getSumSeconds(stage))
              .build());
    }
    return histograms.build();
  }

  private void addMoveTotals(Health health) {
    health.getShardsList().stream()
        .flatMap(shard -> shard.getMoveTotalsList().stream())
        .collect(Collectors.groupingBy(Health.MoveTotal::getReason))
        .forEach(
            (reason, totals) -> {
              addGauge(
                  "moves",
                  "Paced moves of keys since this broker began to coordinate their shards.",
                  totals.stream().mapToLong(Health.MoveTotal::getMoveCount).sum(),
                  "reason",
                  reason);
              addGauge(
                  "moved_keys",
                  "The keys of those moves, where 1 is all keys of one topic.",
                  totals.stream().mapToDouble(Health.MoveTotal::getKeyFraction).sum(),
                  "reason",
                  reason);
            });
  }

  private void addShardSum(
      Health health, String name, String subject, ToLongFunction<Health.Shard> getCount) {
    addGauge(
        name,
        subject + " in the shards that this broker coordinates.",
        health.getShardsList().stream().mapToLong(getCount).sum());
  }

  private void addFindings(Health health, String name, Finding.Kind kind) {
    addGauge(
        name,
        "Affected streams, or shards for metadata, in the shards that this broker coordinates.",
        health.getFindingsList().stream()
            .filter(finding -> finding.getKind() == kind)
            .mapToLong(finding -> Math.max(1, finding.getStreamCount()))
            .sum(),
        "subject",
        HealthReports.getSubject(kind));
  }

  private void addGauge(String name, String help, Number value, String... labels) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            GaugeDataPointSnapshot.builder()
                .labels(Labels.of(labels))
                .value(value.doubleValue())
                .build());
  }

  public void addCounter(String name, String help, Number value, String... labels) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            CounterDataPointSnapshot.builder()
                .labels(Labels.of(labels))
                .value(value.doubleValue())
                .build());
  }
}
