package io.rangelog.broker.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.TopicHistory.Cut;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DataLossTest {
  private static final HashInterval UPPER = HashInterval.ALL.getUpperHalf();

  private final MetadataFixture fixture = new MetadataFixture(2);
  private final Topic topic = fixture.getTopic();

  @Test
  void possibleLossRaisesEpochAndReassignsOtherStreams() {
    OpenStream other = fixture.sealHandoff(UPPER, 50, 40, 3, 4, 5);
    fixture.recover(topic.getOwner(0), 60, 55, 0, 1, 2);
    assertThat(topic.getLossEpoch()).isZero();
    long version = other.getAssignmentVersion();

    recoverWithLoss(topic.getOwner(0), 80);

    assertThat(other.getAssignmentVersion()).isGreaterThan(version);
    assertThat(loadSnapshot().getLossEpoch()).isEqualTo(1);
  }

  @Test
  void successorStartsAboveClockOfLostLeader() {
    long clockLeadNanos = TimeUnit.HOURS.toNanos(1);
    OpenStream stream = fixture.sealHandoff(UPPER, 50, 40, 3, 4, 5);
    fixture.completeAll(stream, clockLeadNanos, 0);
    fixture.advanceClocks(TimeUnit.MINUTES.toNanos(10));
    long lastLostPosition = fixture.wallClockNanos + clockLeadNanos;

    recoverWithLoss(stream, 0);

    assertThat(fixture.locate(UPPER.first(), 49).lost()).isFalse();
    assertThat(fixture.locate(UPPER.first(), 50).lost()).isTrue();
    assertThat(fixture.locate(UPPER.first(), lastLostPosition).lost()).isTrue();
    assertThat(fixture.locate(0, lastLostPosition).lost()).isFalse();
    long lossEnd = topic.getLostRuns().getFirst().endPosition();
    assertThat(fixture.locate(UPPER.first(), lossEnd))
        .isEqualTo(new Location(lossEnd, topic.getOwner(UPPER.first()).getStreamId(), false));
  }

  @Test
  void runThatWasHandedOffLosesWhatTheSurvivorLacks() {
    OpenStream source = topic.getOwner(0);
    fixture.sealHandoff(UPPER, 50, 40, 3, 4, 5);

    recoverWithLoss(source, 30);

    assertThat(
            LongStream.of(29, 30, 49, 50)
                .mapToObj(position -> fixture.locate(UPPER.first(), position).lost()))
        .containsExactly(false, true, true, false);
    assertThat(loadSnapshot().getLostRuns()).hasSize(2).isEqualTo(topic.getLostRuns());
    MetadataAssertions.assertConsistent(topic, List.of());
  }

  @Test
  void cursorInExpiredLossIsRefused() {
    OpenStream stream = topic.getOwner(0);
    recoverWithLoss(stream, 30);
    fixture.advanceClocks(MetadataFixture.RETENTION_NANOS + 1);
    fixture.expire(stream.getStreamId());

    assertThat(fixture.locate(0, 35).expired()).isTrue();
    assertThat(topic.getLostRuns()).isEmpty();
  }

  @Test
  void runThatSurvivesThroughItsPromisedEndExpiresNoCaughtUpCursor() {
    OpenStream source = fixture.getTopic().getOwner(0);
    fixture.completeAll(fixture.startHandoff(HashInterval.ALL, 3, 4, 5), 0, 0);
    fixture.complete(
        MetadataFixture.createCompletion(source, source.getOperations().iterator().next(), 50)
            .setMarkerPending(true));
    fixture.apply(
        Change.newBuilder()
            .setRecoverStream(
                Change.RecoverStream.newBuilder()
                    .setStreamId(source.getStreamId())
                    .setEndPosition(50)
                    .setLastRecordPosition(40)
                    .setPossibleLoss(true)));
    fixture.advanceClocks(MetadataFixture.RETENTION_NANOS + 1);
    fixture.expire(source.getStreamId());

    assertThat(fixture.locate(0, 39).expired()).isTrue();
    assertThat(fixture.locate(0, 40).expired()).isFalse();
  }

  @Test
  void recoveryAfterATruncationEndsOnlyTheAffectedRangesWithALostRun() {
    OpenStream owner = topic.getOwner(0);
    truncateUpperHalfBetween50And80();

    fixture.recover(owner, 100, 90, 0, 1, 2);

    assertThat(fixture.locate(0, 100).lost()).isFalse();
    assertThat(fixture.locate(UPPER.first(), 99).lost()).isFalse();
    assertThat(fixture.locate(UPPER.first(), 100).lost()).isTrue();
    Topic restored = loadSnapshot();
    assertThat(new LossSpans(restored).getStartPosition(restored.getLostRuns().getLast()))
        .isEqualTo(50);
    assertThat(restored.history.cuts()).singleElement().returns(IntervalSet.of(UPPER), Cut::keys);
    assertThat(restored.getProducerScopes().listPendingIntervals()).isEmpty();
    MetadataAssertions.assertConsistent(topic, List.of());
  }

  @Test
  void spanIncludesThatOfTheAdjacentLostRunWhichTheSameErrorSkips() {
    OpenStream stream = fixture.sealHandoff(HashInterval.ALL, 50, 40, 3, 4, 5);
    long closedStreamId = topic.getClosedStreams().getFirst().streamId();
    recoverWithLoss(stream, 80);
    Run firstLoss = topic.getLostRuns().getFirst();
    assertThat(new LossSpans(topic).getStartPosition(firstLoss)).isEqualTo(80);
    truncateStream(closedStreamId);

    fixture.recover(topic.getOwner(0), 0, 0, 0, 1, 2);

    assertThat(new LossSpans(topic).getStartPosition(firstLoss)).isZero();
  }

  private void truncateUpperHalfBetween50And80() {
    OpenStream owner = topic.getOwner(0);
    OpenStream other = fixture.sealHandoff(UPPER, 50, 40, 3, 4, 5);
    fixture.completeAll(other, 51, 0);
    fixture.startHandoff(
        UPPER, Change.StartHandoff.newBuilder().setTargetStreamId(owner.getStreamId()));
    fixture.completeAll(owner, 0, 0);
    fixture.completeAll(other, 80, 70);
    fixture.completeAll(owner, 81, 0);
    truncateStream(other.getStreamId());
  }

  private void truncateStream(long streamId) {
    fixture.apply(
        Change.newBuilder()
            .setTruncateStream(
                Change.TruncateStream.newBuilder()
                    .setStreamId(streamId)
                    .addAllReplicas(MetadataFixture.createMembers(0, 1, 2).getReplicasList())));
  }

  private void recoverWithLoss(OpenStream stream, long endPosition) {
    fixture.apply(
        Change.newBuilder()
            .setRecoverStream(
                Change.RecoverStream.newBuilder()
                    .setStreamId(stream.getStreamId())
                    .setEndPosition(endPosition)
                    .setLastRecordPosition(endPosition)
                    .setSuccessor(MetadataFixture.createMembers(0, 1, 2))
                    .setPossibleLoss(true)));
  }

  private Topic loadSnapshot() {
    SnapshotDecoder decoder =
        new SnapshotDecoder(MetadataFixture.SHARD, SnapshotEncoder.encode(fixture.metadata));
    while (decoder.decodeNext()) {}
    return decoder.getMetadata().findTopic(MetadataFixture.TOPIC_ID);
  }
}
