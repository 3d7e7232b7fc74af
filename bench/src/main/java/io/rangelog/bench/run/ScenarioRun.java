package io.rangelog.bench.run;

import io.rangelog.bench.check.RunVerifier;
import io.rangelog.bench.check.TopicLedger;
import io.rangelog.bench.check.Violations;
import io.rangelog.bench.consume.ConsumerPool;
import io.rangelog.bench.consume.WorkerPlan;
import io.rangelog.bench.driver.BrokerControl;
import io.rangelog.bench.driver.Driver;
import io.rangelog.bench.driver.Driver.TopicCounts;
import io.rangelog.bench.group.Coordinator;
import io.rangelog.bench.group.GeneratorGroup;
import io.rangelog.bench.load.LoadGenerator;
import io.rangelog.bench.measure.BoundaryLatency;
import io.rangelog.bench.measure.BrokerUsageMeter;
import io.rangelog.bench.measure.EventLatency;
import io.rangelog.bench.measure.LatencySummary;
import io.rangelog.bench.measure.RangeMonitor;
import io.rangelog.bench.measure.Report;
import io.rangelog.bench.measure.Report.Phase;
import io.rangelog.bench.measure.RunClock;
import io.rangelog.bench.measure.StageMeter;
import io.rangelog.bench.measure.StallMeter;
import io.rangelog.bench.measure.Timeline;
import io.rangelog.bench.scenario.GeneratorShare;
import io.rangelog.bench.scenario.PeakPeriod;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** One generator process's run of a scenario. Generator 0 also runs the events, and reports. */
public final class ScenarioRun {
  private static final long TICK_NANOS = 20_000_000;
  private static final long MIN_RANGE_POLL_INTERVAL_MILLIS = 250;

  /** Keeps the metadata requests of a run with many topics at 100 a second. */
  private static final long RANGE_POLL_INTERVAL_MILLIS_PER_TOPIC = 10;

  /** How long workers keep polling after they are complete, to expose a trailing duplicate. */
  private static final long SETTLE_NANOS = 300_000_000;

  private static final long MAX_DELIVERY_GAP_NANOS = 5_000_000_000L;
  private static final long MAX_BOUNDARY_LOG_BYTES = 512 << 20;

  private final Scenario scenario;
  private final Driver driver;
  private final @Nullable BrokerControl brokers;
  private final ProgressPrinter progress;
  private final GeneratorGroup group;
  private final RunClock clock;
  private final int initialBrokerCount;
  private final Violations violations;
  private final Timeline timeline;
  private final BoundaryLatency boundaryLatency;
  private final EventLatency eventLatency = new EventLatency();
  private final RangeMonitor ranges;
  private final BrokerUsageMeter brokerUsage = new BrokerUsageMeter();
  private final List<WorkerPlan> plans;
  private final RunVerifier verifier;
  private final LoadGenerator generator;
  private final ConsumerPool consumers;
  private final EventRunner events;
  private final @Nullable StallMeter stalls;
  private final Histogram ownSchedulingDelay = LatencySummary.createHistogram();
  // Null except in generator 0.
  private final @Nullable WindowMerger merger;
  private @Nullable StageMeter stages;
  private Phase phase;
  private long windowEndNanos;
  private boolean hasBrokerExited;

  /**
   * Creates the topics and the producers of a run in one process.
   *
   * @param brokers null if the cluster is not local
   */
  public ScenarioRun(
      Scenario scenario, Driver driver, @Nullable BrokerControl brokers, ProgressPrinter progress) {
    this(
        scenario,
        driver,
        scenario.topics().stream().map(driver::createTopic).toList(),
        GeneratorGroup.createSingleProcess(),
        brokers,
        progress);
  }

  /** Creates this process's producers on {@code topics}, which follow the scenario's order. */
  public ScenarioRun(
      Scenario scenario,
      Driver driver,
      List<Driver.Topic> topics,
      GeneratorGroup group,
      @Nullable BrokerControl brokers,
      ProgressPrinter progress) {
    this.scenario = scenario;
    this.driver = driver;
    this.group = group;
    clock = group.getClock();
    GeneratorShare share = group.getShare();
    Coordinator coordinator = group.getCoordinator();
    this.brokers = brokers;
    this.progress = progress;
    long warmUpNanos = scenario.warmUp().toNanos();
    initialBrokerCount = driver.getBrokerCount();
    violations = new Violations(description -> progress.printNote("VIOLATION " + description));
    timeline =
        new Timeline(scenario.consumers().classes(), warmUpNanos, PeakPeriod.findPeriod(scenario));
    stalls = scenario.stallThreshold().isZero() ? null : new StallMeter(scenario);
    long logBytes = Math.min(MAX_BOUNDARY_LOG_BYTES, Runtime.getRuntime().maxMemory() / 8);
    boundaryLatency = new BoundaryLatency(topics.size(), warmUpNanos, logBytes, stalls);
    if (scenario.schedule().needsLocalCluster()) {
      boundaryLatency.forwardDeliveries(eventLatency);
    }
    ranges =
        new RangeMonitor(
            topics, clock, seal -> Objects.requireNonNull(coordinator).publishSeal(seal));
    plans = WorkerPlan.planWorkers(scenario, topics, violations);
    List<TopicLedger> ledgers = createLedgers(plans);
    verifier = new RunVerifier(ledgers, violations);
    generator =
        new LoadGenerator(scenario, share, driver, topics, ledgers, clock, timeline, violations);
    consumers =
        new ConsumerPool(
            scenario,
            share,
            topics,
            ledgers,
            verifier,
            clock,
            timeline,
            boundaryLatency,
            violations);
    events = new EventRunner(scenario, topics, brokers, clock, eventLatency, violations, progress);
    merger =
        coordinator == null ? null : new WindowMerger(scenario, coordinator, timeline, progress);
    phase = warmUpNanos > 0 ? Phase.WARM_UP : Phase.MEASURED;
    windowEndNanos = scenario.window().toNanos();
  }

  /** Runs without reading the brokers' metrics. */
  public Report run() throws IOException, InterruptedException {
    return run(List.of());
  }

  /** Runs the load and the drain in generator 0. It may be called once. */
  public Report run(List<URI> metricsUrls) throws IOException, InterruptedException {
    OptionalLong initialElectionCount = driver.countElections();
    ResourceUsage usage = runLoadAndDrain(metricsUrls);
    group.startRound(true);
    waitUntil(group::isRoundComplete, Long.MAX_VALUE);
    long endNanos = clock.getNanos();
    submitSample(endNanos);
    exchangeStatus();
    WindowMerger windows = Objects.requireNonNull(merger);
    windows.mergeLastWindow(endNanos, ranges.getCounts());
    List<GeneratorResult> results = new ArrayList<>(List.of(collectResult(usage)));
    for (GeneratorResult result : group.getContributions(GeneratorResult.class)) {
      results.add(result);
      violations.addSnapshot("generator " + result.summary().index(), result.violations());
      if (stalls != null && result.stalls() != null) {
        stalls.addSample(result.stalls());
      }
    }
    for (String failure : Objects.requireNonNull(group.getCoordinator()).getFailures()) {
      violations.add(Violations.Kind.OPERATION_FAILED, () -> failure);
    }
    OptionalLong finalElectionCount = driver.countElections();
    return new ReportBuilder(
            scenario,
            brokers,
            initialBrokerCount,
            clock,
            timeline,
            ranges,
            brokerUsage,
            verifier,
            violations,
            results)
        .buildReport(
            usage.brokerCpuSeconds(),
            initialElectionCount.isPresent() && finalElectionCount.isPresent()
                ? finalElectionCount.getAsLong() - initialElectionCount.getAsLong()
                : null,
            windows.getHighestRate(),
            stalls == null ? null : stalls.summarizeStalls(),
            events.getResults(),
            eventLatency.summarizeUndisturbed());
  }

  /**
   * Runs in any other generator, sends the result to generator 0, and returns the violation count.
   */
  public long runAsMember() throws IOException, InterruptedException {
    ResourceUsage usage = runLoadAndDrain(List.of());
    submitSample(clock.getNanos());
    group.startRound(collectResult(usage));
    group.leaveGroup(violations.getTotalCount());
    return violations.getTotalCount();
  }

  private ResourceUsage runLoadAndDrain(List<URI> metricsUrls)
      throws IOException, InterruptedException {
    HeapLimit.applySoftLimit();
    Thread rangePoller = Thread.ofVirtual().unstarted(this::pollRanges);
    Thread usageSampler = Thread.ofVirtual().unstarted(this::sampleBrokerUsage);
    ResourceUsage usage;
    try (consumers;
        events) {
      consumers.openWorkers(plans);
      group.startClock();
      stages = new StageMeter(clock, PeakPeriod.findPeriod(scenario), metricsUrls);
      consumers.start();
      generator.start();
      if (merger != null) {
        events.start();
        rangePoller.start();
        usageSampler.start();
      }
      usage = runLoad();
      drainRecords();
    } finally {
      generator.stop();
      rangePoller.interrupt();
      usageSampler.interrupt();
    }
    rangePoller.join();
    verifier.resolveSuspicions();
    verifier.reportRefusedDeliveries();
    verifier.checkRedeliveries();
    return usage;
  }

  /** Returns the resources used between the end of the warm-up and the end of the load. */
  private ResourceUsage runLoad() throws IOException, InterruptedException {
    BooleanSupplier isAborted = () -> hasBrokerExited || group.isStopped();
    waitUntil(isAborted, scenario.warmUp().toNanos());
    phase = Phase.MEASURED;
    group.setMeasuring(true);
    ResourceUsage startUsage = ResourceUsage.measureUsage(brokers);
    if (waitUntil(isAborted, scenario.duration().toNanos())) {
      generator.stop();
    }
    group.setMeasuring(false);
    return ResourceUsage.measureUsage(brokers).subtract(startUsage);
  }

  private void drainRecords() throws IOException, InterruptedException {
    phase = Phase.DRAIN;
    consumers.startDrain();
    long deadlineNanos = clock.getNanos() + scenario.drainTimeout().toNanos();
    boolean wasStopped = generator.getEndNanos() < scenario.duration().toNanos();
    BooleanSupplier isWritten =
        () ->
            generator.isFinished()
                && verifier.getPendingSendCount() == 0
                && (wasStopped || events.getPendingCount() == 0);
    boolean wasWritten = waitUntil(isWritten, deadlineNanos);
    completeRound(verifier.exportOutcomes(), RunVerifier.SendOutcomes.class)
        .forEach(verifier::importOutcomes);
    if (wasWritten && !wasStopped) {
      consumers.startReadBack();
    }
    BooleanSupplier isQuiet =
        () -> isWritten.getAsBoolean() && (wasStopped || consumers.getAbsentWorkerCount() == 0);
    BooleanSupplier isDrained = () -> isQuiet.getAsBoolean() && verifier.isComplete();
    boolean wasDrained = waitUntil(isDrained, deadlineNanos);
    if (wasDrained) {
      waitUntil(() -> false, clock.getNanos() + SETTLE_NANOS);
    }
    completeRound(verifier.exportStoredUnknowns(), RunVerifier.StoredUnknowns.class)
        .forEach(verifier::importStoredUnknowns);
    // A record with an unknown outcome may have reached only some workers in the meantime.
    if (wasDrained && waitUntil(isDrained, clock.getNanos() + scenario.drainTimeout().toNanos())) {
      return;
    }
    if (!isQuiet.getAsBoolean()) {
      violations.add(Violations.Kind.NOT_DRAINED, this::describeDrainState);
    }
    if (isStillDelivering()) {
      violations.add(
          Violations.Kind.NOT_DRAINED,
          () -> "after drainTimeout, workers are still catching up, so loss cannot be checked");
    } else {
      verifier.reportOmissions();
    }
  }

  /** Returns the values of the other processes. Each has its own deadline, or disconnects. */
  private <T> List<T> completeRound(T contribution, Class<T> type)
      throws IOException, InterruptedException {
    group.startRound(Objects.requireNonNull(contribution));
    waitUntil(group::isRoundComplete, Long.MAX_VALUE);
    return group.getContributions(type);
  }

  /** Distinguishes an overloaded run, whose missing records may yet arrive, from a loss. */
  private boolean isStillDelivering() throws IOException, InterruptedException {
    long deliveryCount = verifier.getDeliveryCount();
    long timeoutNanos = Math.min(MAX_DELIVERY_GAP_NANOS, scenario.drainTimeout().toNanos() / 4);
    return waitUntil(
        () -> verifier.getDeliveryCount() > deliveryCount, clock.getNanos() + timeoutNanos);
  }

  private String describeDrainState() {
    return String.format(
        "after drainTimeout, the generator %s, %d sends and %d events are pending,"
            + " and %d workers have no consumer",
        generator.isFinished() ? "has finished" : "is still behind its schedule",
        verifier.getPendingSendCount(),
        events.getPendingCount(),
        consumers.getAbsentWorkerCount());
  }

  /** Keeps closing windows until {@code condition} holds; returns false at the deadline. */
  private boolean waitUntil(BooleanSupplier condition, long deadlineNanos)
      throws IOException, InterruptedException {
    while (true) {
      long nowNanos = clock.getNanos();
      if (nowNanos >= windowEndNanos) {
        closeWindow(nowNanos);
      }
      exchangeStatus();
      if (condition.getAsBoolean()) {
        return true;
      }
      if (nowNanos >= deadlineNanos) {
        return false;
      }
      boundaryLatency.evaluateOldDeliveries(nowNanos);
      long wakeNanos = Math.min(nowNanos + TICK_NANOS, Math.min(windowEndNanos, deadlineNanos));
      clock.sleepUntil(Duration.ofNanos(wakeNanos));
    }
  }

  private void closeWindow(long nowNanos) {
    long windowNanos = scenario.window().toNanos();
    windowEndNanos = (nowNanos / windowNanos + 1) * windowNanos;
    Timeline.Sample sample = submitSample(nowNanos);
    if (merger == null) {
      progress.printWindow(
          timeline.addWindow(nowNanos, phase, TopicCounts.ZERO, List.of(sample)),
          violations.getTotalCount());
    } else {
      // The lateness of this process says nothing about the samples of the others.
      long endNanos = group.getShare().count() == 1 ? nowNanos : windowEndNanos - windowNanos;
      merger.expectWindow(endNanos, phase, ranges.getCounts());
    }
    verifier.resolveSuspicions();
    if (brokers != null && !hasBrokerExited) {
      try {
        brokers.requireNoUnexpectedExit();
      } catch (IOException e) {
        hasBrokerExited = true;
        violations.add(Violations.Kind.BROKER_EXITED, () -> String.valueOf(e.getMessage()));
      }
    }
  }

  private Timeline.Sample submitSample(long nowNanos) {
    Timeline.Sample sample = timeline.takeSample(nowNanos);
    ownSchedulingDelay.add(sample.schedulingDelay().measured());
    group.submitSample(sample);
    return sample;
  }

  private void exchangeStatus() throws IOException {
    group.exchangeStatus(violations.getTotalCount());
    for (RangeMonitor.TimedSeal seal : group.takeNewSeals()) {
      HashInterval interval = new HashInterval(seal.firstHash(), seal.lastHash());
      boundaryLatency.addSeal(seal.topicIndex(), interval, seal.timeNanos());
    }
    if (merger != null) {
      merger.mergeCompleteWindows();
    }
  }

  private void sampleBrokerUsage() {
    if (brokers != null) {
      brokerUsage.sampleUsage(brokers, clock, scenario.window());
    }
  }

  private void pollRanges() {
    try {
      while (true) {
        try {
          ranges.pollTopics();
        } catch (RuntimeException e) {
          if (!Thread.currentThread().isInterrupted()) {
            progress.printNote("range statistics are unavailable: " + e.getMessage());
          }
        }
        Thread.sleep(
            Math.max(
                MIN_RANGE_POLL_INTERVAL_MILLIS,
                RANGE_POLL_INTERVAL_MILLIS_PER_TOPIC * scenario.topics().size()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private GeneratorResult collectResult(ResourceUsage usage) {
    Histogram boundaryMicros = boundaryLatency.finishEvaluation();
    return new GeneratorResult(
        new Report.Generator(
            group.getShare().index(),
            Runtime.getRuntime().availableProcessors(),
            usage.generatorCpuSeconds(),
            ResourceUsage.roundToHundredths(group.getClockErrorNanos() / 1e6),
            LatencySummary.summarizeHistogram(ownSchedulingDelay)),
        generator.getSentBytes(),
        generator.getFailedSendCounts(),
        generator.getEndNanos(),
        consumers.getCursorMaxBytes(),
        verifier.getRedeliveryCount(),
        verifier.getSkippedCheckCount(),
        boundaryMicros,
        boundaryLatency.getLateSealCount(),
        stalls == null ? null : stalls.getSample(),
        Objects.requireNonNull(stages).finishMeasurement(progress::printNote),
        scenario.consumers().classes().stream().map(consumers::countClassMembers).toList(),
        violations.takeSnapshot());
  }

  private List<TopicLedger> createLedgers(List<WorkerPlan> plans) {
    int threadCount = scenario.load().threadCount() * group.getShare().count();
    List<TopicLedger> ledgers = new ArrayList<>();
    int firstLaneId = 0;
    while (ledgers.size() < scenario.topics().size()) {
      List<IntervalSet> slices =
          plans.stream()
              .filter(plan -> plan.topicIndex() == ledgers.size())
              .map(WorkerPlan::keyHashes)
              .toList();
      ledgers.add(
          new TopicLedger(
              firstLaneId, threadCount, scenario.topics().get(ledgers.size()).header(), slices));
      firstLaneId += ledgers.getLast().getLaneCount();
    }
    return ledgers;
  }
}
