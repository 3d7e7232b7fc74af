package io.rangelog.broker.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.BrokerUtilization;
import io.rangelog.broker.cluster.replicaset.BrokerLocation;
import io.rangelog.protocol.proto.BrokerMode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaSelectorTest {
  @Test
  void followerLoadIsEvenAndRacksAreDistinct() {
    ReplicaSelector selector = createSelector(90, id -> true);
    Map<Integer, Integer> membershipCounts = new TreeMap<>();

    for (int leaderId = 0; leaderId < 90; leaderId++) {
      List<Integer> brokerIds = selectAndCount(selector, leaderId);
      assertThat(brokerIds).extracting(id -> id % 3).doesNotHaveDuplicates();
      brokerIds.forEach(id -> membershipCounts.merge(id, 1, Integer::sum));
    }

    assertThat(membershipCounts.values()).containsOnly(3);
  }

  @Test
  void leaderUsesItsReplicaSet() {
    ReplicaSelector selector = createSelector(90, id -> true);

    for (int i = 0; i < 100; i++) {
      assertThat(selectAndCount(selector, 7)).containsExactly(7, 8, 6);
    }
  }

  @Test
  void leaderInSeveralSetsUsesThemEvenly() {
    ReplicaSelector selector = createSelector(4, id -> true);

    assertThat(List.of(selectAndCount(selector, 1), selectAndCount(selector, 1)))
        .containsExactlyInAnyOrder(List.of(1, 2, 0), List.of(1, 2, 3));
  }

  @Test
  void temporaryFollowersAreSpreadOverTheRackOfTheMissingMember() {
    ReplicaSelector selector = createSelector(90, id -> id != 6);
    Set<Integer> temporaryIds = new HashSet<>();

    for (int i = 0; i < 6; i++) {
      List<Integer> brokerIds = selectAndCount(selector, 7);
      assertThat(brokerIds).startsWith(7, 8);
      temporaryIds.add(brokerIds.getLast());
    }

    assertThat(temporaryIds).hasSize(6).allMatch(id -> id % 3 == 0 && id != 6);
  }

  @Test
  void downBrokerIsTakenBeforeSecondBrokerOfMachine() {
    PlacementConfig config = PlacementConfig.createDefault();
    List<BrokerState> brokers =
        IntStream.range(0, 12)
            .mapToObj(id -> new BrokerLocation(id, "rack-" + id % 3, "machine-" + id % 3))
            .map(
                each ->
                    new BrokerState(
                        each,
                        each.brokerId() % 3 != 0,
                        false,
                        BrokerLoad.NONE,
                        BrokerMode.ACTIVE,
                        0))
            .toList();
    ReplicaSelector selector =
        new ReplicaSelector(new PlacementView(brokers, config), config, new SplittableRandom(1));

    assertThat(selectAndCount(selector, 4)).containsExactly(4, 5, 3);
    assertThat(selector.selectUsableBroker(List.of(4, 5), List.of(), List.of())).isEmpty();
  }

  @Test
  void survivingRacksTakeAllReplicas() {
    ReplicaSelector selector = createSelector(9, id -> id % 3 != 0);

    List<Integer> brokerIds = selector.selectReplicas(List.of(1), List.of(0, 1, 2), List.of());

    assertThat(brokerIds).startsWith(1, 2).doesNotHaveDuplicates().noneMatch(id -> id % 3 == 0);
  }

  @Test
  void avoidedBrokerIsTakenOnlyIfNoOtherExists() {
    List<Integer> current = List.of(0, 1, 2);

    assertThat(createSelector(4, id -> true).selectReplicas(List.of(0), current, List.of(2)))
        .containsExactly(0, 1, 3);
    assertThat(createSelector(3, id -> true).selectReplicas(List.of(0), current, List.of(2)))
        .containsExactly(0, 1, 2);
  }

  @Test
  void drainingFlagCountsOnlyForLiveBrokers() {
    assertThat(selectWithBroker2Draining(/* alive= */ false)).containsExactly(0, 1, 2);
    assertThat(selectWithBroker2Draining(/* alive= */ true)).containsExactly(0, 1, 3);
  }

  /** Fills the third replica with the preferred broker 2 or with broker 3, which is avoided. */
  private static List<Integer> selectWithBroker2Draining(boolean alive) {
    PlacementConfig config = PlacementConfig.createDefault();
    BrokerLoad drainingLoad = BrokerLoad.NONE.withDraining();
    List<BrokerState> brokers =
        List.of(
            new BrokerState(0, "rack-0", true, false, BrokerLoad.NONE),
            new BrokerState(1, "rack-1", true, false, BrokerLoad.NONE),
            new BrokerState(2, "rack-2", alive, false, drainingLoad),
            new BrokerState(3, "rack-2", alive, false, BrokerLoad.NONE));
    return new ReplicaSelector(new PlacementView(brokers, config), config, new SplittableRandom(1))
        .selectReplicas(List.of(0, 1), List.of(0, 1, 2), List.of(3));
  }

  @Test
  void slowBrokerBecomesNoTemporaryFollowerWhileOthersHaveFewStreams() {
    PlacementConfig config = PlacementConfig.createDefault();
    BrokerLoad slowLoad =
        BrokerLoad.NONE.withUtilization(new BrokerUtilization(0, /* leaderWeightPercent= */ 20));
    List<BrokerState> brokers =
        IntStream.range(0, 9)
            .mapToObj(
                id ->
                    new BrokerState(
                        id, "rack-" + id % 3, id != 0, false, id == 3 ? slowLoad : BrokerLoad.NONE))
            .toList();
    ReplicaSelector selector =
        new ReplicaSelector(new PlacementView(brokers, config), config, new SplittableRandom(1));

    for (int i = 0; i < 3; i++) {
      assertThat(selectAndCount(selector, 1)).containsExactly(1, 2, 6);
    }
  }

  private static List<Integer> selectAndCount(ReplicaSelector selector, int leaderId) {
    List<Integer> brokerIds = selector.selectReplicas(List.of(leaderId), List.of(), List.of());
    selector.addMemberships(brokerIds, 1);
    return brokerIds;
  }

  private static ReplicaSelector createSelector(int brokerCount, IntPredicate isAlive) {
    PlacementConfig config = PlacementConfig.createDefault();
    List<BrokerState> brokers =
        IntStream.range(0, brokerCount)
            .mapToObj(
                id ->
                    new BrokerState(id, "rack-" + id % 3, isAlive.test(id), false, BrokerLoad.NONE))
            .toList();
    return new ReplicaSelector(new PlacementView(brokers, config), config, new SplittableRandom(1));
  }
}
