package io.rangelog.protocol.cursor;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.Timeline.Fork;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private static final long NOW_NANOS = 1_800_000_000_000_000_000L;
  private static final Timeline PARENT = Timeline.INITIAL.addFork(new Fork(1, 100));
  private static final Timeline ABANDONED = PARENT.addFork(new Fork(2, 300));
  private static final Timeline PRESENT = PARENT.addFork(new Fork(3, 200));

  @Test
  void positionsFallToTheFirstForkThatTheirTimelineLacks() {
    Timeline later = PRESENT.addFork(new Fork(4, 900));

    assertThat(createCursor(ABANDONED, 150, 500).rebaseOnto(later))
        .isEqualTo(createCursor(later, 150, 200));
    assertThat(createCursor(Timeline.INITIAL, 50, 500).rebaseOnto(later))
        .isEqualTo(createCursor(later, 50, 100));
    assertThat(createCursor(PRESENT, 150, 500).rebaseOnto(later))
        .isEqualTo(createCursor(later, 150, 500));
  }

  @Test
  void positionsAfterAnAbandonedLossFallOnlyToTheLastFork() {
    TopicCursor cursor =
        createCursor(Timeline.INITIAL.addFork(new Fork(5, Fork.LOSS_POSITION)), 150, 500);

    assertThat(cursor.rebaseOnto(PARENT)).isEqualTo(createCursor(PARENT, 100, 100));
    assertThat(cursor.rebaseOnto(PRESENT)).isEqualTo(createCursor(PRESENT, 150, 200));
  }

  @Test
  void outdatedTimelineChangesNoCursor() {
    TopicCursor cursor = createCursor(PRESENT, 150, 500);

    assertThat(cursor.rebaseOnto(PARENT)).isEqualTo(cursor);
    assertThat(cursor.rebaseOnto(Timeline.INITIAL)).isEqualTo(cursor);
  }

  @Test
  void mergeDropsTheAbandonedPositionsOfTheEarlierTimeline() {
    TopicCursor earlier = createCursor(PARENT, 500, 500);
    TopicCursor later = createCursor(PRESENT, 150, 250);

    assertThat(earlier.merge(later))
        .isEqualTo(later.merge(earlier))
        .isEqualTo(createCursor(PRESENT, 200, 250));
    assertThat(later.hasComparableTimeline(createCursor(ABANDONED, 0, 0))).isFalse();
  }

  @Test
  void cursorOfARebuiltShardIsNotComparableToOneWithManyForgottenForks() {
    TopicCursor rebuilt =
        createCursor(Timeline.INITIAL.addFork(new Fork(-1, Fork.LOSS_POSITION)), 900, 900);
    Timeline forgotten = Timeline.INITIAL;
    for (int forkCount = 1; forkCount <= 20; forkCount++) {
      forgotten = forgotten.addFork(new Fork(forkCount, 100));
      TopicCursor earlier = createCursor(forgotten, 500, 500);

      assertThat(rebuilt.hasComparableTimeline(earlier)).as("forkCount %d", forkCount).isFalse();
      assertThat(earlier.rebaseOnto(rebuilt.timeline()).merge(rebuilt)).isEqualTo(rebuilt);
      assertThat(createCursor(PARENT, 0, 0).hasComparableTimeline(earlier)).isTrue();
    }
  }

  @Test
  void mergeKeepsTheStartTimesAtWhichKeysRemain() {
    TopicCursor earlier = createCursor(PARENT, 400, 400).markAsTime();
    TopicCursor later = createCursor(PARENT, 500, 500).markAsTime();

    TopicCursor merged = earlier.merge(later.split(2).get(1));

    assertThat(merged)
        .isEqualTo(later.split(2).get(1).merge(earlier))
        .isEqualTo(CursorCodec.decode(CursorCodec.encode(merged)));
    assertThat(merged.rebaseOnto(PRESENT).positions()).isEqualTo(merged.positions());
    assertThat(merged.split(2).get(0)).isEqualTo(earlier.split(2).get(0));
    assertThat(merged.merge(later)).isEqualTo(later);
  }

  @Test
  void encodingOfManyForksHasABoundedSize() {
    Timeline timeline = Timeline.INITIAL;
    for (int forkId = 0; forkId < 1000; forkId++) {
      timeline = timeline.addFork(new Fork(forkId, NOW_NANOS + forkId));
    }
    IntervalMap<Long> positionMap = createCursor(timeline, 5, NOW_NANOS).positions();
    TopicCursor cursor = new TopicCursor(1, 1, positionMap, timeline, List.of(NOW_NANOS));
    byte[] bytes = CursorCodec.encode(cursor);

    assertThat(CursorCodec.decode(bytes)).isEqualTo(cursor);
    assertThat(Timeline.fromBytes(timeline.toBytes())).isEqualTo(timeline);
    assertThat(
            bytes.length - CursorCodec.encode(createCursor(Timeline.INITIAL, 5, NOW_NANOS)).length)
        .isEqualTo(115);
  }

  private static TopicCursor createCursor(
      Timeline timeline, long lowerPosition, long upperPosition) {
    IntervalMap<Long> positions = new IntervalMap<>();
    positions.put(HashInterval.ALL.getLowerHalf(), lowerPosition);
    positions.put(HashInterval.ALL.getUpperHalf(), upperPosition);
    return new TopicCursor(1, 1, positions, timeline);
  }
}
