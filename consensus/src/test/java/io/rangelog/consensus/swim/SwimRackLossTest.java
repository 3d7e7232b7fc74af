package io.rangelog.consensus.swim;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.consensus.swim.SwimCluster.Broker;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** A rack holds runs of 20 consecutive IDs. All durations are virtual. */
class SwimRackLossTest {
  private static final IntPredicate IN_LOST_RACK = id -> id % 60 >= 40;

  /** Runs with -Dswim.memberCount members. */
  @Test
  void rackLossAndReturnOverloadNoMemberAndRaiseNoFalseSuspicion() {
    SwimCluster cluster =
        SwimCluster.createConverged(1, Integer.getInteger("swim.memberCount", 300));
    cluster.sentMessageCount = 0;
    cluster.partition(IN_LOST_RACK);
    cluster.scheduler.runForMillis(30_000);
    long lossMessageCount = cluster.sentMessageCount / cluster.brokerCount;
    cluster.brokers.forEach(broker -> broker.contactedIds.clear());
    cluster.scheduler.runForMillis(3000);
    long maxPeerCount = getMaxSurvivingPeerCount(cluster);

    cluster.suspectedIds.clear();
    cluster.sentMessageCount = 0;
    cluster.healGradually(4000);
    cluster.scheduler.runForMillis(16_000);

    System.out.printf(
        "most peers: %d, suspected after the return: %d, messages per member: %d and %d%n",
        maxPeerCount,
        cluster.suspectedIds.cardinality(),
        lossMessageCount,
        cluster.sentMessageCount / cluster.brokerCount);
    assertThat(maxPeerCount).isLessThanOrEqualTo(20);
    assertThat(cluster.suspectedIds.cardinality()).isLessThan(cluster.brokerCount / 50);
    assertThat(cluster.waitUntilAccurate()).isLessThan(100);
  }

  @Test
  void hintAboutAMemberThatHasJustReturnedIsIgnored() {
    SwimCluster cluster = SwimCluster.createConverged(1, 9);
    Broker observer = cluster.brokers.get(0);
    cluster.partition(id -> id == 8);
    cluster.waitUntilAccurate();
    cluster.heal();
    cluster.scheduler.runUntil(
        "the refutation", 10_000, 50, () -> observer.states[8] == MemberState.ALIVE);

    observer.node.suspect(8);
    assertThat(observer.states[8]).isEqualTo(MemberState.ALIVE);

    cluster.scheduler.runForMillis(10_000);
    observer.node.suspect(8);
    assertThat(observer.states[8]).isEqualTo(MemberState.SUSPECT);
  }

  @Test
  void hintOfADegradedMemberIsIgnored() {
    SwimCluster cluster = SwimCluster.createConverged(1, 90);
    Broker observer = cluster.brokers.get(0);
    cluster.partition(id -> id == 0);
    cluster.scheduler.runForMillis(3000);

    observer.node.suspect(45);

    assertThat(observer.states[45]).isEqualTo(MemberState.ALIVE);
  }

  /** Returns the most surviving members that any surviving member has sent to. */
  private static long getMaxSurvivingPeerCount(SwimCluster cluster) {
    return cluster.brokers.stream()
        .filter(broker -> !IN_LOST_RACK.test(broker.brokerId))
        .mapToLong(broker -> broker.contactedIds.stream().filter(IN_LOST_RACK.negate()).count())
        .max()
        .orElseThrow();
  }
}
