package io.rangelog.simulator.loss;

import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicHistory;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulator.RunResult;
import io.rangelog.simulator.checker.LookupChecker;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.pipeline.Pipeline;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.trace.LogCapture;
import io.rangelog.simulator.trace.TraceHash;
import io.rangelog.simulator.trace.Tracer;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One loss run: up to three incidents under a workload, each with its recovery, and the checks. */
public final class LossSimulation {
  /** Exceeds the send timeout, the longest pause of a client and the longest lag of a reader. */
  private static final long STAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(150);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final SimulationScenario scenario;
  private final LossOptions options;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final History history = new History();
  private final DiskLedger ledger;
  private final SimulatedCluster cluster;
  private final LossWorkload workload;
  private final TraceHash traceHash;
  private final @Nullable Tracer tracer;
  private final List<Incident> incidents = new ArrayList<>();
  private final List<SentRecord> survivingRecords = new ArrayList<>();
  private final SortedMap<String, Long> counts = new TreeMap<>();

  /** Prepares a run, which prints its trace to {@code traceOutput} unless that is null. */
  public LossSimulation(SimulationScenario scenario, @Nullable PrintWriter traceOutput) {
    this.scenario = scenario;
    options = LossOptions.drawOptions(scenario.seed());
    scheduler = new Scheduler(scenario.seed());
    network = new SimulatedNetwork(scheduler, scenario.network());
    tracer = traceOutput == null ? null : new Tracer(scheduler, traceOutput);
    if (tracer != null) {
      network.addObserver(tracer);
    }
    traceHash = new TraceHash(scheduler);
    network.addObserver(traceHash);
    ledger = new DiskLedger(history, scheduler::getNowNanos, this::isArchived);
    cluster =
        new SimulatedCluster(
            scheduler, network, new ClusterModel(history, scheduler::getNowNanos), scenario);
    cluster.observeOnlyStorage(ledger);
    workload = new LossWorkload(scheduler, network, history, scenario, options);
  }

  /** Runs once. A violation or an exception in a broker or client becomes the result's failure. */
  public RunResult run() {
    LogCapture.setSink(tracer == null ? null : tracer::printLine);
    Throwable failure = null;
    try {
      runIncidents();
      checkTopics();
      if (cluster.findArchive().isPresent()) {
        checkRestore();
      }
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      failure = e;
    }
    history.getRecords().stream()
        .flatMap(record -> record.getSends().stream())
        .forEach(send -> addCount("send " + send.outcome(), 1));
    return new RunResult(
        scenario.seed(), traceHash.getHash(), scheduler.getNowNanos(), counts, failure);
  }

  private void runIncidents() {
    printTrace(scenario + " " + options);
    // Each incident has its own generator, so a change of the product keeps a seed's incidents.
    SplittableRandom random = new SplittableRandom(~scenario.seed());
    RecoveryOperator operator =
        new RecoveryOperator(workload.getAdminSession(), cluster, history, random.split());
    for (int index = 0; index < scenario.brokerCount(); index++) {
      cluster.addBroker();
    }
    waitUntil("formation", () -> cluster.findClusterId() != 0);
    for (int count = Draws.drawCount(random, 1, options.losesSites() ? 2 : 8); count > 0; count--) {
      workload.addTopic();
    }
    Optional<Pipeline> pipeline = startPipeline();
    operator.waitForHealth();
    for (int count = Draws.drawCount(random, 1, 3); count > 0; count--) {
      waitUntil("topic creation", () -> !workload.hasPendingCreations());
      scheduler.runFor(Draws.drawNanos(random, 100, 10_000));
      IncidentInjector injector =
          new IncidentInjector(
              scheduler,
              network,
              cluster,
              workload,
              ledger,
              options,
              random.split(),
              this::handleFault);
      if (options.losesSites() && random.nextInt(3) > 0) {
        pipeline.ifPresent(Pipeline::suspendStarts);
        incidents.add(
            new SiteLoss(
                    scheduler,
                    cluster,
                    workload,
                    history,
                    ledger,
                    random.split(),
                    this::handleFault)
                .loseAndRestoreSite());
        pipeline.ifPresent(Pipeline::resumeStarts);
        operator =
            new RecoveryOperator(workload.getAdminSession(), cluster, history, random.split());
        operator.waitForHealth();
      } else if (Draws.drawChance(random, 0.3)) {
        incidents.addAll(injector.restoreCluster(operator));
        operator.waitForHealth();
      } else {
        Incident.DiskLoss loss = injector.loseDisks();
        incidents.add(loss);
        operator.recoverFromLoss(loss);
        addCount("acceptances of loss", loss.isAccepted() ? 1 : 0);
      }
      printTrace("HEALTHY");
      if (options.usesRetention() && random.nextBoolean()) {
        operator.acknowledgeLoss();
        addCount("acknowledgements of loss", 1);
      }
    }
    waitUntil("topic creation", () -> !workload.hasPendingCreations());
    scheduler.runFor(Draws.drawNanos(random, 3_000, 15_000));
    workload.stop();
    pipeline.ifPresent(Pipeline::stop);
    waitUntil("sends", () -> !workload.hasPendingSends());
    pipeline.ifPresent(present -> present.checkStages(/* mayLoseData= */ true, this::addCount));
  }

  /** The pipeline's checker relies on the times in the reports of a loss. */
  private Optional<Pipeline> startPipeline() {
    if (!scenario.runsPipeline() || options.usesClockSteps()) {
      return Optional.empty();
    }
    Pipeline pipeline =
        new Pipeline(
            scheduler.splitRandom(), history, workload.getAdminHost(), workload.getClientHosts());
    pipeline.start();
    waitUntil("the pipeline's start", pipeline::isStarted);
    return Optional.of(pipeline);
  }

  private boolean isArchived(long streamId) {
    return cluster.findArchive().stream()
        .flatMap(archive -> archive.listKeys(streamId).stream())
        .anyMatch(key -> key.contains("/manifests/"));
  }

  private void checkTopics() {
    printTrace("FINAL READS");
    workload.stopRetention().forEach(call -> waitUntil("the end of retention", call::isDone));
    workload.getReadsByTopic().forEach(this::checkTopic);
    Set<SentRecord> surviving = new HashSet<>(survivingRecords);
    new LookupChecker(history, record -> listAppends(record, surviving.contains(record)))
        .checkLookups();
    addCount("lookups answered", history.getLookups().size());
  }

  private List<LookupChecker.Append> listAppends(SentRecord record, boolean survives) {
    return ledger.getAppearances(record).stream()
        .map(stored -> new LookupChecker.Append(stored.position(), stored.appendNanos(), survives))
        .toList();
  }

  private void checkRestore() {
    printTrace("FINAL RESTORE");
    FinalRestore restore =
        new FinalRestore(cluster, workload.getAdminSession(), workload.getClientHosts(), history);
    addCount("records restored", restore.checkRestore(survivingRecords));
  }

  private void checkTopic(HistoryTopic topic, List<ReadLog> runningReads) {
    ReadLog finalRead = new ReadLog(topic, "the final read", /* atLeastOnce= */ false);
    if (options.usesClockSteps()) {
      finalRead.allowReusedPositions(scheduler::getNowNanos);
    }
    waitUntil(finalRead.toString(), workload.startFinalRead(finalRead)::isFinished);
    finalRead.getDeliveries().forEach(delivery -> survivingRecords.add(delivery.record()));
    LossChecker checker =
        new LossChecker(ledger, incidents, finalRead, runningReads, scheduler.getNowNanos());
    List<SentRecord> records =
        history.getRecords().stream().filter(record -> record.getTopic().equals(topic)).toList();
    // The running applications may still have to receive records, or the report of a loss.
    long deadlineNanos = scheduler.getNowNanos() + STAGE_TIMEOUT_NANOS;
    while (scheduler.getNowNanos() < deadlineNanos && !checker.haveReadsCaughtUp(records)) {
      scheduler.runFor(POLL_INTERVAL_NANOS);
    }
    addCount("records lost or dropped", checker.checkRecords(records));
    CompletableFuture<TopicState> description =
        workload.getAdminSession().client().getAdmin().describeTopicAsync(topic.name(), false);
    waitUntil("the description of " + topic.name(), description::isDone);
    TopicHistory finalHistory =
        finalRead.isTopicMissing()
            ? TopicHistory.INITIAL
            : Timeline.fromBytes(description.join().getTimeline()).history();
    RefusalChecker refusalChecker =
        new RefusalChecker(ledger, incidents, topic, finalHistory, records);
    runningReads.forEach(refusalChecker::checkRead);
    refusalChecker.checkSends(options.usesClockSteps());
    addCount("reads diverged", runningReads.stream().filter(ReadLog::hasDiverged).count());
    addCount("topics lost or dropped", finalRead.isTopicMissing() ? 1 : 0);
    addCount("reports of DATA_LOST", runningReads.stream().mapToInt(ReadLog::getReportCount).sum());
  }

  private void waitUntil(String stage, BooleanSupplier condition) {
    long deadlineNanos = scheduler.getNowNanos() + STAGE_TIMEOUT_NANOS;
    while (!condition.getAsBoolean()) {
      if (scheduler.getNowNanos() >= deadlineNanos) {
        throw new Violation(Property.CONVERGENCE, "%s did not finish", stage);
      }
      scheduler.runFor(POLL_INTERVAL_NANOS);
    }
  }

  private void handleFault(String description) {
    printTrace("FAULT " + description);
    addCount("fault " + description.substring(0, description.indexOf(':')), 1);
  }

  private void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  private void printTrace(String text) {
    if (tracer != null) {
      tracer.printLine(text);
    }
  }
}
