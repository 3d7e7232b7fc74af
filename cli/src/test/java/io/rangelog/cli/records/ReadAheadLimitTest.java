package io.rangelog.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.IntervalSet;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadAheadLimitTest {
  private static final int LINE_BYTES = 1000;
  private static final long MAX_BYTES = 32_000_000;

  private long nowNanos;
  private final OutstandingBytes outstanding =
      new OutstandingBytes(
          new ReadAheadLimit(100_000, MAX_BYTES, Duration.ofSeconds(60), () -> nowNanos));
  private long outstandingBytes;

  @ParameterizedTest
  @ValueSource(ints = {10_000, 250_000, 1_000_000})
  void noLineWaitsForMoreThanAThirdOfTheTimeout(int bytesPerSecond) {
    for (int second = 0; second < 200; second++) {
      sendUntilFull();
      assertThat(outstandingBytes).isLessThanOrEqualTo(20L * bytesPerSecond);
      nowNanos += 1_000_000_000;
      resolveBytes(Math.min(bytesPerSecond, outstandingBytes), /* isTimeout= */ false);
    }
    sendUntilFull();
    assertThat(outstandingBytes).isGreaterThan(5L * bytesPerSecond);
  }

  @Test
  void limitDoublesPerRoundTripOnAFastLink() {
    for (int round = 0; round < 11; round++) {
      resolveBytes(outstandingBytes, /* isTimeout= */ false);
      sendUntilFull();
    }
    assertThat(outstandingBytes).isEqualTo(MAX_BYTES);
  }

  @Test
  void timeoutLiftsTheLimit() {
    sendUntilFull();
    resolveBytes(outstandingBytes, /* isTimeout= */ true);
    sendUntilFull();
    assertThat(outstandingBytes).isEqualTo(MAX_BYTES);
  }

  private void sendUntilFull() {
    while (outstanding.hasSpace(IntervalSet.EMPTY)) {
      outstanding.addSend(0, LINE_BYTES);
      outstandingBytes += LINE_BYTES;
    }
  }

  private void resolveBytes(long sizeBytes, boolean isTimeout) {
    outstanding.removeSend(0, sizeBytes, isTimeout);
    outstandingBytes -= sizeBytes;
  }
}
