package io.rangelog.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EventLatencyTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void attributesDeliveriesByScheduledTime() {
    EventLatency latency = new EventLatency();
    EventLatency.Span first = latency.startSpan(10 * SECOND_NANOS);
    first.finishSpan(12 * SECOND_NANOS);
    EventLatency.Span second = latency.startSpan(15 * SECOND_NANOS);
    second.finishSpan(16 * SECOND_NANOS);

    // One record in the middle of every 100 ms for 30 s.
    for (long micros = 50_000; micros < 30_000_000; micros += 100_000) {
      latency.addDelivery(micros, micros == 9_950_000 ? 200 : 100);
    }

    assertThat(first.summarizeDuring().count()).isEqualTo(25);
    assertThat(first.summarizeDuring().maxMillis()).isEqualTo(0.2);
    assertThat(first.summarizeAfter().count()).isEqualTo(25);
    assertThat(second.summarizeDuring().count()).isEqualTo(15);
    assertThat(second.summarizeAfter().count()).isEqualTo(50);
    assertThat(latency.summarizeUndisturbed().count()).isEqualTo(185);
    assertThat(latency.summarizeUndisturbed().maxMillis()).isEqualTo(0.1);
  }
}
