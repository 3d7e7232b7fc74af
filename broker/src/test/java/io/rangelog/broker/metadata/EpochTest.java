package io.rangelog.broker.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.ShardIds;
import org.junit.jupiter.api.Test;

class EpochTest {
  private static final long EPOCH_ID = 5L << Integer.SIZE;

  private final MetadataFixture fixture = new MetadataFixture(1);

  @Test
  void continuationsOfOneBackupShareNoStreamId() {
    MetadataFixture restoredAgain = new MetadataFixture(1);
    MetadataFixture neverRestored = new MetadataFixture(1);
    fixture.metadata.startEpoch(EPOCH_ID);
    restoredAgain.metadata.startEpoch(EPOCH_ID + 1000);

    assertThat(
            new long[] {
              createStream(fixture), createStream(restoredAgain), createStream(neverRestored)
            })
        .doesNotHaveDuplicates();
  }

  @Test
  void skippedStreamIdsAreNotDeletedAlsoAfterASnapshot() {
    long forgottenId = createStream(new MetadataFixture(1));
    fixture.metadata.startEpoch(EPOCH_ID);
    fixture.metadata.startEpoch(2 * EPOCH_ID);
    long expiredId = createStream(fixture);
    fixture.metadata.topicsByStreamId.remove(expiredId);

    SnapshotDecoder decoder =
        new SnapshotDecoder(MetadataFixture.SHARD, SnapshotEncoder.encode(fixture.metadata));

    for (ShardMetadata metadata : new ShardMetadata[] {fixture.metadata, decoder.getMetadata()}) {
      assertThat(metadata.isStreamDeleted(forgottenId)).isFalse();
      assertThat(metadata.isStreamDeleted(expiredId - 1)).isFalse();
      assertThat(metadata.isStreamDeleted(expiredId)).isTrue();
      assertThat(metadata.getEpochId()).isEqualTo(2 * EPOCH_ID);
    }
  }

  @Test
  void lossFloorExceedsTheStreamsOfALostEpoch() {
    MetadataFixture lost = new MetadataFixture(1);
    lost.metadata.startEpoch(EPOCH_ID);

    fixture.metadata.startEpoch(2 * EPOCH_ID);
    fixture.metadata.applyLossOfEntries(1);

    assertThat(fixture.metadata.getLossFloorId()).isGreaterThan(createStream(lost));
  }

  @Test
  void lossInALogWithoutEpochsKeepsItsStreamIds() {
    fixture.metadata.applyLossOfEntries(7);

    assertThat(ShardIds.getLocalId(createStream(fixture))).isEqualTo((7L << Integer.SIZE) + 1);
  }

  private static long createStream(MetadataFixture target) {
    target.recover(target.getTopic().getOwner(0), 0, 0, 0, 1, 2);
    return target.getTopic().getOwner(0).getStreamId();
  }
}
