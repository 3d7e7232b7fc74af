package io.rangelog.broker.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Tokens;
import io.rangelog.simulated.Scheduler;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The tokens file is edited while a token owes a long pause. */
class ChangedQuotaTest {
  private static final int RATE = 100_000;

  private final AccessControl control =
      new AccessControl(
          createTokens(RATE, RATE),
          new Scheduler(1).createProcess("broker").createLoop("control"),
          (_, _) -> {});

  @Test
  void raisedRateEndsOnlyItsOwnPause() {
    assertThat(chargeBytes(Right.CONSUME, 161 * RATE)).hasSeconds(160);
    assertThat(chargeBytes(Right.PRODUCE, 161 * RATE)).hasSeconds(160);

    control.replaceTokens(createTokens(RATE, 1000 * RATE));

    assertThat(chargeBytes(Right.CONSUME, 0)).isZero();
    assertThat(chargeBytes(Right.PRODUCE, 0)).hasSeconds(160);
  }

  private static TokenTable createTokens(int produceRate, int consumeRate) {
    return TokenTable.parse(
        "%s%s\napp %s produce=* consume=* produce-rate=%d consume-rate=%d\n"
            .formatted(
                Tokens.VERSION_2_HEADER_PREFIX,
                "0".repeat(64),
                Tokens.hashToken("app"),
                produceRate,
                consumeRate));
  }

  private Duration chargeBytes(Right right, int sizeBytes) {
    return Duration.ofNanos(
        control
            .getTraffic()
            .createMeter(control.listGrants().getFirst(), right, "parcels")
            .chargeBytes(sizeBytes, /* nowNanos= */ 0));
  }
}
