package io.rangelog.broker;

import io.rangelog.broker.cluster.BrokerLoad;
import java.util.function.Consumer;

/**
 * Logs a broker's backlog of records and deliveries, so that the logs of all brokers show where a
 * failover's delay arose. It writes a line per second at first, and then one per minute.
 */
final class BacklogLog {
  private static final long INTERVAL_NANOS = 1_000_000_000;
  private static final long LASTING_INTERVAL_NANOS = 60 * INTERVAL_NANOS;
  private static final int MAX_FREQUENT_LINE_COUNT = 30;

  /** A backlog after this time without one is a new one. */
  private static final long MIN_GAP_NANOS = 5 * INTERVAL_NANOS;

  private static final long MIN_DELAY_NANOS = 200_000_000;

  private final Consumer<String> lineWriter;
  private long lastBacklogNanos;
  private long lastLineNanos;
  private int lineCount;
  private long maxWaitNanos;
  private long maxCommitNanos;

  BacklogLog(Consumer<String> lineWriter) {
    this.lineWriter = lineWriter;
  }

  /**
   * Takes the measurements of one tick.
   *
   * @param waitNanos the median time for which the admitted requests had waited
   * @param laggingCount the subscriptions that are behind
   */
  void addSample(
      long nowNanos, long waitNanos, long commitNanos, long laggingCount, BrokerLoad load) {
    if (Math.max(waitNanos, commitNanos) < MIN_DELAY_NANOS && laggingCount == 0) {
      return;
    }
    if (nowNanos - lastBacklogNanos >= MIN_GAP_NANOS) {
      lineCount = 0;
      maxWaitNanos = 0;
      maxCommitNanos = 0;
    }
    lastBacklogNanos = nowNanos;
    maxWaitNanos = Math.max(maxWaitNanos, waitNanos);
    maxCommitNanos = Math.max(maxCommitNanos, commitNanos);
    long intervalNanos =
        lineCount < MAX_FREQUENT_LINE_COUNT ? INTERVAL_NANOS : LASTING_INTERVAL_NANOS;
    if (lineCount > 0 && nowNanos - lastLineNanos < intervalNanos) {
      return;
    }
    lineWriter.accept(
        "Backlog: requests waited %d ms, commits %d ms; %d subscriptions lag; %d records/s, utilization %d%%"
            .formatted(
                maxWaitNanos / 1_000_000,
                maxCommitNanos / 1_000_000,
                laggingCount,
                load.ledRecordsPerSecond(),
                load.utilization().percent()));
    lastLineNanos = nowNanos;
    lineCount++;
    maxWaitNanos = 0;
    maxCommitNanos = 0;
  }
}
