package io.rangelog.protocol.cursor;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import org.junit.jupiter.api.Test;

class TopicHistoryTest {
  private static final HashInterval LOWER = HashInterval.ALL.getLowerHalf();
  private static final HashInterval UPPER = HashInterval.ALL.getUpperHalf();
  private static final Timeline CURRENT =
      Timeline.fromBytes(
          Timeline.INITIAL
              .addFork(new Timeline.Fork(1, 150))
              .withHistory(
                  TopicHistory.INITIAL
                      .addCut(11, IntervalSet.of(LOWER), 100)
                      .addCut(13, IntervalSet.ALL, 200))
              .toBytes());

  @Test
  void positionsFallOnlyToTheCutsAndForksThatTheirHistoryLacks() {
    assertThat(createCursor(0, 300, 300).rebaseOnto(CURRENT)).isEqualTo(createCursor(13, 100, 150));
    assertThat(createCursor(11, 300, 170).rebaseOnto(CURRENT))
        .isEqualTo(createCursor(13, 200, 170));
    assertThat(createCursor(13, 300, 300).rebaseOnto(CURRENT))
        .isEqualTo(createCursor(13, 300, 300));
  }

  @Test
  void cursorWithAnUnknownIdKeepsIt() {
    TopicCursor cursor = createCursor(15, 300, 300);

    assertThat(cursor.rebaseOnto(CURRENT).timeline().divergesFrom(CURRENT)).isTrue();
    assertThat(cursor.hasComparableTimeline(createCursor(13, 300, 300))).isFalse();
  }

  @Test
  void idAddsNineBytesToACursor() {
    TopicCursor cursor = createCursor(0, 10, 10);
    byte[] bytes = CursorCodec.encode(cursor.rebaseOnto(CURRENT));

    assertThat(bytes).startsWith(3).hasSize(CursorCodec.encode(cursor).length + 9);
    assertThat(CursorCodec.decode(bytes)).isEqualTo(createCursor(13, 10, 10));
  }

  private static TopicCursor createCursor(long historyId, long lowerPosition, long upperPosition) {
    IntervalMap<Long> positionMap = new IntervalMap<>();
    positionMap.put(LOWER, lowerPosition);
    positionMap.put(UPPER, upperPosition);
    return new TopicCursor(1, 2, positionMap, Timeline.fromHistoryId(historyId));
  }
}
