package io.rangelog.broker.coordinator.backup;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.SnapshotDecoder;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.Snapshot;
import io.rangelog.broker.proto.BackupJob;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.Marker;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stream 1 hands the lower keys to stream 2 at position 100, while their leaders are cut. */
class TopicCutTest {
  private static final HashInterval LOWER = HashInterval.ALL.getLowerHalf();
  private static final HashInterval UPPER = HashInterval.ALL.getUpperHalf();

  @ParameterizedTest
  @CsvSource({
    "false, 90, 95, 90, 95",
    // The metadata lacks the handoff, so the keys end at the end marker, and the target at the open
    // one.
    "false, 150, 200, 100, 110",
    // The source was cut before its end marker.
    "true, 90, 200, 90, 110",
    "true, 150, 200, 200, 200"
  })
  void eachKeyKeepsAPrefixAndEachBlockIsWhole(
      boolean isSealed, long sourceEnd, long targetEnd, long expectedLower, long expectedUpper) {
    TopicCut cut = new TopicCut(createTopic(isSealed));

    IntervalMap<Long> positions =
        cut.computePositions(
            Map.of(
                1L, createReport(sourceEnd, Marker.newBuilder().setKind(Marker.Kind.END), 100),
                2L,
                    createReport(
                        targetEnd,
                        Marker.newBuilder().setKind(Marker.Kind.OPEN).setStartPosition(100),
                        110)));

    assertThat(positions.get(LOWER.first())).isEqualTo(expectedLower);
    assertThat(positions.get(UPPER.first())).isEqualTo(expectedUpper);
    assertThat(cut.closeStreams(new TailIndex()))
        .extracting(ClosedStream::endPosition)
        .containsExactly(sourceEnd, expectedUpper);
  }

  private static BackupJob.Stream createReport(
      long committedPosition, Marker.Builder marker, long markerPosition) {
    BackupJob.Stream.Builder report =
        BackupJob.Stream.newBuilder().setThroughPosition(committedPosition);
    report
        .getMarkersBuilder()
        .addEntriesBuilder()
        .setPosition(markerPosition)
        .setMarker(marker.setInterval(LOWER.toProto()));
    return report.build();
  }

  private static Topic createTopic(boolean isSealed) {
    Snapshot.Builder snapshot =
        Snapshot.newBuilder().setFormatVersion(ShardMetadata.FORMAT_VERSION);
    Snapshot.Topic.Builder topic = snapshot.addTopicsBuilder().setName("topic");
    Snapshot.OpenStream.Builder source = topic.addOpenStreamsBuilder().setStreamId(1);
    Snapshot.OpenStream.Builder target = topic.addOpenStreamsBuilder().setStreamId(2);
    target.addOwnershipStartsBuilder().setInterval(UPPER.toProto());
    if (isSealed) {
      source.addSealedRunsBuilder().setInterval(LOWER.toProto()).setEndPosition(100);
      target.addOwnershipStartsBuilder().setInterval(LOWER.toProto()).setPosition(100);
    } else {
      source.addOwnershipStartsBuilder().setInterval(LOWER.toProto());
    }
    SnapshotDecoder decoder = new SnapshotDecoder(0, snapshot.build().toByteArray());
    while (decoder.decodeNext()) {}
    return requireNonNull(decoder.getMetadata().findTopic("topic"));
  }
}
