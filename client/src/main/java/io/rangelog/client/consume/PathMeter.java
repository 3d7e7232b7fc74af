package io.rangelog.client.consume;

import io.rangelog.client.common.Ticker;
import io.rangelog.protocol.Delivery;
import io.rangelog.runtime.EventLoop;
import java.util.function.LongSupplier;

/**
 * Measures the uncompressed throughput of one session, and the delay of its deliveries by the
 * client's wall clock. A wrong clock only starts or prevents a comparison with another path.
 */
final class PathMeter {
  private static final int PERIOD_TICK_COUNT = 4;
  private static final long PERIOD_NANOS = PERIOD_TICK_COUNT * Ticker.INTERVAL_NANOS;

  /** About twice what a commit and a flush take in a busy cluster. */
  private static final long MIN_SLOW_DELAY_NANOS = 80_000_000;

  /** A backlog that shrinks by less than this share of the elapsed time is lasting. */
  private static final int CATCH_UP_DIVISOR = 10;

  /** A moving average of the growth of a byte count. */
  private static final class Rate {
    private final int maxPeriodCount;
    private int periodCount;
    private long totalBytes;
    private long bytesPerSecond;

    Rate(int maxPeriodCount) {
      this.maxPeriodCount = maxPeriodCount;
    }

    void addPeriod(long newTotalBytes) {
      long sample = (long) ((newTotalBytes - totalBytes) * 1e9 / PERIOD_NANOS);
      periodCount = Math.min(periodCount + 1, maxPeriodCount);
      bytesPerSecond += (sample - bytesPerSecond) / periodCount;
      totalBytes = newTotalBytes;
    }
  }

  private final EventLoop loop;
  private final LongSupplier socketBytes;
  private final Rate sessionRate = new Rate(/* maxPeriodCount= */ 2);

  /** Restarts in each live period, and is long enough that an earlier trial barely lowers it. */
  private final Rate socketRate = new Rate(/* maxPeriodCount= */ 32);

  private int tickCount;
  private long sessionBytes;
  private double periodDelaySum;
  private int periodDeliveryCount;
  private long delayNanos;
  private long nanosSinceSample;
  private boolean isSlow;

  /** {@code socketBytes} counts the deliveries of all sessions on the same socket. */
  PathMeter(EventLoop loop, LongSupplier socketBytes) {
    this.loop = loop;
    this.socketBytes = socketBytes;
    socketRate.totalBytes = socketBytes.getAsLong();
  }

  void addDelivery(Delivery delivery) {
    sessionBytes += delivery.getSizeBytes();
    // The positions of an idle stream are old without any backlog.
    if (delivery.getRecordCount() > 0) {
      periodDelaySum +=
          (double) Math.max(1, loop.getWallClockNanos() - delivery.getThroughPosition());
      periodDeliveryCount++;
    }
  }

  void onTick() {
    if (++tickCount % PERIOD_TICK_COUNT != 0) {
      return;
    }
    sessionRate.addPeriod(sessionBytes);
    socketRate.addPeriod(socketBytes.getAsLong());
    nanosSinceSample += PERIOD_NANOS;
    isSlow = false;
    if (periodDeliveryCount > 0) {
      long previousNanos = delayNanos;
      delayNanos = (long) (periodDelaySum / periodDeliveryCount);
      isSlow =
          Math.min(previousNanos, delayNanos) >= MIN_SLOW_DELAY_NANOS
              && previousNanos - delayNanos < nanosSinceSample / CATCH_UP_DIVISOR;
      nanosSinceSample = 0;
      socketRate.periodCount = isLive() ? 0 : socketRate.periodCount;
    }
    periodDelaySum = 0;
    periodDeliveryCount = 0;
  }

  long getSessionBytes() {
    return sessionBytes;
  }

  long getSocketBytes() {
    return socketBytes.getAsLong();
  }

  long getSessionBytesPerSecond() {
    return sessionRate.bytesPerSecond;
  }

  long getSocketBytesPerSecond() {
    return socketRate.bytesPerSecond;
  }

  /** Returns the mean delay in the last period that had records, or 0. */
  long getDelayNanos() {
    return delayNanos;
  }

  /** Returns whether the last period with records had a low delay. */
  boolean isLive() {
    return delayNanos > 0 && delayNanos < MIN_SLOW_DELAY_NANOS;
  }

  /** Returns whether two periods had a high delay, which has not clearly fallen. */
  boolean isSlow() {
    return isSlow;
  }
}
