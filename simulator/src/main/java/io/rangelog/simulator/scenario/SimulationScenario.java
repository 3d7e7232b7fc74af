package io.rangelog.simulator.scenario;

import io.rangelog.broker.BrokerConfig;
import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.broker.cluster.ClusterTimeouts;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.consensus.raft.RaftConfig;
import io.rangelog.simulated.NetworkConfig;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.storage.StorageConfig;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The shape and configuration of one run.
 *
 * @param founderCount the brokers that form the cluster; the rest join during the workload
 * @param maxPassDelayNanos upper bound of the scheduling delay of broker loops
 * @param durationNanos how long the workload and the faults last
 */
public record SimulationScenario(
    long seed,
    int founderCount,
    int brokerCount,
    int rackCount,
    int shardCount,
    int ioLoopCount,
    int deliveryLoopCount,
    int clientCount,
    long maxPassDelayNanos,
    long syncDelayNanos,
    long maxClockSkewNanos,
    long durationNanos,
    NetworkConfig network,
    ClusterTimeouts timeouts,
    RaftConfig raft,
    CoordinatorConfig coordinator,
    StorageConfig storage,
    DataPlaneConfig dataPlane,
    List<TopicPlan> topics,
    FaultPlan faults) {

  /** The limit in a run in which automatic producer IDs expire. They do so only near the limit. */
  private static final int SMALL_PRODUCER_LIMIT = 2_000;

  /** The default depends on the heap size, which would break replay. */
  private static final int LARGE_PRODUCER_LIMIT = 100_000;

  /** Exceeds the two minutes after which an idle automatic producer ID may expire. */
  private static final long EXPIRY_DURATION_NANOS = TimeUnit.SECONDS.toNanos(200);

  /** In a run in which named producers expire. Its topics have no longer retention. */
  private static final long SHORT_IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(120);

  /**
   * In the million seeds from this one on, most faults are slow CPUs, which the planner relieves.
   */
  public static final long FIRST_SLOW_CPU_SEED = 19_000_000;

  /** Lower seeds draw neither a small span budget nor a short producer window. */
  public static final long FIRST_SMALL_LIMIT_SEED = 20_000_000;

  /** The million seeds from this one on upgrade the cluster from the previous release. */
  public static final long FIRST_UPGRADE_SEED = 25_000_000;

  /** Lower seeds draw no tokens. */
  public static final long FIRST_TOKEN_SEED = 26_000_000;

  /** In the million seeds from this one on, a large cluster has two brokers on most machines. */
  public static final long FIRST_SHARED_MACHINE_SEED = 27_000_000;

  /** From this seed on, a run loses records or restores the cluster, and has no small limits. */
  public static final long FIRST_LOSS_SEED = 30_000_000;

  /**
   * From this seed on, a loss run also destroys whole clusters, and restores them from the archive.
   */
  public static final long FIRST_SITE_LOSS_SEED = 40_000_000;

  public static SimulationScenario draw(long seed) {
    RandomGenerator random = new SplittableRandom(seed).split();
    boolean losesRecords = seed >= FIRST_LOSS_SEED;
    int brokerCount =
        Draws.drawElement(
            random,
            losesRecords
                ? List.of(3, 3, 3, 4, 4, 5, 6, 8)
                : List.of(1, 3, 3, 3, 3, 4, 4, 4, 5, 5, 6, 6, 7, 8, 9, 12));
    // Clients forward their records only in a large cluster, and only to many leaders.
    boolean manyLeaders = brokerCount >= 9;
    boolean joins = !losesRecords && brokerCount > 3 && Draws.drawChance(random, 0.3);
    RandomGenerator limitRandom = new SplittableRandom(~seed);
    boolean expiresProducerIds = !losesRecords && Draws.drawChance(limitRandom, 0.02);
    boolean hasSmallLimits = !losesRecords && seed >= FIRST_SMALL_LIMIT_SEED;
    long idleTimeoutNanos =
        hasSmallLimits && Draws.drawChance(limitRandom, 0.03)
            ? SHORT_IDLE_TIMEOUT_NANOS
            : DataPlaneConfig.createDefault().producerIdleTimeoutNanos();
    int maxSpanCount =
        hasSmallLimits && Draws.drawChance(limitRandom, 0.3)
            ? Draws.drawCount(limitRandom, 64, 2048)
            : 2 * LARGE_PRODUCER_LIMIT;
    FaultPlan faults =
        seed >= FIRST_SLOW_CPU_SEED && seed < FIRST_SLOW_CPU_SEED + 1_000_000
            ? FaultPlan.drawSlowCpus(random)
            : FaultPlan.draw(random, brokerCount);

    return new SimulationScenario(
        seed,
        joins ? random.nextInt(3, brokerCount) : brokerCount,
        brokerCount,
        Draws.drawElement(random, List.of(1, 2, 3, 3, 3, 3, 4)),
        /* shardCount= */ 1 + random.nextInt(3),
        /* ioLoopCount= */ limitRandom.nextInt(3),
        /* deliveryLoopCount= */ 1 + random.nextInt(2),
        /* clientCount= */ 1 + random.nextInt(3),
        Draws.drawLogUniform(random, 1_000, 1_000_000),
        Draws.drawLogUniform(random, 1_000, 10_000_000),
        Draws.drawNanos(random, 1, 1_000),
        expiresProducerIds || idleTimeoutNanos == SHORT_IDLE_TIMEOUT_NANOS
            ? EXPIRY_DURATION_NANOS
            : faults.serial()
                ? TimeUnit.SECONDS.toNanos(100)
                : Draws.drawNanos(
                    random, faults.longOutageProbability() > 0 ? 60_000 : 15_000, 90_000),
        ConfigDraws.drawNetwork(random),
        ConfigDraws.drawTimeouts(random),
        ConfigDraws.drawRaft(random),
        ConfigDraws.drawCoordinator(random, manyLeaders ? 1 : 8),
        StorageConfig.createForSimulation(1 << random.nextInt(7)),
        ConfigDraws.drawDataPlane(
            random,
            expiresProducerIds ? SMALL_PRODUCER_LIMIT : LARGE_PRODUCER_LIMIT,
            maxSpanCount,
            idleTimeoutNanos,
            /* keepsResolvedSpans= */ losesRecords),
        IntStream.range(0, Draws.drawChance(random, 0.25) && !expiresProducerIds ? 2 : 1)
            .mapToObj(index -> TopicPlan.draw(random, "topic" + index, manyLeaders ? 8 : 1))
            .map(plan -> plan.limitRetention(idleTimeoutNanos))
            .toList(),
        faults);
  }

  public SimulationScenario withBrokerCount(int count) {
    return new SimulationScenario(
        seed,
        count,
        count,
        rackCount,
        shardCount,
        ioLoopCount,
        deliveryLoopCount,
        clientCount,
        maxPassDelayNanos,
        syncDelayNanos,
        maxClockSkewNanos,
        durationNanos,
        network,
        timeouts,
        raft,
        coordinator,
        storage,
        dataPlane,
        topics,
        faults);
  }

  public boolean mixesReleases() {
    return seed >= FIRST_UPGRADE_SEED && seed < FIRST_UPGRADE_SEED + 1_000_000;
  }

  /** In the last tenth of each million seeds, a pipeline runs beside the other workloads. */
  public boolean runsPipeline() {
    return seed % 1_000_000 >= 900_000 && !expiresProducerIds() && !expiresNamedProducers();
  }

  /** Returns whether applications look up keys during the faults. */
  public boolean runsLookups() {
    return new SplittableRandom(~seed).nextInt(3) > 0;
  }

  public boolean expiresProducerIds() {
    return dataPlane.maxProducerCount() == SMALL_PRODUCER_LIMIT;
  }

  /** Returns whether each client host has its own token, and all choose the same producer IDs. */
  public boolean usesTokens() {
    return seed >= FIRST_TOKEN_SEED && seed < FIRST_LOSS_SEED && seed % 3 == 0;
  }

  /** Returns whether all clients wait for the commit cycle, as they do at far higher rates. */
  public boolean hasLingeringClients() {
    return seed % 4 == 1;
  }

  public boolean expiresNamedProducers() {
    return dataPlane.producerIdleTimeoutNanos() == SHORT_IDLE_TIMEOUT_NANOS;
  }

  public List<String> getSeedAddresses() {
    return IntStream.range(0, founderCount).mapToObj(Hosts::formatBrokerAddress).toList();
  }

  /** A broker reserves space for metadata and recovery only on a disk with a finite capacity. */
  public long getDiskCapacityBytes() {
    return faults.kinds().contains(FaultKind.CLUSTER_FULL_DISK) ? 1 << 30 : Long.MAX_VALUE;
  }

  public String getRack(int brokerId) {
    return "rack" + brokerId % rackCount;
  }

  /** Returns the configured machine ID, which is empty if the broker has a machine to itself. */
  public String getMachineId(int brokerId) {
    boolean sharesMachines =
        seed >= FIRST_SHARED_MACHINE_SEED
            && seed < FIRST_SHARED_MACHINE_SEED + 1_000_000
            && founderCount >= 6;
    return sharesMachines ? getRack(brokerId) + "-machine" + brokerId / rackCount / 2 : "";
  }

  public BrokerConfig createBrokerConfig(int brokerId) {
    ClusterConfig cluster =
        ClusterConfig.createDefault(
                brokerId,
                getRack(brokerId),
                Hosts.formatBrokerAddress(brokerId),
                getSeedAddresses())
            .withMachineId(getMachineId(brokerId))
            .withShardCount(shardCount)
            .withTimeouts(timeouts)
            .withRaft(raft);
    return new BrokerConfig(cluster, coordinator, storage, dataPlane);
  }
}
