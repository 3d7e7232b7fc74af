package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulated.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Writes during random faults. {@link FakeShard} checks that all members apply the same commands,
 * and after each round the cluster must converge and hold every acknowledged write. Replay one seed
 * with {@code -Dseed.first=N -Dseed.count=1}.
 */
class RandomFaultTest {
  private static final int ROUND_COUNT = 3;
  private static final int STEPS_PER_ROUND = 40;

  private final Map<String, ControlClient> clientsByName = new LinkedHashMap<>();
  private final List<TestBroker> wipedBrokers = new ArrayList<>();
  private final Set<Integer> diskVictimIds = new HashSet<>();
  private TestCluster cluster;
  private RandomGenerator random;
  private boolean roundHasReboot;

  static LongStream listSeeds() {
    long first = Long.getLong("seed.first", 0);
    return LongStream.range(first, first + Long.getLong("seed.count", 10));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void acknowledgedWritesSurvive(long seed) {
    cluster = new TestCluster(seed, seed % 2 == 0 ? 3 : 5, 2, TestCluster.SHORT_TIMEOUTS);
    random = cluster.scheduler.splitRandom();
    cluster.startAll();
    for (int round = 0; round < ROUND_COUNT; round++) {
      runRound();
      healFaults();
      assertThat(cluster.readNames(pickBroker()))
          .doesNotHaveDuplicates()
          .containsAll(listAcknowledgedNames());
    }
    assertThat(listAcknowledgedNames()).isNotEmpty();
  }

  /** One disk per round is lost, since a Raft group cannot outlive a majority of its disks. */
  private void runRound() {
    TestBroker diskVictim = pickBroker();
    diskVictimIds.add(diskVictim.getBrokerId());
    SimulatedDisk.Snapshot backup = diskVictim.disk.takeSnapshot();
    // Peers hear of a write after the backup, and persist that, before the faults begin.
    cluster.runFor(4_000);
    int diskFaultStep = random.nextInt(STEPS_PER_ROUND);
    for (int step = 0; step < STEPS_PER_ROUND; step++) {
      if (step == diskFaultStep) {
        diskVictim.crash();
        if (random.nextBoolean()) {
          diskVictim.disk.wipe();
          wipedBrokers.add(diskVictim);
        } else {
          diskVictim.disk.loadSnapshot(backup);
        }
      }
      injectFault(pickBroker());
      for (int count = 0; count < 3; count++) {
        String name = "name-" + clientsByName.size();
        clientsByName.put(name, cluster.connectClient(pickBroker()));
        clientsByName.get(name).sendRequest(TestCluster.createWrite(name));
        cluster.runFor(random.nextInt(random.nextInt(10) == 0 ? 2_000 : 100));
      }
    }
  }

  private void injectFault(TestBroker broker) {
    if (!broker.isRunning()) {
      broker.startProcess();
    } else if (broker.process.isPaused()) {
      broker.process.resume();
    } else {
      switch (random.nextInt(16)) {
        case 0 -> broker.crash();
        case 1 -> {
          broker.losePower();
          roundHasReboot = true;
        }
        case 2 -> broker.restartProcess();
        case 3 -> broker.process.pause();
        case 4 -> cluster.isolate(broker);
        case 5 -> cluster.network.blockLink(broker.host, pickBroker().host);
        case 6, 7, 8 -> cluster.network.heal();
        case 9 -> cluster.network.resetConnections(info -> info.involvesHost(broker.host));
        case 10 -> broker.disk.setHung(true);
        case 11 -> cluster.brokers.forEach(other -> other.disk.setHung(false));
        case 12 -> broker.disk.setSyncDelayNanos(TestCluster.toNanos(random.nextInt(100)));
        case 13 -> cluster.addBroker(cluster.brokers.size()).startProcess();
        default -> {}
      }
    }
  }

  private void healFaults() {
    cluster.network.heal();
    for (TestBroker broker : cluster.brokers) {
      broker.disk.setHung(false);
      if (!broker.isRunning()) {
        broker.startProcess();
      } else if (broker.process.isPaused()) {
        broker.process.resume();
      }
    }
    // Without a reboot the other members are verified, so a wiped disk needs no declaration.
    cluster.waitUntilHealthyWithOperator(
        roundHasReboot ? wipedBrokers : List.of(),
        /* hadOtherDiskFault= */ diskVictimIds.size() > 1,
        15_000);
    wipedBrokers.clear();
    roundHasReboot = false;
    cluster.runFor(5_000);
    int memberCount = cluster.brokers.size() < 5 ? 3 : 5;
    cluster.waitForStatus(
        status ->
            status.getShardsList().stream()
                .allMatch(shard -> shard.getMemberBrokerIdsCount() == memberCount),
        5_000);
  }

  private List<String> listAcknowledgedNames() {
    List<String> names = new ArrayList<>();
    clientsByName.forEach(
        (name, client) -> {
          assertThat(client.responses).hasSizeLessThan(2);
          if (!client.responses.isEmpty() && client.responses.getFirst().hasTopicList()) {
            names.add(name);
          }
        });
    return names;
  }

  private TestBroker pickBroker() {
    return cluster.getBroker(random.nextInt(cluster.brokers.size()));
  }
}
