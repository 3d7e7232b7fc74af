package io.rangelog.simulator.upgrade;

import io.rangelog.broker.Broker;
import io.rangelog.broker.cluster.MemberStatus;
import io.rangelog.broker.cluster.proto.LocalMembership;
import io.rangelog.broker.cluster.registry.MembershipStore;
import io.rangelog.client.ErrorCode;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.WireVersion;
import io.rangelog.protocol.version.FeatureGate;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.simulated.FrameObserver;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.ReleasePolicy;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.fault.Faults;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.ObservedStorage;
import io.rangelog.simulator.observation.StorageObserver;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.ClientSession;
import io.rangelog.storage.StateLog;
import io.rangelog.storage.Storage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Forms the cluster on the previous release, and draws the release of every later process, so that
 * each fault that restarts a broker may upgrade it or roll it back. It adds rolling restarts, and
 * tries to finalize the upgrade at any time.
 */
public final class UpgradeOperator implements ReleasePolicy, StorageObserver {

  private final ClientSession session;
  private final SimulatedCluster cluster;
  private final Faults faults;
  private final History history;
  private final Consumer<String> eventCounter;
  private final RandomGenerator random;
  private final FormatChecker checker;
  private final Map<Integer, Integer> wireVersionsByBrokerId = new HashMap<>();

  /** The brokers whose membership may have a format on which the previous release cannot start. */
  private final Set<Integer> preparedIds = new HashSet<>();

  private long rollbackEndNanos = Long.MAX_VALUE;
  private boolean finalized;
  private boolean isCompleting;

  /** Must precede the start of the brokers and of the {@code clients}' connections. */
  public UpgradeOperator(
      ClientSession session,
      List<ClientHost> clients,
      SimulatedCluster cluster,
      Faults faults,
      History history,
      Consumer<String> eventCounter) {
    this.session = session;
    this.cluster = cluster;
    this.faults = faults;
    this.history = history;
    this.eventCounter = eventCounter;
    this.random = session.scheduler().splitRandom();
    this.checker =
        new FormatChecker(
            host -> Hosts.isBrokerHost(host) && isOld(Hosts.parseBrokerId(host)), () -> finalized);
    cluster.setReleasePolicy(this);
    for (ClientHost client : clients) {
      client.setMaxWireVersion(random.nextInt(WireVersion.MIN_CLIENT, WireVersion.CURRENT + 1));
    }
  }

  public FrameObserver getFrameChecker() {
    return checker;
  }

  /** Schedules two rolling restarts and the finalization within {@code durationNanos}. */
  public void start(long durationNanos) {
    Scheduler scheduler = session.scheduler();
    long restartNanos = durationNanos / 4;
    long upgradeStartNanos = restartNanos + random.nextLong(restartNanos);
    rollbackEndNanos = scheduler.getNowNanos() + upgradeStartNanos;
    for (long startNanos : List.of(upgradeStartNanos - restartNanos, upgradeStartNanos)) {
      scheduler.schedule(startNanos, () -> faults.restartBrokers(restartNanos));
    }
    scheduler.schedule(
        random.nextLong(durationNanos), () -> session.loop().execute(this::finalizeUpgrade));
  }

  /** Upgrades the remaining brokers, so that the finalization succeeds. */
  public void completeUpgrade() {
    isCompleting = true;
    cluster.getBrokers().stream()
        .filter(broker -> isOld(broker.getBrokerId()))
        .forEach(faults::restartBroker);
  }

  @Override
  public int selectWireVersion(int brokerId) {
    double oldProbability = session.scheduler().getNowNanos() < rollbackEndNanos ? 0.4 : 0.05;
    boolean isFounder =
        brokerId < cluster.getScenario().founderCount()
            && !wireVersionsByBrokerId.containsKey(brokerId);
    boolean old =
        !finalized
            && !isCompleting
            && !preparedIds.contains(brokerId)
            && (isFounder || Draws.drawChance(random, oldProbability));
    int version = old ? FeatureVersion.PREVIOUS.getWireVersion() : WireVersion.CURRENT;
    Integer previous = wireVersionsByBrokerId.put(brokerId, version);
    if (previous != null && previous != version) {
      eventCounter.accept(old ? "rollbacks" : "upgrades");
    }
    return version;
  }

  @Override
  public Storage observeStorage(int brokerId, Storage storage) {
    return new ObservedStorage(storage, brokerId, this);
  }

  @Override
  public void onBrokerStarted(Broker broker) {
    FeatureGate features = broker.getFeatures();
    features.addListener(
        () -> {
          if (!finalized && features.isEnabled(FeatureVersion.NEWEST)) {
            handleFinalization();
          }
        });
  }

  @Override
  public void recordMetadata(int brokerId, long streamId, byte[] metadata) {
    checker.checkStreamMetadata(metadata);
  }

  @Override
  public StateLog observeStateLog(int brokerId, String name, StateLog log) {
    return new ReportingStateLog(
        log,
        entries -> {
          checker.checkLogEntries(name, entries);
          return name.equals("cluster-membership")
              ? recordMembership(brokerId, entries.getLast())
              : () -> {};
        });
  }

  /** Returns what runs once the membership is durable. */
  private Runnable recordMembership(int brokerId, byte[] entry) {
    if (Messages.parse(LocalMembership.parser(), entry).getFormatVersion()
        == MembershipStore.getFormatVersion(FeatureVersion.PREVIOUS)) {
      return () -> preparedIds.remove(brokerId);
    }
    preparedIds.add(brokerId);
    return () -> {};
  }

  private void finalizeUpgrade() {
    session.handleResult(
        session.client().getAdmin().finalizeUpgradeAsync(),
        _ -> {
          if (!finalized) {
            throw new Violation(
                Property.COMPATIBILITY, "a finalization succeeded without an effect");
          }
        },
        failure -> {
          ClientSession.requireCode(failure, ErrorCode.TIMEOUT, ErrorCode.UNSUPPORTED_VERSION);
          eventCounter.accept("failed finalizations");
          session.loop().schedule(Draws.drawNanos(random, 100, 10_000), this::finalizeUpgrade);
        });
  }

  /** An old process that is no member is refused from now on, so the operator upgrades it. */
  private void handleFinalization() {
    finalized = true;
    eventCounter.accept("finalizations");
    for (BrokerHost broker : cluster.getBrokers()) {
      if (isOld(broker.getBrokerId())) {
        MemberStatus status = broker.getMemberStatus();
        if (status != null
            && status.serving()
            && !history.hasDeclarationRequest(broker.getHost())) {
          throw new Violation(
              Property.COMPATIBILITY,
              "the upgrade was finalized while %s runs the previous release",
              broker.getHost());
        }
        session.scheduler().schedule(0, () -> faults.restartBroker(broker));
      }
    }
  }

  private boolean isOld(int brokerId) {
    SimulatedProcess process =
        brokerId < cluster.getBrokers().size() ? cluster.getBroker(brokerId).getProcess() : null;
    return process != null && process.getMaxWireVersion() < WireVersion.CURRENT;
  }
}
