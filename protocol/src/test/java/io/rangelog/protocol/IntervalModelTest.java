package io.rangelog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares the interval and span collections with arrays, over 16 cells of the value space. */
class IntervalModelTest {
  private static final int CELL_COUNT = 16;
  private static final int CELL_SHIFT = 60;

  private final Random random = new Random(1);

  @Test
  void intervalMapMatchesArrayAndStaysCoalesced() {
    IntervalMap<Integer> map = new IntervalMap<>();
    Integer[] model = new Integer[CELL_COUNT];
    for (int step = 0; step < 5000; step++) {
      int from = random.nextInt(CELL_COUNT);
      int to = random.nextInt(from, CELL_COUNT) + 1;
      if (random.nextBoolean()) {
        Integer value = random.nextInt(4) == 0 ? null : random.nextInt(3);
        map.put(createInterval(from, to), value);
        Arrays.fill(model, from, to, value);
      } else {
        map.update(createInterval(from, to), 0, value -> (value + 1) % 3);
        for (int cell = from; cell < to; cell++) {
          model[cell] = ((model[cell] == null ? 0 : model[cell]) + 1) % 3;
        }
      }
      List<IntervalMap.Entry<Integer>> expected = new ArrayList<>();
      for (int start = 0, end = 1; end <= CELL_COUNT; end++) {
        if (end == CELL_COUNT || !Objects.equals(model[end], model[start])) {
          if (model[start] != null) {
            expected.add(new IntervalMap.Entry<>(createInterval(start, end), model[start]));
          }
          start = end;
        }
      }
      assertThat(new IntervalMap<>(map).getEntries()).isEqualTo(expected);
    }
  }

  @Test
  void intervalSetMatchesBitMask() {
    for (int step = 0; step < 2000; step++) {
      int first = random.nextInt(1 << CELL_COUNT);
      int second = step % 10 == 0 ? 0 : random.nextInt(1 << CELL_COUNT);
      assertThat(createSet(first).union(createSet(second))).isEqualTo(createSet(first | second));
      assertThat(createSet(first).intersect(createSet(second)))
          .isEqualTo(createSet(first & second));
      assertThat(createSet(first).subtract(createSet(second)))
          .isEqualTo(createSet(first & ~second));
    }
    assertThat(IntervalSet.ALL.getComplement()).isEqualTo(IntervalSet.EMPTY);
  }

  @Test
  void spanSetMatchesBitSetAndSurvivesEncoding() {
    for (int run = 0; run < 200; run++) {
      SpanSet set = new SpanSet();
      BitSet model = new BitSet();
      for (int step = 0; step < 30; step++) {
        int first = random.nextInt(100);
        int last = first + random.nextInt(4);
        assertThat(set.add(first, last)).isEqualTo(model.nextClearBit(first) <= last);
        model.set(first, last + 1);
      }
      for (int value = 0; value < 110; value++) {
        assertThat(set.contains(value)).isEqualTo(model.get(value));
        assertThat(set.findNextAbsent(value)).isEqualTo(model.nextClearBit(value));
      }
      WireWriter writer = new WireWriter();
      set.write(writer);
      assertThat(SpanSet.read(new WireReader(writer.toByteArray()))).isEqualTo(set);
    }
  }

  @Test
  void halvesAreBuddiesOfOneParent() {
    HashInterval interval = HashInterval.ALL;
    for (int depth = 1; depth <= Long.SIZE; depth++) {
      HashInterval lower = interval.getLowerHalf();
      HashInterval upper = interval.getUpperHalf();
      assertThat(lower.getBuddy()).isEqualTo(upper);
      assertThat(upper.getParent()).isEqualTo(interval);
      assertThat(upper.getDepth()).isEqualTo(depth);
      interval = random.nextBoolean() ? lower : upper;
    }
  }

  private static IntervalSet createSet(int cellMask) {
    List<HashInterval> intervals = new ArrayList<>();
    for (int cell = CELL_COUNT - 1; cell >= 0; cell--) {
      if ((cellMask >> cell & 1) != 0) {
        intervals.add(createInterval(cell, cell + 1));
      }
    }
    return IntervalSet.copyOf(intervals);
  }

  private static HashInterval createInterval(int fromCell, int toCell) {
    return new HashInterval((long) fromCell << CELL_SHIFT, ((long) toCell << CELL_SHIFT) - 1);
  }
}
