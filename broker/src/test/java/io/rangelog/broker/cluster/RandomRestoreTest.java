package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.storage.engine.LogStorage;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Restores random sets of brokers, on random machines, several times in one cluster. A complete
 * restore must need only its one command, and no other may lose a name without an acceptance.
 */
class RandomRestoreTest {
  private static final int ROUND_COUNT = 3;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("rangelog.seedCount", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void nameIsLostOnlyByACompleteRestoreOrAnAcceptance(long seed) {
    runRounds(seed, /* killsBeforeBackup= */ false);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void backupsOfKilledBrokersLoseANameOnlyInTheSameWays(long seed) {
    runRounds(seed, /* killsBeforeBackup= */ true);
  }

  private static void runRounds(long seed, boolean killsBeforeBackup) {
    TestCluster cluster =
        new TestCluster(seed, 3 + (int) (seed % 4), 1, ClusterTimeouts.createDefault()).startAll();
    RandomGenerator random = cluster.scheduler.splitRandom();
    TestBroker client = cluster.getBroker(0);
    for (int round = 0; round < ROUND_COUNT; round++) {
      cluster.runFor(5_000);
      cluster.writeName(client, "saved-" + round);
      List<String> savedNames = List.copyOf(cluster.getHistory(0));
      if (killsBeforeBackup) {
        cluster.brokers.forEach(TestBroker::crash);
      } else {
        stopGracefully(cluster);
      }
      List<SimulatedDisk.Snapshot> backups =
          cluster.brokers.stream().map(broker -> broker.disk.takeSnapshot()).toList();
      for (TestBroker broker : cluster.brokers) {
        // A majority on new machines counts as restored, so only a minority moves.
        int index = Math.floorMod(broker.getBrokerId() - round, cluster.brokers.size());
        if (!killsBeforeBackup && 2 * (index + 1) < cluster.brokers.size()) {
          changeMachine(broker, random);
        } else if (random.nextInt(4) <= 1) {
          broker.disk.losePower();
        }
      }
      cluster.startAll().runFor(random.nextInt(3_000));
      cluster.writeName(client, "later-" + round);
      cluster.runFor(200);

      boolean isComplete = random.nextInt(3) == 0;
      List<TestBroker> restored =
          cluster.brokers.stream().filter(_ -> isComplete || random.nextInt(4) > 0).toList();
      cluster.brokers.forEach(TestBroker::crash);
      restored.forEach(broker -> broker.disk.loadSnapshot(backups.get(broker.getBrokerId())));
      cluster.brokers.forEach(broker -> changeMachine(broker, random));
      cluster.brokers.forEach(TestBroker::startProcess);
      if (restored.equals(cluster.brokers)) {
        cluster.restoreAll();
      }
      boolean isAccepted = acceptAwaitedLosses(cluster);
      cluster.waitUntilHealthy(5_000);

      List<String> names = cluster.readNames(client);
      if (restored.equals(cluster.brokers)) {
        assertThat(isAccepted).as("acceptance in round %d", round).isFalse();
        assertThat(names).isEqualTo(savedNames);
      } else {
        assertThat(names).containsAll(isAccepted ? savedNames : cluster.getHistory(0));
      }
      cluster.getHistory(0).retainAll(names);
    }
  }

  private static void stopGracefully(TestCluster cluster) {
    for (TestBroker broker : cluster.brokers) {
      ((LogStorage) broker.storage).recordStop(() -> broker.process.crash());
    }
    cluster.waitUntil(() -> cluster.brokers.stream().noneMatch(TestBroker::isRunning), 1_000);
    cluster.brokers.forEach(broker -> broker.disk.crashProcess());
  }

  private static void changeMachine(TestBroker broker, RandomGenerator random) {
    switch (random.nextInt(4)) {
      case 0 -> broker.disk.losePower();
      case 1 -> broker.disk.moveToNewMachine();
      default -> {}
    }
  }

  /** Runs the commands that the health names, and returns whether there were any. */
  private static boolean acceptAwaitedLosses(TestCluster cluster) {
    boolean isAccepted = false;
    for (int attempt = 0; attempt <= cluster.shardCount; attempt++) {
      cluster.runFor(5_000);
      TestBroker recipient = cluster.getBroker(0);
      List<DiskWait> waits =
          cluster
              .callBroker(
                  recipient,
                  ControlRequest.newBuilder().setGetHealth(GetHealth.getDefaultInstance()))
              .getHealth()
              .getFindingsList()
              .stream()
              .map(Health.Finding::getWait)
              .filter(wait -> wait.getBrokerIdsCount() > 0)
              .toList();
      if (waits.stream().anyMatch(DiskWait::getNeedsRestore)) {
        // The disks that were not restored have moved to new machines.
        cluster.declareRestore();
      } else if (!waits.isEmpty()) {
        cluster.declareLost(recipient, waits.getFirst().getBrokerIds(0), true);
      }
      isAccepted |= !waits.isEmpty();
    }
    return isAccepted;
  }
}
