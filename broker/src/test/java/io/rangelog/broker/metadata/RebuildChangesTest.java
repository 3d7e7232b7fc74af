package io.rangelog.broker.metadata;

import static io.rangelog.broker.metadata.MetadataFixture.TOPIC_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.protocol.HashInterval;
import org.junit.jupiter.api.Test;

class RebuildChangesTest {
  private final MetadataFixture fixture = new MetadataFixture(1);

  @Test
  void secondCoordinatorReplacesTheStreamsThatTheFirstHasAdopted() {
    long openId = fixture.getTopic().getOwner(0).getStreamId();
    fixture.metadata.startEpoch(5L << Integer.SIZE);
    fixture.metadata.applyLossOfEntries(1);
    restoreTopic();
    fixture.apply(Change.newBuilder().setAdoptStream(createAdoption(openId + 1, 10, 50)));

    restoreTopic();
    fixture.apply(Change.newBuilder().setAdoptStream(createAdoption(openId + 2, 30, 60)));
    fixture.apply(
        Change.newBuilder()
            .setReopenTopic(
                Change.ReopenTopic.newBuilder()
                    .setTopicId(TOPIC_ID)
                    .addOpenStreams(createAdoption(openId, 0, 10))
                    .addSuccessors(
                        Change.ReopenTopic.Successor.newBuilder()
                            .setMembers(MetadataFixture.createMembers(0, 1, 2))
                            .addIntervals(HashInterval.ALL.toProto()))));

    SnapshotDecoder decoder =
        new SnapshotDecoder(MetadataFixture.SHARD, SnapshotEncoder.encode(fixture.metadata));
    while (decoder.decodeNext()) {}
    Topic topic = decoder.getMetadata().findTopic(TOPIC_ID);
    long startPosition = topic.getOwner(0).getLatestOwnershipStart(HashInterval.ALL);
    assertThat(topic.getSealedRuns())
        .extracting(Run::startPosition, Run::endPosition, Run::lost)
        .containsExactlyInAnyOrder(
            tuple(0L, 10L, false),
            tuple(10L, 30L, true),
            tuple(30L, 60L, false),
            tuple(60L, startPosition, true));
    assertThat(fixture.metadata.isStreamDeleted(openId + 1)).isFalse();
  }

  private void restoreTopic() {
    fixture.apply(
        Change.newBuilder()
            .setRestoreTopic(
                Change.RestoreTopic.newBuilder()
                    .setTopicId(TOPIC_ID)
                    .setTopic(fixture.getTopic().createRecord())));
  }

  private static Change.AdoptStream.Builder createAdoption(
      long streamId, long startPosition, long endPosition) {
    Change.AdoptStream.Builder adoption =
        Change.AdoptStream.newBuilder()
            .setTopicId(TOPIC_ID)
            .setStreamId(streamId)
            .addAllReplicas(MetadataFixture.createMembers(0, 1, 2).getReplicasList())
            .setEndPosition(endPosition);
    adoption
        .addRunsBuilder()
        .setInterval(HashInterval.ALL.toProto())
        .setStartPosition(startPosition)
        .setEndPosition(endPosition);
    return adoption;
  }
}
