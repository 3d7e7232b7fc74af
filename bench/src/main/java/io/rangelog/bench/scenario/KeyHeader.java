package io.rangelog.bench.scenario;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The header on which services filter. Its value follows from the key, so that the checker knows
 * which records a filter must pass.
 */
public final class KeyHeader {
  public static final String NAME = "region";
  public static final KeyHeader ABSENT = new KeyHeader(0, 0);

  private static final int SLOT_COUNT = 1 << 16;

  private final int valueCount;
  private final short[] valueIndexesBySlot;

  /**
   * @param valueCount 0 if the records have no header
   * @param exponent value i has a share of the keys that is proportional to (i + 1)^-exponent
   */
  KeyHeader(int valueCount, double exponent) {
    this.valueCount = valueCount;
    valueIndexesBySlot = new short[valueCount == 0 ? 1 : SLOT_COUNT];
    double[] weights =
        IntStream.range(0, valueCount).mapToDouble(i -> Math.pow(i + 1, -exponent)).toArray();
    Arrays.parallelPrefix(weights, Double::sum);
    int slot = 0;
    for (short i = 0; i < valueCount; i++) {
      int endSlot = (int) Math.round(SLOT_COUNT * weights[i] / weights[valueCount - 1]);
      Arrays.fill(valueIndexesBySlot, slot, endSlot, i);
      slot = endSlot;
    }
  }

  public int getValueCount() {
    return valueCount;
  }

  /** Uses the hash's low bits, so that the records of one value are scattered over each block. */
  public int findValueIndex(long keyHash) {
    return valueIndexesBySlot[(int) keyHash & (valueIndexesBySlot.length - 1)];
  }

  /** Returns how many distinct filters of {@code filterValueCount} values exist. */
  int countFilters(int filterValueCount) {
    return filterValueCount == 1
        ? valueCount
        : valueCount * (Math.max(0, valueCount - 1) / (2 * (filterValueCount - 1)));
  }

  /**
   * Returns the values of a filter, which are evenly spaced. Each run of {@link #getValueCount}
   * filters has its own spacing, and uses all values equally often.
   */
  public List<Integer> listFilterValues(int filterIndex, int filterValueCount) {
    int spacing = 1 + filterIndex / valueCount;
    return IntStream.range(0, filterValueCount)
        .mapToObj(i -> (filterIndex + i * spacing) % valueCount)
        .toList();
  }

  public static String formatValue(int valueIndex) {
    return "region-" + valueIndex;
  }
}
