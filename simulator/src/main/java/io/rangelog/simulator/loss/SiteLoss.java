package io.rangelog.simulator.loss;

import static java.util.Objects.requireNonNull;

import io.rangelog.client.ErrorCode;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.RestoreProgress;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.fault.ArchiveFaults;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.workload.ClientSession;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * Destroys a cluster with all its disks, and restores it from the archive into one of another size.
 *
 * @param listener receives the name of each fault, followed by a colon and its details
 */
record SiteLoss(
    Scheduler scheduler,
    SimulatedCluster cluster,
    LossWorkload workload,
    History history,
    DiskLedger ledger,
    RandomGenerator random,
    Consumer<String> listener) {
  private static final long MAX_POINT_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long RESTORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  Incident loseAndRestoreSite() {
    boolean hasFaults = random.nextInt(4) > 0;
    // A cluster has several points before the first of them is damaged.
    scheduler.runFor(2 * MAX_POINT_AGE_NANOS);
    long durationNanos = Draws.drawNanos(random, 1_000, 20_000);
    ReportedAge age =
        new ReportedAge(
            workload.getAdminSession(),
            cluster.getScenario().shardCount(),
            hasFaults ? new CoordinatorSkew(cluster)::computeMaxErrorNanos : () -> 0);
    Optional<ArchiveFaults> storeFaults =
        hasFaults ? Optional.of(startFaults(durationNanos)) : Optional.empty();
    scheduler.runFor(durationNanos + 1);
    // No report can know of the damage to a point that has been counted.
    long reportedNanos =
        storeFaults.filter(ArchiveFaults::hasDamagedObjects).isPresent()
            ? Long.MIN_VALUE
            : age.getCoveredNanos();

    RestoreFromArchive request =
        RestoreFromArchive.newBuilder()
            .setUri("simulated")
            .setSourceClusterId(cluster.findClusterId())
            .setTakeOwnership(random.nextBoolean())
            .build();
    listener.accept("SITE_LOSS: %s faults".formatted(hasFaults ? "after" : "without"));
    long lossNanos = scheduler.getNowNanos();
    Instant lossTime = Instant.EPOCH.plusNanos(SimulatedProcess.EPOCH_NANOS + lossNanos);
    cluster.getBrokers().forEach(BrokerHost::losePower);
    // Acknowledgements that are in flight reach their clients.
    scheduler.runFor(Draws.drawNanos(random, 300, 1_000));
    workload.restartClients();
    cluster.replaceCluster(random.nextInt(3, 7));
    history.addRestoreRequest();

    long faultNanos = random.nextBoolean() ? Draws.drawNanos(random, 1_000, 10_000) : 0;
    if (faultNanos > 0) {
      startFaults(faultNanos);
    }
    RestoreProgress result =
        restoreCluster(
            workload.getAdminSession(),
            request,
            lossTime,
            scheduler.getNowNanos() + faultNanos + RESTORE_TIMEOUT_NANOS);
    long restoreNanos = scheduler.getNowNanos();
    workload.restartApplications();
    scheduler.runFor(faultNanos);
    Set<StoredRecord> restored = readRecords(restoreNanos);
    restored.forEach(ledger::recordRestore);
    long pointNanos =
        result.getPointTimeNanos()
            - SimulatedProcess.EPOCH_NANOS
            - cluster.getScenario().maxClockSkewNanos();
    return new Incident.ClusterRestore(
        Math.max(
            reportedNanos,
            hasFaults ? pointNanos : Math.max(pointNanos, lossNanos - MAX_POINT_AGE_NANOS)),
        restoreNanos,
        /* graceful= */ true,
        /* erasedEnds= */ Map.of(),
        restored::contains);
  }

  /** Returns the readable records that were appended before {@code maxAppendNanos}. */
  private Set<StoredRecord> readRecords(long maxAppendNanos) {
    Set<StoredRecord> records = new HashSet<>();
    for (HistoryTopic topic : workload.getReadsByTopic().keySet()) {
      ReadLog read = new ReadLog(topic, "the read after a restore", /* atLeastOnce= */ false);

      if (!scheduler.runUntil(workload.startFinalRead(read)::isFinished, RESTORE_TIMEOUT_NANOS)) {
        throw new Violation(Property.CONVERGENCE, "%s did not finish", read);
      }
      read.getDeliveries().stream()
          .flatMap(delivery -> ledger.getAppearances(delivery.record()).stream())
          .filter(stored -> stored.appendNanos() < maxAppendNanos && read.hasReceived(stored))
          .forEach(records::add);
    }
    return records;
  }

  /** Repeats the command after a timeout, or a failure of the store. */
  static RestoreProgress restoreCluster(
      ClientSession session, RestoreFromArchive request, Instant lossTime, long deadlineNanos) {
    Scheduler scheduler = session.scheduler();
    Object lastFailure = "no answer";
    while (scheduler.getNowNanos() < deadlineNanos) {
      CompletableFuture<RestoreProgress> call =
          session.client().getAdmin().restoreFromArchiveAsync(request);
      if (!scheduler.runUntil(call::isDone, deadlineNanos - scheduler.getNowNanos())) {
        break;
      }
      if (!call.isCompletedExceptionally()) {
        return call.join();
      }
      lastFailure = call.exceptionNow();
      Optional<Long> branch = findBranch(lastFailure.toString(), lossTime);
      if (branch.isPresent()) {
        // An earlier incident was a restore from data directories, and no drill.
        return restoreCluster(
            session, request.toBuilder().setBranch(branch.get()).build(), lossTime, deadlineNanos);
      }
      if (!lastFailure.toString().contains("injected timeout")) {
        ClientSession.requireCode(call.exceptionNow(), ErrorCode.TIMEOUT);
      }
    }
    throw new Violation(
        Property.CONVERGENCE, "the restore from the archive fails: %s", lastFailure);
  }

  /**
   * Returns the branch of {@code message} whose last restore point is nearest to {@code lossTime}.
   */
  private static Optional<Long> findBranch(String message, Instant lossTime) {
    return Pattern.compile("--branch (\\d+) \\(until ([^)]+)\\)")
        .matcher(message)
        .results()
        .min(
            Comparator.comparing(
                match -> Duration.between(Instant.parse(match.group(2)), lossTime).abs()))
        .map(match -> Long.parseLong(match.group(1)));
  }

  /** All faults end within {@code durationNanos}. */
  private ArchiveFaults startFaults(long durationNanos) {
    ArchiveFaults storeFaults =
        new ArchiveFaults(
            scheduler, cluster, name -> listener.accept(name.replace("fault ", "") + ": store"));
    String pointPattern = ClusterIds.formatId(cluster.findClusterId()) + "/.*/points/.*";
    storeFaults.setDamageableKeys(key -> key.matches(pointPattern));
    storeFaults.start(durationNanos);
    for (BrokerHost broker : cluster.getBrokers()) {
      if (Draws.drawChance(random, 0.3)) {
        long startNanos = random.nextLong(durationNanos);
        scheduler.schedule(
            startNanos, () -> interruptBroker(broker, random.nextLong(durationNanos - startNanos)));
      }
    }
    return storeFaults;
  }

  private void interruptBroker(BrokerHost broker, long durationNanos) {
    SimulatedProcess process = requireNonNull(broker.getProcess());
    if (random.nextBoolean()) {
      listener.accept("CRASH: " + broker.getHost());
      broker.crash();
      scheduler.schedule(durationNanos, broker::start);
    } else {
      listener.accept("PAUSE: " + broker.getHost());
      process.pause();
      scheduler.schedule(durationNanos, process::resume);
    }
  }
}
