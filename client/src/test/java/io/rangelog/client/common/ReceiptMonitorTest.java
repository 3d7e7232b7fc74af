package io.rangelog.client.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReceiptMonitorTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final ReceiptMonitor monitor = new ReceiptMonitor(() -> SECOND_NANOS);

  @Test
  void largeRequestGetsTimeForItsTransmission() {
    monitor.onRequestSent(1, 640 << 10);
    monitor.onReceipt(0, 0);

    monitor.onReceipt(0, 10 * SECOND_NANOS);
    assertThat(monitor.isTimedOut()).isFalse();
    monitor.onReceipt(0, 12 * SECOND_NANOS);
    assertThat(monitor.isTimedOut()).isTrue();
  }

  @Test
  void progressAndPausedReadsRestartTheTimeout() {
    monitor.onRequestSent(2, 100);
    monitor.onReceipt(0, 0);
    monitor.onReceipt(1, 2 * SECOND_NANOS);
    monitor.onReadPaused();
    monitor.onReceipt(1, 4 * SECOND_NANOS);
    monitor.onReceipt(2, 6 * SECOND_NANOS);
    monitor.onReceipt(2, 8 * SECOND_NANOS);

    assertThat(monitor.isTimedOut()).isFalse();
  }
}
