package io.rangelog.broker.dataplane.delivery;

import java.util.concurrent.atomic.LongAdder;

/** The totals of all delivery loops. */
final class DeliveryCounters {
  private static final long RATE_PERIOD_NANOS = 900_000_000;

  final LongAdder deliveredBytes = new LongAdder();
  final LongAdder uncompressedBytes = new LongAdder();
  final LongAdder cacheHitCount = new LongAdder();
  final LongAdder cacheMissCount = new LongAdder();
  volatile int relayClientCount;

  private long periodStartNanos;
  private long periodStartBytes;
  private long bytesPerSecond;

  /** Returns the recent rate of {@link #uncompressedBytes}. Busy loops call this every second. */
  synchronized long sampleBytesPerSecond(long nowNanos) {
    long elapsedNanos = nowNanos - periodStartNanos;
    if (Math.abs(elapsedNanos) >= RATE_PERIOD_NANOS) {
      long totalBytes = uncompressedBytes.sum();
      bytesPerSecond = (long) ((totalBytes - periodStartBytes) * 1e9 / Math.abs(elapsedNanos));
      periodStartNanos = nowNanos;
      periodStartBytes = totalBytes;
    }
    return bytesPerSecond;
  }
}
