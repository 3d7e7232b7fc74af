package io.rangelog.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionWaitTest {
  private final RaftCluster cluster = RaftCluster.createWithLeader(3);
  private final SimulatedMember candidate = cluster.getMember(0);

  @Test
  void lateResponsesOfRunningVotersAreNoReasonToAcceptALoss() {
    cluster.dropFilter = _ -> true;
    cluster.runForMillis(5000);
    assertThat(candidate.node.findElectionWait())
        .isEqualTo(new ElectionWait(List.of(getDisk(1), getDisk(2)), true, false));

    candidate.reportedRunningMembers = List.of(cluster.getMember(1).id);
    assertThat(candidate.node.findElectionWait())
        .isEqualTo(new ElectionWait(List.of(getDisk(2)), false, false));

    candidate.reportedRunningMembers = cluster.founders;
    assertThat(candidate.node.findElectionWait()).isNull();
  }

  private MemberId getDisk(int brokerId) {
    return cluster.getMember(brokerId).id.withoutDiskGeneration();
  }
}
