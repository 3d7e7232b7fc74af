package io.rangelog.simulator.fault;

import io.rangelog.simulated.Scheduler;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.Redundancy;
import io.rangelog.simulator.cluster.RunningBroker;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.Impairment;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.scenario.FaultKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Admits a fault that destroys synced data only if an undamaged disk holds each committed block and
 * Raft entry. A disk counts as damaged until an audit finds all of its copies repaired.
 */
public final class LossBudget {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Leaves one of the three or more seeds that clients know. */
  private static final int MAX_DESTROYED_COUNT = 2;

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final ClusterModel model;
  private final Redundancy redundancy;
  private final int maxDamagedBrokerCount;
  private final SortedMap<Integer, Loss> lossesByBrokerId = new TreeMap<>();

  /** The end of the latest fault, by which it has stopped the process that knew the old disk. */
  private final Map<Integer, Long> lossEndNanosByBrokerId = new HashMap<>();

  private int repairCount;

  private static final class Loss {
    final BrokerHost broker;
    Impairment impairment;
    @Nullable CopyAudit audit;

    /** The result of the last audit that finished. */
    List<StreamModel> damagedStreams = List.of();

    Loss(BrokerHost broker, Impairment impairment) {
      this.broker = broker;
      this.impairment = impairment;
    }
  }

  public LossBudget(
      Scheduler scheduler,
      SimulatedCluster cluster,
      ClusterModel model,
      Redundancy redundancy,
      int maxDamagedBrokerCount) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.model = model;
    this.redundancy = redundancy;
    this.maxDamagedBrokerCount = maxDamagedBrokerCount;
    scheduler.schedule(POLL_INTERVAL_NANOS, this::pollRepairs);
  }

  public int getRepairCount() {
    return repairCount;
  }

  /** Describes what the repair of the losses still lacks. */
  public List<String> findUnrepairedLosses() {
    if (lossesByBrokerId.isEmpty()) {
      return List.of();
    }
    List<String> deficits = new ArrayList<>(redundancy.findMissingCopies());
    for (Loss loss : lossesByBrokerId.values()) {
      deficits.add(
          loss.impairment.description() + " of " + loss.broker.getHost() + " is unrepaired");
      loss.damagedStreams.forEach(
          stream -> deficits.add(stream + " is damaged on " + loss.broker.getHost()));
    }
    return deficits;
  }

  /** Returns the broker that a loss may affect instead of {@code target}, or null if none may. */
  @Nullable BrokerHost selectTarget(FaultKind kind, BrokerHost target) {
    long destroyedCount = cluster.getBrokers().stream().filter(BrokerHost::isDestroyed).count();
    if (kind == FaultKind.BROKER_LOSS && destroyedCount == MAX_DESTROYED_COUNT) {
      return null;
    }
    return Stream.concat(
            Stream.of(target), lossesByBrokerId.values().stream().map(loss -> loss.broker))
        .filter(this::admitsLoss)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@code broker} may lose all of its data now. */
  boolean admitsLoss(BrokerHost broker) {
    Set<Integer> damagedIds = new HashSet<>(lossesByBrokerId.keySet());
    damagedIds.add(broker.getBrokerId());
    // Before the first topic, the operator still repeats the request to form a cluster.
    return !model.getTopics().isEmpty()
        && !broker.isDestroyed()
        && damagedIds.size() <= maxDamagedBrokerCount
        && model.hasCopiesOutside(damagedIds);
  }

  boolean hasEverLostData(BrokerHost broker) {
    return lossEndNanosByBrokerId.containsKey(broker.getBrokerId());
  }

  /** Returns when the broker's latest data loss ended, or 0. */
  long getLastLossEndNanos(int brokerId) {
    return lossEndNanosByBrokerId.getOrDefault(brokerId, 0L);
  }

  /** Returns whether the broker has an unrepaired loss. */
  boolean isDamaged(int brokerId) {
    return lossesByBrokerId.containsKey(brokerId);
  }

  /** Returns how many brokers have an unrepaired loss. */
  public int getDamagedBrokerCount() {
    return lossesByBrokerId.size();
  }

  /**
   * Starts to track a loss that ends with {@code impairment}, which is extended until the repair.
   */
  void addLoss(BrokerHost broker, Impairment impairment) {
    Loss loss =
        lossesByBrokerId.computeIfAbsent(broker.getBrokerId(), _ -> new Loss(broker, impairment));
    loss.audit = null;
    lossEndNanosByBrokerId.merge(broker.getBrokerId(), impairment.endNanos(), Math::max);
    model.setDiskDamaged(broker.getBrokerId(), true);
  }

  private void pollRepairs() {
    scheduler.schedule(POLL_INTERVAL_NANOS, this::pollRepairs);
    if (lossesByBrokerId.isEmpty()) {
      return;
    }
    boolean isReplicated = redundancy.findMissingCopies().isEmpty();
    long nowNanos = scheduler.getNowNanos();
    for (Loss loss : List.copyOf(lossesByBrokerId.values())) {
      int brokerId = loss.broker.getBrokerId();
      if (nowNanos <= getLastLossEndNanos(brokerId)) {
        continue;
      }
      loss.impairment = model.getHistory().extendImpairment(loss.impairment, nowNanos);
      if (isReplicated && !hasDamagedOpenStream(brokerId) && auditCopies(loss)) {
        model.setDiskDamaged(brokerId, false);
        lossesByBrokerId.remove(brokerId);
        repairCount++;
      }
    }
  }

  /** The remaining blocks of a truncated copy pass the audit, but only a closure repairs it. */
  private boolean hasDamagedOpenStream(int brokerId) {
    return redundancy.findStreams(brokerId).stream()
        .anyMatch(
            stream ->
                stream.isOpenWithDamagedCopy(brokerId)
                    || (!stream.isClosed()
                        && stream.getIncarnation(brokerId) > 0
                        && !model.isInCurrentDiskGeneration(
                            brokerId, stream.getIncarnation(brokerId)))
                    || cluster.getBroker(brokerId).hasUnverifiedCopy(stream));
  }

  /** Returns whether an audit has found no damage, and otherwise makes sure that one runs. */
  private boolean auditCopies(Loss current) {
    RunningBroker running = current.broker.getRunningBroker();
    if (running == null || (current.audit != null && current.audit.isClean())) {
      return true;
    }
    if (current.audit == null || !current.audit.isRunningOn(running)) {
      if (current.audit != null) {
        current.damagedStreams = current.audit.getDamagedStreams();
      }
      int brokerId = current.broker.getBrokerId();
      current.audit = new CopyAudit(brokerId, running, redundancy.findStreams(brokerId));
    }
    return false;
  }
}
