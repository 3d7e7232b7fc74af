package io.rangelog.simulator.fault;

import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.Impairment;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.ProtocolStep;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.scenario.FaultKind;
import io.rangelog.simulator.scenario.FaultPlan;
import io.rangelog.simulator.scenario.SimulationScenario;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Decides when, where and for how long the faults of a {@link FaultPlan} occur. */
public final class FaultSchedule {
  /** A fault whose protocol step has not occurred within this time is injected anyway. */
  private static final long TRIGGER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Exceeds the quiet time that the availability checker needs on both sides of a failover. */
  private static final long SERIAL_GAP_NANOS = TimeUnit.SECONDS.toNanos(26);

  private static final List<ProtocolStep> TRIGGERS =
      Arrays.stream(ProtocolStep.values()).filter(ProtocolStep::isTrigger).toList();

  private static final long MAX_SHIFT_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final List<FaultKind> SINGLE_BROKER_OUTAGES =
      List.of(FaultKind.CRASH, FaultKind.POWER_LOSS, FaultKind.PAUSE, FaultKind.ISOLATION);

  /** Receives each injected fault, and the step that triggered it, if any. */
  public interface Listener {
    void onFault(Impairment impairment, @Nullable ProtocolStep trigger);
  }

  private final Scheduler scheduler;
  private final Faults faults;
  private final SimulatedCluster cluster;
  private final ClusterModel model;
  private final SimulationScenario scenario;
  private final FaultPlan plan;
  private final Listener listener;
  private final RandomGenerator random;
  private final Map<ProtocolStep, EventLoop.Timer> armedTriggers =
      new EnumMap<>(ProtocolStep.class);
  private long endNanos;

  public FaultSchedule(
      Scheduler scheduler,
      Faults faults,
      SimulatedCluster cluster,
      ClusterModel model,
      SimulationScenario scenario,
      Listener listener) {
    this.scheduler = scheduler;
    this.faults = faults;
    this.cluster = cluster;
    this.model = model;
    this.scenario = scenario;
    this.plan = scenario.faults();
    this.listener = listener;
    this.random = scheduler.splitRandom();
  }

  /** Injects faults from now on, all of which end within {@code durationNanos}. */
  public void start(long durationNanos) {
    endNanos = scheduler.getNowNanos() + durationNanos;
    if (plan.kinds().contains(FaultKind.OLD_DISK)) {
      faults.takeBackups(endNanos);
    }
    if (!plan.kinds().isEmpty()) {
      scheduleFault(0);
    }
  }

  /** Fires the fault that waits for {@code step}, on one of {@code brokerIds}. */
  public void handleStep(ProtocolStep step, List<Integer> brokerIds) {
    if (step == ProtocolStep.PLANNER_RELIEF) {
      interruptRelief(cluster.getBroker(brokerIds.getFirst()));
    }
    EventLoop.Timer timeout = armedTriggers.remove(step);
    if (timeout != null) {
      timeout.cancel();
      BrokerHost target = cluster.getBroker(Draws.drawElement(random, brokerIds));
      // The delay spreads the fault over the step's send, fsync and acknowledgement.
      long delayNanos = random.nextBoolean() ? 0 : Draws.drawLogUniform(random, 10_000, 10_000_000);
      scheduler.schedule(delayNanos, () -> injectFault(target, step));
    }
  }

  /** A relief is too rare for a fault to wait for it, so it causes a fault of its own. */
  private void interruptRelief(BrokerHost plannerBroker) {
    if (!plan.serial() && !plan.kinds().isEmpty() && random.nextBoolean()) {
      FaultKind kind = Draws.drawElement(random, SINGLE_BROKER_OUTAGES);
      scheduler.schedule(
          Draws.drawNanos(random, 1, 500),
          () ->
              applyFault(
                  kind, plannerBroker, drawDurationNanos(kind), ProtocolStep.PLANNER_RELIEF));
    }
  }

  private void scheduleFault(long minDelayNanos) {
    long delayNanos = minDelayNanos + random.nextLong(plan.maxGapNanos());
    if (scheduler.getNowNanos() + delayNanos < endNanos) {
      scheduler.schedule(delayNanos, this::startFault);
    }
  }

  private void startFault() {
    if (!plan.serial()) {
      scheduleFault(0);
    }
    ProtocolStep step = Draws.drawElement(random, TRIGGERS);
    Runnable untriggered = () -> injectFault(Draws.drawElement(random, cluster.getBrokers()), null);
    if (Draws.drawChance(random, plan.triggerProbability()) && !armedTriggers.containsKey(step)) {
      armedTriggers.put(
          step,
          scheduler.schedule(
              TRIGGER_TIMEOUT_NANOS,
              () -> {
                armedTriggers.remove(step);
                untriggered.run();
              }));
    } else {
      untriggered.run();
    }
  }

  private void injectFault(BrokerHost target, @Nullable ProtocolStep trigger) {
    if (scheduler.getNowNanos() >= endNanos) {
      return;
    }
    FaultKind kind = Draws.drawElement(random, plan.kinds());
    if (kind.destroysData() && Draws.drawChance(random, plan.quorumShiftProbability())) {
      long outageNanos = random.nextLong(MAX_SHIFT_OUTAGE_NANOS);
      shiftQuorum(kind, outageNanos);
      if (plan.serial()) {
        scheduleFault(outageNanos);
      }
      return;
    }
    long durationNanos = drawDurationNanos(kind);
    boolean applied = applyFault(kind, target, durationNanos, trigger);
    if (plan.serial()) {
      scheduleFault(applied ? durationNanos + SERIAL_GAP_NANOS : 0);
    } else if (Draws.drawChance(random, plan.followUpProbability())) {
      scheduleFollowUp(target, durationNanos);
    }
  }

  private boolean applyFault(
      FaultKind kind, BrokerHost target, long durationNanos, @Nullable ProtocolStep trigger) {
    long remainingNanos = endNanos - scheduler.getNowNanos();
    Impairment impairment =
        remainingNanos <= 0
            ? null
            : faults.injectFault(kind, target, Math.min(remainingNanos, durationNanos));
    if (impairment != null) {
      listener.onFault(impairment, trigger);
    }
    return impairment != null;
  }

  /**
   * One replica of an open stream misses some writes. When it returns, a second one suffers {@code
   * lossKind} and the third has an outage, so the only copy may be outside the reachable majority.
   */
  private void shiftQuorum(FaultKind lossKind, long outageNanos) {
    List<StreamModel> streams =
        model.getStreams().stream()
            .filter(
                stream -> !stream.isClosed() && !stream.isRemoved() && stream.getMajoritySize() > 1)
            .toList();
    if (streams.isEmpty()) {
      return;
    }
    List<BrokerHost> replicas =
        new ArrayList<>(
            Draws.drawElement(random, streams).getInitialBrokerIds().stream()
                .map(cluster::getBroker)
                .toList());
    Collections.shuffle(replicas, random);
    if (lossKind == FaultKind.OLD_DISK) {
      faults.prepareRestore(replicas.get(1));
    }
    long lagNanos = Draws.drawNanos(random, 20, 3_000);
    scheduler.schedule(
        lagNanos,
        () -> {
          applyFault(
              Draws.drawElement(random, SINGLE_BROKER_OUTAGES), replicas.get(2), outageNanos, null);
          applyFault(lossKind, replicas.get(1), Draws.drawNanos(random, 1, 1_000), null);
        });
    applyFault(Draws.drawElement(random, SINGLE_BROKER_OUTAGES), replicas.get(0), lagNanos, null);
  }

  /** The next fault comes before the cluster has reacted to the start or the end of this one. */
  private void scheduleFollowUp(BrokerHost previousTarget, long durationNanos) {
    List<BrokerHost> others =
        cluster.getBrokers().stream().filter(broker -> !broker.equals(previousTarget)).toList();
    if (!others.isEmpty()) {
      long gapNanos = Draws.drawNanos(random, 1, 2_000);
      scheduler.schedule(
          random.nextBoolean() ? gapNanos : Math.max(0, durationNanos - gapNanos),
          () -> injectFault(Draws.drawElement(random, others), null));
    }
  }

  private long drawDurationNanos(FaultKind kind) {
    if (kind == FaultKind.CONNECTION_RESET) {
      return 0;
    }
    if (kind == FaultKind.ROLLING_RESTART) {
      return cluster.getBrokers().size() * Draws.drawNanos(random, 500, 6_000);
    }
    if (kind.isOutage() && Draws.drawChance(random, plan.longOutageProbability())) {
      return Draws.drawNanos(random, 30_000, 60_000);
    }
    if (kind == FaultKind.SLOW_CPU && random.nextBoolean()) {
      // Long enough for the planner to relieve the broker.
      return Draws.drawNanos(random, 5_000, 20_000);
    }
    if (kind == FaultKind.LONG_OUTAGE) {
      return scenario.timeouts().memberReplacementNanos() + Draws.drawNanos(random, 500, 20_000);
    }
    return random.nextBoolean()
        ? random.nextLong(plan.maxDurationNanos())
        : Draws.drawLogUniform(random, 5_000_000, plan.maxDurationNanos());
  }
}
