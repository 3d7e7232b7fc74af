package io.rangelog.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SequenceSetTest {
  @Test
  void matchesBitSetUnderReorderingAndRepeats() {
    for (int seed = 0; seed < 10; seed++) {
      Random random = new Random(seed);
      int start = random.nextInt(10_000);
      SequenceSet set = SequenceSet.createBelow(start);
      BitSet model = new BitSet();
      model.set(0, start);
      int hole = seed % 2 == 0 ? -1 : start + 5000;
      for (int front = start; front < 30_000; front++) {
        for (int sequence : new int[] {front + random.nextInt(20_000), front}) {
          if (sequence != hole) {
            assertThat(set.add(sequence)).isEqualTo(!model.get(sequence));
            model.set(sequence);
          }
        }
      }
      BitSet actual = new BitSet();
      for (int sequence = 0; sequence < 100_000; sequence++) {
        actual.set(sequence, set.contains(sequence));
      }
      assertThat(actual).isEqualTo(model);
      assertThat(set.getFullPrefixLength()).isEqualTo(model.nextClearBit(0) / 4096 * 4096L);
    }
  }

  @Test
  void holdsSequencesBeyondIntegerRange() {
    long start = 1L << 40;
    SequenceSet set = SequenceSet.createBelow(start);

    assertThat(set.add(start + 1)).isTrue();
    assertThat(set.add(start - 1)).isFalse();
    assertThat(set.contains(start)).isFalse();
  }
}
