package io.rangelog.client.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlowBrokersTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private long nowNanos = 100 * SECOND_NANOS;
  private final SlowBrokers brokers = new SlowBrokers(() -> nowNanos);

  @Test
  void onlyABrokerWithARecentLateResponseHasAGracePeriod() {
    brokers.addResponse("fast:1", nowNanos - SECOND_NANOS / 20);
    brokers.addResponse("slow:1", nowNanos - SECOND_NANOS / 2);

    assertThat(brokers.computeGraceNanos("fast:1", nowNanos)).isZero();
    assertThat(brokers.computeGraceNanos("slow:1", nowNanos)).isEqualTo(3 * SECOND_NANOS / 2);
    nowNanos += 2 * SECOND_NANOS;
    assertThat(brokers.computeGraceNanos("slow:1", nowNanos)).isZero();
  }

  @Test
  void lostRequestTimesOutAlthoughLateResponsesContinue() {
    long deadlineNanos = nowNanos;
    nowNanos += 3 * SECOND_NANOS;
    brokers.addResponse("slow:1", nowNanos - SECOND_NANOS);

    assertThat(brokers.computeGraceNanos("slow:1", deadlineNanos)).isZero();
  }
}
