package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.proto.ShardAssignment;
import io.rangelog.broker.proto.ShardReport;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.proto.Placement;
import org.junit.jupiter.api.Test;

/** The test takes the planner's role, and sends moves of all keys to a shard. */
class OutdatedAssignmentTest {
  private final FakeCluster cluster = new FakeCluster(3);
  private ShardReport lastReport = ShardReport.getDefaultInstance();

  OutdatedAssignmentTest() {
    cluster.plannerLink = reports -> lastReport = reports.getShardReport();
    cluster.createTopic(1);
    cluster.setUniformTraffic(10);
    cluster.runForSeconds(3);
  }

  @Test
  void moveFromAnotherStreamThanTheOwnerIsDropped() {
    ShardAssignment.Builder assignment = createAssignment(1);
    assignment.getMovesBuilder(0).setSourceStreamId(cluster.getStream().getStreamId() + 1);

    assertThat(movesKeys(assignment)).isFalse();
    assertThat(movesKeys(createAssignment(1))).isTrue();
  }

  @Test
  void reportThatPredatesEarlierMovesJustifiesNoFurtherOnes() {
    long reportId = lastReport.getReportId();
    assertThat(movesKeys(createAssignment(1))).isTrue();

    assertThat(movesKeys(createAssignment(1).setReportId(reportId))).isFalse();
  }

  @Test
  void reportOfAnEarlierCoordinatorJustifiesNoMove() {
    ShardAssignment.Builder assignment = createAssignment(1);
    cluster.replaceCoordinator();
    cluster.runForSeconds(3);

    assertThat(movesKeys(assignment)).isFalse();
  }

  @Test
  void lowerPlannerTermIsAcceptedOnlyOnceTheHigherOneIsSilent() {
    assertThat(movesKeys(createAssignment(2))).isTrue();
    assertThat(movesKeys(createAssignment(1))).isFalse();

    cluster.runForSeconds(10);

    assertThat(movesKeys(createAssignment(1))).isTrue();
  }

  private ShardAssignment.Builder createAssignment(long plannerTerm) {
    ShardAssignment.Builder assignment =
        ShardAssignment.newBuilder()
            .setPlannerTerm(plannerTerm)
            .setReportId(lastReport.getReportId());
    assignment
        .addMovesBuilder()
        .setTopicId(cluster.getTopic().getTopicId())
        .setInterval(cluster.getStream().getOwnedIntervals().getFirst().toProto())
        .setSourceStreamId(cluster.getStream().getStreamId())
        .setTargetBrokerId((cluster.getStream().getLeaderId() + 1) % 3)
        .setReason(Placement.Reason.BACKLOG);
    return assignment;
  }

  private boolean movesKeys(ShardAssignment.Builder assignment) {
    int leaderId = cluster.getStream().getLeaderId();
    cluster.sendReports(StreamReports.newBuilder().setAssignment(assignment).build());
    cluster.runForSeconds(2);
    return cluster.getStream().getLeaderId() != leaderId;
  }
}
