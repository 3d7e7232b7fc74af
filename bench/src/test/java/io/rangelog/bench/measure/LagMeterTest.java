package io.rangelog.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.bench.measure.Report.Phase;
import org.junit.jupiter.api.Test;

class LagMeterTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void measuresCatchUpFromItsStart() {
    // One worker receives nothing from 2 s to 5 s, while another one keeps up.
    LagMeter.Result lag = summarizeLag(9, 5, 0, 1, 2, 3, 4, 2, 4, 6, 8, 9);

    assertThat(lag.secondsByWindow()).containsExactly(0.0, 0.0, 1.0, 2.0, 3.0, 2.0, 1.0, 0.0, 0.0);
    assertThat(lag.maxSeconds()).isEqualTo(3);
    assertThat(lag.catchUpSeconds()).isEqualTo(2);
  }

  @Test
  void ignoresCatchUpDuringDrain() {
    LagMeter.Result lag = summarizeLag(4, 0, 0, 1, 1, 1, 1, 4);

    assertThat(lag.finalSeconds()).isEqualTo(3);
    assertThat(lag.catchUpSeconds()).isNull();
  }

  @Test
  void reportsZeroCatchUpWithoutLag() {
    assertThat(summarizeLag(3, 0, 0, 1, 2, 3).catchUpSeconds()).isZero();
  }

  private static LagMeter.Result summarizeLag(
      int loadSeconds, int catchUpStartSeconds, int... oldestScheduledSeconds) {
    LagMeter meter = new LagMeter();
    for (int i = 0; i < oldestScheduledSeconds.length; i++) {
      meter.addWindow(
          (i + 1) * SECOND_NANOS,
          oldestScheduledSeconds[i] * SECOND_NANOS,
          i < loadSeconds ? Phase.MEASURED : Phase.DRAIN);
    }
    return meter.summarizeLag(catchUpStartSeconds * SECOND_NANOS);
  }
}
