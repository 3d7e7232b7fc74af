package io.rangelog.simulator.cluster;

import io.rangelog.broker.Broker;
import io.rangelog.broker.BrokerConfig;
import io.rangelog.broker.BrokerRuntime;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.broker.coordinator.shard.TopicShard;
import io.rangelog.broker.security.TokenTable;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.ClientSecurity;
import io.rangelog.client.assembly.OutboxDrainService;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.outbox.DelegatedToken;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFullException;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.ObservedStorage;
import io.rangelog.simulator.observation.ShardObserver;
import io.rangelog.simulator.observation.StorageObserver;
import io.rangelog.simulator.scenario.ArchivePlan;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.workload.TrustedNetwork;
import io.rangelog.storage.engine.LogStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The broker hosts of one run. Their storage and metadata report to the {@link ClusterModel}. */
public final class SimulatedCluster {
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final ClusterModel model;
  private SimulationScenario scenario;
  private final ShardObserver shardObserver;
  private final RandomGenerator random;
  private final List<BrokerHost> brokers = new ArrayList<>();
  private ReleasePolicy releases = ReleasePolicy.CURRENT;
  private final Optional<SimulatedArchive> archive;
  private long clusterId;
  private @Nullable TokenTable tokens;
  private boolean observed = true;
  private @Nullable StorageObserver storageObserver;

  public SimulatedCluster(
      Scheduler scheduler,
      SimulatedNetwork network,
      ClusterModel model,
      SimulationScenario scenario) {
    this.scheduler = scheduler;
    this.network = network;
    this.model = model;
    this.scenario = scenario;
    this.storageObserver = model;
    this.shardObserver = new ShardObserver(model);
    this.random = scheduler.splitRandom();
    this.archive =
        ArchivePlan.draw(scenario.seed()).map(plan -> new SimulatedArchive(scheduler, plan));
  }

  public Optional<SimulatedArchive> findArchive() {
    return archive;
  }

  /**
   * Keeps the model empty, for a test that loses committed log entries, which the model forbids.
   * Must precede {@link #addBroker}.
   */
  public void disableObservation() {
    observed = false;
    storageObserver = null;
  }

  /** Like {@link #disableObservation}, but the brokers' storage reports to {@code observer}. */
  public void observeOnlyStorage(StorageObserver observer) {
    observed = false;
    storageObserver = observer;
  }

  /** Applies to the processes that start later. */
  public void setReleasePolicy(ReleasePolicy policy) {
    releases = policy;
  }

  /** Must precede {@link #addBroker}. */
  public void requireTokens(TokenTable newTokens) {
    tokens = newTokens;
  }

  /** Starts a broker with the next ID on an empty disk. */
  public void addBroker() {
    SimulatedDisk disk = new SimulatedDisk(scheduler.splitRandom());
    disk.setSyncDelayNanos(scenario.syncDelayNanos());
    disk.setCapacityBytes(scenario.getDiskCapacityBytes());
    long skewNanos = random.nextLong(-scenario.maxClockSkewNanos(), scenario.maxClockSkewNanos());
    brokers.add(new BrokerHost(this, scenario.createBrokerConfig(brokers.size()), disk, skewNanos));
    brokers.getLast().start();
  }

  /**
   * Destroys all machines, and forms another cluster with the same archive. Observation must be
   * off.
   */
  public void replaceCluster(int brokerCount) {
    brokers.forEach(BrokerHost::losePower);
    brokers.clear();
    clusterId = 0;
    scenario = scenario.withBrokerCount(brokerCount);
    IntStream.range(0, brokerCount).forEach(_ -> addBroker());
  }

  public List<BrokerHost> getBrokers() {
    return brokers;
  }

  public BrokerHost getBroker(int brokerId) {
    return brokers.get(brokerId);
  }

  public SimulationScenario getScenario() {
    return scenario;
  }

  /** Returns 0 until a running broker has been seen in a formed cluster. */
  public long findClusterId() {
    for (BrokerHost broker : brokers) {
      RunningBroker running = broker.getRunningBroker();
      if (clusterId == 0 && running != null) {
        clusterId = running.broker().getClusterId();
      }
    }
    return clusterId;
  }

  ClusterModel getModel() {
    return model;
  }

  SimulatedProcess createProcess(int brokerId, long clockOffsetNanos) {
    SimulatedProcess process = scheduler.createProcess(Hosts.formatBrokerHost(brokerId));
    process.setWallClockOffsetNanos(clockOffsetNanos);
    process.setMaxWireVersion(releases.selectWireVersion(brokerId));
    process.setMaxPassDelayNanos(scenario.maxPassDelayNanos());
    return process;
  }

  /** {@code onDiskFailure} ends the process after an injected write or fsync failure. */
  RunningBroker startBroker(
      BrokerConfig config, SimulatedProcess process, SimulatedDisk device, Runnable onDiskFailure) {
    int brokerId = config.cluster().brokerId();
    Disk disk =
        device.mount(
            process.createLoop("disk"),
            failure -> {
              if (!isInjected(failure)) {
                throw new IllegalStateException(
                    "the disk of broker " + brokerId + " failed", failure);
              }
              onDiskFailure.run();
            });
    BrokerRuntime runtime =
        new BrokerRuntime(
            process.createLoop("control"),
            process.createLoop("data"),
            IntStream.range(0, scenario.ioLoopCount())
                .<EventLoop>mapToObj(index -> process.createLoop("io" + index))
                .toList(),
            IntStream.range(0, scenario.ioLoopCount())
                .<EventLoop>mapToObj(index -> process.createLoop("compress" + index))
                .toList(),
            IntStream.range(0, scenario.deliveryLoopCount())
                .<EventLoop>mapToObj(index -> process.createLoop("delivery" + index))
                .toList(),
            network.attach(process),
            disk,
            archive
                .filter(SimulatedArchive::isConfigured)
                .map(present -> present.createRuntime(brokerId, process))
                .orElse(null));
    LogStorage storage = LogStorage.open(config.storage(), disk, runtime.dataLoop());
    AtomicReference<Broker> startedBroker = new AtomicReference<>();
    Broker broker =
        Broker.start(
            config,
            runtime,
            releases.observeStorage(
                brokerId,
                storageObserver == null
                    ? storage
                    : new ObservedStorage(storage, brokerId, storageObserver)),
            shard -> {
              RangeBudget budget = RangeBudget.createDefault();
              budget.setRequestSender(
                  (request, responder) ->
                      Objects.requireNonNull(startedBroker.get()).routeRequest(request, responder));
              TopicShard topicShard =
                  new TopicShard(
                      shard,
                      config.coordinator(),
                      budget,
                      runtime.controlLoop(),
                      runtime.findBackups());
              return observed
                  ? shardObserver.observeShard(brokerId, shard, topicShard)
                  : topicShard;
            },
            tokens);
    startedBroker.set(broker);
    startOutboxDrainer(broker, config, runtime);
    releases.onBrokerStarted(broker);
    // A restart forgets the request, so an operator repeats it until the cluster exists.
    if (brokerId < scenario.founderCount()
        && (observed ? model.getTopics().isEmpty() : findClusterId() == 0)) {
      broker.requestFormation();
    }
    return new RunningBroker(broker, storage, runtime.dataLoop());
  }

  private void startOutboxDrainer(Broker broker, BrokerConfig config, BrokerRuntime runtime) {
    String secret = "secret-of-broker-" + config.cluster().brokerId();
    boolean usesTokens = tokens != null;
    LongFunction<ClientConfig.Builder> configFactory =
        ownerId ->
            ClientConfig.createBuilder(List.of(config.cluster().advertisedAddress()))
                .setClusterId(ClusterIds.formatId(broker.getClusterId()))
                .setSecurity(
                    usesTokens
                        ? ClientSecurity.createTls(null)
                            .withToken(new DelegatedToken(ownerId, secret).formatToken())
                        : ClientSecurity.PLAINTEXT);
    broker.setOutboxDrainer(
        new OutboxDrainService(
            runtime.deliveryLoops().getLast(),
            usesTokens ? new TrustedNetwork(runtime.network()) : runtime.network(),
            configFactory,
            config.dataPlane().producerIdleTimeoutNanos()),
        secret);
  }

  static boolean isInjected(Throwable failure) {
    return failure instanceof DiskFullException
        || String.valueOf(failure.getMessage()).startsWith("injected");
  }
}
