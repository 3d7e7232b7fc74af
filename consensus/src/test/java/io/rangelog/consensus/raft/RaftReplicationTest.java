package io.rangelog.consensus.raft;

import static io.rangelog.consensus.VirtualScheduler.NANOS_PER_MILLI;
import static io.rangelog.consensus.raft.RaftCluster.createPartitionFilter;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.consensus.proto.StoredRecord;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

/** All durations are virtual. */
class RaftReplicationTest {
  private static final RaftConfig CONFIG = RaftConfig.createDefault();

  @Test
  void commitsOnAnyDurableMajority() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    SimulatedMember leader = cluster.getMember(0);
    leader.store.blocked = true;
    cluster.getMember(1).store.blocked = true;
    leader.propose(8);
    cluster.runForMillis(2000);
    assertThat(leader.completedProposalCount).isZero();

    cluster.getMember(1).store.blocked = false;
    cluster.runForMillis(30);

    assertThat(leader.completedProposalCount).isEqualTo(1);
  }

  @Test
  void batchesOneFlushAndPropagatesCommitAtOnce() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    SimulatedMember follower = cluster.getMember(1);
    int earlierWriteCount = follower.store.writeCount;
    for (int count = 0; count < 1000; count++) {
      cluster.getMember(0).propose(8);
    }

    // Three message delays of 1 ms and one write of 2 ms.
    cluster.runForMillis(5);

    assertThat(follower.stateMachine.commandCount).isEqualTo(1000);
    assertThat(follower.store.writeCount).isEqualTo(earlierWriteCount + 1);
  }

  @Test
  void pipelinesUpToWindow() {
    RaftCluster cluster =
        RaftCluster.createWithLeader(CONFIG.withSnapshotThresholdBytes(Long.MAX_VALUE), 3);
    SimulatedMember slowFollower = cluster.getMember(2);
    slowFollower.store.blocked = true;
    int commandBytes = 64 << 10;
    for (int count = 0; count < 100; count++) {
      cluster.getMember(0).propose(commandBytes);
    }
    cluster.runForMillis(1000);

    assertThat(cluster.getMember(0).completedProposalCount).isEqualTo(100);
    assertThat(slowFollower.stateMachine.commandCount * commandBytes)
        .isBetween(
            CONFIG.maxInFlightBytes() - commandBytes,
            CONFIG.maxInFlightBytes() + CONFIG.maxMessageBytes());
    slowFollower.store.blocked = false;
    cluster.waitUntil("catch-up", () -> slowFollower.stateMachine.commandCount == 100);
  }

  @Test
  void entryOfEarlierTermDoesNotCommitByItsReplicaCount() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    SimulatedMember leader = cluster.getMember(0);
    cluster.dropFilter = createPartitionFilter(0);
    // This size keeps the command out of the message with the next term's first entry.
    leader.propose(CONFIG.maxMessageBytes());
    cluster.runForMillis(10);
    cluster.members.forEach(SimulatedMember::restart);
    cluster.dropFilter =
        message ->
            message.getAppendRequest().getEntriesList().stream()
                .anyMatch(entry -> entry.getTerm() == 2);
    leader.node.campaign();
    cluster.runForMillis(400);

    assertThat(leader.node.getFollowerStatuses())
        .extracting(FollowerStatus::matchIndex)
        .containsExactly(3L, 3L);
    assertThat(cluster.checker.getAppliedCount()).isZero();
  }

  @Test
  void deposedLeaderCompletesNoRead() {
    RaftCluster cluster = RaftCluster.createWithLeader(3);
    SimulatedMember staleLeader = cluster.getMember(0);
    cluster.dropFilter = createPartitionFilter(0);
    staleLeader.pause(20_000 * NANOS_PER_MILLI);
    cluster.runForMillis(19_000);
    cluster.findLeader().orElseThrow().propose(8);
    cluster.runForMillis(1000);

    assertThat(staleLeader.read()).isTrue();
    cluster.heal();
    cluster.runForMillis(1000);

    assertThat(staleLeader.completedReadCount).isZero();
    assertThat(staleLeader.stateMachine.commandCount).isEqualTo(1);
  }

  @Test
  void restartAppliesCommittedCommandsWithoutLeaderOrWrite() {
    RaftCluster cluster = RaftCluster.createWithLeader(CONFIG.withSnapshotThresholdBytes(2000), 3);
    for (int count = 0; count < 100; count++) {
      cluster.getMember(0).propose(8);
      cluster.runForMillis(5);
    }
    cluster.runForMillis(300);
    SimulatedMember follower = cluster.getMember(1);
    int writeCount = follower.store.writeCount;

    follower.restart();

    assertThat(follower.stateMachine.commandCount).isEqualTo(100);
    assertThat(follower.store.writeCount).isEqualTo(writeCount);
    assertThat(follower.store.durableEntries).hasSizeLessThan(30);
  }

  @Test
  void installsLargeSnapshotInChunksAcrossFollowerRestart() {
    RaftCluster cluster = RaftCluster.createWithLeader(CONFIG.withSnapshotThresholdBytes(1), 3);
    SimulatedMember follower = cluster.getMember(2);
    follower.crash(false);
    for (int count = 0; count < 10; count++) {
      cluster.getMember(0).propose(8);
      cluster.runForMillis(100);
    }
    cluster.snapshotPaddingBytes = 20 << 20;
    LongSummaryStatistics chunkBytes = new LongSummaryStatistics();
    cluster.dropFilter =
        message -> {
          if (message.hasSnapshotChunk()) {
            chunkBytes.accept(message.getSnapshotChunk().getData().size());
          }
          return false;
        };
    cluster.runForMillis(2000);
    assertThat(chunkBytes.getCount()).isZero();
    follower.start();
    cluster.waitUntil("ten chunks", () -> chunkBytes.getCount() >= 10);

    follower.restart();

    cluster.waitUntil("catch-up", () -> follower.stateMachine.commandCount == 10);
    assertThat(chunkBytes.getMax()).isEqualTo(CONFIG.maxMessageBytes());
    cluster.runForMillis(50);
    follower.restart();
    assertThat(follower.stateMachine.commandCount).isEqualTo(10);
  }

  @Test
  void rejectsOversizedCommand() {
    RaftCluster cluster = RaftCluster.createWithLeader(1);
    assertThatThrownBy(() -> cluster.getMember(0).propose(RaftConfig.MAX_COMMAND_BYTES + 1))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void rejectsUnknownStoreFormat() {
    SimulatedMember member = RaftCluster.createWithLeader(1).getMember(0);
    member.store.durableEntries.add(
        StoredRecord.newBuilder().setFormatVersion(4).build().toByteArray());
    assertThatThrownBy(member::restart).hasMessageContaining("format version 4, expected 1");
  }
}
