package io.rangelog.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SilenceDetectorTest {
  private final SilenceDetector detector =
      new SilenceDetector(MILLISECONDS.toNanos(500), MILLISECONDS.toNanos(900));

  @ParameterizedTest
  @CsvSource({"200, 500", "300, 600", "400, 800", "900, 900", "1000, 500"})
  void timeoutIsTwiceTheLongestGapWithinItsBounds(int gapMillis, int expectedTimeoutMillis) {
    receiveFrameAfter(gapMillis);
    receiveFrameAfter(100);

    assertThat(detector.getTimeoutNanos()).isEqualTo(MILLISECONDS.toNanos(expectedTimeoutMillis));
  }

  @Test
  void timeoutReturnsToItsMinimumAfterTenTimelySeconds() {
    receiveFrameAfter(400);
    for (int i = 0; i <= 100; i++) {
      receiveFrameAfter(100);
    }

    assertThat(detector.getTimeoutNanos()).isEqualTo(MILLISECONDS.toNanos(500));
  }

  private void receiveFrameAfter(int gapMillis) {
    detector.onTick(MILLISECONDS.toNanos(gapMillis));
    detector.onFrame();
  }
}
