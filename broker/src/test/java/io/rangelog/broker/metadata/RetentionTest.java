package io.rangelog.broker.metadata;

import static io.rangelog.broker.metadata.MetadataFixture.RETENTION_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private final MetadataFixture fixture = new MetadataFixture(1);
  private final long firstId = fixture.getTopic().getOwner(0).getStreamId();
  private long openSizeBytes;

  @Test
  void floorIsLastDeletedRecordSoCaughtUpCursorSurvives() {
    long secondId = roll(50, 40);
    fixture.advanceClocks(RETENTION_NANOS + 1);
    fixture.expire(firstId);

    assertThat(fixture.locate(0, 39).expired()).isTrue();
    assertThat(fixture.locate(0, 40)).isEqualTo(new Location(50, secondId, false));
    assertThat(fixture.locate(0, Location.EARLIEST_POSITION)).isEqualTo(fixture.locate(0, 40));
    assertThat(fixture.locate(0, 1_000)).isEqualTo(new Location(1_000, secondId, false));
    assertThat(fixture.metadata.isStreamDeleted(firstId)).isTrue();
    assertThat(fixture.metadata.isStreamDeleted(secondId + 1)).isFalse();
  }

  @Test
  void runWithoutRecordsRaisesNoFloorAndIsSkipped() {
    long emptyId = roll(50, 40);
    long thirdId = roll(80, 0);
    roll(90, 85);
    fixture.advanceClocks(RETENTION_NANOS + 1);
    fixture.expire(emptyId);

    assertThat(fixture.locate(0, 0)).isEqualTo(new Location(0, firstId, false));
    assertThat(fixture.locate(0, 50)).isEqualTo(new Location(80, thirdId, false));
  }

  @Test
  void wallClockStepDeletesNothing() {
    roll(50, 40);
    fixture.wallClockNanos += TimeUnit.HOURS.toNanos(5);
    fixture.expire(firstId);

    assertThat(fixture.metadata.findClosedStream(firstId)).isNotNull();
  }

  @Test
  void elapsedTimeAloneDeletesNothing() {
    roll(50, 40);
    fixture.elapsedNanos += 2 * RETENTION_NANOS;
    fixture.expire(firstId);

    assertThat(fixture.metadata.findClosedStream(firstId)).isNotNull();
  }

  @Test
  void retentionKeepsAncestorOfUnconfirmedOpen() {
    OpenStream target = fixture.sealHandoff(HashInterval.ALL, 50, 40, 3, 4, 5);
    fixture.advanceClocks(RETENTION_NANOS + 1);
    assertThat(findExpiredStreams()).isEmpty();

    fixture.completeAll(target, 51, 0);
    assertThat(findExpiredStreams()).extracting(ClosedStream::streamId).containsExactly(firstId);
  }

  @Test
  void sizeLimitDeletesOldestStreamsWhileTheLimitRemains() {
    long secondId = roll(50, 40);
    long thirdId = roll(80, 70);
    roll(90, 85);
    for (long streamId : List.of(firstId, secondId, thirdId)) {
      setSize(streamId, 100);
    }
    assertThat(findExpiredStreams()).isEmpty();
    setRetentionBytes(101);
    assertThat(findExpiredStreams()).extracting(ClosedStream::streamId).containsExactly(firstId);

    // A limit that is raised after the proposal takes precedence.
    setRetentionBytes(201);
    fixture.expire(firstId);
    assertThat(fixture.locate(0, 39).expired()).isFalse();

    setRetentionBytes(200);
    fixture.expire(firstId);
    assertThat(fixture.locate(0, 39).expired()).isTrue();
    assertThat(fixture.getTopic().getClosedSizeBytes()).isEqualTo(200);
  }

  @Test
  void sizeLimitKeepsAStreamBesideWhichTheOtherRecordsWereAppended() {
    HashInterval lower = HashInterval.ALL.getLowerHalf();
    HashInterval upper = HashInterval.ALL.getUpperHalf();
    fixture.startSplit(HashInterval.ALL);
    fixture.completeAll(fixture.getTopic().getOwner(0), 2, 0);
    long upperId = rollInterval(upper, 10, 0);
    rollInterval(lower, 100, 99);
    rollInterval(upper, 110, 20);
    setSize(firstId, 100);
    setSize(upperId, 100);
    setRetentionBytes(50);
    assertThat(findExpiredStreams()).isEmpty();

    // The upper half's successor opened after the first stream had closed, but not vice versa.
    openSizeBytes = 25;
    assertThat(findExpiredStreams()).extracting(ClosedStream::streamId).containsExactly(firstId);
    openSizeBytes = 50;
    assertThat(findExpiredStreams())
        .extracting(ClosedStream::streamId)
        .containsExactly(firstId, upperId);
  }

  @Test
  void limitThatIsRaisedAfterTheProposalCountsOnlyNewerRecords() {
    long secondId = roll(50, 40);
    roll(80, 70);
    setSize(secondId, 1_000);
    setRetentionBytes(101);
    fixture.apply(
        Change.newBuilder()
            .setExpireStream(
                Change.ExpireStream.newBuilder().setStreamId(firstId).setNewerSizeBytes(100)));

    assertThat(fixture.metadata.findClosedStream(firstId)).isNotNull();
  }

  private void setSize(long streamId, long sizeBytes) {
    fixture.apply(
        Change.newBuilder()
            .setSetStreamSize(
                Change.SetStreamSize.newBuilder().setStreamId(streamId).setSizeBytes(sizeBytes)));
  }

  /** As in a cluster, the target is opened some time before its source is closed. */
  private long rollInterval(HashInterval interval, long position, long lastRecordPosition) {
    OpenStream source = fixture.getTopic().getOwner(interval.first());
    fixture.advanceClocks(1);
    OpenStream target = fixture.startHandoff(interval, 0, 1, 2);
    fixture.completeAll(target, 0, 0);
    fixture.advanceClocks(1);
    fixture.completeAll(source, position, lastRecordPosition);
    fixture.completeAll(target, position + 1, 0);
    return target.getStreamId();
  }

  private void setRetentionBytes(long sizeBytes) {
    fixture.apply(
        Change.newBuilder()
            .setAlterTopic(
                Change.AlterTopic.newBuilder()
                    .setTopicId(MetadataFixture.TOPIC_ID)
                    .setSettings(TopicSettings.newBuilder().setRetentionBytes(sizeBytes))));
  }

  private List<ClosedStream> findExpiredStreams() {
    return Retention.findExpiredStreams(
        fixture.getTopic(),
        fixture.elapsedNanos,
        fixture.wallClockNanos,
        /* openSizes= */ _ -> openSizeBytes,
        10);
  }

  private long roll(long position, long lastRecordPosition) {
    OpenStream target =
        fixture.sealHandoff(HashInterval.ALL, position, lastRecordPosition, 0, 1, 2);
    fixture.completeAll(target, position + 1, 0);
    return target.getStreamId();
  }
}
