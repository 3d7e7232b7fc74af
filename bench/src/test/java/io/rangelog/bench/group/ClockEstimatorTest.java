package io.rangelog.bench.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockEstimatorTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  @ParameterizedTest
  @ValueSource(doubles = {0, 100e-6, -500e-6})
  void followsDriftThroughAsymmetricDelaysWithinReportedError(double drift) {
    LongUnaryOperator offsetAt = local -> 40 * MILLISECOND_NANOS + (long) (local * drift);
    SplittableRandom random = new SplittableRandom(1);
    ClockEstimator estimator = new ClockEstimator();
    long maxActualErrorNanos = 0;
    for (int i = 0; i < 9000; i++) {
      long startNanos = i * 100L * MILLISECOND_NANOS / 3;
      long arrivalNanos = startNanos + 300_000 + (long) (random.nextExponential() * 2e6);
      long endNanos = arrivalNanos + 300_000 + (long) (random.nextExponential() * 3e5);
      estimator.setMeasuring(i >= 100);
      estimator.addProbe(startNanos, arrivalNanos + offsetAt.applyAsLong(arrivalNanos), endNanos);
      if (i >= 100) {
        long errorNanos = Math.abs(estimator.getOffsetNanos() - offsetAt.applyAsLong(endNanos));
        maxActualErrorNanos = Math.max(maxActualErrorNanos, errorNanos);
      }
    }

    assertThat(estimator.getMaxErrorNanos()).isBetween(maxActualErrorNanos, 2 * MILLISECOND_NANOS);
  }
}
