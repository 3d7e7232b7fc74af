package io.rangelog.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.BrokerDelays;
import io.rangelog.protocol.proto.BrokerDelays.Cause;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DelayWindowTest {
  private static final long MILLIS = 1_000_000;

  private final DelayWindow window = new DelayWindow(0);

  @Test
  void pausesCountAsNoOtherCause() {
    for (long endMillis : new long[] {2000, 4000, 6000}) {
      window.addRoundTrip((endMillis - 1) * MILLIS, 300 * MILLIS, 1);
      window.addPause(endMillis * MILLIS, 300 * MILLIS);
      window.addWriteAge(endMillis * MILLIS, 302 * MILLIS);
      window.addRoundTrip((endMillis + 1) * MILLIS, 302 * MILLIS, 2);
      window.addCpuDelay((endMillis + 25) * MILLIS, 300 * MILLIS);
    }

    assertThat(window.summarizeDelays(7000 * MILLIS))
        .isEqualTo(BrokerDelays.newBuilder().setMainCause(Cause.PAUSE).setPauseMillis(300).build());
    assertThat(window.summarizeDelays(17_000 * MILLIS))
        .isEqualTo(BrokerDelays.getDefaultInstance());
  }

  @ParameterizedTest
  @CsvSource({"39, 39, 39, NONE", "100, 250, 250, CPU", "50, 250, 1, DISK", "50, 50, 250, NETWORK"})
  void earlierCauseTakesPrecedenceUnlessMuchShorter(
      long cpuMillis, long diskMillis, long networkMillis, Cause expected) {
    for (long endMillis : new long[] {1000, 2000}) {
      window.addCpuDelay(endMillis * MILLIS, cpuMillis * MILLIS);
      window.addWriteAge(endMillis * MILLIS, diskMillis * MILLIS);
      window.addRoundTrip(endMillis * MILLIS, networkMillis * MILLIS, 1);
    }

    assertThat(window.summarizeDelays(3000 * MILLIS).getMainCause()).isEqualTo(expected);
  }

  @Test
  void slowPeerIsNamedFromItsSecondSample() {
    window.addRoundTrip(1000 * MILLIS, 900 * MILLIS, 7);
    window.addRoundTrip(2000 * MILLIS, 2 * MILLIS, 8);
    assertThat(window.summarizeDelays(2000 * MILLIS).getMainCause()).isEqualTo(Cause.NONE);

    window.addRoundTrip(3000 * MILLIS, 80 * MILLIS, 7);

    assertThat(window.summarizeDelays(3000 * MILLIS).getSlowPeerIdsList()).containsExactly(7);
  }
}
