package io.rangelog.simulator.scenario;

import io.rangelog.broker.cluster.ClusterTimeouts;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.coordinator.MaintenanceConfig;
import io.rangelog.broker.coordinator.SealConfig;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.policy.PlacementConfig;
import io.rangelog.broker.policy.ScalingConfig;
import io.rangelog.consensus.raft.RaftConfig;
import io.rangelog.simulated.NetworkConfig;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Draws configurations. Sizes and maintenance intervals are often tiny, so that a short run reaches
 * the code that production reaches only after hours. Failure detection keeps its defaults, because
 * the availability deadlines depend on them.
 */
final class ConfigDraws {
  private ConfigDraws() {}

  static NetworkConfig drawNetwork(RandomGenerator random) {
    return new NetworkConfig(
        /* minLatencyNanos= */ 20_000,
        /* maxLatencyNanos= */ Draws.drawLogUniform(random, 100_000, 10_000_000),
        /* spikeProbability= */ Draws.drawElement(random, List.of(0.0, 0.001, 0.02)),
        /* maxSpikeNanos= */ Draws.drawNanos(random, 5, 200),
        /* socketBufferBytes= */ Draws.drawLogUniform(random, 1 << 10, 1 << 20),
        /* retransmissionTimeoutNanos= */ Draws.drawNanos(random, 5_000, 900_000));
  }

  static ClusterTimeouts drawTimeouts(RandomGenerator random) {
    ClusterTimeouts defaults = ClusterTimeouts.createDefault();
    return new ClusterTimeouts(
        defaults.peerTimeoutNanos(),
        defaults.diskTimeoutNanos(),
        /* memberReplacementNanos= */ Draws.drawNanos(random, 1_000, 30_000),
        /* absenceTimeoutNanos= */ Draws.drawNanos(random, 2_000, 30_000));
  }

  static RaftConfig drawRaft(RandomGenerator random) {
    RaftConfig defaults = RaftConfig.createDefault();
    return new RaftConfig(
        defaults.tickIntervalNanos(),
        defaults.heartbeatIntervalNanos(),
        defaults.minElectionTimeoutNanos(),
        defaults.maxElectionTimeoutNanos(),
        defaults.writeTimeoutNanos(),
        /* maxMessageBytes= */ Draws.drawCount(random, 1 << 10, 512 << 10),
        /* maxInFlightBytes= */ Draws.drawLogUniform(random, 2 << 10, 2 << 20),
        defaults.maxPendingBytes(),
        /* snapshotThresholdBytes= */ Draws.drawLogUniform(random, 256, 256 << 10));
  }

  static CoordinatorConfig drawCoordinator(RandomGenerator random, int maxRangesPerLeader) {
    return new CoordinatorConfig(
        SealConfig.createDefault(),
        new MaintenanceConfig(
            /* intervalNanos= */ Draws.drawNanos(random, 200, 1_000),
            /* rollSizeBytes= */ Draws.drawLogUniform(random, 4 << 10, 16 << 20),
            /* rollAgeNanos= */ Draws.drawNanos(random, 3_000, 600_000),
            /* replacementDelayNanos= */ Draws.drawNanos(random, 500, 5_000),
            /* maxReplacementsPerInterval= */ Draws.drawCount(random, 1, 8),
            /* repairDelayNanos= */ Draws.drawNanos(random, 1_000, 60_000),
            /* maxConcurrentRepairs= */ Draws.drawCount(random, 1, 8),
            /* clockCommitIntervalNanos= */ Draws.drawNanos(random, 1_000, 10_000)),
        new ScalingConfig(
            ScalingConfig.createDefault().defaultSplitRecordsPerSecond(),
            /* rateTimeConstantNanos= */ Draws.drawNanos(random, 500, 3_000),
            /* peakTimeConstantNanos= */ Draws.drawNanos(random, 3_000, 15_000),
            /* forcedHoldNanos= */ Draws.drawNanos(random, 500, 60_000),
            /* maxRangeCount= */ Draws.drawCount(random, 32, 256)),
        new PlacementConfig(
            /* recordsPerSecondPerLeader= */ Draws.drawLogUniform(random, 3, 200),
            /* createdRangesPerLeader= */ Draws.drawCount(random, 1, maxRangesPerLeader),
            PlacementConfig.createDefault().imbalanceTolerance(),
            /* layoutIntervalNanos= */ Draws.drawNanos(random, 1_000, 5_000),
            /* balanceIntervalNanos= */ Draws.drawNanos(random, 3_000, 10_000),
            /* followerChoiceCount= */ Draws.drawCount(random, 1, 4),
            PlacementConfig.createDefault().slowWriteDelayNanos()));
  }

  static DataPlaneConfig drawDataPlane(
      RandomGenerator random,
      int maxProducerCount,
      int maxSpanCount,
      long producerIdleTimeoutNanos,
      boolean keepsResolvedSpans) {
    DataPlaneConfig defaults = DataPlaneConfig.createDefault();
    return new DataPlaneConfig(
        defaults.leaderTimeoutNanos(),
        defaults.stallTimeoutNanos(),
        defaults.followerLagTimeoutNanos(),
        defaults.holdTimeoutNanos(),
        /* maxBlockBytes= */ Draws.drawCount(random, 64, 256 << 10),
        /* maxBufferedBytes= */ Draws.drawLogUniform(random, 16 << 10, 16 << 20),
        /* maxReadBytes= */ Draws.drawCount(random, 256, 256 << 10),
        /* chunkCacheBytes= */ Draws.drawLogUniform(random, 16 << 10, 64 << 20),
        defaults.maxFlushDelayNanos(),
        /* repairBytesPerSecond= */ Draws.drawLogUniform(random, 100 << 10, 2L << 30),
        maxProducerCount,
        producerIdleTimeoutNanos,
        maxSpanCount,
        /* maxResolvedSpanCount= */ keepsResolvedSpans
            ? defaults.maxResolvedSpanCount()
            : Draws.drawCount(random, 1, 1024),
        /* producerPageBytes= */ Draws.drawCount(random, 32, 128 << 10));
  }
}
