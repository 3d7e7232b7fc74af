package io.rangelog.simulator.fault;

import io.rangelog.simulated.Scheduler;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.Redundancy;
import io.rangelog.simulator.cluster.RunningBroker;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.Impairment;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.scenario.FaultKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the faults that destroy synced data within what the promises tolerate.
 *
 * <ul>
 *   <li>One broker at a time has an unrepaired loss. It may suffer further losses meanwhile.
 *   <li>A rollback needs its witnesses (I8). It starts only while no other fault affects a broker.
 *       Until the broker has confirmed its disk, one more fault is admitted, after the witnesses
 *       have persisted its counter, for half the witness timeout.
 * </ul>
 */
public final class LossBudget {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long WITNESS_PERSISTENCE_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int MIN_BROKER_COUNT = 3;

  /** How long after a fault a coordinator may still hold a broker unusable. */
  private static final long SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Leaves one of the three or more seeds that clients know. */
  private static final int MAX_DESTROYED_COUNT = 2;

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final ClusterModel model;
  private final Redundancy redundancy;
  private final long witnessTimeoutNanos;

  /** A loss before each founder has its Raft logs could take the only copy of the cluster. */
  private boolean formed;

  private @Nullable Loss loss;
  private int repairCount;

  private static final class Loss {
    final BrokerHost broker;
    Impairment impairment;
    @Nullable CopyAudit audit;
    boolean rollbackUnconfirmed;
    boolean concurrentFaultAdmitted;
    long startNanos;

    /** The end of the latest fault, by which it has stopped the process that knew the old disk. */
    long endNanos;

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
      long witnessTimeoutNanos) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.model = model;
    this.redundancy = redundancy;
    this.witnessTimeoutNanos = witnessTimeoutNanos;
    scheduler.schedule(POLL_INTERVAL_NANOS, this::poll);
  }

  public int getRepairCount() {
    return repairCount;
  }

  /** Describes what the repair of the latest loss still lacks. */
  public List<String> findUnrepairedLosses() {
    if (loss == null) {
      return List.of();
    }
    List<String> deficits = new ArrayList<>(redundancy.findMissingCopies());
    deficits.add(loss.impairment.description() + " of " + loss.broker.getHost() + " is unrepaired");
    return deficits;
  }

  /** Returns the broker that a loss may hit in place of {@code target}, or null if none may. */
  @Nullable BrokerHost selectTarget(FaultKind kind, BrokerHost target) {
    List<BrokerHost> destroyed =
        cluster.getBrokers().stream().filter(BrokerHost::isDestroyed).toList();
    BrokerHost selected = loss == null ? target : loss.broker;
    int remainingCount = cluster.getBrokers().size() - destroyed.size();
    if (!formed
        || remainingCount < MIN_BROKER_COUNT
        || selected.isDestroyed()
        || (loss != null && loss.rollbackUnconfirmed)) {
      return null;
    }
    // With too few usable brokers, a new stream lists a destroyed one, and so has only two copies.
    if (destroyed.stream()
        .anyMatch(broker -> !redundancy.findStreams(broker.getBrokerId()).isEmpty())) {
      return null;
    }
    boolean admitted =
        switch (kind) {
          case BROKER_LOSS ->
              remainingCount > MIN_BROKER_COUNT && destroyed.size() < MAX_DESTROYED_COUNT;
          case OLD_DISK -> admitsRollback();
          default -> true;
        };
    return admitted ? selected : null;
  }

  /** Returns whether every witness is reachable, and has been for a moment. */
  boolean admitsRollback() {
    return findImpairedHosts(QUIET_NANOS).stream().noneMatch(Hosts::isBrokerHost);
  }

  /** Returns whether so few brokers are usable that a new stream could list a destroyed one. */
  boolean mayListDestroyedBroker(BrokerHost damagedBroker) {
    List<String> impairedHosts = findImpairedHosts(SUSPICION_NANOS);
    long otherUsableCount =
        cluster.getBrokers().stream()
            .filter(
                broker ->
                    !broker.equals(damagedBroker) && !impairedHosts.contains(broker.getHost()))
            .map(BrokerHost::getMemberStatus)
            .filter(status -> status != null && status.serving())
            .count();
    return otherUsableCount < MIN_BROKER_COUNT
        && cluster.getBrokers().stream().anyMatch(BrokerHost::isDestroyed);
  }

  private List<String> findImpairedHosts(long recentNanos) {
    long nowNanos = scheduler.getNowNanos();
    return model.getHistory().getImpairments().stream()
        .filter(impairment -> impairment.overlaps(nowNanos - recentNanos, nowNanos))
        .flatMap(
            impairment ->
                Stream.concat(impairment.hosts().stream(), impairment.peerHosts().stream()))
        .toList();
  }

  /** Returns how long a fault that loses no data may last, or -1 if it may not occur now. */
  long admitFault(FaultKind kind, long durationNanos) {
    if (loss == null || !loss.rollbackUnconfirmed || !kind.impairsBrokers()) {
      return durationNanos;
    }
    if (loss.concurrentFaultAdmitted
        || scheduler.getNowNanos() < loss.startNanos + WITNESS_PERSISTENCE_NANOS) {
      return -1;
    }
    loss.concurrentFaultAdmitted = true;
    return Math.min(durationNanos, witnessTimeoutNanos / 2);
  }

  /**
   * Starts to track a loss that ends with {@code impairment}, which is extended until the repair.
   */
  void addLoss(BrokerHost broker, Impairment impairment) {
    if (loss == null) {
      loss = new Loss(broker, impairment);
    }
    loss.audit = null;
    loss.endNanos = Math.max(loss.endNanos, impairment.endNanos());
    model.setDiskDamaged(broker.getBrokerId(), true);
  }

  /** Protects the witnesses of the current loss, which rolls the disk back at {@code nanos}. */
  void addRollback(long nanos) {
    Loss current = Objects.requireNonNull(loss);
    current.rollbackUnconfirmed = true;
    current.concurrentFaultAdmitted = false;
    current.startNanos = nanos;
  }

  private void poll() {
    scheduler.schedule(POLL_INTERVAL_NANOS, this::poll);
    formed = formed || (!model.getTopics().isEmpty() && redundancy.findMissingCopies().isEmpty());
    if (loss == null) {
      return;
    }
    long nowNanos = scheduler.getNowNanos();
    if (nowNanos > loss.endNanos) {
      loss.rollbackUnconfirmed &= loss.broker.getMemberStatus() == null;
      loss.impairment = model.getHistory().extendImpairment(loss.impairment, nowNanos);
      if (redundancy.findMissingCopies().isEmpty()
          && !hasDamagedOpenStream(loss.broker.getBrokerId())
          && auditCopies(loss)) {
        model.setDiskDamaged(loss.broker.getBrokerId(), false);
        loss = null;
        repairCount++;
      }
    }
  }

  /** The remaining blocks of a truncated copy pass the audit, but only a closure repairs it. */
  private boolean hasDamagedOpenStream(int brokerId) {
    return redundancy.findStreams(brokerId).stream()
        .anyMatch(stream -> stream.isOpenWithDamagedCopy(brokerId));
  }

  /** Returns whether an audit has found no damage, and otherwise makes sure that one runs. */
  private boolean auditCopies(Loss current) {
    RunningBroker running = current.broker.getRunningBroker();
    if (running == null || (current.audit != null && current.audit.isClean())) {
      return true;
    }
    if (current.audit == null || !current.audit.isRunningOn(running)) {
      int brokerId = current.broker.getBrokerId();
      current.audit = new CopyAudit(brokerId, running, redundancy.findStreams(brokerId));
    }
    return false;
  }
}
