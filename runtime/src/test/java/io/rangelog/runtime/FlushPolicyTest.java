package io.rangelog.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FlushPolicyTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private final FlushPolicy policy = new FlushPolicy();
  private long nowNanos;

  @Test
  void followsQueueingAndTheSquareRootOfTheWrites() {
    addSamples(3000, 9_750_000);
    assertThat(policy.getIntervalNanos(9)).isBetween(17_990_000L, 18_000_000L);

    addSamples(5000, 1_750_000);
    assertThat(policy.getIntervalNanos(9)).isBetween(5_990_000L, 6_000_000L);
    assertThat(policy.getIntervalNanos(36)).isBetween(11_980_000L, 12_000_000L);

    addSamples(3000, 1_000_000);
    assertThat(policy.getIntervalNanos(36)).isEqualTo(3_000_000L);

    addSamples(3000, 400_000);
    assertThat(policy.getIntervalNanos(36)).isZero();
  }

  @Test
  void limitsOneStallAndLastingOverload() {
    addSamples(1, 20_000 * MILLISECOND_NANOS);
    assertThat(policy.getIntervalNanos(1)).isZero();

    addSamples(3000, 20_000 * MILLISECOND_NANOS);
    assertThat(policy.getIntervalNanos(1)).isEqualTo(15 * MILLISECOND_NANOS);
  }

  @Test
  void forgetsOverloadAfterAnIdlePeriod() {
    addSamples(3000, 5 * MILLISECOND_NANOS);

    nowNanos += 1000 * MILLISECOND_NANOS;
    addSamples(1, 0);

    assertThat(policy.getIntervalNanos(100)).isZero();
  }

  private void addSamples(int count, long delayNanos) {
    for (int i = 0; i < count; i++) {
      nowNanos += MILLISECOND_NANOS;
      policy.addQueueingDelay(delayNanos, nowNanos);
    }
  }
}
