package io.rangelog.simulator.scripted;

import io.rangelog.broker.cluster.ClusterTimeouts;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.coordinator.MaintenanceConfig;
import io.rangelog.broker.coordinator.SealConfig;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.policy.PlacementConfig;
import io.rangelog.broker.policy.ScalingConfig;
import io.rangelog.consensus.raft.RaftConfig;
import io.rangelog.simulated.NetworkConfig;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.scenario.FaultPlan;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.scenario.TopicPlan;
import io.rangelog.storage.StorageConfig;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * The settings of a {@link ScriptedRun}. They are the production defaults, except for one metadata
 * shard and small storage files. The seed selects the schedule and the fsync delay.
 */
final class RunBuilder {
  private static final int RACK_COUNT = 3;

  private final long seed;
  private int brokerCount = 6;
  private int maxFounderCount = Integer.MAX_VALUE;
  private int shardCount = 1;
  private int ioLoopCount = Integer.getInteger("rangelog.ioLoopCount", 0);
  private Duration retention = Duration.ofDays(7);
  private Duration memberReplacementDelay =
      Duration.ofNanos(ClusterTimeouts.createDefault().memberReplacementNanos());
  private Duration repairDelay =
      Duration.ofNanos(MaintenanceConfig.createDefault().repairDelayNanos());
  private StorageConfig storage = StorageConfig.createForSimulation(16);
  private RaftConfig raft = RaftConfig.createDefault();
  private int maxReadBytes = DataPlaneConfig.createDefault().maxReadBytes();
  private long repairBytesPerSecond = DataPlaneConfig.createDefault().repairBytesPerSecond();
  private int maxProducerCount = 100_000;
  private Duration producerIdleTimeout =
      Duration.ofNanos(DataPlaneConfig.createDefault().producerIdleTimeoutNanos());
  private long rollSizeBytes = MaintenanceConfig.createDefault().rollSizeBytes();
  private long chunkCacheBytes = DataPlaneConfig.createDefault().chunkCacheBytes();

  RunBuilder(long seed) {
    this.seed = seed;
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("rangelog.seedCount", 3));
  }

  RunBuilder setBrokerCount(int brokerCount) {
    this.brokerCount = brokerCount;
    return this;
  }

  RunBuilder setMaxFounderCount(int maxFounderCount) {
    this.maxFounderCount = maxFounderCount;
    return this;
  }

  RunBuilder setShardCount(int shardCount) {
    this.shardCount = shardCount;
    return this;
  }

  RunBuilder setIoLoopCount(int ioLoopCount) {
    this.ioLoopCount = ioLoopCount;
    return this;
  }

  RunBuilder setRetention(Duration retention) {
    this.retention = retention;
    return this;
  }

  RunBuilder setMemberReplacementDelay(Duration memberReplacementDelay) {
    this.memberReplacementDelay = memberReplacementDelay;
    return this;
  }

  RunBuilder setRollSizeBytes(long rollSizeBytes) {
    this.rollSizeBytes = rollSizeBytes;
    return this;
  }

  RunBuilder setRepairDelay(Duration repairDelay) {
    this.repairDelay = repairDelay;
    return this;
  }

  RunBuilder setSnapshotThresholdBytes(long thresholdBytes) {
    raft = raft.withSnapshotThresholdBytes(thresholdBytes);
    return this;
  }

  RunBuilder useDefaultStorage() {
    storage = StorageConfig.createDefault();
    return this;
  }

  RunBuilder setScrubInterval(Duration interval) {
    storage =
        new StorageConfig(
            storage.logSegmentBytes(),
            storage.writeBufferBytes(),
            storage.writeThroughBytes(),
            storage.writeThroughPercent(),
            storage.checkpointBytes(),
            storage.maxLogBytes(),
            storage.tailCacheBytes(),
            storage.tailCacheHeapBytes(),
            storage.indexIntervalBytes(),
            storage.checkpointIntervalNanos(),
            storage.readThreadCount(),
            interval.toNanos(),
            storage.scrubBytesPerSecond());
    return this;
  }

  RunBuilder setMaxReadBytes(int maxReadBytes) {
    this.maxReadBytes = maxReadBytes;
    return this;
  }

  RunBuilder setChunkCacheBytes(long chunkCacheBytes) {
    this.chunkCacheBytes = chunkCacheBytes;
    return this;
  }

  RunBuilder setRepairBytesPerSecond(long repairBytesPerSecond) {
    this.repairBytesPerSecond = repairBytesPerSecond;
    return this;
  }

  RunBuilder setMaxProducerCount(int maxProducerCount) {
    this.maxProducerCount = maxProducerCount;
    return this;
  }

  RunBuilder setProducerIdleTimeout(Duration producerIdleTimeout) {
    this.producerIdleTimeout = producerIdleTimeout;
    return this;
  }

  /** Forms the cluster, and creates a topic with one range and no automatic scaling. */
  ScriptedRun start() {
    return new ScriptedRun(createScenario());
  }

  SimulationScenario createScenario() {
    ClusterTimeouts timeouts = ClusterTimeouts.createDefault();
    HistoryTopic topic = new HistoryTopic("topic", retention.toNanos());
    return new SimulationScenario(
        seed,
        /* founderCount= */ Math.min(maxFounderCount, brokerCount),
        brokerCount,
        RACK_COUNT,
        shardCount,
        ioLoopCount,
        /* deliveryLoopCount= */ 1,
        /* clientCount= */ 0,
        /* maxPassDelayNanos= */ 50_000,
        /* syncDelayNanos= */ new SplittableRandom(seed).nextLong(200_000, 2_000_000),
        /* maxClockSkewNanos= */ 50_000_000,
        /* durationNanos= */ 0,
        NetworkConfig.createDefault(),
        new ClusterTimeouts(
            timeouts.peerTimeoutNanos(),
            timeouts.diskTimeoutNanos(),
            memberReplacementDelay.toNanos(),
            timeouts.absenceTimeoutNanos()),
        raft,
        createCoordinatorConfig(),
        storage,
        createDataPlaneConfig(),
        List.of(new TopicPlan(topic, 1, /* autoscale= */ false, 100, /* keyCount= */ 0)),
        FaultPlan.NONE);
  }

  private CoordinatorConfig createCoordinatorConfig() {
    MaintenanceConfig defaults = MaintenanceConfig.createDefault();
    return new CoordinatorConfig(
        SealConfig.createDefault(),
        new MaintenanceConfig(
            defaults.intervalNanos(),
            rollSizeBytes,
            defaults.rollAgeNanos(),
            defaults.replacementDelayNanos(),
            defaults.maxReplacementsPerInterval(),
            repairDelay.toNanos(),
            defaults.maxConcurrentRepairs(),
            defaults.clockCommitIntervalNanos()),
        ScalingConfig.createDefault(),
        PlacementConfig.createDefault());
  }

  private DataPlaneConfig createDataPlaneConfig() {
    DataPlaneConfig defaults = DataPlaneConfig.createDefault();
    return new DataPlaneConfig(
        defaults.leaderTimeoutNanos(),
        defaults.stallTimeoutNanos(),
        defaults.followerLagTimeoutNanos(),
        defaults.holdTimeoutNanos(),
        defaults.maxBlockBytes(),
        defaults.maxBufferedBytes(),
        maxReadBytes,
        chunkCacheBytes,
        defaults.maxFlushDelayNanos(),
        repairBytesPerSecond,
        maxProducerCount,
        producerIdleTimeout.toNanos(),
        /* maxSpanCount= */ 2 * maxProducerCount,
        defaults.maxResolvedSpanCount(),
        defaults.producerPageBytes());
  }
}
