package io.rangelog.broker.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.security.TokenTraffic.Flow;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TokenTrafficTest {
  private static final int RATE = 1_000_000;
  private static final Grant GRANT =
      new Grant("app", Map.of(), false, Isolation.NONE, new Quotas(RATE, 0));

  private final TokenTraffic traffic = new TokenTraffic();

  @Test
  void topicsShareOneQuotaWhoseBurstIsOneSecond() {
    assertThat(chargeBytes(Right.PRODUCE, "a", RATE, 0)).isZero();
    assertThat(chargeBytes(Right.PRODUCE, "b", 2 * RATE, 0)).hasSeconds(2);
    assertThat(chargeBytes(Right.CONSUME, "a", 9 * RATE, 0)).isZero();
    assertThat(chargeBytes(Right.PRODUCE, "a", 2 * RATE, 100)).hasSeconds(1);

    assertThat(traffic.sumBytes(_ -> true))
        .hasSize(3)
        .containsEntry(new Flow("app", Right.PRODUCE, "a"), 3L * RATE);
  }

  @Test
  void topicsBeyondTheLimitShareOneCounter() {
    for (int index = 0; index < TokenTraffic.MAX_FLOW_COUNT + 5; index++) {
      chargeBytes(Right.CONSUME, "topic" + index, 1, 0);
    }

    assertThat(traffic.sumBytes(_ -> true))
        .hasSize(TokenTraffic.MAX_FLOW_COUNT + 1)
        .containsEntry(new Flow("app", Right.CONSUME, ""), 5L);
  }

  private Duration chargeBytes(Right right, String topicName, int sizeBytes, int nowSeconds) {
    return Duration.ofNanos(
        traffic
            .createMeter(GRANT, right, topicName)
            .chargeBytes(sizeBytes, Duration.ofSeconds(nowSeconds).toNanos()));
  }
}
