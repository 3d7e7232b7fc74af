package io.rangelog.broker.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.protocol.HashInterval;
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
    assertThat(restoreSnapshot().getLossEpoch()).isEqualTo(1);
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

  private Topic restoreSnapshot() {
    SnapshotDecoder decoder =
        new SnapshotDecoder(MetadataFixture.SHARD, SnapshotEncoder.encode(fixture.metadata));
    while (decoder.decodeNext()) {}
    return decoder.getMetadata().findTopic(MetadataFixture.TOPIC_ID);
  }
}
