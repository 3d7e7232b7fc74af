package io.rangelog.client.produce;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CongestionWindowTest {
  private static final long MAX_BYTES = 4 << 20;

  private final CongestionWindow window = new CongestionWindow(MAX_BYTES, 0);
  private long nowNanos;

  @BeforeEach
  void restartWindow() {
    window.restart();
  }

  @Test
  void timelyAcknowledgementsOpenTheWindowInEightRoundTrips() {
    for (int i = 0; i < 8; i++) {
      acknowledgeWindow(2);
    }
    assertThat(window.getSizeBytes()).isEqualTo(MAX_BYTES);
  }

  @Test
  void queueAtAnOverloadedBrokerStaysWithinTwiceTheDelayLimit() {
    long bytesPerMilli = 100;
    long maxDelayMillis = 0;
    for (int i = 0; i < 50; i++) {
      long delayMillis = 2 + window.getSizeBytes() / bytesPerMilli;
      maxDelayMillis = Math.max(maxDelayMillis, delayMillis);
      acknowledgeWindow(delayMillis);
    }
    assertThat(maxDelayMillis).isBetween(200L, 1500L);
    assertThat(window.getSizeBytes()).isLessThan(MAX_BYTES / 16);
  }

  @Test
  void windowOpensAgainOnDisksThatHaveBecomeSlow() {
    acknowledgeWindow(2);
    acknowledgeWindow(400);
    assertThat(window.getSizeBytes()).isEqualTo(16 << 10);

    for (int i = 0; i < 40; i++) {
      acknowledgeWindow(400);
    }
    assertThat(window.getSizeBytes()).isEqualTo(MAX_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {800, 2000, 5000})
  void windowOpensIfTheDelayDoesNotDependOnIt(int delayMillis) {
    acknowledgeWindow(2);

    for (int i = 0; i < 30; i++) {
      acknowledgeWindow(delayMillis);
    }

    assertThat(window.getSizeBytes()).isEqualTo(MAX_BYTES);
  }

  @Test
  void usualDelayLimitReturnsWithTheUsualDelay() {
    for (int i = 0; i < 30; i++) {
      acknowledgeWindow(2000);
    }
    acknowledgeWindow(2);

    for (int i = 0; i < 6; i++) {
      acknowledgeWindow(2000);
    }

    assertThat(window.getSizeBytes()).isEqualTo(MAX_BYTES >> 6);
  }

  /** Even the minimum windows of all clients together are a queue of a second. */
  @Test
  void windowsStaySmallIfManyClientsOverloadABroker() {
    List<CongestionWindow> windows =
        Stream.generate(() -> new CongestionWindow(MAX_BYTES, 0)).limit(100).toList();
    windows.forEach(CongestionWindow::restart);
    long bytesPerMilli = windows.size() * CongestionWindow.MIN_SIZE_BYTES / 1000;

    for (int i = 0; i < 500; i++) {
      long sendNanos = nowNanos;
      long queuedBytes = windows.stream().mapToLong(CongestionWindow::getSizeBytes).sum();
      nowNanos += MILLISECONDS.toNanos(queuedBytes / bytesPerMilli);
      for (CongestionWindow each : windows) {
        each.onAcknowledged(each.getSizeBytes(), each.getSizeBytes(), sendNanos, nowNanos);
        assertThat(each.getSizeBytes()).isLessThanOrEqualTo(8 * CongestionWindow.MIN_SIZE_BYTES);
      }
    }
  }

  @Test
  void onlyALargeDropRestartsTheWindow() {
    acknowledgeWindow(2);

    window.onDropped(200);
    assertThat(window.getSizeBytes()).isEqualTo(32 << 10);
    window.onDropped(32 << 10);
    assertThat(window.getSizeBytes()).isEqualTo(16 << 10);
  }

  private void acknowledgeWindow(long delayMillis) {
    long sendNanos = nowNanos;
    nowNanos += MILLISECONDS.toNanos(delayMillis);
    window.onAcknowledged(window.getSizeBytes(), window.getSizeBytes(), sendNanos, nowNanos);
  }
}
