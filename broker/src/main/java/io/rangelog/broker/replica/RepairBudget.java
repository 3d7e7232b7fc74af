package io.rangelog.broker.replica;

import io.rangelog.broker.data.DataPlaneConfig;
import java.util.concurrent.TimeUnit;

/**
 * The bytes that all repairs of a broker may still copy in this tick. An excess is carried over.
 */
final class RepairBudget {
  private static final long TICKS_PER_SECOND =
      TimeUnit.SECONDS.toNanos(1) / DataPlaneConfig.TICK_NANOS;

  private final long bytesPerSecond;
  private double headroom = 1;
  private long remainingBytes;

  RepairBudget(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  void setHeadroom(double headroom) {
    this.headroom = headroom;
  }

  void onTick() {
    long tickBytes = (long) (headroom * bytesPerSecond) / TICKS_PER_SECOND;
    remainingBytes = Math.min(remainingBytes + tickBytes, tickBytes);
  }

  boolean hasBytes() {
    return remainingBytes > 0;
  }

  void spendBytes(int sizeBytes) {
    remainingBytes -= sizeBytes;
  }
}
