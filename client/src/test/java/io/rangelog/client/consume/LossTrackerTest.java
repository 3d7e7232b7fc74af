package io.rangelog.client.consume;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

class LossTrackerTest {
  private static final HashInterval LOWER = HashInterval.ALL.getLowerHalf();
  private static final HashInterval UPPER = HashInterval.ALL.getUpperHalf();
  private static final List<TopicState.Run> LOST_RUNS =
      List.of(
          createRun(LOWER, 10, 20),
          createRun(LOWER, 20, 50),
          createRun(UPPER, 30, 60),
          createRun(UPPER, 900, 950));

  private FetchProgress progress;
  private LossTracker tracker;

  @Test
  void lossesOfOneTimeSpanAreReportedOnceAllKeysHaveReachedThem() {
    startTracker(null);
    reachLoss(LOWER, 10);
    assertThat(tracker.findError()).isEmpty();

    reachLoss(UPPER, 30);
    assertThat(getResumePositions()).containsExactly(50L, 60L);
  }

  @Test
  void resumeCursorDoesNotCoverRecordsAboveTheEnd() {
    startTracker(createPositions(15));
    progress.advanceIntervals(IntervalSet.of(UPPER), 25);
    reachLoss(LOWER, 10);
    assertThat(getResumePositions()).containsExactly(50L, 15L);
  }

  @Test
  void errorWaitsUntilOtherKeysHavePassedTheEndOfTheLoss() {
    startTracker(createPositions(100));
    progress.advanceIntervals(IntervalSet.of(LOWER), 10);
    tracker.stopIntervals(IntervalSet.of(LOWER), List.of(createRun(LOWER, 10, 20)));

    progress.advanceIntervals(IntervalSet.of(UPPER), 19);
    assertThat(tracker.findError()).isEmpty();
    progress.advanceIntervals(IntervalSet.of(UPPER), 20);
    assertThat(getResumePositions()).containsExactly(20L);
  }

  private void startTracker(IntervalMap<Long> endPositions) {
    ResolvedStart start =
        new ResolvedStart(
            "parcels", new TopicCursor(1, 1, createPositions(0), Timeline.INITIAL), endPositions);
    EventLoop loop = new Scheduler(1).createProcess("client").createLoop("io");
    progress = new FetchProgress(start, new PrefetchQueue(loop, 1));
    tracker = new LossTracker(start, progress);
  }

  private void reachLoss(HashInterval interval, long position) {
    progress.advanceIntervals(IntervalSet.of(interval), position);
    tracker.stopIntervals(IntervalSet.of(interval), LOST_RUNS);
  }

  private List<Long> getResumePositions() {
    TopicCursor cursor =
        CursorCodec.decode(tracker.findError().orElseThrow().getResumeCursor().toBytes());
    return cursor.positions().getEntries().stream().map(IntervalMap.Entry::value).toList();
  }

  private static IntervalMap<Long> createPositions(long position) {
    IntervalMap<Long> positionMap = new IntervalMap<>();
    positionMap.put(HashInterval.ALL, position);
    return positionMap;
  }

  private static TopicState.Run createRun(
      HashInterval interval, long startPosition, long endPosition) {
    return TopicState.Run.newBuilder()
        .setInterval(interval.toProto())
        .setStartPosition(startPosition)
        .setEndPosition(endPosition)
        .build();
  }
}
