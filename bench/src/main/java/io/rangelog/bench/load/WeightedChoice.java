package io.rangelog.bench.load;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** An immutable distribution over indexes. With the alias method, a draw costs one cache miss. */
final class WeightedChoice {
  /** Each holds the probability of its own index in the upper half, and its alias in the lower. */
  private final long[] columns;

  WeightedChoice(int count, IntToDoubleFunction weightOfIndex) {
    double[] heights = IntStream.range(0, count).mapToDouble(weightOfIndex).toArray();
    double meanWeight = Arrays.stream(heights).sum() / count;
    Arrays.setAll(heights, index -> heights[index] / meanWeight);
    columns = new long[count];
    Arrays.setAll(columns, index -> index);
    int[] highIndexes = IntStream.range(0, count).filter(index -> heights[index] >= 1).toArray();
    int[] lowIndexes = IntStream.range(0, count).filter(index -> heights[index] < 1).toArray();
    int highCount = highIndexes.length;
    int lowCount = lowIndexes.length;
    while (lowCount > 0 && highCount > 0) {
      int lowIndex = lowIndexes[--lowCount];
      int highIndex = highIndexes[highCount - 1];
      columns[lowIndex] = (long) (heights[lowIndex] * 0x1p32) << 32 | highIndex;
      heights[highIndex] = heights[highIndex] + heights[lowIndex] - 1;
      if (heights[highIndex] < 1) {
        lowIndexes[lowCount++] = highIndexes[--highCount];
      }
    }
  }

  static WeightedChoice createZipf(int count, double exponent) {
    return new WeightedChoice(count, index -> Math.pow(index + 1, -exponent));
  }

  int drawIndex(RandomGenerator random) {
    if (columns.length == 1) {
      return 0;
    }
    int index = random.nextInt(columns.length);
    long column = columns[index];
    return Integer.toUnsignedLong(random.nextInt()) < column >>> 32 ? index : (int) column;
  }
}
