package io.rangelog.simulator.loss;

import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.scenario.Draws;
import io.rangelog.simulator.workload.ClientHost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Draws and applies one incident at a time. Every broker that is not destroyed runs afterwards.
 *
 * @param listener receives the name of each fault, followed by a colon and its details
 */
record IncidentInjector(
    Scheduler scheduler,
    SimulatedNetwork network,
    SimulatedCluster cluster,
    LossWorkload workload,
    DiskLedger ledger,
    LossOptions options,
    RandomGenerator random,
    Consumer<String> listener) {
  /** Exceeds the 30 s in which a broker moves its leaderships. */
  private static final long STOP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(35);

  private static final int REPLICA_COUNT = 3;

  enum DiskFault {
    EMPTY_DISK,
    DESTROYED_MACHINE,
    RESTORED_BACKUP,
    RESTORED_SNAPSHOT,
    DAMAGED_SHARD_LOGS
  }

  /** Takes the runbook's backup, lets the cluster continue, and restores every data directory. */
  List<Incident> restoreCluster(RecoveryOperator operator) {
    List<BrokerHost> brokers = cluster.getBrokers();
    boolean graceful = stopBrokers(brokers);
    long backupNanos = scheduler.getNowNanos();
    Map<BrokerHost, SimulatedDisk.Snapshot> backups = takeSnapshots(brokers);
    Map<Long, Long> savedEnds = getClosedEnds(brokers);
    savedEnds.putAll(ledger.takeDeletedClosures());
    listener.accept("BACKUP: all brokers, %s".formatted(graceful ? "stopped" : "killed"));
    startBrokers(brokers);
    List<Incident> restores = new ArrayList<>();
    for (int count = options.repeatsRestores() ? 2 : 1; count > 0; count--) {
      runWorkload();
      pauseClients();
      stopBrokers(brokers);
      Map<Long, Long> erasedEnds = getClosedEnds(brokers);
      // The restore also erases a closure whose copies retention or the archive has deleted since.
      ledger.takeDeletedClosures().forEach((id, end) -> erasedEnds.merge(id, end, Math::min));
      savedEnds.forEach(erasedEnds::remove);
      backups.forEach(BrokerHost::restoreDisk);
      boolean movesDisks = Draws.drawChance(random, 0.2);
      if (movesDisks) {
        brokers.forEach(broker -> broker.getDisk().moveToNewMachine());
      }
      listener.accept("CLUSTER_RESTORE: on %s machines".formatted(movesDisks ? "new" : "the same"));
      stepClocks();
      long restoreNanos = scheduler.getNowNanos();
      startBrokers(brokers);
      startPartition();
      operator.declareRestore();
      restores.add(new Incident.ClusterRestore(backupNanos, restoreNanos, graceful, erasedEnds));
    }
    return restores;
  }

  /** Damages two or more disks, and leaves at least one intact, which may be outdated. */
  Incident.DiskLoss loseDisks() {
    List<BrokerHost> brokers = new ArrayList<>(cluster.getBrokers());
    Collections.shuffle(brokers, random);
    int targetCount = random.nextInt(2, brokers.size());
    if (brokers.size() > REPLICA_COUNT && Draws.drawChance(random, 0.4)) {
      // A stream loses all its replicas, while its shard may keep a majority.
      brokers.sort(Comparator.comparing(broker -> !ledger.holdsLatestStream(broker.getBrokerId())));
      targetCount = REPLICA_COUNT;
    }
    List<BrokerHost> targets = List.copyOf(brokers.subList(0, targetCount));
    List<DiskFault> kinds =
        random.nextBoolean()
            ? List.of(Draws.drawElement(random, List.of(DiskFault.values())))
            : Draws.drawSubset(random, List.of(DiskFault.values()));
    Map<BrokerHost, DiskFault> faults = new LinkedHashMap<>();
    targets.forEach(target -> faults.put(target, Draws.drawElement(random, kinds)));

    List<BrokerHost> stopped =
        targets.stream().filter(each -> faults.get(each) == DiskFault.RESTORED_BACKUP).toList();
    stopBrokers(stopped);
    Map<BrokerHost, SimulatedDisk.Snapshot> backups = takeSnapshots(targets);
    listener.accept("BACKUP: " + targets.stream().map(BrokerHost::getHost).toList());
    startBrokers(stopped);
    if (random.nextBoolean()) {
      // If it stopped at the time of the backups, their restore would be one of the whole cluster.
      scheduler.runFor(Draws.drawNanos(random, stopped.isEmpty() ? 1 : 3_000, 5_000));
      brokers.getLast().crash();
      listener.accept("OUTDATED_BROKER: " + brokers.getLast().getHost());
    }
    runWorkload();
    pauseClients();

    Incident.DiskLoss loss = new Incident.DiskLoss(scheduler.getNowNanos(), getClosedEnds(brokers));
    loss.setArchivedEnds(ledger.collectArchivedEnds(getClosedEnds(brokers)));
    brokers.stream()
        .filter(broker -> !targets.contains(broker) && broker.getProcess() != null)
        .forEach(broker -> addSurvivingCopies(loss, broker));
    backups.forEach(
        (target, backup) -> applyFault(Objects.requireNonNull(faults.get(target)), target, backup));
    scheduler.runFor(Draws.drawNanos(random, 1, 10_000));
    Collections.shuffle(brokers, random);
    for (BrokerHost broker : brokers) {
      if (broker.getProcess() == null && !broker.isDestroyed()) {
        broker.start();
        addSurvivingCopies(loss, broker);
        scheduler.runFor(Draws.drawNanos(random, 1, 2_000));
      }
    }
    if (options.usesPartitions()) {
      // The operator would otherwise declare running brokers lost.
      network.heal();
      // Blocks that the partition has delayed still reach the intact brokers.
      scheduler.schedule(
          RecoveryOperator.SETTLE_NANOS,
          () ->
              brokers.stream()
                  .filter(broker -> !targets.contains(broker))
                  .forEach(
                      broker ->
                          loss.addSurvivingCopies(ledger.getHeldPositions(broker.getBrokerId()))));
    }
    return loss;
  }

  private void addSurvivingCopies(Incident.DiskLoss loss, BrokerHost broker) {
    loss.addSurvivingCopies(ledger.getHeldPositions(broker.getBrokerId()));
    loss.addSurvivingEnds(getClosedEnds(List.of(broker)));
  }

  private Map<Long, Long> getClosedEnds(List<BrokerHost> brokers) {
    return ledger.getClosedEnds(brokers.stream().map(BrokerHost::getBrokerId).toList());
  }

  private void applyFault(DiskFault fault, BrokerHost target, SimulatedDisk.Snapshot backup) {
    boolean reboots = Draws.drawChance(random, 0.3);
    listener.accept("%s: %s%s".formatted(fault, target.getHost(), reboots ? " with a reboot" : ""));
    if (reboots) {
      target.losePower();
    }
    target.crash();
    switch (fault) {
      case EMPTY_DISK -> target.wipeDisk();
      case DESTROYED_MACHINE -> target.destroy();
      case RESTORED_BACKUP, RESTORED_SNAPSHOT -> target.restoreDisk(backup);
      case DAMAGED_SHARD_LOGS -> damageShardLogs(target.getDisk());
    }
  }

  private void damageShardLogs(SimulatedDisk disk) {
    for (String name : disk.listFiles()) {
      long sizeBytes = disk.getFileSizeBytes(name);
      if (name.startsWith("state-raft-shard-") && sizeBytes > 0) {
        disk.flipBurst(name, random.nextLong(sizeBytes * Byte.SIZE));
      }
    }
  }

  /** Lets the applications write what the incident will then remove, also to a new topic. */
  private void runWorkload() {
    if (random.nextBoolean()) {
      workload.addTopic();
    }
    startPartition();
    stepClocks();
    scheduler.runFor(Draws.drawNanos(random, 1_000, 15_000));
    stepClocks();
  }

  private void startPartition() {
    if (options.usesPartitions() && random.nextBoolean()) {
      List<String> hosts =
          new ArrayList<>(cluster.getBrokers().stream().map(BrokerHost::getHost).toList());
      Collections.shuffle(hosts, random);
      int count = random.nextInt(1, hosts.size());
      listener.accept("PARTITION: " + hosts.subList(0, count));
      network.partition(hosts.subList(0, count), hosts.subList(count, hosts.size()));
      scheduler.schedule(Draws.drawNanos(random, 500, 20_000), network::heal);
    }
  }

  private void stepClocks() {
    if (options.usesClockSteps() && random.nextBoolean()) {
      long stepNanos = Draws.drawNanos(random, 1_000, 3_600_000) * (random.nextBoolean() ? 1 : -1);
      listener.accept("CLOCK_STEP: all brokers by %d ns".formatted(stepNanos));
      cluster.getBrokers().forEach(broker -> broker.stepClock(stepNanos));
    }
  }

  /** A paused client keeps its stream IDs, routes and leases until after the incident. */
  private void pauseClients() {
    for (ClientHost host : workload.getClientHosts()) {
      if (random.nextBoolean()) {
        SimulatedProcess process = host.getProcess();
        process.pause();
        listener.accept("CLIENT_PAUSE: " + host.getHost());
        scheduler.schedule(Draws.drawNanos(random, 5_000, 60_000), process::resume);
      }
    }
  }

  /** Returns whether all {@code brokers} have stopped gracefully. */
  private boolean stopBrokers(List<BrokerHost> brokers) {
    boolean graceful = false;
    if (Draws.drawChance(random, 0.3)) {
      brokers.forEach(BrokerHost::stopAndRecordStop);
      graceful =
          scheduler.runUntil(
              () -> brokers.stream().allMatch(broker -> broker.getProcess() == null),
              STOP_TIMEOUT_NANOS);
    }
    brokers.forEach(BrokerHost::crash);
    if (Draws.drawChance(random, 0.3)) {
      brokers.forEach(BrokerHost::losePower);
    }
    // Acknowledgements that are in flight reach their clients.
    scheduler.runFor(Draws.drawNanos(random, 300, 1_000));
    return graceful;
  }

  private void startBrokers(List<BrokerHost> brokers) {
    for (BrokerHost broker : brokers) {
      broker.start();
      scheduler.runFor(Draws.drawNanos(random, 1, 500));
    }
  }

  private static Map<BrokerHost, SimulatedDisk.Snapshot> takeSnapshots(List<BrokerHost> brokers) {
    Map<BrokerHost, SimulatedDisk.Snapshot> snapshots = new LinkedHashMap<>();
    brokers.forEach(broker -> snapshots.put(broker, broker.getDisk().takeSnapshot()));
    return snapshots;
  }
}
