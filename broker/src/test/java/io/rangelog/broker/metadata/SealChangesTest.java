package io.rangelog.broker.metadata;

import static io.rangelog.broker.metadata.MetadataFixture.createCompletion;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.protocol.HashInterval;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SealChangesTest {
  private static final HashInterval LOWER = HashInterval.ALL.getLowerHalf();
  private static final HashInterval UPPER = HashInterval.ALL.getUpperHalf();

  private final MetadataFixture fixture = new MetadataFixture(2);
  private final Topic topic = fixture.getTopic();
  private final OpenStream source = topic.getOwner(0);

  @AfterEach
  void checkInvariants() {
    MetadataAssertions.assertConsistent(topic, List.of());
  }

  @Test
  void splitOfSeveralLevelsCountsBinarySplitsAndLeavesNoHistory() {
    fixture.startSplitOrMerge(LOWER, List.of(0L, 1L << 61, 2L << 61, 3L << 61));
    fixture.completeAll(source, 50, 40);

    assertThat(topic.getRanges(LOWER))
        .hasSize(4)
        .allMatch(range -> range.parents().equals(List.of(LOWER)))
        .allMatch(range -> range.segmentStartPosition() == 50);
    assertThat(topic.getSealLog().getSplitCount()).isEqualTo(3);
    assertThat(topic.getSealedRuns()).isEmpty();
  }

  @Test
  void planWaitsForOpenMarkersOfItsParents() {
    OpenStream target = fixture.sealHandoff(UPPER, 50, 40, 3, 4, 5);

    fixture.startSplit(UPPER);
    fixture.startHandoff(UPPER, 6, 7, 8);
    assertThat(topic.getPendingOperations()).singleElement().matches(PendingOperation::hasOpen);

    fixture.completeAll(target, 51, 0);
    fixture.startSplit(UPPER);
    assertThat(target.getOperations()).singleElement().matches(PendingOperation::hasSplitOrMerge);
  }

  @Test
  void buddiesOnDifferentStreamsDoNotMerge() {
    fixture.completeAll(fixture.sealHandoff(UPPER, 50, 40, 3, 4, 5), 51, 0);

    fixture.startSplitOrMerge(HashInterval.ALL, List.of(0L));

    assertThat(topic.getPendingOperations()).isEmpty();
  }

  @Test
  void streamWithoutSegmentsClosesAtItsLastEnd() {
    fixture.sealHandoff(UPPER, 50, 40, 3, 4, 5);
    fixture.sealHandoff(LOWER, 70, 60, 3, 4, 5);

    ClosedStream closed = fixture.metadata.findClosedStream(source.getStreamId());
    assertThat(closed.endPosition()).isEqualTo(70);
    assertThat(closed.runs())
        .containsExactly(
            new Run(source.getStreamId(), UPPER, 0, 50, 40),
            new Run(source.getStreamId(), LOWER, 0, 70, 60));
  }

  @Test
  void handoffReopensOnSourceIfTargetIsClosed() {
    OpenStream target = fixture.startHandoff(UPPER, 3, 4, 5);
    fixture.completeAll(target, 0, 0);
    fixture.recover(target, 0, 0, 4, 5, 6);

    fixture.completeAll(source, 50, 40);

    assertThat(topic.getOwner(UPPER.first())).isSameAs(source);
    assertThat(getOnlyOperation(source).getOpen().getStartPosition()).isEqualTo(50);
    assertThat(topic.getSealLog().getHandoffCount()).isZero();
  }

  @Test
  void handoffCannotBeDroppedOnceItsEndIsAssigned() {
    OpenStream target = fixture.startHandoff(UPPER, 3, 4, 5);
    PendingOperation prepare = getOnlyOperation(target);
    fixture.completeAll(target, 0, 0);

    fixture.dropHandoff(target, prepare);

    assertThat(topic.getPendingOperations()).hasSize(2);
  }

  @Test
  void recoverySealsAtGreaterOfSegmentStartAndRecoveredEnd() {
    OpenStream target = fixture.sealHandoff(UPPER, 50, 40, 3, 4, 5);

    fixture.recover(target, 20, 0, 4, 5, 6);

    assertThat(topic.getRangeAt(UPPER.first()).segmentStartPosition()).isEqualTo(50);
    assertThat(fixture.metadata.findClosedStream(target.getStreamId()).endPosition()).isEqualTo(20);
  }

  @Test
  void recoveryBeforeConfirmedOpenKeepsItsSources() {
    fixture.recover(fixture.sealHandoff(UPPER, 50, 40, 3, 4, 5), 60, 0, 5, 4, 6);

    assertThat(getOnlyOperation(topic.getOwner(UPPER.first())).getOpen().getSourceBrokerIdsList())
        .containsExactly(5, 4, 3, 0, 1, 2);
  }

  @Test
  void firstRecoveryWinsAndOverridesMarkers() {
    OpenStream target = fixture.startHandoff(UPPER, 3, 4, 5);
    fixture.completeAll(target, 0, 0);
    PendingOperation end = getOnlyOperation(source);

    fixture.recover(source, 80, 70, 1, 2, 3);
    fixture.recover(source, 90, 85, 2, 1, 3);
    fixture.complete(createCompletion(source, end, 50));

    assertThat(topic.getSealedRuns())
        .containsExactly(new Run(source.getStreamId(), HashInterval.ALL, 0, 80, 70));
    assertThat(topic.getOpenStreams()).singleElement().matches(stream -> stream.getLeaderId() == 1);
  }

  private static PendingOperation getOnlyOperation(OpenStream stream) {
    assertThat(stream.getOperations()).hasSize(1);
    return stream.getOperations().iterator().next();
  }
}
