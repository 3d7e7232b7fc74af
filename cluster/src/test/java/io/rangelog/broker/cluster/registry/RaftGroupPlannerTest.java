package io.rangelog.broker.cluster.registry;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.proto.ClusterState;
import io.rangelog.broker.cluster.proto.GroupPlacement;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.BrokerMode;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RaftGroupPlannerTest {
  private static final int SHARD_COUNT = 16;

  private static List<Integer> listIds(int brokerCount) {
    return IntStream.range(0, brokerCount).boxed().toList();
  }

  private static ClusterState createState(int brokerCount, int rackCount) {
    List<Registration> brokers =
        listIds(brokerCount).stream()
            .map(id -> BrokerEndpoint.newBuilder().setBrokerId(id).setRack("r" + id % rackCount))
            .map(endpoint -> Registration.newBuilder().setEndpoint(endpoint).build())
            .toList();
    return RaftGroupPlanner.createInitialState(1, brokers, SHARD_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "1,1,1",
    "2,2,2",
    "3,3,3",
    "4,3,3",
    "5,3,5",
    "6,3,5",
    "8,2,3",
    "8,3,5",
    "9,1,5",
    "9,3,5",
    "90,3,5",
    "1000,5,5"
  })
  void spreadsMembersAndLeadersAndIsStable(int brokerCount, int rackCount, int groupSize) {
    ClusterState state = createState(brokerCount, rackCount);
    List<Integer> leaderIds = state.getGroupsList().stream().map(g -> g.getBrokerIds(0)).toList();
    for (GroupPlacement group : state.getGroupsList()) {
      assertThat(group.getBrokerIdsList()).hasSize(groupSize).doesNotHaveDuplicates();
      List<Integer> racks = group.getBrokerIdsList().stream().map(id -> id % rackCount).toList();
      assertThat(racks)
          .allMatch(r -> Collections.frequency(racks, r) <= Math.ceilDiv(groupSize, rackCount));
      assertThat(Collections.frequency(leaderIds, group.getBrokerIds(0)))
          .isLessThanOrEqualTo(Math.ceilDiv(SHARD_COUNT + 1, brokerCount) + 1);
    }
    assertThat(RaftGroupPlanner.planGroups(state, listIds(brokerCount), Set.of(), Set.of()))
        .isEqualTo(state.getGroupsList());
  }

  @Test
  void oneLargeRackOfThreeHoldsNoMajority() {
    ClusterState.Builder brokers = createState(9, 1).toBuilder();
    brokers.getBrokersBuilder(7).getEndpointBuilder().setRack("r1");
    brokers.getBrokersBuilder(8).getEndpointBuilder().setRack("r2");

    assertThat(RaftGroupPlanner.planGroups(brokers.build(), listIds(9), Set.of(), Set.of()))
        .allSatisfy(group -> assertThat(group.getBrokerIdsList()).hasSize(3).contains(7, 8));
  }

  @Test
  void keepsMemberThatIsDownButHasNotFailed() {
    ClusterState state = createState(9, 3);
    assertThat(RaftGroupPlanner.planGroups(state, listIds(8), Set.of(), Set.of()))
        .isEqualTo(state.getGroupsList());
  }

  @Test
  void keepsFailedMemberWithoutReplacementButNotAsLeader() {
    assertThat(RaftGroupPlanner.planGroups(createState(3, 3), listIds(2), Set.of(2), Set.of()))
        .allMatch(group -> group.getBrokerIdsList().indexOf(2) > 0);
  }

  @Test
  void replacesFailedMember() {
    assertThat(RaftGroupPlanner.planGroups(createState(9, 3), listIds(8), Set.of(8), Set.of()))
        .allMatch(group -> group.getBrokerIdsCount() == 5 && !group.getBrokerIdsList().contains(8));
  }

  @Test
  void keepsMembersOnlyOfLeaderlessShards() {
    ClusterState state = createState(9, 3);
    ClusterView view = new ClusterView(state);
    int failedId = view.getPlacement(0).getFirst();
    List<Integer> aliveIds = listIds(9).stream().filter(id -> id != failedId).toList();

    List<GroupPlacement> groups =
        RaftGroupPlanner.planGroups(state, aliveIds, Set.of(failedId), Set.of(0));

    assertThat(groups).filteredOn(group -> group.getBrokerIdsList().contains(failedId)).hasSize(1);
    assertThat(
            new ClusterView(state.toBuilder().clearGroups().addAllGroups(groups).build())
                .getPlacement(0))
        .containsExactlyInAnyOrderElementsOf(view.getPlacement(0));
  }

  @Test
  void dropsFailedMembersWithoutReplacementOnlyIfTheMajorityShrinks() {
    ClusterState state = createState(5, 3);
    assertThat(RaftGroupPlanner.planGroups(state, listIds(4), Set.of(4), Set.of()))
        .allMatch(group -> group.getBrokerIdsCount() == 5);

    List<GroupPlacement> groups =
        RaftGroupPlanner.planGroups(state, listIds(3), Set.of(3, 4), Set.of());
    assertThat(groups)
        .allSatisfy(
            group -> assertThat(group.getBrokerIdsList()).containsExactlyInAnyOrder(0, 1, 2));

    ClusterState shrunk = state.toBuilder().clearGroups().addAllGroups(groups).build();
    assertThat(RaftGroupPlanner.planGroups(shrunk, listIds(3), Set.of(3, 4), Set.of()))
        .isEqualTo(groups);
    assertThat(RaftGroupPlanner.planGroups(shrunk, listIds(5), Set.of(), Set.of()))
        .allMatch(group -> group.getBrokerIdsCount() == 5);
  }

  @ParameterizedTest
  @CsvSource({"4,0,3", "5,0,3", "5,2,3", "6,0,5", "10,4,5"})
  void leavingBrokerLosesItsMembershipsAndNoRackGainsAMajority(
      int brokerCount, int leavingId, int expectedSize) {
    ClusterState.Builder state = createState(brokerCount, 3).toBuilder();
    state.getBrokersBuilder(leavingId).setMode(BrokerMode.DECOMMISSIONING);
    List<GroupPlacement> groups =
        RaftGroupPlanner.planGroups(state.build(), listIds(brokerCount), Set.of(), Set.of());

    long rackCount =
        listIds(brokerCount).stream()
            .filter(id -> id != leavingId)
            .map(id -> id % 3)
            .distinct()
            .count();
    for (GroupPlacement group : groups) {
      assertThat(group.getBrokerIdsList()).hasSize(expectedSize).doesNotContain(leavingId);
      List<Integer> racks = group.getBrokerIdsList().stream().map(id -> id % 3).toList();
      assertThat(racks)
          .allMatch(
              rack -> Collections.frequency(racks, rack) <= Math.ceilDiv(expectedSize, rackCount));
    }
    ClusterState planned = state.clearGroups().addAllGroups(groups).build();
    assertThat(RaftGroupPlanner.planGroups(planned, listIds(brokerCount), Set.of(), Set.of()))
        .isEqualTo(groups);
  }
}
