package io.rangelog.simulator.loss;

import io.rangelog.client.Admin;
import io.rangelog.client.ErrorCode;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.RestoreCluster;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.workload.ClientSession;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Follows the runbook after an incident, until the cluster's health has no findings. */
record RecoveryOperator(
    ClientSession session, SimulatedCluster cluster, History history, RandomGenerator random) {
  private static final long RECOVERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(300);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** By this time after its start, a broker is known to be alive and has replied. */
  static final long SETTLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Runs no command. */
  void waitForHealth() {
    pollUntilHealthy(_ -> {});
  }

  /** Repeats {@code cluster restore} until it succeeds, with {@code --repeat} once it asks. */
  void declareRestore() {
    long deadlineNanos = getScheduler().getNowNanos() + RECOVERY_TIMEOUT_NANOS;
    history.addRestoreRequest();
    CompletableFuture<?> call = getAdmin().restoreClusterAsync();
    // The client repeats the request if its broker restarts.
    boolean mayBeRepetition = Draws.drawChance(random, 0.2);
    if (mayBeRepetition) {
      restartRandomBroker();
    }
    RestoreCluster.Builder request = RestoreCluster.newBuilder();
    while (!waitForCall(call, ErrorCode.TIMEOUT, ErrorCode.INVALID_ARGUMENT)) {
      boolean isRefused = ClientSession.hasCode(call.exceptionNow(), ErrorCode.INVALID_ARGUMENT);
      if (getScheduler().getNowNanos() > deadlineNanos || (isRefused && !mayBeRepetition)) {
        throw new Violation(Property.CONVERGENCE, "the restore fails: %s", call.exceptionNow());
      }
      if (isRefused) {
        request.setIsRepetition(true);
      }
      mayBeRepetition = true;
      call = getAdmin().restoreClusterAsync(request.build());
    }
  }

  void acknowledgeLoss() {
    waitForCall(getAdmin().acknowledgeLossAsync());
  }

  /** Declares the awaited disks lost, and replaces the destroyed machines. */
  void recoverFromLoss(Incident.DiskLoss loss) {
    getScheduler().runFor(SETTLE_NANOS);
    pollUntilHealthy(health -> runNextCommand(health, loss));
    if (!loss.isAccepted()) {
      loss.markRecovered(getScheduler().getNowNanos());
    }
  }

  private void pollUntilHealthy(Consumer<Health> onFindings) {
    long deadlineNanos = getScheduler().getNowNanos() + RECOVERY_TIMEOUT_NANOS;
    Object lastAnswer = "no answer";
    for (int healthyCount = 0; healthyCount < 2; ) {
      if (getScheduler().getNowNanos() > deadlineNanos) {
        throw new Violation(Property.CONVERGENCE, "health still reports %s", lastAnswer);
      }
      getScheduler().runFor(POLL_INTERVAL_NANOS);
      CompletableFuture<Health> call = getAdmin().getHealthWithoutAsync(List.of());
      if (!waitForCall(call, ErrorCode.TIMEOUT)) {
        healthyCount = 0;
      } else if (call.join().getFindingsCount() == 0 && listDestroyedBrokers().isEmpty()) {
        healthyCount++;
      } else {
        healthyCount = 0;
        lastAnswer = call.join().getFindingsList().toString().replaceAll("\\s+", " ");
        onFindings.accept(call.join());
      }
    }
  }

  private void runNextCommand(Health health, Incident.DiskLoss loss) {
    List<Integer> awaitedIds =
        new ArrayList<>(
            health.getFindingsList().stream()
                .flatMap(finding -> finding.getWait().getBrokerIdsList().stream())
                .distinct()
                .toList());
    if (awaitedIds.isEmpty()) {
      listDestroyedBrokers().forEach(BrokerHost::replaceMachine);
      getScheduler().runFor(SETTLE_NANOS);
      return;
    }
    Collections.shuffle(awaitedIds, random);
    for (int brokerId : awaitedIds) {
      List<Long> diskIds =
          health.getFindingsList().stream()
              .flatMap(finding -> Findings.listDiskIds(finding.getWait(), brokerId).stream())
              .distinct()
              .toList();
      // Each form of the command must end all waits of a run by itself.
      boolean namesDisks = cluster.getScenario().seed() % 2 == 0;
      declareLost(cluster.getBroker(brokerId), namesDisks ? diskIds : List.of(), loss);
    }
    if (Draws.drawChance(random, 0.2)) {
      restartRandomBroker();
    }
  }

  private void declareLost(BrokerHost broker, List<Long> diskIds, Incident.DiskLoss loss) {
    CompletableFuture<?> call =
        getAdmin().declareBrokerLostAsync(broker.getBrokerId(), false, diskIds);
    if (!waitForCall(
            call, ErrorCode.TIMEOUT, ErrorCode.INVALID_ARGUMENT, ErrorCode.DATA_LOSS_NOT_ACCEPTED)
        && ClientSession.hasCode(call.exceptionNow(), ErrorCode.DATA_LOSS_NOT_ACCEPTED)) {
      history.addDeclarationRequest(broker.getHost(), /* acceptDataLoss= */ true);
      loss.markAccepted();
      waitForCall(
          getAdmin().declareBrokerLostAsync(broker.getBrokerId(), true, diskIds),
          ErrorCode.TIMEOUT,
          ErrorCode.INVALID_ARGUMENT);
      // A send that starts after the last acceptance must store a destroyed record again.
      loss.markRecovered(getScheduler().getNowNanos());
    }
  }

  /** Interrupts the recoveries that the declarations have started. */
  private void restartRandomBroker() {
    BrokerHost broker = Draws.drawElement(random, cluster.getBrokers());
    if (!broker.isDestroyed()) {
      getScheduler().runFor(Draws.drawNanos(random, 1, 2_000));
      broker.crash();
      getScheduler().runFor(Draws.drawNanos(random, 1, 2_000));
      broker.start();
      getScheduler().runFor(SETTLE_NANOS);
    }
  }

  /** Returns whether the call succeeded. It may fail only with one of {@code expectedCodes}. */
  private boolean waitForCall(CompletableFuture<?> call, ErrorCode... expectedCodes) {
    if (!getScheduler().runUntil(call::isDone, RECOVERY_TIMEOUT_NANOS)) {
      throw new Violation(Property.CONVERGENCE, "an admin call did not end");
    }
    if (call.isCompletedExceptionally()) {
      ClientSession.requireCode(call.exceptionNow(), expectedCodes);
    }
    return !call.isCompletedExceptionally();
  }

  private List<BrokerHost> listDestroyedBrokers() {
    return cluster.getBrokers().stream().filter(BrokerHost::isDestroyed).toList();
  }

  private Admin getAdmin() {
    return session.client().getAdmin();
  }

  private Scheduler getScheduler() {
    return session.scheduler();
  }
}
