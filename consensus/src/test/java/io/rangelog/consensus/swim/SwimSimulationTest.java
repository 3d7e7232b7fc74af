package io.rangelog.consensus.swim;

import static io.rangelog.consensus.VirtualScheduler.NANOS_PER_MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.consensus.proto.MemberUpdate;
import io.rangelog.consensus.proto.SwimMessage;
import io.rangelog.consensus.swim.SwimCluster.Broker;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are virtual. */
class SwimSimulationTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 90})
  void detectsCrashAndAcceptsRestartedProcess(int brokerCount) {
    SwimCluster cluster = SwimCluster.createConverged(1, brokerCount);
    Broker broker = cluster.brokers.get(1);
    for (int restartCount = 0; restartCount < 4; restartCount++) {
      broker.crash();
      assertThat(cluster.waitUntilAccurate()).isLessThan(5000);
      broker.start();
      assertThat(cluster.waitUntilAccurate()).isLessThan(1500);
    }
    assertThat(cluster.reportedDeadIds.stream()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 90})
  void unnoticedRestartReplacesPayloadOfHigherVersion(int brokerCount) {
    SwimCluster cluster = SwimCluster.createConverged(1, brokerCount);
    for (int restartCount = 0; restartCount < 8; restartCount++) {
      cluster.scheduler.runForMillis(3000);
      cluster.brokers.get(1).start();
      assertThat(cluster.waitForPayload(1, cluster.scheduler.getNanos())).isLessThan(500);
    }
  }

  @Test
  void indirectProbesBridgeOneBrokenLink() {
    SwimCluster cluster = SwimCluster.createConverged(1, 3);
    cluster.linkCut = (from, to) -> from + to == 1;
    cluster.scheduler.runForMillis(60_000);
    assertThat(cluster.suspectedIds.stream()).isEmpty();
  }

  @Test
  void hintSpreadsAtOnceAndIsRefuted() {
    SwimCluster cluster = SwimCluster.createConverged(1, 90);
    cluster.brokers.get(7).crash();
    cluster.brokers.get(0).node.suspect(7);
    cluster.brokers.get(0).node.suspect(8);
    cluster.scheduler.runForMillis(500);

    for (Broker observer : cluster.brokers.subList(9, 90)) {
      assertThat(observer.states[7]).isEqualTo(MemberState.SUSPECT);
      assertThat(observer.states[8]).isEqualTo(MemberState.ALIVE);
    }
  }

  @Test
  void pausedMemberAccusesNobodyAndReturns() {
    SwimCluster cluster = SwimCluster.createConverged(1, 90);
    cluster.brokers.get(5).resumeNanos = cluster.scheduler.getNanos() + 20_000 * NANOS_PER_MILLI;
    cluster.scheduler.runForMillis(20_000);
    assertThat(cluster.reportedDeadIds.stream()).containsExactly(5);

    assertThat(cluster.waitUntilAccurate()).isLessThan(1000);
    cluster.scheduler.runForMillis(5000);
    assertThat(cluster.suspectedIds.stream()).containsExactly(5);
  }

  @Test
  void isolatedMemberSlowsItsProbes() {
    SwimCluster cluster = SwimCluster.createConverged(1, 90);
    cluster.partition(id -> id == 0);
    cluster.scheduler.runForMillis(20_000);
    // At the full rate it would have probed 80 times, and suspected most of them.
    assertThat(cluster.brokers.get(0).states)
        .filteredOn(state -> state == MemberState.SUSPECT || state == MemberState.DEAD)
        .hasSizeLessThan(20);
  }

  @Test
  void lossCausesNoFalseDeath() {
    SwimCluster cluster = SwimCluster.createConverged(1, 90);
    cluster.lossProbability = 0.1;
    cluster.maxDelayMillis = 50;
    cluster.scheduler.runForMillis(60_000);
    assertThat(cluster.reportedDeadIds.stream()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 90})
  void healedPartitionConvergesWithoutFalseDeaths(int brokerCount) {
    for (long seed = 0; seed < Long.getLong("swim.healSeedCount", 4); seed++) {
      SwimCluster cluster = SwimCluster.createConverged(seed, brokerCount);
      cluster.partition(seed % 2 == 1 ? id -> id % 3 == 0 : id -> id < brokerCount / 3);
      cluster.waitUntilAccurate();
      cluster.reportedDeadIds.clear();

      cluster.heal();

      assertThat(cluster.waitUntilAccurate()).as("seed %d", seed).isLessThan(10_000);
      assertThat(cluster.reportedDeadIds.stream()).as("seed %d", seed).isEmpty();
    }
  }

  @Test
  void healedPartitionRaisesNoSuspicionAndContactsFewMembers() {
    SwimCluster cluster = SwimCluster.createConverged(1, 120);
    cluster.partition(id -> id % 3 == 0);
    cluster.waitUntilAccurate();
    cluster.suspectedIds.clear();
    cluster.brokers.forEach(broker -> broker.contactedIds.clear());

    cluster.heal();
    cluster.waitUntilAccurate();
    cluster.scheduler.runForMillis(5000);

    assertThat(cluster.suspectedIds.stream()).isEmpty();
    assertThat(cluster.brokers).allMatch(broker -> broker.contactedIds.cardinality() < 50);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspicionThatAPartitionHeldMakesNobodyLookDown(boolean arrivesAfterRefutation) {
    SwimCluster cluster = SwimCluster.createConverged(1, 9);
    Broker observer = cluster.brokers.get(0);
    cluster.partition(id -> id == 8);
    cluster.waitUntilAccurate();
    cluster.heal();
    if (arrivesAfterRefutation) {
      cluster.scheduler.runUntil(
          "the refutation", 10_000, 50, () -> observer.states[8] == MemberState.ALIVE);
    }
    MemberUpdate.Builder suspicion =
        MemberUpdate.newBuilder()
            .setBrokerId(1)
            .setGeneration(cluster.brokers.get(1).generation)
            .addSuspectorIds(8);

    observer.node.receive(SwimMessage.newBuilder().setSenderId(8).addUpdates(suspicion).build());
    assertThat(observer.states[1]).isEqualTo(MemberState.ALIVE);

    observer.node.receive(SwimMessage.newBuilder().setSenderId(2).addUpdates(suspicion).build());
    assertThat(observer.states[1]).isEqualTo(MemberState.SUSPECT);
  }

  @Test
  void memberThatMissedASuspicionLearnsOfTheDeath() {
    SwimCluster cluster = SwimCluster.createConverged(1, 30);
    cluster.partition(id -> id == 20);
    cluster.brokers.get(20).resumeNanos = cluster.scheduler.getNanos() + 10_000 * NANOS_PER_MILLI;
    cluster.brokers.get(5).crash();
    cluster.scheduler.runForMillis(9_000);
    cluster.heal();

    assertThat(cluster.waitUntilAccurate()).isLessThan(10_000);
    assertThat(cluster.brokers.get(20).states[5]).isEqualTo(MemberState.DEAD);
  }

  @Test
  void removedMemberIsForgottenAndAddedOneIsLearned() {
    SwimCluster cluster = SwimCluster.createConverged(1, 3);
    SwimNode node = cluster.brokers.get(0).node;
    node.removeMember(2);
    cluster.scheduler.runForMillis(3000);
    assertThat(node.getMember(2)).isNull();

    node.addMember(2);
    assertThat(node.getMember(2).state()).isEqualTo(MemberState.UNKNOWN);
    cluster.scheduler.runForMillis(500);

    assertThat(node.getMember(2).state()).isEqualTo(MemberState.ALIVE);
    assertThat(cluster.suspectedIds.stream()).isEmpty();
  }

  /** Runs -Dswim.seedCount seeds, of which every twentieth has 90 members. */
  @Test
  void convergesAfterRandomFaults() {
    LongStream.range(0, Long.getLong("swim.seedCount", 60))
        .parallel()
        .forEach(
            seed -> {
              try {
                runRandomFaults(seed, seed % 20 == 0 ? 90 : 3 + (int) (seed % 7));
              } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + " failed", e);
              }
            });
  }

  /** Traffic and payload age at 1,000 members level off only with -Dswim.steadySeconds=90. */
  @Test
  void thousandMembersKeepTrafficFlatAndSurviveRackLoss() {
    long smallClusterTraffic = measureSteadyState(SwimCluster.createConverged(1, 90));
    SwimCluster cluster = SwimCluster.createConverged(1, 1000);
    assertThat(measureSteadyState(cluster)).isLessThan(2 * smallClusterTraffic);
    assertThat(cluster.brokers.get(0).contactedIds.cardinality()).isLessThanOrEqualTo(20);

    Broker leader = cluster.brokers.get(500);
    leader.node.updatePayload(leader.createPayload(), true);
    long urgentMillis = cluster.waitForPayload(500, cluster.scheduler.getNanos());
    cluster.brokers.stream().filter(broker -> broker.brokerId % 3 == 0).forEach(Broker::crash);
    long rackLossMillis = cluster.waitUntilAccurate();

    System.out.printf("urgent update: %d ms, rack loss: %d ms%n", urgentMillis, rackLossMillis);
    assertThat(urgentMillis).isLessThan(500);
    assertThat(rackLossMillis).isLessThan(10_000);
    assertThat(cluster.reportedDeadIds.stream()).allMatch(id -> id % 3 == 0);
  }

  private static long measureSteadyState(SwimCluster cluster) {
    cluster.scheduler.runForMillis(1000);
    long bytesPerSecond = cluster.measureTraffic(Integer.getInteger("swim.steadySeconds", 3));
    System.out.printf(
        "%d members: %d B/s each, mean payload age %d ms%n",
        cluster.brokerCount, bytesPerSecond, cluster.getMeanPayloadAgeMillis());
    return bytesPerSecond;
  }

  private static void runRandomFaults(long seed, int brokerCount) {
    SwimCluster cluster = new SwimCluster(seed, brokerCount);
    cluster.lossProbability = cluster.random.nextDouble(0.4);
    cluster.maxDelayMillis = cluster.random.nextInt(1, 400);
    for (int step = 0; step < 20; step++) {
      Broker broker = cluster.brokers.get(cluster.random.nextInt(brokerCount));
      int boundaryId = cluster.random.nextInt(brokerCount);
      switch (cluster.random.nextInt(6)) {
        case 0 -> broker.crash();
        case 1 -> broker.start();
        case 2 -> cluster.partition(id -> id <= boundaryId);
        case 3 -> cluster.linkCut = (from, to) -> from <= boundaryId && to > boundaryId;
        case 4 -> broker.resumeNanos = cluster.scheduler.getNanos() + 5000 * NANOS_PER_MILLI;
        default -> cluster.heal();
      }
      cluster.scheduler.runForMillis(cluster.random.nextInt(3000));
    }
    cluster.heal();
    cluster.lossProbability = 0;
    cluster.maxDelayMillis = 4;
    long healedNanos = cluster.scheduler.getNanos();
    cluster.waitUntilAccurate();
    for (Broker broker : cluster.brokers) {
      if (broker.node != null) {
        cluster.waitForPayload(broker.brokerId, healedNanos);
      }
    }
  }
}
