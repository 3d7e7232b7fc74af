package io.rangelog.broker.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.protocol.HashInterval;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Handoffs that are sealed before their end marker is committed. */
class PromisedEndTest {
  private static final long END_POSITION = 500;

  private final MetadataFixture fixture = new MetadataFixture(1);
  private final Topic topic = fixture.getTopic();
  private final OpenStream source = topic.getOwner(0);
  private final OpenStream target = fixture.startHandoff(HashInterval.ALL, 0, 4, 5);

  @BeforeEach
  void completePrepare() {
    fixture.completeAll(target, 0, 0);
  }

  @AfterEach
  void checkInvariants() {
    MetadataAssertions.assertConsistent(topic, List.of());
  }

  @Test
  void sourceClosesOnlyWhenItsMarkerIsCommitted() {
    promiseEnd();
    promiseEnd();

    assertThat(topic.getOwner(0)).isSameAs(target);
    assertThat(topic.getOpenStreams()).contains(source);

    fixture.completeAll(source, END_POSITION, 40);

    assertThat(findClosedSource().endPosition()).isEqualTo(END_POSITION);
    assertThat(findClosedSource().runs()).containsExactly(createRun(40));
    assertThat(topic.hasPendingOperation(HashInterval.ALL)).as("the Open").isTrue();
  }

  @Test
  void recoveryOfTheSourceKeepsTheSealAndReassignsTheTarget() {
    promiseEnd();
    long version = target.getAssignmentVersion();

    fixture.recover(source, 60, 55, 1, 2, 3);

    assertThat(findClosedSource().endPosition()).isEqualTo(60);
    assertThat(findClosedSource().runs()).containsExactly(createRun(55));
    assertThat(topic.getOpenStreams()).containsExactly(target);
    assertThat(target.getAssignmentVersion()).isGreaterThan(version);
  }

  @Test
  void recoveryOfTheTargetLeavesTheSourceItsPositions() {
    promiseEnd();

    fixture.recover(target, 0, 0, 4, 5, 6);

    assertThat(fixture.locate(0, END_POSITION - 1).streamId()).isEqualTo(source.getStreamId());
    assertThat(topic.getOpenStreams()).contains(source);
  }

  @Test
  void promiseIsIgnoredIfTheSourceMustReopenTheInterval() {
    fixture.recover(target, 0, 0, 4, 5, 6);

    promiseEnd();

    assertThat(topic.getSealedRuns()).isEmpty();
  }

  @Test
  void sealedEndBlocksNoPlanAfterASnapshot() {
    promiseEnd();
    fixture.completeAll(target, END_POSITION + 1, 0);

    SnapshotDecoder decoder =
        new SnapshotDecoder(MetadataFixture.SHARD, SnapshotEncoder.encode(fixture.metadata));
    while (decoder.decodeNext()) {}

    Topic restored = decoder.getMetadata().findTopic(MetadataFixture.TOPIC_ID);
    assertThat(restored.getPendingOperations()).singleElement().matches(Operations::isSealedEnd);
    assertThat(restored.hasPendingOperation(HashInterval.ALL)).isFalse();
  }

  private void promiseEnd() {
    PendingOperation end = source.getOperations().iterator().next();
    fixture.complete(
        MetadataFixture.createCompletion(source, end, END_POSITION).setMarkerPending(true));
  }

  private ClosedStream findClosedSource() {
    return fixture.metadata.findClosedStream(source.getStreamId());
  }

  private Run createRun(long lastRecordPosition) {
    return new Run(source.getStreamId(), HashInterval.ALL, 0, END_POSITION, lastRecordPosition);
  }
}
