package io.rangelog.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveredSequencesTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 100, 6000})
  void agreesWithABitSet(int maxReorderDistance) {
    Random random = new Random(maxReorderDistance);
    int limit = random.nextInt(10_000);
    DeliveredSequences sequences = new DeliveredSequences(3);
    sequences.addLane(1, limit);
    BitSet model = new BitSet();
    model.set(0, limit);

    for (int step = 0; step < 60_000; step++) {
      int firstMissing = model.nextClearBit(0);
      int sequence =
          Math.max(0, firstMissing + (step % 3 == 0 ? 0 : random.nextInt(-70, maxReorderDistance)));
      assertThat(sequences.contains(1, sequence)).isEqualTo(model.get(sequence));
      assertThat(sequences.add(1, sequence)).isEqualTo(!model.get(sequence));
      model.set(sequence);
      assertThat(sequences.getFullPrefixLength(1)).isEqualTo(model.nextClearBit(0) / 64 * 64L);
    }

    assertThat(sequences.hasLane(1)).isTrue();
    assertThat(sequences.hasLane(0) || sequences.hasLane(-1) || sequences.hasLane(3)).isFalse();
  }
}
