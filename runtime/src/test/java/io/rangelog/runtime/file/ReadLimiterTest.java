package io.rangelog.runtime.file;

import static io.rangelog.runtime.file.ReadLimiter.MAX_IN_FLIGHT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ReadLimiterTest {
  private final ReadLimiter limiter = new ReadLimiter();

  @Test
  void readsWithinLimitOverlap() throws IOException {
    int halfBytes = MAX_IN_FLIGHT_BYTES / 2;

    assertThat(limiter.runRead(halfBytes, () -> limiter.runRead(halfBytes, () -> 7))).isEqualTo(7);
  }

  @Test
  void readBeyondLimitWaitsForEarlierRead() throws Exception {
    FutureTask<Integer> laterRead = new FutureTask<>(() -> limiter.runRead(1, () -> 7));
    Thread thread = new Thread(laterRead);

    limiter.runRead(
        2 * MAX_IN_FLIGHT_BYTES,
        () -> {
          thread.start();
          while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
          assertThat(laterRead).isNotDone();
          return 0;
        });

    assertThat(laterRead.get()).isEqualTo(7);
  }

  @Test
  void failedReadReleasesItsBytes() throws IOException {
    ReadLimiter.Read failingRead =
        () -> {
          throw new IOException("injected read error");
        };

    assertThatThrownBy(() -> limiter.runRead(MAX_IN_FLIGHT_BYTES, failingRead))
        .hasMessage("injected read error");
    assertThat(limiter.runRead(MAX_IN_FLIGHT_BYTES, () -> 7)).isEqualTo(7);
  }
}
