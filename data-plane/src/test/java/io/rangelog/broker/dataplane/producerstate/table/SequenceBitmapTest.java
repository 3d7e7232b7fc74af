package io.rangelog.broker.dataplane.producerstate.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.SpanSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceBitmapTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1000, SpanSet.MAX_VALUE - 64})
  void restoresEverySetWithin64SequencesOfTheFirstSpan(long lastOfFirstSpan) {
    SplittableRandom random = new SplittableRandom(1);
    for (int densityPercent = 0; densityPercent <= 100; densityPercent++) {
      SpanSet restored = new SpanSet();
      restored.add(0, lastOfFirstSpan);
      SpanSet expected = new SpanSet(restored);
      for (int distance = 2; distance <= 64; distance++) {
        if (random.nextInt(100) < densityPercent) {
          expected.add(lastOfFirstSpan + distance);
        }
      }

      SequenceBitmap bitmap = new SequenceBitmap();
      assertThat(bitmap.addSpans(expected)).isTrue();
      SequenceBitmap.addLaterSpans(bitmap.lastSequence, bitmap.laterBits, restored);

      assertThat(restored).isEqualTo(expected);
    }
  }

  @Test
  void overflowsAtDistance65() {
    SpanSet spans = new SpanSet();
    spans.add(0, 10);
    spans.add(74, 75);

    assertThat(new SequenceBitmap().addSpans(spans)).isFalse();
  }
}
