package io.rangelog.client.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Linger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LingerPolicyTest {
  private static final long SECOND = 1_000_000_000;
  private static final long FLUSH_NANOS = 500_000;

  private long nowNanos;
  private long wallClockOffsetNanos;
  private final LingerPolicy policy = new LingerPolicy(0, () -> nowNanos + wallClockOffsetNanos);
  private long recordCount;
  private long lingeringNanos;

  @Test
  void openLoopLingersNearlyAlways() {
    sendRecords(60, 100_000, 100_000);

    assertThat(lingeringNanos).isGreaterThan(58 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 50_000, 80_000})
  void closedLoopKeepsItsRate(int lingeringRate) {
    sendRecords(60, 100_000, lingeringRate);

    assertThat(recordCount).isGreaterThan(60L * 98_000);
  }

  @Test
  void slowStartDoesNotKeepClosedLoopLingering() {
    sendRecords(1, 20_000, 20_000);
    lingeringNanos = 0;

    sendRecords(10, 100_000, 20_000);

    assertThat(lingeringNanos).isLessThan(SECOND);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_234_567_890, 7_000_000_001L})
  void clientsWithDifferentStartTimesStopLingeringTogether(long startWallClockNanos) {
    wallClockOffsetNanos = startWallClockNanos;
    sendRecords(45, 100_000, 100_000);

    while (policy.getLingerNanos() > 0) {
      nowNanos += Linger.MAX_NANOS;
      policy.onDispatch(500, nowNanos);
    }

    assertThat((nowNanos + wallClockOffsetNanos) % 10_240_000_000L).isLessThan(Linger.MAX_NANOS);
  }

  @Test
  void lowRateNeverLingers() {
    sendRecords(10, 8_000, 8_000);

    assertThat(lingeringNanos).isZero();
  }

  @Test
  void firstRecordAfterPauseDoesNotLinger() {
    sendRecords(9, 100_000, 100_000);
    assertThat(policy.getLingerNanos()).isEqualTo(Linger.MAX_NANOS);

    policy.onDispatch(1, nowNanos + SECOND / 5);

    assertThat(policy.getLingerNanos()).isZero();
  }

  /** Sends until {@code endSeconds}. The rates are in records per second. */
  private void sendRecords(int endSeconds, long rate, long lingeringRate) {
    while (nowNanos < endSeconds * SECOND) {
      long lingerNanos = policy.getLingerNanos();
      long count = (lingerNanos > 0 ? lingeringRate * lingerNanos : rate * FLUSH_NANOS) / SECOND;
      nowNanos += Math.max(lingerNanos, FLUSH_NANOS);
      lingeringNanos += lingerNanos;
      recordCount += count;
      policy.onDispatch((int) count, nowNanos);
      policy.onRecommendation(Linger.MAX_NANOS, nowNanos);
    }
  }
}
