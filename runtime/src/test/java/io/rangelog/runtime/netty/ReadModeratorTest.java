package io.rangelog.runtime.netty;

import static io.rangelog.runtime.netty.ReadModerator.MIN_CONNECTION_COUNT;
import static io.rangelog.runtime.netty.ReadModerator.MIN_PASS_INTERVAL_NANOS;
import static io.rangelog.runtime.netty.ReadModerator.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ReadModeratorTest {
  private final ReadModerator moderator = new ReadModerator(0);
  private final long[] windowNumbers = new long[MIN_CONNECTION_COUNT];

  @Test
  void neverDelaysFewConnectionsHoweverBusy() {
    for (long nowNanos = 0; nowNanos < 5 * WINDOW_NANOS; nowNanos += 10_000) {
      assertThat(runPass(MIN_CONNECTION_COUNT - 1, nowNanos)).isZero();
    }
  }

  @Test
  void sleepsOnlyForTheRestOfTheInterval() {
    assertThat(runPass(MIN_CONNECTION_COUNT, 10_000)).isEqualTo(MIN_PASS_INTERVAL_NANOS - 10_000);
    assertThat(runPass(1, MIN_PASS_INTERVAL_NANOS + 30_000))
        .isEqualTo(MIN_PASS_INTERVAL_NANOS - 30_000);
    assertThat(runPass(1, 4 * MIN_PASS_INTERVAL_NANOS)).isZero();
  }

  @Test
  void stopsPollingAfterAPassWithoutReads() {
    assertThat(runPass(MIN_CONNECTION_COUNT, 0)).isPositive();

    assertThat(runPass(0, MIN_PASS_INTERVAL_NANOS)).isZero();
  }

  @Test
  void remembersOnlyThePreviousWindow() {
    runPass(MIN_CONNECTION_COUNT, WINDOW_NANOS);
    assertThat(runPass(1, WINDOW_NANOS + 10_000)).isPositive();

    runPass(1, 2 * WINDOW_NANOS);
    assertThat(runPass(1, 2 * WINDOW_NANOS + 10_000)).isZero();
  }

  @Test
  void forgetsConnectionsDuringAnIdlePeriod() {
    runPass(MIN_CONNECTION_COUNT, 0);

    runPass(1, 10 * WINDOW_NANOS);
    assertThat(runPass(1, 10 * WINDOW_NANOS + 10_000)).isZero();
  }

  private long runPass(int connectionCount, long endNanos) {
    for (int i = 0; i < connectionCount; i++) {
      windowNumbers[i] = moderator.countRead(windowNumbers[i]);
    }
    return moderator.finishPass(endNanos);
  }
}
