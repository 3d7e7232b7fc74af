package io.rangelog.bench.run;

import io.rangelog.bench.check.Violations;
import io.rangelog.bench.driver.BrokerControl;
import io.rangelog.bench.driver.Driver;
import io.rangelog.bench.driver.FaultControl;
import io.rangelog.bench.measure.EventLatency;
import io.rangelog.bench.measure.Report.EventResult;
import io.rangelog.bench.measure.RunClock;
import io.rangelog.bench.measure.Timeline;
import io.rangelog.bench.proxy.StepOccurrence;
import io.rangelog.bench.scenario.Event;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.bench.scenario.Target;
import io.rangelog.protocol.ShardIds;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Runs the events. Those on brokers start one after another, so a fault that waits delays the later
 * ones. Forced operations and the ends of faults run concurrently.
 */
final class EventRunner implements AutoCloseable {
  private static final Duration TRIGGER_FORCE_INTERVAL = Duration.ofMillis(100);

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  private record Outcome(
      String description, long startNanos, long endNanos, EventLatency.@Nullable Span span) {}

  private final Scenario scenario;
  private final List<Driver.Topic> topics;
  private final @Nullable FaultInjector injector;
  private final RunClock clock;
  private final EventLatency latency;
  private final Violations violations;
  private final ProgressPrinter progress;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Queue<Outcome> outcomes = new ConcurrentLinkedQueue<>();
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final List<CountDownLatch> faultEnds = new ArrayList<>();
  private volatile boolean isClosed;

  EventRunner(
      Scenario scenario,
      List<Driver.Topic> topics,
      @Nullable BrokerControl brokers,
      RunClock clock,
      EventLatency latency,
      Violations violations,
      ProgressPrinter progress) {
    this.scenario = scenario;
    this.topics = topics;
    this.injector =
        brokers == null ? null : new FaultInjector(brokers, scenario.cluster().fsyncDelay());
    this.clock = clock;
    this.latency = latency;
    this.violations = violations;
    this.progress = progress;
  }

  void start() {
    List<Event> brokerEvents = new ArrayList<>();
    for (Event event : scenario.schedule().events()) {
      if (event instanceof Event.Force) {
        startTask(describeEvent(event), () -> runEvent(event));
      } else {
        brokerEvents.add(event);
      }
    }
    startTask(
        "events on brokers",
        () -> {
          for (int i = 0; i < brokerEvents.size() && !isClosed; i++) {
            Event event = brokerEvents.get(i);
            runTask(describeEvent(event), () -> runEvent(event));
          }
        });
  }

  int getPendingCount() {
    return pendingCount.get();
  }

  /** The latencies are complete only after the last delivery has been evaluated. */
  List<EventResult> getResults() {
    return outcomes.stream()
        .sorted(Comparator.comparingLong(Outcome::startNanos))
        .map(
            outcome ->
                new EventResult(
                    outcome.description(),
                    Timeline.convertToSeconds(outcome.startNanos()),
                    Timeline.convertToSeconds(outcome.endNanos()),
                    outcome.span() == null ? null : outcome.span().summarizeDuring(),
                    outcome.span() == null ? null : outcome.span().summarizeAfter()))
        .toList();
  }

  @Override
  public void close() {
    isClosed = true;
    executor.shutdownNow();
  }

  private void runEvent(Event event) throws IOException, InterruptedException {
    clock.sleepUntil(event.time());
    switch (event) {
      case Event.Force force -> runForce(force);
      case Event.Fault fault -> runFault(fault);
      case Event.Restart restart ->
          runTimed(event, () -> getInjector().restartBrokers(restart.target().indexes()));
      case Event.EvictPageCache _ -> runTimed(event, getInjector().brokers()::evictPageCache);
      case Event.Join join ->
          runTimed(event, () -> getInjector().brokers().addBrokers(join.count()));
    }
  }

  private void runForce(Event.Force force) throws InterruptedException {
    long startNanos = clock.getNanos();
    progress.printNote(describeEvent(force));
    Duration time = force.time();
    do {
      clock.sleepUntil(time);
      forceOperations(force);
      // Repetitions that a fault has delayed are skipped.
      time =
          Collections.max(List.of(time.plus(force.interval()), Duration.ofNanos(clock.getNanos())));
    } while (force.interval().isPositive() && time.compareTo(scenario.duration()) < 0);
    outcomes.add(new Outcome(describeEvent(force), startNanos, clock.getNanos(), null));
  }

  private void forceOperations(Event.Force force) {
    topics.get(force.topicIndex()).forceOperations(force.operation(), force.count());
  }

  private void runTimed(Event event, Task task) throws IOException, InterruptedException {
    Runnable finishOutcome = startOutcome(describeEvent(event));
    task.run();
    finishOutcome.run();
  }

  private void runFault(Event.Fault fault) throws IOException, InterruptedException {
    if (fault.waitsUntilReady()) {
      for (CountDownLatch faultEnd : faultEnds) {
        faultEnd.await();
      }
      getInjector().getFaultControl().waitUntilReady();
    }
    if (fault.trigger() != null) {
      runTriggeredFault(fault, fault.trigger());
    } else if (fault.target() instanceof Target.Brokers target) {
      applyFault(fault, target, describeEvent(fault));
    }
  }

  private void runTriggeredFault(Event.Fault fault, Event.Trigger trigger)
      throws IOException, InterruptedException {
    FaultControl control = getInjector().getFaultControl();
    // Read in advance, because the proxy holds the seal only briefly.
    Map<Integer, Integer> coordinators =
        fault.target() == Target.Role.COORDINATOR ? control.getCoordinatorsByShard() : Map.of();
    CompletableFuture<StepOccurrence> occurrence = control.getProxy().armTrigger(trigger.step());
    try {
      startTask(describeEvent(fault), () -> forceUntilDone(trigger.forces(), occurrence));
      StepOccurrence step = occurrence.get(trigger.timeout().toNanos(), TimeUnit.NANOSECONDS);
      Target.Brokers target = resolveTarget(fault.target(), step, coordinators);
      applyFault(
          fault, target, describeEvent(fault) + ": " + EventDescriptions.describeTarget(target));
    } catch (TimeoutException | ExecutionException _) {
      reportNotInjected(describeEvent(fault), "the step did not occur within timeout");
    } finally {
      occurrence.cancel(false);
      control.getProxy().releaseTrigger();
    }
  }

  private void forceUntilDone(List<Event.Force> forces, Future<?> occurrence)
      throws InterruptedException {
    for (int i = 0; !forces.isEmpty() && !occurrence.isDone(); i++) {
      forceOperations(forces.get(i % forces.size()));
      Thread.sleep(TRIGGER_FORCE_INTERVAL);
    }
  }

  private static Target.Brokers resolveTarget(
      Target target, StepOccurrence step, Map<Integer, Integer> coordinatorsByShard) {
    return switch (target) {
      case Target.Brokers brokers -> brokers;
      case Target.Role.LEADER -> new Target.Brokers(List.of(step.replicaIndexes().getFirst()));
      case Target.Role.FOLLOWER -> new Target.Brokers(List.of(step.replicaIndexes().get(1)));
      case Target.Role.COORDINATOR -> {
        int shard = ShardIds.getShard(step.streamId());
        yield new Target.Brokers(
            List.of(
                Objects.requireNonNull(
                    coordinatorsByShard.get(shard), "shard " + shard + " had no coordinator")));
      }
    };
  }

  private void applyFault(Event.Fault fault, Target.Brokers target, String description)
      throws IOException, InterruptedException {
    Runnable finishOutcome = startOutcome(description);
    FaultInjector.Undo undo = getInjector().applyEffect(fault.effect(), target.indexes());
    Duration duration = fault.duration();
    if (duration == null) {
      finishOutcome.run();
      return;
    }
    CountDownLatch faultEnd = new CountDownLatch(1);
    faultEnds.add(faultEnd);
    startTask(
        description,
        () -> {
          try {
            Thread.sleep(duration);
            if (!undo.undoEffect()) {
              reportNotInjected(description, "no frame was affected");
            }
            progress.printNote("end: " + description);
            finishOutcome.run();
          } finally {
            faultEnd.countDown();
          }
        });
  }

  /** Returns the action that records the end of the event. */
  private Runnable startOutcome(String description) {
    long startNanos = clock.getNanos();
    EventLatency.Span span = latency.startSpan(startNanos);
    progress.printNote(description);
    return () -> {
      long endNanos = clock.getNanos();
      span.finishSpan(endNanos);
      outcomes.add(new Outcome(description, startNanos, endNanos, span));
    };
  }

  private void reportNotInjected(String description, String reason) {
    violations.add(Violations.Kind.FAULT_NOT_INJECTED, () -> description + ": " + reason);
  }

  private void startTask(String description, Task task) {
    pendingCount.incrementAndGet();
    executor.execute(
        () -> {
          runTask(description, task);
          pendingCount.decrementAndGet();
        });
  }

  private void runTask(String description, Task task) {
    try {
      task.run();
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (!isClosed) {
        violations.addFailure(description, e);
      }
    }
  }

  private String describeEvent(Event event) {
    return EventDescriptions.describeEvent(event, scenario);
  }

  private FaultInjector getInjector() {
    return Objects.requireNonNull(injector, "events on brokers require a local cluster");
  }
}
