package io.rangelog.broker.dataplane.replica.repair;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import java.util.concurrent.TimeUnit;

/**
 * The bytes that all repairs of a broker may still copy in this tick. An excess is carried over.
 */
public final class RepairBudget {
  private static final long TICKS_PER_SECOND =
      TimeUnit.SECONDS.toNanos(1) / DataPlaneConfig.TICK_NANOS;

  private final long bytesPerSecond;
  private double headroom = 1;
  private long remainingBytes;

  public RepairBudget(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  public void setHeadroom(double headroom) {
    this.headroom = headroom;
  }

  public void onTick() {
    long tickBytes = (long) (headroom * bytesPerSecond) / TICKS_PER_SECOND;
    remainingBytes = Math.min(remainingBytes + tickBytes, tickBytes);
  }

  public boolean hasBytes() {
    return remainingBytes > 0;
  }

  public void spendBytes(int sizeBytes) {
    remainingBytes -= sizeBytes;
  }
}
