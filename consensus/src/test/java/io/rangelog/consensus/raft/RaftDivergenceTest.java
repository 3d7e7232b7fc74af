package io.rangelog.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.consensus.proto.AppendResponse;
import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.consensus.proto.RestoreEvidence;
import io.rangelog.consensus.proto.SnapshotChunk;
import io.rangelog.consensus.proto.SnapshotHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower reports committed entries that the leader lacks. */
class RaftDivergenceTest {
  private final RaftCluster cluster = RaftCluster.createWithLeader(3);
  private final SimulatedMember leader = cluster.getMember(0);
  private final SimulatedMember follower = cluster.startMember(new MemberId(3, 1, 1));
  private long followerRestoreTerm;

  @BeforeEach
  void addFollower() {
    leader.node.addLearner(follower.id);
    cluster.runForMillis(1000);
  }

  @Test
  void leaderStopsIfTheFollowerKeptItsDiskGeneration() {
    assertThatThrownBy(this::reportDivergence).hasMessageContaining("restored from backups");
  }

  @Test
  void leaderContinuesWithoutAFollowerThatChangedItsDiskGeneration() {
    follower.crash(false);
    follower.id = new MemberId(3, 1, 2);
    follower.start();
    cluster.runForMillis(1000);
    long lastIndex = leader.getStatus().lastIndex();

    reportDivergence();
    leader.propose(8);
    cluster.runForMillis(1000);

    assertThat(leader.completedProposalCount).isEqualTo(1);
    assertThat(leader.node.getFollowerStatuses().getLast().matchIndex()).isEqualTo(lastIndex);
  }

  @Test
  void restoredFollowerStopsInsteadOfALeaderThatNeverKnewItsPredecessor() {
    follower.restored = true;

    reportDivergence();

    assertThatThrownBy(() -> cluster.runForMillis(1000))
        .hasMessageContaining("brokers 3 and 0 have committed different metadata");
    assertThat(leader.leading).isTrue();
  }

  @Test
  void followerWithTheLaterClusterRestoreStopsIfBothWereRestored() {
    leader.restored = true;
    follower.restored = true;
    followerRestoreTerm = 5L << Election.TERM_JUMP_SHIFT;

    reportDivergence();

    assertThatThrownBy(() -> cluster.runForMillis(1000))
        .hasMessageContaining("brokers 3 and 0 have committed different metadata");
    assertThat(leader.leading).isTrue();
  }

  @Test
  void followerRefusesASnapshotThatForkedBeforeItsCommitIndex() {
    RaftStatus status = follower.getStatus();
    long term = 5L << Election.TERM_JUMP_SHIFT;
    SnapshotHeader.Builder header =
        SnapshotHeader.newBuilder()
            .setIndex(1000)
            .setTerm(term)
            .setMembership(status.membership().toProto())
            .addTermJumps(
                SnapshotHeader.TermJump.newBuilder().setIndex(status.commitIndex()).setTerm(term));

    follower.node.receive(
        RaftMessage.newBuilder()
            .setSender(new MemberId(1, 1, 2).toProto())
            .setRecipient(follower.id.toProto())
            .setTerm(term)
            .setSnapshotChunk(SnapshotChunk.newBuilder().setTransferId(1).setHeader(header))
            .build());

    assertThat(follower.getStatus().lastIndex()).isEqualTo(status.lastIndex());
  }

  private void reportDivergence() {
    RaftStatus status = leader.getStatus();
    leader.node.receive(
        RaftMessage.newBuilder()
            .setSender(follower.id.toProto())
            .setRecipient(leader.id.toProto())
            .setTerm(status.term())
            .setAppendResponse(
                AppendResponse.newBuilder()
                    .setAcceptedIndex(status.lastIndex() + 1)
                    .setRestoreTerm(followerRestoreTerm)
                    .setRestoreEvidence(
                        follower.restored
                            ? RestoreEvidence.POSSIBLY_RESTORED
                            : RestoreEvidence.NEVER_RESTORED))
            .build());
  }
}
