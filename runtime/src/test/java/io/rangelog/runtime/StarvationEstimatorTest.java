package io.rangelog.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StarvationEstimatorTest {
  private static final long MILLI_NANOS = 1_000_000;

  private final StarvationEstimator estimator = new StarvationEstimator(0);
  private long nowNanos;

  @Test
  void onePauseExtendsNoTimeout() {
    runTimers(100, 1);
    nowNanos += 20_000 * MILLI_NANOS;
    for (int index = 0; index < 1000; index++) {
      estimator.addTimerDelay(20_000 * MILLI_NANOS, nowNanos);
    }
    runTimers(10, 1);

    assertThat(estimator.getExtensionNanos()).isZero();
  }

  @Test
  void extensionFollowsRepeatedDelaysUpToALimit() {
    runTimers(100, 30);
    assertThat(estimator.getExtensionNanos()).isZero();
    runTimers(20, 140);
    assertThat(estimator.getExtensionNanos()).isEqualTo(1000 * MILLI_NANOS);
    runTimers(10, 2000);
    assertThat(estimator.getExtensionNanos()).isEqualTo(3000 * MILLI_NANOS);
    runTimers(170, 1);
    assertThat(estimator.getExtensionNanos()).isZero();
  }

  private void runTimers(int timerCount, long delayMillis) {
    for (int index = 0; index < timerCount; index++) {
      nowNanos += (50 + delayMillis) * MILLI_NANOS;
      estimator.addTimerDelay(delayMillis * MILLI_NANOS, nowNanos);
    }
  }
}
