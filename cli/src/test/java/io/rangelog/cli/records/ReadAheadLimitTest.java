package io.rangelog.cli.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.cli.records.ReadAheadLimit.Outcome;
import io.rangelog.protocol.IntervalSet;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadAheadLimitTest {
  private static final int LINE_BYTES = 1000;
  private static final long MIN_BYTES = 100_000;
  private static final long MAX_BYTES = 32_000_000;

  private long nowNanos;
  private final OutstandingBytes outstanding =
      new OutstandingBytes(
          new ReadAheadLimit(MIN_BYTES, MAX_BYTES, Duration.ofSeconds(60), () -> nowNanos));
  private long outstandingBytes;

  @ParameterizedTest
  @ValueSource(ints = {10_000, 250_000, 1_000_000})
  void noLineWaitsForMoreThanAThirdOfTheTimeout(int bytesPerSecond) {
    for (int second = 0; second < 200; second++) {
      sendUntilFull();
      assertThat(outstandingBytes).isLessThanOrEqualTo(20L * bytesPerSecond);
      nowNanos += 1_000_000_000;
      resolveBytes(Math.min(bytesPerSecond, outstandingBytes), Outcome.ACKNOWLEDGED);
    }
    sendUntilFull();
    assertThat(outstandingBytes).isGreaterThan(5L * bytesPerSecond);
  }

  @Test
  void limitDoublesPerRoundTripOnAFastLink() {
    for (int round = 0; round < 11; round++) {
      resolveBytes(outstandingBytes, Outcome.ACKNOWLEDGED);
      sendUntilFull();
    }
    assertThat(outstandingBytes).isEqualTo(MAX_BYTES);
  }

  @Test
  void limitDoublesPerTimeoutUntilAnAcknowledgement() {
    sendUntilFull();
    long failedBytes = 0;
    for (int round = 0; round < 10; round++) {
      failedBytes += outstandingBytes;
      resolveBytes(outstandingBytes, Outcome.TIMED_OUT);
      sendUntilFull();
      assertThat(outstandingBytes).isEqualTo(Math.min(failedBytes, MAX_BYTES));
    }
    assertThat(outstandingBytes).isEqualTo(MAX_BYTES);

    resolveBytes(outstandingBytes - LINE_BYTES, Outcome.TIMED_OUT);
    resolveBytes(LINE_BYTES, Outcome.ACKNOWLEDGED);
    sendUntilFull();
    assertThat(outstandingBytes).isEqualTo(MIN_BYTES);
  }

  @Test
  void refusedSendsDoNotRaiseTheLimit() {
    outstanding.addSend(0, MAX_BYTES);
    outstanding.removeSend(0, MAX_BYTES, Outcome.REFUSED);
    sendUntilFull();
    assertThat(outstandingBytes).isEqualTo(MIN_BYTES);
  }

  private void sendUntilFull() {
    while (outstanding.hasSpace(IntervalSet.EMPTY)) {
      outstanding.addSend(0, LINE_BYTES);
      outstandingBytes += LINE_BYTES;
    }
  }

  private void resolveBytes(long sizeBytes, Outcome outcome) {
    outstanding.removeSend(0, sizeBytes, outcome);
    outstandingBytes -= sizeBytes;
  }
}
