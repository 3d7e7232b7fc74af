package io.rangelog.broker;

import static io.rangelog.protocol.ProduceOutcome.APPENDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.ReplicaStatus.State;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.protocol.FrameType;
import io.rangelog.simulated.ConnectionInfo;
import io.rangelog.simulated.SimulatedDisk;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ReplicationTest extends DataPlaneFixture {
  private final TestStream stream = openStream(ALL, a, b, c);
  private final TestClient producer = TestClient.createProducer(this, a);

  @Test
  void commitsOnAnyMajorityOfFsyncs() {
    a.disk.setHung(true);
    assertThat(producer.sendAndWait(LOWER_KEY, 0)).isEqualTo(APPENDED);

    b.disk.setHung(true);
    long serial = producer.send(LOWER_KEY, 1);
    runForMillis(500);
    assertThat(producer.outcomesBySerial).doesNotContainKey(serial);

    a.disk.setHung(false);
    assertThat(producer.waitForOutcome(serial)).isEqualTo(APPENDED);
  }

  @Test
  void fencedFollowersCommitNothing() {
    runForMillis(50);
    holdFrames(
        frame ->
            frame.type() == FrameType.STREAM_APPEND
                || (frame.type() == FrameType.STREAM_NOTICE && !frame.fromClient()));
    producer.send(LOWER_KEY, 0);
    stream.fence(b);
    stream.fence(c);

    holdFrames(frame -> frame.type() == FrameType.STREAM_NOTICE && !frame.fromClient());
    runForMillis(300);
    releaseFrames();
    waitUntil(() -> !producer.rejections.isEmpty());

    assertThat(producer.outcomesBySerial).isEmpty();
    waitUntil(() -> !stream.getStatuses(a, State.FENCED).isEmpty());
  }

  @Test
  void leaderDoesNotCountItsOwnFsyncAfterItsFence() {
    runForMillis(50);
    holdFrames(FrameType.STREAM_APPEND, c);
    a.disk.setSyncDelayNanos(100_000_000);
    producer.send(LOWER_KEY, 0);
    runForMillis(50);

    stream.fence(a);
    runForMillis(100);

    assertThat(producer.outcomesBySerial).isEmpty();
    assertThat(producer.rejections).hasSize(1);
  }

  @Test
  void commitNoticeIsRepeatedOnReconnect() {
    TestClient consumer = TestClient.createConsumer(this, b, stream, ALL, 0);
    runForMillis(50);
    holdFrames(FrameType.STREAM_COMMIT, b);
    producer.sendAndWait(LOWER_KEY, 0);
    runForMillis(20);
    assertThat(consumer.values).isEmpty();

    network.resetConnections(info -> info.involvesHost(a.host) && info.involvesHost(b.host));
    releaseFrames();

    waitUntil(() -> !consumer.values.isEmpty());
    assertThat(consumer.values).containsExactly(0L);
  }

  @Test
  void followerAcknowledgesAfterADelayedStartFromAnAbandonedConnection() {
    openStream(LOWER, d, e, f);
    List<ConnectionInfo> initialConnections = network.listConnections();
    holdFrames(
        frame ->
            frame.type() == FrameType.STREAM_START
                && frame.getDestinationHost().equals(e.host)
                && initialConnections.contains(frame.connection()));
    // The held start blocks the shared connection, so the leader repeats it on a new connection.
    openStream(UPPER, d, e, f);
    runForMillis(5000);

    releaseFrames();
    runForMillis(1000);
    f.losePower();

    assertThat(TestClient.createProducer(this, d).sendAndWait(UPPER_KEY, 0)).isEqualTo(APPENDED);
  }

  @Test
  void idleStreamSendsOnlyHeartbeats() {
    producer.sendAndWait(LOWER_KEY, 0);
    runForMillis(2000);
    a.leaderStatuses.clear();
    holdFrames(
        frame -> {
          assertThat(frame.type()).isEqualTo(FrameType.HEARTBEAT);
          return false;
        });

    runForMillis(5000);

    assertThat(a.leaderStatuses).isEmpty();
  }

  @Test
  void idleLeaderReportsRarelySoThatALostDeleteIsRepeated() {
    runForMillis(2000);
    a.leaderStatuses.clear();

    runForMillis(65_000);

    assertThat(a.leaderStatuses).hasSize(2);
  }

  @Test
  void followerCatchesUpFromStorageAfterPartition() {
    network.partition(List.of(a.host), List.of(c.host));
    runForMillis(3000);
    for (long sequence = 0; sequence < 5; sequence++) {
      producer.sendAndWait(LOWER_KEY, sequence);
    }
    LeaderStatus status = a.leaderStatuses.getLast();
    assertThat(status.getFailedFollowerBrokerIdsList()).containsExactly(2);
    assertThat(status.getHasQuorum()).isTrue();

    network.resetConnections(info -> info.involvesHost(c.host));
    network.heal();
    b.losePower();

    assertThat(producer.sendAndWait(LOWER_KEY, 5)).isEqualTo(APPENDED);
    TestClient consumer = TestClient.createConsumer(this, c, stream, ALL, 0);
    waitUntil(() -> consumer.values.size() == 6);
    assertThat(consumer.values).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void fencedReplicaKeepsReportingUntilClosed() {
    long endPosition = stream.fence(b);
    b.replicaStatuses.clear();
    runForMillis(10_000);
    assertThat(stream.getStatuses(b, State.FENCED)).hasSizeGreaterThan(4);

    stream.close(List.of(b), endPosition, createRun(ALL, 0, endPosition));
    waitUntil(() -> !stream.getStatuses(b, State.COMPLETE).isEmpty());
    b.replicaStatuses.clear();
    runForMillis(5000);
    assertThat(stream.getStatuses(b, State.FENCED)).isEmpty();
  }

  @Test
  void restartedFollowerIsFencedAndKeepsWhatItAcknowledged() {
    holdFrames(FrameType.STREAM_APPEND, c);
    producer.sendAndWait(LOWER_KEY, 0);
    a.losePower();
    b.restart();
    waitUntil(() -> !stream.getStatuses(b, State.FENCED).isEmpty());
    long endPosition = stream.fence(b);
    assertThat(stream.fence(c)).isLessThan(endPosition);

    stream.copy(c, endPosition);
    stream.close(List.of(c), endPosition, createRun(ALL, 0, endPosition));

    TestClient consumer = TestClient.createConsumer(this, c, stream, ALL, 0);
    waitUntil(() -> !consumer.redirects.isEmpty());
    assertThat(consumer.values).containsExactly(0L);
  }

  @Test
  void fenceReplyTellsTheDiskGeneration() {
    producer.sendAndWait(LOWER_KEY, 0);
    long killedIncarnation = b.identity.getIncarnation();
    long rebootedIncarnation = c.identity.getIncarnation();
    b.process.crash();
    b.start();
    c.restart();

    stream.fence(b);
    stream.fence(c);

    assertThat(stream.getStatuses(b, State.FENCED).getLast().getDiskGenerationId())
        .isEqualTo(killedIncarnation);
    assertThat(stream.getStatuses(c, State.FENCED).getLast().getDiskGenerationId())
        .isEqualTo(c.identity.getIncarnation())
        .isNotEqualTo(rebootedIncarnation);
  }

  @Test
  void restoredDiskThatHasForgottenItsFenceAcknowledgesNothing() {
    runForMillis(50);
    SimulatedDisk.Snapshot backup = b.disk.takeSnapshot();
    TestStream fenced = new TestStream(a, b, c);
    fenced.fence(b);
    fenced.fence(c);
    b.process.crash();
    b.disk.loadSnapshot(backup);
    b.start();

    Operation open = createOpen(ALL, 0);
    fenced.assign(open);
    runForMillis(5_000);

    assertThat(fenced.findCompletion(open)).isEmpty();
  }

  @Test
  void copyOfAnotherTopicIsNotTakenForTheCommandsStream() {
    producer.sendAndWait(LOWER_KEY, 0);
    StreamCommand.Builder fence =
        StreamCommand.newBuilder().setFence(StreamCommand.Fence.getDefaultInstance());
    fence.getStreamBuilder().setStreamId(stream.streamId).setTopicId(TOPIC_ID + 1);

    assertThatThrownBy(
            () -> {
              b.sendCommand(fence);
              runForMillis(50);
            })
        .hasStackTraceContaining("from another cluster or history");
  }

  @Test
  void wipedReplicaAnswersUnknown() {
    producer.sendAndWait(LOWER_KEY, 0);
    b.losePower();
    b.disk.wipe();
    b.start();

    waitUntil(() -> !stream.getStatuses(b, State.UNKNOWN).isEmpty());

    assertThat(stream.getStatuses(b, State.FENCED)).isEmpty();
  }

  @Test
  void deletedStreamStaysFenced() {
    checkDeletedStreamStaysFenced(TestDataNode::restart);
  }

  /**
   * A kill keeps the disk generation, so only the deletion floor keeps the followers from starting.
   */
  @Test
  void deletedStreamStaysFencedAfterKill() {
    checkDeletedStreamStaysFenced(
        follower -> {
          follower.process.crash();
          follower.start();
        });
  }

  private void checkDeletedStreamStaysFenced(Consumer<TestDataNode> restartFollower) {
    TestStream unstarted = new TestStream(d, e, f);
    for (TestDataNode follower : List.of(e, f)) {
      unstarted.fence(follower);
      unstarted.delete(follower);
      runForMillis(50);
      restartFollower.accept(follower);
    }

    unstarted.assign(createOpen(ALL, 0));

    waitUntil(() -> !unstarted.getStatuses(d, State.FENCED).isEmpty());
    assertThat(d.leaderStatuses).allMatch(status -> status.getCompletionsCount() == 0);
  }

  @Test
  void copyThatIsListedAgainIgnoresAnEarlierDelete() {
    TestStream closed = new TestStream(d, e, f);
    closed.closeEmpty(e, 3);
    closed.closeEmpty(e, 1);
    closed.deleteRedundantCopy(e, 2);
    assertThat(isReportedAfterRestart(closed, e)).isTrue();

    closed.deleteRedundantCopy(e, 4);
    assertThat(isReportedAfterRestart(closed, e)).isFalse();
  }

  private boolean isReportedAfterRestart(TestStream closed, TestDataNode node) {
    runForMillis(50);
    node.restart();
    node.replicaStatuses.clear();
    runForMillis(1000);
    return !closed.getStatuses(node, State.COMPLETE).isEmpty();
  }

  @Test
  void followerIgnoresSilenceCausedByItsOwnPause() {
    b.process.pause();
    runForMillis(900);
    b.process.resume();
    runForMillis(1000);
    assertThat(stream.getStatuses(b, State.LEADER_SUSPECTED)).isEmpty();

    a.process.pause();
    runForMillis(700);
    assertThat(stream.getStatuses(b, State.LEADER_SUSPECTED)).isNotEmpty();
  }
}
