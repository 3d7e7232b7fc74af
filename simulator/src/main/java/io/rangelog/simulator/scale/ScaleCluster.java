package io.rangelog.simulator.scale;

import io.rangelog.broker.Broker;
import io.rangelog.broker.BrokerConfig;
import io.rangelog.broker.BrokerRuntime;
import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.broker.cluster.MemberStatus;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.broker.coordinator.shard.TopicShard;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.policy.PlacementConfig;
import io.rangelog.consensus.raft.MemberId;
import io.rangelog.consensus.raft.RaftNode;
import io.rangelog.runtime.Disk;
import io.rangelog.simulated.NetworkConfig;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.engine.LogStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Brokers with default timeouts, of which broker i is in rack i mod 3. */
final class ScaleCluster {
  private static final int SEED_COUNT = 3;
  private static final long SYNC_DELAY_NANOS = 2_000_000;
  private static final long FORMATION_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** Small files and caches, because a simulated disk is on the heap. */
  private static final StorageConfig STORAGE =
      new StorageConfig(
          /* logSegmentBytes= */ 256 << 10,
          /* writeBufferBytes= */ 32 << 10,
          /* writeThroughBytes= */ 128 << 10,
          /* writeThroughPercent= */ 33,
          /* checkpointBytes= */ 1 << 20,
          /* maxLogBytes= */ 64 << 20,
          /* tailCacheBytes= */ 256 << 10,
          /* tailCacheHeapBytes= */ 0,
          /* indexIntervalBytes= */ 64 << 10,
          StorageConfig.createDefault().checkpointIntervalNanos(),
          /* readThreadCount= */ 2,
          StorageConfig.createDefault().scrubIntervalNanos(),
          StorageConfig.createDefault().scrubBytesPerSecond());

  private record BrokerProcess(
      SimulatedProcess process, Broker broker, Map<Integer, TopicShard> shards) {}

  private final ClusterShape shape;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final List<SimulatedDisk> disks = new ArrayList<>();
  private final Map<Integer, BrokerProcess> processesById = new TreeMap<>();
  private final Map<Integer, Long> termsByGroup = new TreeMap<>();

  ScaleCluster(ClusterShape shape) {
    this.shape = shape;
    scheduler = new Scheduler(shape.seed());
    network =
        new SimulatedNetwork(
            scheduler,
            new NetworkConfig(
                /* minLatencyNanos= */ 250_000,
                /* maxLatencyNanos= */ 1_000_000,
                /* spikeProbability= */ 0,
                /* maxSpikeNanos= */ 200_000_000,
                /* socketBufferBytes= */ 256 << 10,
                /* retransmissionTimeoutNanos= */ TimeUnit.MINUTES.toNanos(15)));
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  List<String> getSeedAddresses() {
    return IntStream.range(0, SEED_COUNT).mapToObj(Hosts::formatBrokerAddress).toList();
  }

  /** Starts all brokers within a second, and returns when all of them serve. */
  void formCluster() {
    for (int brokerId = 0; brokerId < shape.brokerCount(); brokerId++) {
      disks.add(new SimulatedDisk(scheduler.splitRandom()));
      disks.getLast().setSyncDelayNanos(SYNC_DELAY_NANOS);
      if (shape.hardware().networkBytesPerSecond() != 0) {
        network.setBandwidth(
            Hosts.formatBrokerHost(brokerId), shape.hardware().networkBytesPerSecond());
      }
      startBroker(brokerId);
      scheduler.runFor(TimeUnit.SECONDS.toNanos(1) / shape.brokerCount());
    }
    waitUntil(
        "all brokers serve",
        () -> getStatuses().filter(MemberStatus::serving).count() == shape.brokerCount(),
        FORMATION_TIMEOUT_NANOS);
  }

  /** Runs the simulation until {@code condition} holds, which is checked every 100 ms. */
  void waitUntil(String description, BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = scheduler.getNowNanos() + timeoutNanos;
    while (!condition.getAsBoolean()) {
      if (scheduler.getNowNanos() >= deadlineNanos) {
        throw new IllegalStateException(
            "timeout of %d ms before %s".formatted(timeoutNanos / 1_000_000, description));
      }
      scheduler.runFor(TimeUnit.MILLISECONDS.toNanos(100));
    }
  }

  void startBroker(int brokerId) {
    BrokerConfig config = createBrokerConfig(brokerId);
    SimulatedProcess process = scheduler.createProcess(Hosts.formatBrokerHost(brokerId));
    process.getCpu().setModel(shape.hardware().cpu());
    Disk disk =
        disks
            .get(brokerId)
            .mount(
                process.createLoop("disk"),
                failure -> {
                  throw new IllegalStateException("disk failure on broker " + brokerId, failure);
                });
    BrokerRuntime runtime =
        new BrokerRuntime(
            process.createLoop("control"),
            process.createLoop("data"),
            List.of(process.createLoop("delivery")),
            network.attach(process),
            disk);
    Map<Integer, TopicShard> shards = new TreeMap<>();
    RangeBudget budget = RangeBudget.createDefault();
    Broker broker =
        Broker.start(
            config,
            runtime,
            LogStorage.open(config.storage(), disk, runtime.dataLoop()),
            shard ->
                shards.computeIfAbsent(
                    shard,
                    _ ->
                        new TopicShard(
                            shard, config.coordinator(), budget, runtime.controlLoop())));
    // No disk of this cluster is ever wiped, so the request has no effect after a restart.
    broker.requestFormation();
    processesById.put(brokerId, new BrokerProcess(process, broker, shards));
  }

  /** Sets the speed of a running broker's cores, where 1 is that of the others. */
  void setCpuSpeed(int brokerId, double speed) {
    Objects.requireNonNull(processesById.get(brokerId)).process().getCpu().setSpeed(speed);
  }

  void killBroker(int brokerId) {
    Objects.requireNonNull(processesById.remove(brokerId)).process().crash();
    disks.get(brokerId).crashProcess();
  }

  void losePower(int brokerId) {
    Objects.requireNonNull(processesById.remove(brokerId)).process().losePower();
    disks.get(brokerId).losePower();
  }

  /** Drains a broker as SIGTERM does, and returns when its process has ended. */
  void stopBroker(int brokerId) {
    Objects.requireNonNull(processesById.get(brokerId)).broker().drain(() -> killBroker(brokerId));
    waitUntil(
        "broker " + brokerId + " stops",
        () -> !processesById.containsKey(brokerId),
        TimeUnit.MINUTES.toNanos(1));
  }

  /** Silently drops all traffic between a rack and both the other brokers and the clients. */
  void isolateRack(int rack, List<String> clientHosts) {
    List<String> isolatedHosts = new ArrayList<>();
    List<String> otherHosts = new ArrayList<>(clientHosts);
    for (int brokerId = 0; brokerId < shape.brokerCount(); brokerId++) {
      (getRack(brokerId) == rack ? isolatedHosts : otherHosts)
          .add(Hosts.formatBrokerHost(brokerId));
    }
    network.partition(isolatedHosts, otherHosts);
  }

  static int getRack(int brokerId) {
    return brokerId % ClusterShape.RACK_COUNT;
  }

  /** Returns the sum of the terms of all Raft groups. Each election or transfer adds one. */
  long countElections() {
    getStatuses()
        .forEach(
            member ->
                member
                    .raftStatusesByGroup()
                    .forEach(
                        (group, status) -> termsByGroup.merge(group, status.term(), Math::max)));
    return termsByGroup.values().stream().mapToLong(RaftNode::countElections).sum();
  }

  /** Returns, for each Raft group, the broker that leads its highest term with a leader. */
  Map<Integer, Integer> getLeaderIdsByGroup() {
    Map<Integer, Integer> leaderIds = new TreeMap<>();
    Map<Integer, Long> leaderTerms = new TreeMap<>();
    getStatuses()
        .flatMap(member -> member.raftStatusesByGroup().entrySet().stream())
        .forEach(
            entry -> {
              MemberId leader = entry.getValue().leader();
              long term = entry.getValue().term();
              if (leader != null && term > leaderTerms.getOrDefault(entry.getKey(), 0L)) {
                leaderTerms.put(entry.getKey(), term);
                leaderIds.put(entry.getKey(), leader.brokerId());
              }
            });
    return leaderIds;
  }

  /** Returns the topics of all shards, as their coordinators hold them. */
  List<Topic> getTopics() {
    List<Topic> topics = new ArrayList<>();
    getLeaderIdsByGroup()
        .forEach(
            (group, brokerId) -> {
              BrokerProcess leader = processesById.get(brokerId);
              TopicShard shard = leader == null ? null : leader.shards().get(group);
              if (shard != null) {
                topics.addAll(shard.getMetadata().getTopics());
              }
            });
    return topics;
  }

  private Stream<MemberStatus> getStatuses() {
    return processesById.values().stream()
        .map(process -> process.broker().getMemberStatus())
        .filter(Objects::nonNull);
  }

  private BrokerConfig createBrokerConfig(int brokerId) {
    CoordinatorConfig coordinator = CoordinatorConfig.createDefault();
    PlacementConfig placement = coordinator.placement();
    return new BrokerConfig(
        ClusterConfig.createDefault(
            brokerId,
            "rack" + getRack(brokerId),
            Hosts.formatBrokerAddress(brokerId),
            getSeedAddresses()),
        new CoordinatorConfig(
            coordinator.seal(),
            coordinator.maintenance(),
            coordinator.scaling(),
            new PlacementConfig(
                placement.recordsPerSecondPerLeader() / shape.rateDivisor(),
                placement.createdRangesPerLeader(),
                placement.imbalanceTolerance(),
                placement.layoutIntervalNanos(),
                placement.balanceIntervalNanos(),
                placement.followerChoiceCount(),
                placement.slowWriteDelayNanos())),
        STORAGE,
        createDataPlaneConfig());
  }

  private DataPlaneConfig createDataPlaneConfig() {
    DataPlaneConfig defaults = DataPlaneConfig.createDefault();
    return new DataPlaneConfig(
        defaults.leaderTimeoutNanos(),
        defaults.stallTimeoutNanos(),
        defaults.followerLagTimeoutNanos(),
        defaults.holdTimeoutNanos(),
        defaults.maxBlockBytes() / shape.hardware().bufferSizeDivisor(),
        defaults.maxBufferedBytes() / shape.hardware().bufferSizeDivisor(),
        defaults.maxReadBytes(),
        defaults.chunkCacheBytes(),
        defaults.maxFlushDelayNanos(),
        defaults.repairBytesPerSecond(),
        defaults.maxProducerCount(),
        defaults.producerIdleTimeoutNanos(),
        defaults.maxSpanCount(),
        defaults.maxResolvedSpanCount(),
        defaults.producerPageBytes());
  }
}
