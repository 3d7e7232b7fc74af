package io.rangelog.broker.metadata;

import static io.rangelog.broker.metadata.MetadataFixture.TOPIC_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.List;
import org.junit.jupiter.api.Test;

class RebuildChangesTest {
  private final MetadataFixture fixture = new MetadataFixture(1);

  @Test
  void secondCoordinatorReplacesTheStreamsThatTheFirstHasAdopted() {
    long openId = fixture.getTopic().getOwner(0).getStreamId();
    fixture.metadata.startEpoch(5L << Integer.SIZE);
    fixture.metadata.applyLossOfEntries(1);
    recreateTopic();
    fixture.apply(Change.newBuilder().setAdoptStream(createAdoption(openId + 1, 10, 50)));

    recreateTopic();
    fixture.apply(Change.newBuilder().setAdoptStream(createAdoption(openId + 2, 30, 60)));
    reopenTopic(List.of(createAdoption(openId, 0, 10).build()));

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

  @Test
  void runWithAPromisedEndLearnsItsLastRecord() {
    OpenStream source = fixture.getTopic().getOwner(0);
    OpenStream target = fixture.startHandoff(HashInterval.ALL, 3, 4, 5);
    fixture.completeAll(target, 0, 0);
    PendingOperation end = source.getOperations().iterator().next();
    fixture.complete(MetadataFixture.createCompletion(source, end, 50).setMarkerPending(true));
    fixture.metadata.startEpoch(5L << Integer.SIZE);
    fixture.metadata.applyLossOfEntries(1);

    recreateTopic();
    reopenTopic(
        List.of(
            createAdoption(source.getStreamId(), 0, 50)
                .clearRuns()
                .setLastRecordPosition(20)
                .build(),
            createAdoption(target.getStreamId(), 50, 60).build()));

    assertThat(fixture.metadata.findClosedStream(source.getStreamId()).runs())
        .containsExactly(new Run(source.getStreamId(), HashInterval.ALL, 0, 50, 20));
  }

  private void reopenTopic(List<Change.AdoptStream> openStreams) {
    fixture.apply(
        Change.newBuilder()
            .setReopenTopic(
                Change.ReopenTopic.newBuilder()
                    .setTopicId(TOPIC_ID)
                    .addAllOpenStreams(openStreams)
                    .addSuccessors(
                        Change.ReopenTopic.Successor.newBuilder()
                            .setMembers(MetadataFixture.createMembers(0, 1, 2))
                            .addIntervals(HashInterval.ALL.toProto()))));
  }

  private void recreateTopic() {
    fixture.apply(
        Change.newBuilder()
            .setRestoreTopic(
                Change.RestoreTopic.newBuilder()
                    .setTopicId(TOPIC_ID)
                    .setTopic(
                        fixture.getTopic().createRecord(FeatureVersion.V0_3, IntervalSet.ALL))));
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
