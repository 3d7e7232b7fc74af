package io.rangelog.client.common;

import io.rangelog.protocol.WireReader;
import java.util.function.LongSupplier;

/**
 * Detects a direct connection that delivers the broker's heartbeats, but none of the client's
 * requests. Each heartbeat has the count of items that the broker has received: the records of a
 * producer, or the frames of a consumer. A producer's also has the count of reads that completed no
 * request, which grows while a large request arrives.
 */
public final class ReceiptMonitor {
  /** Allows for 64 KiB/s, so that a large request on a slow network is not resent forever. */
  private static final long TRANSMISSION_NANOS_PER_BYTE = 1_000_000_000 / (64 << 10);

  private final LongSupplier timeoutNanos;
  private long sentItemCount;
  private long maxRequestBytes;

  /** The serial number of the first item that the broker lacks, or -1. */
  private long missingSerial = -1;

  private long missingSinceNanos;
  private long partialReadCount;
  private boolean timedOut;

  public ReceiptMonitor(LongSupplier timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
  }

  public void onRequestSent(int itemCount, int requestBytes) {
    sentItemCount += itemCount;
    maxRequestBytes = Math.max(maxRequestBytes, requestBytes);
  }

  /** Returns whether the broker has received more of an incomplete request. */
  public boolean onHeartbeat(byte[] payload, long nowNanos) {
    if (payload.length == 0) {
      onReadPaused();
      return false;
    }
    WireReader reader = new WireReader(payload);
    long receivedItemCount = reader.readVarint();
    long previousReadCount = partialReadCount;
    partialReadCount = reader.hasRemaining() ? reader.readVarint() : 0;
    boolean hasProgress = partialReadCount != previousReadCount;
    if (hasProgress) {
      restartTimeout();
    }
    onReceipt(receivedItemCount, nowNanos);
    return hasProgress;
  }

  void onReceipt(long receivedItemCount, long nowNanos) {
    if (receivedItemCount >= sentItemCount) {
      maxRequestBytes = 0;
    } else if (receivedItemCount != missingSerial) {
      missingSerial = receivedItemCount;
      missingSinceNanos = nowNanos;
    } else {
      timedOut =
          nowNanos - missingSinceNanos
              > timeoutNanos.getAsLong() + maxRequestBytes * TRANSMISSION_NANOS_PER_BYTE;
    }
  }

  /** The broker reads no requests on purpose. */
  void onReadPaused() {
    restartTimeout();
  }

  /** Makes the next heartbeat the first one that counts toward the timeout. */
  public void restartTimeout() {
    missingSerial = -1;
  }

  /** Restarts the timeout even if it has passed, because the heartbeats so far were outdated. */
  public void cancelTimeout() {
    restartTimeout();
    timedOut = false;
  }

  public boolean isTimedOut() {
    return timedOut;
  }
}
