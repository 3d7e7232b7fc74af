package io.rangelog.client.produce;

import java.util.function.LongSupplier;

/**
 * Detects a direct connection that delivers the broker's heartbeats, but none of the client's
 * requests. Each heartbeat has the count of records that the broker has received.
 */
final class ReceiptMonitor {
  /** Allows for 64 KiB/s, so that a large request on a slow network is not resent forever. */
  private static final long TRANSMISSION_NANOS_PER_BYTE = 1_000_000_000 / (64 << 10);

  private final LongSupplier timeoutNanos;
  private long sentRecordCount;
  private long maxRequestBytes;

  /** The serial number of the first record that the broker lacks, or -1. */
  private long missingSerial = -1;

  private long missingSinceNanos;
  private boolean timedOut;

  ReceiptMonitor(LongSupplier timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
  }

  void onRequestSent(int recordCount, int requestBytes) {
    sentRecordCount += recordCount;
    maxRequestBytes = Math.max(maxRequestBytes, requestBytes);
  }

  void onReceipt(long receivedRecordCount, long nowNanos) {
    if (receivedRecordCount >= sentRecordCount) {
      maxRequestBytes = 0;
    } else if (receivedRecordCount != missingSerial) {
      missingSerial = receivedRecordCount;
      missingSinceNanos = nowNanos;
    } else {
      timedOut =
          nowNanos - missingSinceNanos
              > timeoutNanos.getAsLong() + maxRequestBytes * TRANSMISSION_NANOS_PER_BYTE;
    }
  }

  /** The broker reads no requests on purpose. */
  void onReadPaused() {
    missingSerial = -1;
  }

  boolean isTimedOut() {
    return timedOut;
  }
}
