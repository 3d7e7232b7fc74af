package io.rangelog.client.consume;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import org.junit.jupiter.api.Test;

class CursorHistoryTest {
  @Test
  void chainOfLargeDeliveriesStaysProportionalToTheCursor() {
    IntervalMap<Long> positions = new IntervalMap<>();
    for (long hash = 0; hash < 2000; hash += 2) {
      positions.put(new HashInterval(hash, hash), 0L);
    }
    TopicCursor base = new TopicCursor(1, 1, positions, Timeline.INITIAL);
    CursorHistory history = new CursorHistory(base, null);

    for (long position = 1; position <= 100; position++) {
      history = history.advanceIntervals(base.getIntervals(), position);
      assertThat(history.getChainIntervalCount()).isLessThan(2 * positions.getStepCount());
    }

    assertThat(history.computeTopicCursor().positions().get(1998)).isEqualTo(100);
  }
}
