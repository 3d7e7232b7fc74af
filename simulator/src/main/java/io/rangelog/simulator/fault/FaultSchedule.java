package io.rangelog.simulator.fault;

import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.Impairment;
import io.rangelog.simulator.observation.ProtocolStep;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.scenario.FaultKind;
import io.rangelog.simulator.scenario.FaultPlan;
import io.rangelog.simulator.scenario.Scenario;
import java.util.Arrays;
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

  /** Receives each injected fault, and the step that triggered it, if any. */
  public interface Listener {
    void onFault(Impairment impairment, @Nullable ProtocolStep trigger);
  }

  private final Scheduler scheduler;
  private final Faults faults;
  private final SimulatedCluster cluster;
  private final Scenario scenario;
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
      Scenario scenario,
      Listener listener) {
    this.scheduler = scheduler;
    this.faults = faults;
    this.cluster = cluster;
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
    EventLoop.Timer timeout = armedTriggers.remove(step);
    if (timeout != null) {
      timeout.cancel();
      BrokerHost target = cluster.getBroker(Draws.drawElement(random, brokerIds));
      // The delay spreads the fault over the step's send, fsync and acknowledgement.
      long delayNanos = random.nextBoolean() ? 0 : Draws.drawLogUniform(random, 10_000, 10_000_000);
      scheduler.schedule(delayNanos, () -> injectFault(target, step));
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
    long remainingNanos = endNanos - scheduler.getNowNanos();
    if (remainingNanos <= 0) {
      return;
    }
    FaultKind kind = Draws.drawElement(random, plan.kinds());
    long durationNanos = Math.min(remainingNanos, drawDurationNanos(kind));
    Impairment impairment = faults.injectFault(kind, target, durationNanos);
    if (impairment != null) {
      listener.onFault(impairment, trigger);
    }
    if (plan.serial()) {
      scheduleFault(impairment == null ? 0 : durationNanos + SERIAL_GAP_NANOS);
    }
  }

  private long drawDurationNanos(FaultKind kind) {
    if (kind == FaultKind.CONNECTION_RESET) {
      return 0;
    }
    if (kind == FaultKind.ROLLING_RESTART) {
      return cluster.getBrokers().size() * Draws.drawNanos(random, 500, 6_000);
    }
    if (kind == FaultKind.LONG_OUTAGE) {
      return scenario.timeouts().memberReplacementNanos() + Draws.drawNanos(random, 500, 20_000);
    }
    return random.nextBoolean()
        ? random.nextLong(plan.maxDurationNanos())
        : Draws.drawLogUniform(random, 5_000_000, plan.maxDurationNanos());
  }
}
