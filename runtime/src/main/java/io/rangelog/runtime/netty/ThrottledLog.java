package io.rangelog.runtime.netty;

import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs at most one warning a second, so that remote processes cannot fill the disk. */
final class ThrottledLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThrottledLog.class);
  private static final long INTERVAL_NANOS = 1_000_000_000;

  private final AtomicLong lastWarningNanos = new AtomicLong(System.nanoTime() - INTERVAL_NANOS);

  void logWarning(String message) {
    long nowNanos = System.nanoTime();
    long lastNanos = lastWarningNanos.get();
    if (nowNanos - lastNanos >= INTERVAL_NANOS
        && lastWarningNanos.compareAndSet(lastNanos, nowNanos)) {
      LOGGER.warn("{}", message);
    } else {
      LOGGER.debug("{}", message);
    }
  }
}
