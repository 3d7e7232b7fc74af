package io.rangelog.bench.load;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;

/** An immutable distribution over indexes. */
final class WeightedChoice {
  private final double[] cumulativeWeights;

  WeightedChoice(int count, IntToDoubleFunction weightOfIndex) {
    cumulativeWeights = new double[count];
    double sum = 0;
    for (int i = 0; i < count; i++) {
      sum += weightOfIndex.applyAsDouble(i);
      cumulativeWeights[i] = sum;
    }
  }

  static WeightedChoice createZipf(int count, double exponent) {
    return new WeightedChoice(count, index -> Math.pow(index + 1, -exponent));
  }

  int drawIndex(RandomGenerator random) {
    if (cumulativeWeights.length == 1) {
      return 0;
    }
    double target = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, target);
    return index < 0 ? -index - 1 : index;
  }
}
