package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.Broker;
import io.rangelog.broker.BrokerRuntime;
import io.rangelog.client.Admin;
import io.rangelog.client.ClientConfig;
import io.rangelog.client.DataLostException;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedNetwork;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.scenario.SimulationScenario;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Three brokers with one shard, which can be backed up and restored as a whole. It has none of the
 * checkers of {@link ScriptedRun}, because those assume a single history.
 */
final class RestorableCluster {
  private static final int BROKER_COUNT = 3;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  private final SimulationScenario scenario =
      new RunBuilder(1).setBrokerCount(BROKER_COUNT).createScenario();
  private final Scheduler scheduler = new Scheduler(scenario.seed());
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final List<SimulatedDisk> disks =
      Stream.generate(() -> new SimulatedDisk(scheduler.splitRandom()))
          .limit(BROKER_COUNT)
          .toList();
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private final Map<GroupConsumer, Integer> lossCountsByWorker = new HashMap<>();
  private Duration clockOffset = Duration.ZERO;
  private int clientCount;
  private int restoreCount;
  private boolean replacesMachines;
  private boolean runsPreviousRelease;

  RestorableCluster() {
    this(/* finalized= */ true);
  }

  /**
   * Unless {@code finalized}, brokers of the previous release form the cluster, and are then
   * upgraded.
   */
  RestorableCluster(boolean finalized) {
    runsPreviousRelease = !finalized;
    startBrokers().forEach(Broker::requestFormation);
    if (runsPreviousRelease) {
      runsPreviousRelease = false;
      runFor(Duration.ofSeconds(2));
      takeBackup();
    }
  }

  ClientHost createClient() {
    return new ClientHost(
        scheduler,
        network,
        "client" + clientCount++,
        ClientConfig.createBuilder(scenario.getSeedAddresses()));
  }

  /** Sets the error of all brokers' wall clocks from their next start. */
  void setClockOffset(Duration offset) {
    clockOffset = offset;
  }

  /** From now on, each restore moves the disks to new machines. */
  void replaceMachinesAtEachRestore() {
    replacesMachines = true;
  }

  /** Reboots the brokers around a backup, and returns the action that restores it. */
  Runnable takeBackup() {
    runFor(Duration.ofSeconds(1));
    stopBrokers();
    List<SimulatedDisk.Snapshot> backups = disks.stream().map(SimulatedDisk::takeSnapshot).toList();
    restartBrokers(/* declaresRestore= */ false);
    return () -> {
      stopBrokers();
      for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
        disks.get(brokerId).loadSnapshot(backups.get(brokerId));
      }
      if (replacesMachines) {
        disks.forEach(SimulatedDisk::moveToNewMachine);
      }
      restartBrokers(/* declaresRestore= */ true);
    };
  }

  /** Returns the next batch of {@code worker}, which may get one {@code DATA_LOST} per restore. */
  GroupBatch pollPastRestores(GroupConsumer worker) {
    try {
      return worker.pollNow();
    } catch (DataLostException _) {
      assertThat(lossCountsByWorker.merge(worker, 1, Integer::sum))
          .as("the DATA_LOST count of one worker")
          .isLessThanOrEqualTo(restoreCount);
      return worker.pollNow();
    }
  }

  void runFor(Duration duration) {
    scheduler.runFor(duration.toNanos());
  }

  <T> T await(CompletableFuture<T> future) {
    assertThat(scheduler.runUntil(future::isDone, CALL_TIMEOUT.toNanos())).isTrue();
    return future.join();
  }

  private void stopBrokers() {
    processes.forEach(SimulatedProcess::crash);
    processes.clear();
    disks.forEach(SimulatedDisk::losePower);
  }

  private void restartBrokers(boolean declaresRestore) {
    startBrokers();
    Admin admin = createClient().getSession().client().getAdmin();
    if (declaresRestore) {
      await(admin.restoreClusterAsync());
      restoreCount++;
    }
    await(admin.listTopicsAsync());
  }

  private List<Broker> startBrokers() {
    List<Broker> brokers = new ArrayList<>();
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      SimulatedProcess process = scheduler.createProcess(Hosts.formatBrokerHost(brokerId));
      process.setWallClockOffsetNanos(clockOffset.toNanos());
      if (runsPreviousRelease) {
        process.setMaxWireVersion(FeatureVersion.PREVIOUS.getWireVersion());
      }
      processes.add(process);
      BrokerRuntime runtime =
          new BrokerRuntime(
              process.createLoop("control"),
              process.createLoop("data"),
              List.of(process.createLoop("delivery")),
              network.attach(process),
              disks
                  .get(brokerId)
                  .mount(
                      process.createLoop("disk"),
                      error -> {
                        throw new AssertionError(error);
                      }));
      brokers.add(Broker.start(scenario.createBrokerConfig(brokerId), runtime));
    }
    return brokers;
  }
}
