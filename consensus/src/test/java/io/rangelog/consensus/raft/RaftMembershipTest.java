package io.rangelog.consensus.raft;

import static io.rangelog.consensus.raft.RaftCluster.createPartitionFilter;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.consensus.proto.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RaftMembershipTest {
  @Test
  void fourVotersNeedThreeAcknowledgements() {
    RaftCluster cluster = RaftCluster.createWithLeader(4);
    cluster.dropFilter = createPartitionFilter(0, 1);
    cluster.getMember(0).propose(8);
    cluster.runForMillis(3000);
    assertThat(cluster.checker.getAppliedCount()).isZero();
  }

  @Test
  void changeNeedsAMajorityOfThePreviousVoters() {
    RaftCluster cluster = RaftCluster.createWithLeader(4);
    SimulatedMember leader = cluster.getMember(0);
    cluster.dropFilter = createPartitionFilter(0, 1);

    assertThat(leader.node.removeMember(cluster.getMember(3).id)).isTrue();
    leader.propose(8);
    cluster.runForMillis(5000);

    assertThat(cluster.checker.getAppliedCount()).isZero();
    assertThat(cluster.checker.getLeaderCount()).isEqualTo(1);
    cluster.dropFilter = createPartitionFilter(3);
    cluster.waitUntil("the commit", () -> cluster.checker.getAppliedCount() == 1);
  }

  @Test
  void removedCandidateDoesNotCountOwnVote() {
    RaftCluster cluster = RaftCluster.createWithLeader(4);
    SimulatedMember removed = cluster.getMember(0);
    cluster.dropFilter = createPartitionFilter(0, 1);
    cluster.getMember(1).store.blocked = true;
    assertThat(removed.node.removeMember(removed.id)).isTrue();
    cluster.runForMillis(20);
    cluster.getMember(1).restart();
    cluster.getMember(1).store.blocked = false;
    removed.restart();

    // Its own vote and that of member 1 would be two of the three remaining voters.
    cluster.runForMillis(5000);

    assertThat(cluster.checker.getLeaderCount()).isEqualTo(1);
  }

  @Test
  void memberWithUncommittedRemovalStillCampaigns() {
    RaftCluster cluster = RaftCluster.createWithLeader(2);
    SimulatedMember removed = cluster.getMember(0);
    cluster.dropFilter = createPartitionFilter(0);
    removed.node.removeMember(removed.id);
    cluster.runForMillis(2000);

    // Member 1 needs the vote of member 0, whose log is longer.
    cluster.heal();

    cluster.waitUntil("a leader", () -> cluster.getMember(1).leading);
    cluster.waitUntil("a removal notice", () -> removed.getStatus().removed());
  }

  @Test
  void leaderChangesMembershipOnlyAfterCommittingInItsTerm() {
    RaftCluster cluster = RaftCluster.createWithLeader(4);
    SimulatedMember successor = cluster.getMember(1);
    cluster.getMember(0).node.transferLeadership(successor.id);
    cluster.waitUntil("an election", () -> successor.id.equals(successor.getStatus().leader()));
    cluster.members.forEach(member -> member.store.blocked = true);
    cluster.runForMillis(100);

    assertThat(successor.node.removeMember(cluster.getMember(0).id)).isFalse();

    cluster.members.forEach(member -> member.store.blocked = false);
    cluster.waitUntil("leadership", () -> successor.leading);
    assertThat(successor.node.removeMember(cluster.getMember(0).id)).isTrue();
  }

  @Test
  void allowsOneChangeAtATime() {
    RaftCluster cluster = RaftCluster.createWithLeader(5);
    SimulatedMember leader = cluster.getMember(0);
    assertThat(leader.node.removeMember(cluster.getMember(4).id)).isTrue();
    assertThat(leader.getStatus().changeInProgress()).isTrue();
    assertThat(leader.node.removeMember(cluster.getMember(3).id)).isFalse();
  }

  @Test
  void refusesRemovalThatLeavesNoResponsiveMajority() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    cluster.getMember(2).crash(false);
    cluster.runForMillis(1000);
    assertThat(cluster.getMember(0).node.removeMember(cluster.getMember(1).id)).isFalse();
    assertThat(cluster.getMember(0).node.removeMember(cluster.getMember(2).id)).isTrue();

    SimulatedMember soleVoter = RaftCluster.createWithLeader(1).getMember(0);
    assertThat(soleVoter.node.removeMember(soleVoter.id)).isFalse();
  }

  @Test
  void unreachableLearnerIsNotPromotedAndDelaysNothing() {
    RaftCluster cluster = RaftCluster.createWithLeader(1);
    SimulatedMember leader = cluster.getMember(0);
    MemberId learner = new MemberId(1, 1);
    leader.node.addLearner(learner);
    leader.propose(8);
    cluster.runForMillis(3000);
    assertThat(leader.completedProposalCount).isEqualTo(1);
    assertThat(leader.getStatus().membership().learners()).containsExactly(learner);
  }

  @Test
  void wipedDiskIsAnotherMemberThatReplacesTheOldOne() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    SimulatedMember leader = cluster.getMember(0);
    SimulatedMember lost = cluster.getMember(2);
    lost.crash(false);
    SimulatedMember wiped = cluster.startMember(new MemberId(2, 2));
    leader.propose(8);
    cluster.runForMillis(3000);
    assertThat(wiped.getStatus().term()).isZero();
    assertThat(leader.node.getFollowerStatuses().getLast().silenceNanos())
        .isGreaterThan(cluster.config.maxElectionTimeoutNanos());

    assertThat(leader.node.addLearner(wiped.id)).isTrue();
    cluster.waitUntil("promotion", () -> wiped.getStatus().membership().isVoter(wiped.id));
    cluster.waitUntil("removal", () -> leader.node.removeMember(lost.id));
    cluster.runForMillis(50);

    assertThat(wiped.getStatus()).isEqualTo(leader.getStatus());
    assertThat(wiped.getStatus().membership().voters())
        .containsExactly(leader.id, cluster.getMember(1).id, wiped.id);
    assertThat(wiped.stateMachine.commandCount).isEqualTo(1);
  }

  @Test
  void memberRemovedWhileDownLearnsItFallsSilentAndCanReturn() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    SimulatedMember leader = cluster.getMember(0);
    SimulatedMember removed = cluster.getMember(2);
    removed.crash(false);
    leader.node.removeMember(removed.id);
    cluster.runForMillis(100);
    removed.start();
    cluster.waitUntil("a removal notice", () -> removed.getStatus().removed());
    cluster.dropFilter =
        message -> {
          assertThat(message.getSender()).isNotEqualTo(removed.id.toProto());
          return false;
        };
    cluster.runForMillis(5000);
    cluster.heal();

    leader.node.addLearner(removed.id);
    cluster.runForMillis(200);

    assertThat(removed.getStatus()).isEqualTo(leader.getStatus());
    assertThat(leader.getStatus().membership().voters()).hasSize(3);
    assertThat(leader.getStatus().term()).isEqualTo(1);
  }

  /** If the voters are rolled back, one of the two former members must win a unanimous ballot. */
  @Test
  void formerMemberDoesNotRemoveALowerOneWithAnEqualLog() {
    RaftCluster cluster = RaftCluster.createWithLeader(4);
    SimulatedMember lower = cluster.getMember(1);
    SimulatedMember higher = cluster.getMember(3);
    for (SimulatedMember member : List.of(lower, higher)) {
      assertThat(cluster.getMember(0).node.removeMember(member.id)).isTrue();
      cluster.runForMillis(500);
    }
    List<RaftMessage> sent = new ArrayList<>();
    cluster.dropFilter =
        message -> !message.getSender().equals(higher.id.toProto()) || sent.add(message);
    higher.node.clearRemoval();
    cluster.waitUntil("a pre-vote", () -> sent.stream().anyMatch(RaftMessage::hasVoteRequest));
    assertThat(higher.getStatus().membership().voters()).doesNotContain(lower.id, higher.id);
    RaftMessage request =
        sent.stream().filter(RaftMessage::hasVoteRequest).findFirst().orElseThrow();

    higher.node.receive(
        request.toBuilder()
            .setSender(lower.id.toProto())
            .setRecipient(higher.id.toProto())
            .build());

    assertThat(sent)
        .anyMatch(RaftMessage::hasVoteResponse)
        .noneMatch(RaftMessage::hasRemovalNotice);
  }

  @Test
  void leaderThatRemovesItselfHandsOver() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    SimulatedMember leader = cluster.getMember(0);
    leader.node.removeMember(leader.id);
    cluster.runForMillis(50);
    assertThat(leader.getStatus().removed()).isTrue();
    assertThat(cluster.findLeader().orElseThrow().id).isNotEqualTo(leader.id);
  }
}
