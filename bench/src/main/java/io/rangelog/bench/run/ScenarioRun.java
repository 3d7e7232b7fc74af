package io.rangelog.bench.run;

import io.rangelog.bench.check.RunVerifier;
import io.rangelog.bench.check.TopicLedger;
import io.rangelog.bench.check.Violations;
import io.rangelog.bench.consume.ConsumerPool;
import io.rangelog.bench.consume.WorkerPlan;
import io.rangelog.bench.driver.BrokerControl;
import io.rangelog.bench.driver.Driver;
import io.rangelog.bench.driver.Driver.TopicCounts;
import io.rangelog.bench.load.LoadGenerator;
import io.rangelog.bench.measure.BoundaryLatency;
import io.rangelog.bench.measure.EventLatency;
import io.rangelog.bench.measure.Hardware;
import io.rangelog.bench.measure.LatencySummary;
import io.rangelog.bench.measure.RangeMonitor;
import io.rangelog.bench.measure.Report;
import io.rangelog.bench.measure.Report.Phase;
import io.rangelog.bench.measure.RunClock;
import io.rangelog.bench.measure.Timeline;
import io.rangelog.bench.scenario.Scenario;
import io.rangelog.protocol.IntervalSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One run of a scenario through a driver. */
public final class ScenarioRun {
  private static final long TICK_NANOS = 20_000_000;
  private static final Duration RANGE_POLL_INTERVAL = Duration.ofMillis(250);

  /** How long workers keep polling after they are complete, to expose a trailing duplicate. */
  private static final long SETTLE_NANOS = 300_000_000;

  private static final long MAX_DELIVERY_GAP_NANOS = 5_000_000_000L;
  private static final long MAX_BOUNDARY_LOG_BYTES = 512 << 20;

  private final Scenario scenario;
  private final @Nullable BrokerControl brokers;
  private final ProgressPrinter progress;
  private final RunClock clock = new RunClock();
  private final int initialBrokerCount;
  private final Violations violations;
  private final Timeline timeline;
  private final BoundaryLatency boundaryLatency;
  private final EventLatency eventLatency = new EventLatency();
  private final RangeMonitor ranges;
  private final List<WorkerPlan> plans;
  private final RunVerifier verifier;
  private final LoadGenerator generator;
  private final ConsumerPool consumers;
  private final EventRunner events;
  private final @Nullable RateSearch rateSearch;
  private Phase phase;
  private long windowEndNanos;
  private boolean hasBrokerExited;

  /**
   * Creates the topics and the producers.
   *
   * @param brokers null if the cluster is not local
   */
  public ScenarioRun(
      Scenario scenario, Driver driver, @Nullable BrokerControl brokers, ProgressPrinter progress) {
    this.scenario = scenario;
    this.brokers = brokers;
    this.progress = progress;
    long warmUpNanos = scenario.warmUp().toNanos();
    initialBrokerCount = driver.getBrokerCount();
    violations = new Violations(description -> progress.printNote("VIOLATION " + description));
    timeline = new Timeline(scenario.consumers().classes(), warmUpNanos);
    List<Driver.Topic> topics = scenario.topics().stream().map(driver::createTopic).toList();
    long logBytes = Math.min(MAX_BOUNDARY_LOG_BYTES, Runtime.getRuntime().maxMemory() / 8);
    boundaryLatency = new BoundaryLatency(topics.size(), warmUpNanos, logBytes);
    if (scenario.schedule().needsLocalCluster()) {
      boundaryLatency.forwardDeliveries(eventLatency);
    }
    ranges = new RangeMonitor(topics, clock, boundaryLatency);
    plans = WorkerPlan.planWorkers(scenario, topics, violations);
    List<TopicLedger> ledgers = createLedgers(scenario, plans);
    verifier = new RunVerifier(ledgers, violations);
    generator = new LoadGenerator(scenario, driver, topics, ledgers, clock, timeline, violations);
    consumers =
        new ConsumerPool(
            scenario, topics, ledgers, verifier, clock, timeline, boundaryLatency, violations);
    events = new EventRunner(scenario, topics, brokers, clock, eventLatency, violations, progress);
    rateSearch = scenario.p99Limit().isZero() ? null : new RateSearch(scenario.p99Limit());
    phase = warmUpNanos > 0 ? Phase.WARM_UP : Phase.MEASURED;
    windowEndNanos = scenario.window().toNanos();
  }

  /** Runs the load and the drain. It may be called once. */
  public Report run() throws IOException, InterruptedException {
    HeapLimit.applySoftLimit();
    Thread rangePoller = Thread.ofVirtual().unstarted(this::pollRanges);
    ResourceUsage usage;
    try (consumers;
        events) {
      consumers.openWorkers(plans);
      clock.start();
      consumers.start();
      generator.start();
      events.start();
      rangePoller.start();
      usage = runLoad();
      drainRecords();
    } finally {
      generator.stop();
      rangePoller.interrupt();
    }
    rangePoller.join();
    verifier.resolveSuspicions();
    verifier.reportRefusedDeliveries();
    closeWindow(clock.getNanos());
    return buildReport(usage);
  }

  /** Returns the resources used between the end of the warm-up and the end of the load. */
  private ResourceUsage runLoad() throws IOException, InterruptedException {
    waitUntil(() -> hasBrokerExited, scenario.warmUp().toNanos());
    phase = Phase.MEASURED;
    ResourceUsage startUsage = ResourceUsage.measureUsage(brokers);
    if (waitUntil(
        () -> hasBrokerExited || (rateSearch != null && rateSearch.isFinished()),
        scenario.duration().toNanos())) {
      generator.stop();
    }
    return ResourceUsage.measureUsage(brokers).subtract(startUsage);
  }

  private void drainRecords() throws InterruptedException {
    phase = Phase.DRAIN;
    consumers.startDrain();
    long deadlineNanos = clock.getNanos() + scenario.drainTimeout().toNanos();
    boolean wasStopped = generator.getEndNanos() < scenario.duration().toNanos();
    BooleanSupplier isWritten =
        () ->
            generator.isFinished()
                && verifier.getPendingSendCount() == 0
                && (wasStopped || events.getPendingCount() == 0);
    if (waitUntil(isWritten, deadlineNanos) && !wasStopped) {
      consumers.startReadBack();
    }
    BooleanSupplier isQuiet =
        () -> isWritten.getAsBoolean() && (wasStopped || consumers.getAbsentWorkerCount() == 0);
    BooleanSupplier isDrained = () -> isQuiet.getAsBoolean() && verifier.isComplete();
    if (waitUntil(isDrained, deadlineNanos)) {
      long settledNanos = clock.getNanos() + SETTLE_NANOS;
      waitUntil(() -> false, settledNanos);
      // A record with an unknown outcome may have reached only some workers in the meantime.
      if (waitUntil(isDrained, settledNanos + scenario.drainTimeout().toNanos())) {
        return;
      }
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

  /** Distinguishes an overloaded run, whose missing records may yet arrive, from a loss. */
  private boolean isStillDelivering() throws InterruptedException {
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
      throws InterruptedException {
    while (true) {
      long nowNanos = clock.getNanos();
      if (nowNanos >= windowEndNanos) {
        closeWindow(nowNanos);
      }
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
    Report.Window window = timeline.closeWindow(nowNanos, phase, ranges.getCounts());
    if (rateSearch != null) {
      rateSearch.addWindow(window);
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
    progress.printWindow(window, violations.getTotalCount());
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
        Thread.sleep(RANGE_POLL_INTERVAL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Report buildReport(ResourceUsage usage) throws IOException {
    LatencySummary deliver = timeline.summarizeHeadline();
    LatencySummary boundary = boundaryLatency.finishEvaluation();
    LatencySummary undisturbed = eventLatency.summarizeUndisturbed();
    List<Report.EventResult> eventResults = events.getResults();
    LatencySummary acknowledge = timeline.getAcknowledgement().summarizeTotal();
    long endNanos = Math.max(generator.getEndNanos(), timeline.getLastCompletionNanos());
    long measuredNanos = Math.max(0, endNanos - scenario.warmUp().toNanos());
    TopicCounts counts = ranges.getCounts();
    Map<String, Report.ClassResult> classes = new LinkedHashMap<>();
    scenario.consumers().classes().forEach(c -> classes.put(c.name(), consumers.summarizeClass(c)));
    return new Report(
        scenario.name(),
        violations.getTotalCount(),
        Timeline.computeRate(acknowledge.count(), measuredNanos),
        Timeline.computeRate(timeline.getMeasuredDeliveryCount(), measuredNanos),
        deliver.count() == 0 ? null : deliver.p99Millis(),
        deliver.count() == 0 ? null : deliver.maxMillis(),
        boundary.count() == 0 ? null : boundary.p99Millis(),
        computeFaultP99Ratio(eventResults, undisturbed),
        counts.splitCount(),
        counts.mergeCount(),
        counts.handoffCount(),
        counts.recoveryCount(),
        ranges.getMaxSplitsIn120Seconds(),
        ranges.getMaxRangeCount(),
        counts.rangeCount(),
        consumers.getCursorMaxBytes(),
        brokers == null ? null : usage.brokerCpuSeconds(),
        brokers == null ? null : brokers.getPeakResidentBytes(),
        usage.generatorCpuSeconds(),
        Timeline.convertToSeconds(measuredNanos),
        rateSearch == null ? null : rateSearch.getHighestRate(),
        new Report.Verification(
            verifier.getSentCount(),
            verifier.getFailedSendCount(),
            timeline.getDeliveryCount(),
            verifier.getSkippedCheckCount(),
            violations.getCounts(),
            violations.getDescriptions()),
        new Report.Latencies(
            deliver,
            boundary,
            undisturbed.count() == 0 ? null : undisturbed,
            ranges.getMissedSealCount() + boundaryLatency.getLateSealCount(),
            acknowledge,
            timeline.getSchedulingDelay().summarizeTotal()),
        classes,
        describeConditions(),
        eventResults,
        timeline.getWindows());
  }

  private static @Nullable Double computeFaultP99Ratio(
      List<Report.EventResult> eventResults, LatencySummary undisturbed) {
    return eventResults.stream()
        .map(Report.EventResult::deliverDuring)
        .filter(during -> during != null && undisturbed.p99Millis() > 0)
        .map(
            during -> ResourceUsage.roundToHundredths(during.p99Millis() / undisturbed.p99Millis()))
        .max(Comparator.naturalOrder())
        .orElse(null);
  }

  private Report.Conditions describeConditions() throws IOException {
    double sentCount = Math.max(1, verifier.getSentCount());
    return new Report.Conditions(
        scenario.seed(),
        ResourceUsage.roundToHundredths(generator.getSentBytes() / sentCount),
        ResourceUsage.roundToHundredths(timeline.getDeliveryCount() / sentCount),
        scenario.topics().size(),
        scenario.load().producerIdCount() * scenario.topics().size(),
        brokers == null ? initialBrokerCount : scenario.schedule().maxBrokerCount(),
        brokers == null ? null : scenario.cluster().coresPerBroker(),
        brokers == null ? null : scenario.cluster().fsyncDelay().toNanos() / 1e6,
        brokers == null ? null : brokers.getFileSystemType(),
        Hardware.detectHardware());
  }

  private static List<TopicLedger> createLedgers(Scenario scenario, List<WorkerPlan> plans) {
    List<TopicLedger> ledgers = new ArrayList<>();
    int firstLaneId = 0;
    while (ledgers.size() < scenario.topics().size()) {
      List<IntervalSet> slices =
          plans.stream()
              .filter(plan -> plan.topicIndex() == ledgers.size())
              .map(WorkerPlan::keyHashes)
              .toList();
      ledgers.add(new TopicLedger(firstLaneId, scenario.load().threadCount(), slices));
      firstLaneId += ledgers.getLast().getLaneCount();
    }
    return ledgers;
  }
}
