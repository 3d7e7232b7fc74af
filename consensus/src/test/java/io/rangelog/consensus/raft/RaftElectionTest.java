package io.rangelog.consensus.raft;

import static io.rangelog.consensus.VirtualScheduler.NANOS_PER_MILLI;
import static io.rangelog.consensus.raft.RaftCluster.createPartitionFilter;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.consensus.proto.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are virtual. */
class RaftElectionTest {
  @Test
  void unanimousBallotSkipsForgottenTerms() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    cluster.members.forEach(member -> member.store.takeBackup());
    cluster.dropFilter =
        message -> message.hasAppendRequest() && message.getSender().getBrokerId() == 1;
    cluster.getMember(0).node.transferLeadership(cluster.getMember(1).id);
    cluster.waitUntil(
        "the transfer",
        () -> cluster.getMember(1).id.equals(cluster.getMember(1).getStatus().leader()));
    cluster.heal();
    long forgottenTerm = cluster.getMember(1).getStatus().term();

    for (SimulatedMember member : cluster.members) {
      member.crash(false);
      member.store.restoreBackup();
      member.id = new MemberId(member.id.brokerId(), member.id.diskId(), 2);
      member.start();
    }
    cluster.waitUntil("a leader", () -> cluster.findLeader().isPresent());

    assertThat(cluster.findLeader().orElseThrow().getStatus().term()).isGreaterThan(forgottenTerm);
  }

  @Test
  void singleMemberElectsItselfAtOnceAlsoAfterRestart() {
    RaftCluster cluster = new RaftCluster(RaftConfig.createDefault(), 1, 1);
    SimulatedMember member = cluster.getMember(0);
    assertThat(cluster.waitUntil("a leader", () -> member.leading)).isLessThan(10);
    member.propose(8);
    cluster.waitUntil("a commit", () -> member.completedProposalCount == 1);

    member.restart();

    assertThat(cluster.waitUntil("a leader", () -> member.leading)).isLessThan(30);
    assertThat(member.stateMachine.commandCount).isEqualTo(1);
  }

  @Test
  void nextLeaderExceedsAnAnnouncedTerm() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    SimulatedMember leader = cluster.findLeader().orElseThrow();
    long term = leader.getStatus().term();
    leader.node.onTermAnnounced(term);
    cluster.runForMillis(3000);
    assertThat(leader.getStatus().term()).isEqualTo(term);

    leader.node.onTermAnnounced(term + 1000);
    cluster.runForMillis(3000);

    assertThat(cluster.findLeader().orElseThrow().getStatus().term()).isGreaterThan(term + 1000);
  }

  @Test
  void campaignChoosesFirstLeader() {
    RaftCluster cluster = new RaftCluster(RaftConfig.createDefault(), 1, 5);
    cluster.getMember(3).node.campaign();
    cluster.runForMillis(3000);
    assertThat(cluster.getMember(3).leading).isTrue();
    assertThat(cluster.getMember(3).getStatus().term()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peerDownHintElectsSuccessorInOneTerm(boolean firstSuccessorLags) {
    RaftCluster cluster = RaftCluster.createWithLeader(5);
    if (firstSuccessorLags) {
      cluster.dropFilter = createPartitionFilter(1);
    }
    cluster.getMember(0).propose(8);
    cluster.runForMillis(20);
    cluster.heal();

    cluster.getMember(0).crash(false);
    for (SimulatedMember member : cluster.members) {
      member.schedule(member.id.brokerId() * 2L * NANOS_PER_MILLI, () -> member.node.onPeerDown(0));
    }

    assertThat(cluster.waitUntil("a leader", () -> cluster.findLeader().isPresent()))
        .isLessThan(100);
    assertThat(cluster.findLeader().orElseThrow().getStatus().term()).isEqualTo(2);
  }

  @Test
  void wrongHintAtMinorityKeepsLeader() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    cluster.getMember(1).node.onPeerDown(0);
    cluster.runForMillis(2000);
    assertAllFollowFirstLeader(cluster);
  }

  @Test
  void memberThatCannotHearLeaderDoesNotDeposeIt() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    cluster.dropFilter =
        message ->
            message.getSender().getBrokerId() == 0 && message.getRecipient().getBrokerId() == 2;
    cluster.runForMillis(5000);
    cluster.heal();
    cluster.runForMillis(200);
    assertAllFollowFirstLeader(cluster);
  }

  @Test
  void ownPauseCausesNoTimeout() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    cluster.members.forEach(member -> member.pause(20_000 * NANOS_PER_MILLI));
    cluster.runForMillis(22_000);
    assertAllFollowFirstLeader(cluster);
  }

  @Test
  void leaderWithoutMajorityStepsDown() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    cluster.dropFilter = createPartitionFilter(0);
    assertThat(cluster.waitUntil("a step-down", () -> !cluster.getMember(0).leading))
        .isLessThan(900);
    assertThat(cluster.getMember(0).propose(8)).isFalse();
  }

  @Test
  void voteLeavesOnlyWhenDurable() {
    RaftCluster cluster = new RaftCluster(RaftConfig.createDefault(), 1, 2);
    List<RaftMessage> votes = new ArrayList<>();
    cluster.dropFilter =
        message -> {
          if (message.hasVoteResponse() && !message.getVoteResponse().getPreVote()) {
            votes.add(message);
          }
          return false;
        };
    cluster.getMember(1).store.blocked = true;
    cluster.getMember(0).node.campaign();
    cluster.runForMillis(2000);
    assertThat(cluster.getMember(1).getStatus().term()).isEqualTo(1);
    assertThat(votes).isEmpty();

    cluster.getMember(1).store.blocked = false;
    cluster.runForMillis(50);

    assertAllFollowFirstLeader(cluster);
  }

  @Test
  void electsLeaderWhenWritesTakeLongerThanElectionTimeout() {
    RaftCluster cluster = new RaftCluster(RaftConfig.createDefault(), 1, 3);
    cluster.writeDelayNanos = () -> 1000 * NANOS_PER_MILLI;
    cluster.waitUntil("a leader", () -> cluster.findLeader().isPresent());
  }

  @Test
  void leaderWithStalledDiskHandsOver() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    cluster.getMember(0).store.blocked = true;
    cluster.getMember(0).propose(8);
    cluster.waitUntil("a step-down", () -> !cluster.getMember(0).leading);
    assertThat(cluster.waitUntil("a leader", () -> cluster.findLeader().isPresent()))
        .isLessThan(50);
  }

  @Test
  void transferCompletesEarlierProposalsFirst() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    SimulatedMember leader = cluster.getMember(0);
    leader.propose(8);

    assertThat(leader.node.transferLeadership(cluster.getMember(2).id)).isTrue();

    assertThat(cluster.waitUntil("a transfer", () -> cluster.getMember(2).leading)).isLessThan(50);
    assertThat(leader.completedProposalCount).isEqualTo(1);
    assertThat(leader.leading).isFalse();
  }

  @Test
  void failedTransferResumesHeldProposals() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    SimulatedMember leader = cluster.getMember(0);
    cluster.getMember(2).crash(false);
    assertThat(leader.node.transferLeadership(cluster.getMember(2).id)).isTrue();
    leader.propose(8);
    leader.propose(8);

    cluster.waitUntil("two commits", () -> leader.completedProposalCount == 2);

    assertThat(leader.node.transferLeadership(cluster.getMember(2).id)).isFalse();
  }

  private static void assertAllFollowFirstLeader(RaftCluster cluster) {
    assertThat(cluster.getMember(0).leading).isTrue();
    for (SimulatedMember member : cluster.members) {
      assertThat(member.getStatus().term()).isEqualTo(1);
      assertThat(member.getStatus().leader()).isEqualTo(cluster.getMember(0).id);
    }
  }
}
