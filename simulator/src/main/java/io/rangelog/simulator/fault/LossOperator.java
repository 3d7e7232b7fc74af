package io.rangelog.simulator.fault;

import io.rangelog.client.ErrorCode;
import io.rangelog.protocol.proto.Health;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.workload.ClientSession;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Runs {@code broker declare-lost} for the destroyed disks that the cluster's health names. It
 * accepts a data loss only after a refusal, which {@link LossDemandChecker} judges. After the
 * faults, it also replaces the destroyed machines without which fewer than three brokers remain.
 */
public final class LossOperator {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MIN_BROKER_COUNT = 3;

  private final ClientSession session;
  private final SimulatedCluster cluster;
  private final LossBudget budget;
  private final LossDemandChecker demandChecker;
  private final History history;
  private final RandomGenerator random;

  /**
   * Whether it also declares a destroyed broker lost for which nothing waits, and accepts that
   * broker's loss amid the faults.
   */
  private final boolean eager;

  private final Set<BrokerHost> drawnBrokers = new HashSet<>();
  private boolean declaresAllDestroyed;
  private int declarationCount;
  private int acceptanceCount;

  public LossOperator(
      ClientSession session, SimulatedCluster cluster, LossBudget budget, ClusterModel model) {
    this.session = session;
    this.cluster = cluster;
    this.budget = budget;
    this.demandChecker = new LossDemandChecker(cluster, model, budget);
    this.history = model.getHistory();
    this.random = session.scheduler().splitRandom();
    this.eager = Draws.drawChance(random, 0.3);
    schedulePoll();
  }

  /** Takes the start of a period of faults, which all end within {@code durationNanos}. */
  public void onFaultsStarted(long durationNanos) {
    demandChecker.onFaultsStarted(session.scheduler().getNowNanos() + durationNanos);
  }

  /**
   * Runs until {@code count} further declarations have succeeded after the faults, and returns
   * whether they did. No command is in flight then.
   */
  public boolean runUntilDeclarations(int count) {
    Scheduler scheduler = session.scheduler();
    scheduler.runUntil(
        () -> isSettled() || budget.getDamagedBrokerCount() == 0, LossDemandChecker.SETTLE_NANOS);
    int expectedCount = declarationCount + count;
    scheduler.runUntil(
        () -> declarationCount == expectedCount || budget.getDamagedBrokerCount() == 0,
        2 * LossDemandChecker.SETTLE_NANOS);
    return declarationCount == expectedCount;
  }

  /** From now on, also declares each destroyed broker, which would block a finalization. */
  public void declareAllDestroyedBrokers() {
    declaresAllDestroyed = true;
  }

  public int getDeclarationCount() {
    return declarationCount;
  }

  public int getAcceptanceCount() {
    return acceptanceCount;
  }

  private boolean isSettled() {
    return demandChecker.isSettled();
  }

  private void schedulePoll() {
    session
        .loop()
        .schedule(
            isSettled() ? POLL_INTERVAL_NANOS : Draws.drawNanos(random, 1_000, 15_000),
            this::pollHealth);
  }

  private void pollHealth() {
    if (budget.getDamagedBrokerCount() + budget.getRepairCount() == 0) {
      schedulePoll();
      return;
    }
    boolean settled = isSettled();
    if (settled) {
      configureClusterIds();
    }
    session.handleResult(
        session.client().getAdmin().getHealthWithoutAsync(List.of()),
        health -> {
          List<BrokerHost> candidates =
              cluster.getBrokers().stream()
                  .filter(broker -> isDeclarationDue(broker, health, settled))
                  .toList();
          if (candidates.isEmpty()) {
            if (settled) {
              listMachinesToReplace().forEach(BrokerHost::replaceMachine);
            }
            schedulePoll();
          } else {
            declareLost(drawNextCandidate(candidates), false);
          }
        },
        failure -> {
          ClientSession.requireCode(failure, ErrorCode.TIMEOUT);
          schedulePoll();
        });
  }

  /** Draws no broker again before it has drawn all the other candidates. */
  private BrokerHost drawNextCandidate(List<BrokerHost> candidates) {
    if (drawnBrokers.containsAll(candidates)) {
      drawnBrokers.clear();
    }
    BrokerHost broker =
        Draws.drawElement(
            random, candidates.stream().filter(each -> !drawnBrokers.contains(each)).toList());
    drawnBrokers.add(broker);
    return broker;
  }

  /** If no seed is left in the cluster, the log of an empty broker asks for this setting. */
  private void configureClusterIds() {
    if (cluster.getBrokers().stream()
        .limit(cluster.getScenario().founderCount())
        .allMatch(seed -> seed.isDestroyed() || seed.isWaitingForCluster())) {
      cluster.getBrokers().stream()
          .filter(BrokerHost::isWaitingForCluster)
          .forEach(BrokerHost::configureClusterId);
    }
  }

  /** Returns the destroyed brokers if fewer than three others remain. */
  public List<BrokerHost> listMachinesToReplace() {
    List<BrokerHost> destroyed =
        cluster.getBrokers().stream().filter(BrokerHost::isDestroyed).toList();
    return cluster.getBrokers().size() - destroyed.size() < MIN_BROKER_COUNT
        ? destroyed
        : List.of();
  }

  /** The command would retire the intact disk of a broker that is only unreachable. */
  private boolean isDeclarationDue(BrokerHost broker, Health health, boolean settled) {
    boolean awaited =
        health.getFindingsList().stream()
            .anyMatch(
                finding -> finding.getWait().getBrokerIdsList().contains(broker.getBrokerId()));
    if (!broker.isDestroyed()) {
      return awaited && settled && budget.hasEverLostData(broker);
    }
    return awaited
        || ((eager || declaresAllDestroyed)
            && history.getUndeclaredLosses().stream()
                .anyMatch(
                    loss ->
                        loss.endNanos() == History.NEVER
                            && loss.hosts().contains(broker.getHost())));
  }

  private void declareLost(BrokerHost broker, boolean acceptDataLoss) {
    history.addDeclarationRequest(broker.getHost(), acceptDataLoss);
    List<String> justifiedSubjects = demandChecker.listJustifiedSubjects(broker.getBrokerId());
    boolean settled = isSettled();
    session.handleResult(
        session.client().getAdmin().declareBrokerLostAsync(broker.getBrokerId(), acceptDataLoss),
        result -> {
          if (result.getPresentDiskKept() && broker.isDestroyed()) {
            declareLost(broker, acceptDataLoss);
            return;
          }
          declarationCount++;
          history.endDestruction(broker.getHost(), session.scheduler().getNowNanos());
          schedulePoll();
        },
        failure -> {
          // A broker with an old registry may not know the disk.
          ClientSession.requireCode(
              failure,
              ErrorCode.TIMEOUT,
              ErrorCode.INVALID_ARGUMENT,
              ErrorCode.DATA_LOSS_NOT_ACCEPTED);
          if (settled && ClientSession.hasCode(failure, ErrorCode.INVALID_ARGUMENT)) {
            // It was destroyed before it had registered.
            history.endDestruction(broker.getHost(), session.scheduler().getNowNanos());
          }
          boolean refused = ClientSession.hasCode(failure, ErrorCode.DATA_LOSS_NOT_ACCEPTED);
          if (refused) {
            demandChecker.checkRefusal(broker.getBrokerId(), failure.toString(), justifiedSubjects);
          }
          if (refused && (settled || eager)) {
            acceptanceCount++;
            declareLost(broker, true);
          } else {
            schedulePoll();
          }
        });
  }
}
