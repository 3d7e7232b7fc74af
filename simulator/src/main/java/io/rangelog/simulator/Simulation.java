package io.rangelog.simulator;

import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulator.checker.AvailabilityChecker;
import io.rangelog.simulator.checker.Checkers;
import io.rangelog.simulator.cluster.BufferLeakCheck;
import io.rangelog.simulator.cluster.Redundancy;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.fault.ArchiveFaults;
import io.rangelog.simulator.fault.FaultSchedule;
import io.rangelog.simulator.fault.Faults;
import io.rangelog.simulator.fault.LossBudget;
import io.rangelog.simulator.fault.LossOperator;
import io.rangelog.simulator.history.GroupHistory;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.Impairment;
import io.rangelog.simulator.history.Read;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.loss.FinalRestore;
import io.rangelog.simulator.loss.LossSimulation;
import io.rangelog.simulator.observation.ClientFrameObserver;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.ProtocolStep;
import io.rangelog.simulator.observation.StepDetector;
import io.rangelog.simulator.pipeline.Pipeline;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.trace.LogCapture;
import io.rangelog.simulator.trace.TraceHash;
import io.rangelog.simulator.trace.Tracer;
import io.rangelog.simulator.upgrade.UpgradeOperator;
import io.rangelog.simulator.workload.Workload;
import java.io.PrintWriter;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One run: formation, a workload under faults, convergence, and the final checks. */
public final class Simulation {
  private final SimulationScenario scenario;
  private final Scheduler scheduler;
  private final History history = new History();
  private final ClusterModel model;
  private final Checkers checkers;
  private final SimulatedCluster cluster;
  private final Redundancy redundancy;
  private final LossBudget lossBudget;
  private final LossOperator lossOperator;
  private final @Nullable UpgradeOperator upgradeOperator;
  private final Workload workload;
  private final FaultSchedule faultSchedule;
  private final Optional<ArchiveFaults> archiveFaults;
  private final TraceHash traceHash;
  private final @Nullable Tracer tracer;
  private final SortedMap<String, Long> counts = new TreeMap<>();
  private final Map<ProtocolStep, Long> stepCounts = new EnumMap<>(ProtocolStep.class);

  /** Prepares a run, which prints its trace to {@code traceOutput} unless that is null. */
  public Simulation(SimulationScenario scenario, @Nullable PrintWriter traceOutput) {
    this.scenario = scenario;
    scheduler = new Scheduler(scenario.seed());
    SimulatedNetwork network = new SimulatedNetwork(scheduler, scenario.network());
    model = new ClusterModel(history, scheduler::getNowNanos);
    // The tracer is the first observer, so that the trace includes an event that fails a checker.
    tracer = traceOutput == null ? null : new Tracer(scheduler, traceOutput);
    if (tracer != null) {
      network.addObserver(tracer);
      model.addListener(tracer);
    }
    checkers = new Checkers(model);
    traceHash = new TraceHash(scheduler);
    StepDetector stepDetector = new StepDetector(model, this::handleStep);
    model.addListener(stepDetector);
    network.addObserver(traceHash);
    network.addObserver(new ClientFrameObserver(model));
    network.addObserver(stepDetector);
    cluster = new SimulatedCluster(scheduler, network, model, scenario);
    workload = new Workload(scheduler, network, history, scenario);
    if (scenario.usesTokens()) {
      cluster.requireTokens(workload.createTokenTable());
      addCount("runs with tokens", 1);
    }
    redundancy = new Redundancy(cluster, model, scenario.shardCount());
    lossBudget =
        new LossBudget(
            scheduler, cluster, model, redundancy, scenario.faults().maxDamagedBrokerCount());
    lossOperator = new LossOperator(workload.getProbeSession(), cluster, lossBudget, model);
    Faults faults =
        new Faults(scheduler, network, cluster, workload.getClientHosts(), history, lossBudget);
    faultSchedule =
        new FaultSchedule(scheduler, faults, cluster, model, scenario, this::handleFault);
    upgradeOperator =
        scenario.mixesReleases()
            ? new UpgradeOperator(
                workload.getProbeSession(),
                // Only clients of this release can run a pipeline.
                scenario.runsPipeline() ? List.of() : workload.getClientHosts(),
                cluster,
                faults,
                history,
                name -> addCount(name, 1))
            : null;
    if (upgradeOperator != null) {
      network.addObserver(upgradeOperator.getFrameChecker());
    }
    archiveFaults =
        cluster
            .findArchive()
            .map(_ -> new ArchiveFaults(scheduler, cluster, this::handleArchiveEvent));
    archiveFaults.ifPresent(model::addListener);
  }

  public static RunResult runSeed(long seed) {
    return runSeed(seed, null);
  }

  /** Runs {@code seed}, and prints its trace to {@code traceOutput} unless that is null. */
  public static RunResult runSeed(long seed, @Nullable PrintWriter traceOutput) {
    SimulationScenario scenario = SimulationScenario.draw(seed);
    return seed >= SimulationScenario.FIRST_LOSS_SEED
        ? new LossSimulation(scenario, traceOutput).run()
        : new Simulation(scenario, traceOutput).run();
  }

  /** Runs once. A violation or an exception in a broker or client becomes the result's failure. */
  public RunResult run() {
    LogCapture.setSink(tracer == null ? null : tracer::printLine);
    Throwable failure = null;
    try {
      runPhases();
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      failure = e;
    }
    countEvents();
    return new RunResult(
        scenario.seed(), traceHash.getHash(), scheduler.getNowNanos(), counts, failure);
  }

  private void runPhases() {
    printTrace(scenario.toString());
    Convergence convergence =
        new Convergence(scheduler, workload, model, redundancy, lossBudget, lossOperator, scenario);
    RandomGenerator random = scheduler.splitRandom();
    for (int index = 0; index < scenario.founderCount(); index++) {
      cluster.addBroker();
      scheduler.runFor(Draws.drawNanos(random, 1, 500));
    }
    if (!scenario.faults().duringFormation()) {
      convergence.awaitTopics();
    }
    for (int index = scenario.founderCount(); index < scenario.brokerCount(); index++) {
      scheduler.schedule(random.nextLong(scenario.durationNanos()), cluster::addBroker);
    }
    if (upgradeOperator != null) {
      upgradeOperator.start(scenario.durationNanos());
    }
    Optional<Pipeline> pipeline =
        scenario.runsPipeline()
            ? Optional.of(
                new Pipeline(
                    scheduler.splitRandom(),
                    history,
                    workload.getProbeHost(),
                    workload.getClientHosts()))
            : Optional.empty();
    if (upgradeOperator != null) {
      pipeline.ifPresent(Pipeline::expectUpgrade);
    }
    pipeline.ifPresent(Pipeline::start);
    runFaults(scenario.durationNanos());
    // The recoveries that a declaration starts must tolerate faults too.
    if (random.nextBoolean() && lossOperator.runUntilDeclarations(random.nextInt(1, 4))) {
      addCount("runs with faults after a declaration", 1);
      runFaults(Draws.drawNanos(random, 5_000, 40_000));
    }
    printTrace("CONVERGENCE");
    if (upgradeOperator != null && pipeline.isPresent()) {
      upgradeOperator.completeUpgrade();
      lossOperator.declareAllDestroyedBrokers();
    }
    pipeline.ifPresent(Pipeline::stop);
    convergence.awaitAllStages();
    pipeline.ifPresent(present -> present.checkStages(/* mayLoseData= */ false, this::addCount));
    checkers.checkFinalState();
    BufferLeakCheck.checkBrokers(cluster, scheduler);
    AvailabilityChecker availabilityChecker =
        new AvailabilityChecker(model, Workload.PROBE_HOST, scenario.founderCount() >= 3);
    for (Workload.Probe probe : workload.getProbes()) {
      availabilityChecker.checkProbe(probe.records(), probe.read());
    }
    addCount("probe deadlines during faults", availabilityChecker.getCheckedDuringFaultCount());
    // No report can know of damage that no check has reached, so such a run restores nothing.
    if (archiveFaults.filter(faults -> !faults.hasDamagedArchives()).isPresent()) {
      checkRestore();
    }
  }

  private void checkRestore() {
    printTrace("FINAL RESTORE");
    List<SentRecord> records =
        history.getRecords().stream()
            .filter(record -> !history.hasDeletionRequest(record.getTopic().name()))
            .toList();
    FinalRestore restore =
        new FinalRestore(cluster, workload.getProbeSession(), workload.getClientHosts(), history);
    addCount("records restored", restore.checkRestore(records));
  }

  private void runFaults(long durationNanos) {
    faultSchedule.start(durationNanos);
    archiveFaults.ifPresent(faults -> faults.start(durationNanos));
    lossOperator.onFaultsStarted(durationNanos);
    scheduler.runFor(durationNanos);
  }

  private void handleStep(ProtocolStep step, List<Integer> brokerIds) {
    stepCounts.merge(step, 1L, Long::sum);
    faultSchedule.handleStep(step, brokerIds);
  }

  private void handleFault(Impairment impairment, @Nullable ProtocolStep trigger) {
    printTrace("FAULT " + impairment + " after " + trigger);
    if (scheduler.getNowNanos() >= scenario.faults().idleAfterNanos()) {
      workload.stopWriters();
    }
    addCount("fault " + impairment.description(), 1);
    if (lossBudget.getDamagedBrokerCount() > 1) {
      addCount("faults with several damaged disks", 1);
    }
    if (trigger != null) {
      addCount("fault after " + trigger, 1);
    }
  }

  private void handleArchiveEvent(String name) {
    printTrace("ARCHIVE " + name);
    addCount(name, 1);
  }

  private void countEvents() {
    addCount("scheduler events", scheduler.getEventCount());
    addCount("losses repaired", lossBudget.getRepairCount());
    addCount("declarations of loss", lossOperator.getDeclarationCount());
    addCount("acceptances of loss", lossOperator.getAcceptanceCount());
    for (ProtocolStep step : ProtocolStep.values()) {
      addCount("step " + step, stepCounts.getOrDefault(step, 0L));
    }
    history.getRecords().stream()
        .flatMap(record -> record.getSends().stream())
        .collect(Collectors.groupingBy(SentRecord.Send::outcome, Collectors.counting()))
        .forEach((outcome, count) -> addCount("send " + outcome, count));
    history
        .getLookups()
        .forEach(
            each ->
                addCount(
                    each.record() == null ? "lookups without a record" : "lookups with a record",
                    1));
    for (Read read : history.getReads()) {
      addCount("read from " + read.getStart().getClass().getSimpleName(), 1);
      addCount("read records", read.getSteps().size());
      addCount("read ends", read.getEnds().size());
    }
    for (GroupHistory group : history.getGroups()) {
      addCount(group.usesStore() ? "groups with a store" : "groups without a store", 1);
      group.getEvents().forEach(event -> addCount("group " + event.getClass().getSimpleName(), 1));
    }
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
