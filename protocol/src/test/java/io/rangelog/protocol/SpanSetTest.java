package io.rangelog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class SpanSetTest {
  @Test
  void unionEqualsInsertionOfEachSpan() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      SpanSet actual = createRandomSet(random);
      SpanSet other = createRandomSet(random);
      SpanSet expected = new SpanSet(actual);
      boolean changed = false;
      for (int i = 0; i < other.getSpanCount(); i++) {
        changed |= expected.add(other.getFirst(i), other.getLast(i));
      }

      assertThat(actual.addAll(other)).isEqualTo(changed);
      assertThat(actual).isEqualTo(expected);
      assertThat(actual.addAll(other)).isFalse();
    }
  }

  /** Inserting these spans one by one would move 8 TB. */
  @Test
  void unitesMillionsOfInterleavedSpans() {
    SpanSet first = new SpanSet();
    SpanSet second = new SpanSet();
    for (long i = 0; i < 1_000_000; i++) {
      first.add(4 * i);
      second.add(4 * i + 2);
    }

    first.addAll(second);

    assertThat(first.getSpanCount()).isEqualTo(2_000_000);
  }

  private static SpanSet createRandomSet(Random random) {
    SpanSet set = new SpanSet();
    int offset = random.nextInt(500);
    for (int count = random.nextInt(80); count > 0; count--) {
      int first = offset + random.nextInt(500);
      set.add(first, first + random.nextInt(5));
    }
    return set;
  }
}
