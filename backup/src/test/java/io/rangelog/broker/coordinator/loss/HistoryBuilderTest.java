package io.rangelog.broker.coordinator.loss;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.proto.RecoveryLog;
import io.rangelog.broker.proto.CopyList.Copy;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.Marker;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HistoryBuilderTest {
  @Test
  void successorsDescriptorEndsACopyThatMissedItsClosure() {
    Copy.Builder successor = createOpenCopy(2, 50, 200);
    successor.getStreamBuilder().getPredecessorBuilder().setStreamId(1).setEndPosition(50);

    assertThat(buildRuns(createOpenCopy(1, 0, 80), successor))
        .containsExactly(tuple(1L, 0L, 50L), tuple(2L, 50L, 200L));
  }

  @Test
  void copyWithAnUnknownEndKeepsOnlyItsCommittedBlocksBeforeALaterRun() {
    for (long laterStart : List.of(70L, 100L)) {
      assertThat(
              buildRuns(
                  createOpenCopy(1, 0, 80).setCommittedPosition(40),
                  createOpenCopy(3, laterStart, 200)))
          .containsExactly(tuple(1L, 0L, 40L), tuple(3L, laterStart, 200L));
    }
  }

  @Test
  void endMarkerThatNoRunContinuesProvesNoCommit() {
    Copy.Builder copy = createOpenCopy(1, 0, 80).setCommittedPosition(40);
    copy.getMarkersBuilder()
        .addEntriesBuilder()
        .setPosition(80)
        .getMarkerBuilder()
        .setKind(Marker.Kind.END)
        .setInterval(HashInterval.ALL.toProto());

    assertThat(buildRuns(copy, createOpenCopy(3, 100, 200)))
        .containsExactly(tuple(1L, 0L, 40L), tuple(3L, 100L, 200L));
  }

  @Test
  void copyKeepsAllBlocksIfALaterStreamExcludesItsRecovery() {
    Copy.Builder later = createOpenCopy(3, 100, 200);
    getRecoveryLog(later).setCompleteAfterStreamId(0);

    assertThat(buildRuns(createOpenCopy(1, 0, 80), later))
        .containsExactly(tuple(1L, 0L, 80L), tuple(3L, 100L, 200L));
  }

  @Test
  void recoveryLogThatMayHaveDroppedTheStreamProvesNoCommit() {
    Copy.Builder later = createOpenCopy(3, 100, 200);
    getRecoveryLog(later).setCompleteAfterStreamId(1);

    assertThat(buildRuns(createOpenCopy(1, 0, 80).setCommittedPosition(40), later))
        .containsExactly(tuple(1L, 0L, 40L), tuple(3L, 100L, 200L));
  }

  @Test
  void onlyCopyIsGivenUpAfterMoreRecoveriesThanTheLogHolds() {
    Copy.Builder later = createOpenCopy(20, 100, 200);
    getRecoveryLog(later).setCompleteAfterStreamId(2);

    assertThat(buildRuns(createOpenCopy(1, 0, 80), later)).containsExactly(tuple(20L, 100L, 200L));
  }

  @Test
  void ownRecoveryLogProvesNoCommit() {
    Copy.Builder copy = createOpenCopy(1, 0, 80).setCommittedPosition(40);
    getRecoveryLog(copy).setCompleteAfterStreamId(0);

    assertThat(buildRuns(copy, createOpenCopy(3, 100, 200)))
        .containsExactly(tuple(1L, 0L, 40L), tuple(3L, 100L, 200L));
  }

  @Test
  void loggedRecoveryCutsAnUncommittedEndMarkerThatARunContinues() {
    Copy.Builder copy = createOpenCopy(1, 0, 80);
    copy.getMarkersBuilder()
        .addEntriesBuilder()
        .setPosition(80)
        .getMarkerBuilder()
        .setKind(Marker.Kind.END)
        .setInterval(HashInterval.ALL.toProto());
    Copy.Builder successor = createOpenCopy(2, 80, 200);
    getRecoveryLog(successor).addEntriesBuilder().setStreamId(1).setEndPosition(50);

    assertThat(buildRuns(copy, successor))
        .containsExactly(tuple(1L, 0L, 50L), tuple(2L, 80L, 200L));
  }

  @Test
  void closureOfAShorterCopyEndsTheLongerOne() {
    assertThat(buildRuns(createOpenCopy(1, 0, 80), createClosedCopy(1, 0, 50).setLastPosition(20)))
        .containsExactly(tuple(1L, 0L, 50L));
  }

  @Test
  void closedStreamEndsWithItsLongestCopy() {
    assertThat(buildRuns(createClosedCopy(1, 0, 50).setLastPosition(20)))
        .containsExactly(tuple(1L, 0L, 20L));
  }

  @Test
  void closuresOfTwoHistoriesYieldNoOverlap() {
    assertThat(
            buildRuns(
                createClosedCopy(1, 0, 50),
                createClosedCopy(2, 0, 40),
                createClosedCopy(3, 30, 60)))
        .containsExactly(tuple(2L, 0L, 30L), tuple(3L, 30L, 60L));
  }

  @Test
  void streamWithUnknownProducerScopesKeepsNoRun() {
    Copy.Builder copy = createClosedCopy(1, 0, 50);
    copy.getStreamBuilder().getTopicBuilder().setAppliedScopeChangeCount(100);

    assertThat(buildRuns(copy)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/too-many-scopes-lose-streams.md",
      withExceptions = AssertionError.class)
  void intactStreamSurvivesWithoutItsProducerScopes() {
    Copy.Builder copy = createClosedCopy(1, 0, 50);
    copy.getStreamBuilder().getTopicBuilder().setAppliedScopeChangeCount(5000);

    assertThat(buildRuns(copy)).containsExactly(tuple(1L, 0L, 50L));
  }

  private static RecoveryLog.Builder getRecoveryLog(Copy.Builder copy) {
    return copy.getStreamBuilder().getTopicBuilder().getRecoveryLogBuilder();
  }

  private static Copy.Builder createOpenCopy(long streamId, long startPosition, long lastPosition) {
    Copy.Builder copy = Copy.newBuilder().setLastPosition(lastPosition);
    copy.getStreamBuilder().setStreamId(streamId);
    copy.getMarkersBuilder()
        .addEntriesBuilder()
        .setPosition(startPosition + 1)
        .getMarkerBuilder()
        .setKind(Marker.Kind.OPEN)
        .setInterval(HashInterval.ALL.toProto())
        .setStartPosition(startPosition);
    return copy;
  }

  private static Copy.Builder createClosedCopy(
      long streamId, long startPosition, long endPosition) {
    Copy.Builder copy = Copy.newBuilder().setLastPosition(endPosition);
    copy.getStreamBuilder().setStreamId(streamId);
    copy.getClosureBuilder()
        .setEndPosition(endPosition)
        .addRunsBuilder()
        .setInterval(HashInterval.ALL.toProto())
        .setStartPosition(startPosition)
        .setEndPosition(endPosition);
    return copy;
  }

  /** Returns the stream ID, start and end of each run of a forgotten topic, the earliest first. */
  private static List<Tuple> buildRuns(Copy.Builder... copies) {
    Map<Long, StreamCopySummary> streams = new TreeMap<>();
    for (int brokerId = 0; brokerId < copies.length; brokerId++) {
      Copy copy = copies[brokerId].build();
      streams
          .computeIfAbsent(copy.getStream().getStreamId(), id -> new StreamCopySummary(id, null))
          .addCopy(brokerId, copy);
    }
    IntervalMap<Long> knownEnds = new IntervalMap<>();
    knownEnds.put(HashInterval.ALL, 0L);
    List<Run> runs = new HistoryBuilder(streams, knownEnds).buildRuns().reversed();
    return runs.stream()
        .map(run -> tuple(run.streamId(), run.startPosition(), run.endPosition()))
        .toList();
  }
}
