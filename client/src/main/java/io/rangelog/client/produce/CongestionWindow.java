package io.rangelog.client.produce;

/**
 * Limits the unacknowledged bytes of one connection by the delay of its acknowledgements. The
 * backlog of an overload then stays in the clients. In a broker's queues it would trip the failure
 * detectors, and each recovery would make every client send it again (journal/overload.md). The
 * same delay spaces out small requests, since an overloaded broker pays mostly per packet.
 *
 * <p>A delay that persists although the window has been small for some time is not this
 * connection's queue, but the latency of a disk or a link. It then raises the delay limit. That
 * happens only while the window is small, so the clients of an overloaded broker stay near that
 * size.
 */
final class CongestionWindow {
  /** At the longest delay limit, this still carries 100 records of 220 bytes per second. */
  static final long MIN_SIZE_BYTES = 16 << 10;

  private static final long QUEUEING_LIMIT_NANOS = 200_000_000;

  /** Below the time after which a leader counts as stalled. */
  private static final long MAX_DELAY_LIMIT_NANOS = 750_000_000;

  /**
   * The delay reaches twice its limit before the window shrinks, and must stay below {@link
   * #MAX_LINK_QUEUE_NANOS}.
   */
  private static final long MAX_RAISED_DELAY_LIMIT_NANOS = 7_000_000_000L;

  /** Occasional timely acknowledgements lift a window above the minimum, but not above this. */
  private static final long MAX_SMALL_SIZE_BYTES = 3 * MIN_SIZE_BYTES;

  /** A request that waits twice this long has an outdated send time, and is dropped. */
  private static final long MAX_LINK_QUEUE_NANOS = 15_000_000_000L;

  /** The base delay is the lowest of the last one to two periods, so it follows a slower disk. */
  private static final long BASE_PERIOD_NANOS = 5_000_000_000L;

  // The pacing interval is a fraction of the delay above the unpaced one, up to a maximum.
  private static final long UNPACED_DELAY_NANOS = 20_000_000;
  private static final int PACING_DIVISOR = 3;
  private static final long MAX_PACING_INTERVAL_NANOS = 150_000_000;

  /** A request of this size is worth a packet of its own. */
  private static final long UNPACED_BYTES = MIN_SIZE_BYTES / 2;

  private static final int DELAY_SMOOTHING_DIVISOR = 4;

  private final long maxSizeBytes;
  private long sizeBytes;

  /** Rises gradually and falls at once, so that one held interval does not pace the others. */
  private long smoothedDelayNanos;

  private long lastDecreaseNanos;
  private long lastLargeSizeNanos;
  private long maxDelayLimitNanos = MAX_DELAY_LIMIT_NANOS;
  private long periodStartNanos;
  private long periodMinDelayNanos = MAX_DELAY_LIMIT_NANOS;
  private long previousMinDelayNanos = MAX_DELAY_LIMIT_NANOS;

  CongestionWindow(long maxSizeBytes, long nowNanos) {
    this.maxSizeBytes = maxSizeBytes;
    this.sizeBytes = maxSizeBytes;
    this.lastDecreaseNanos = nowNanos;
    this.lastLargeSizeNanos = nowNanos;
    this.periodStartNanos = nowNanos;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  long getSmoothedDelayNanos() {
    return smoothedDelayNanos;
  }

  /** Returns whether acknowledgements were already late, which points to overload. */
  boolean isCongested() {
    return smoothedDelayNanos > QUEUEING_LIMIT_NANOS;
  }

  /** Returns the least time since the last request at which {@code queuedBytes} may be sent. */
  long getPacingIntervalNanos(long queuedBytes, long inFlightBytes) {
    // Only a topic without a backlog may send into a full window, and the delay is not that
    // topic's.
    if (inFlightBytes == 0
        || inFlightBytes >= sizeBytes
        || Math.min(queuedBytes, sizeBytes - inFlightBytes) >= UNPACED_BYTES) {
      return 0;
    }
    long excessNanos = Math.max(0, smoothedDelayNanos - UNPACED_DELAY_NANOS);
    return Math.min(MAX_PACING_INTERVAL_NANOS, excessNanos / PACING_DIVISOR);
  }

  /**
   * Doubles the window per round trip while acknowledgements are timely, and otherwise halves it.
   *
   * @param sendNanos when the newest of the acknowledged records was transmitted
   * @param inFlightBytes the unacknowledged bytes before this acknowledgement
   */
  void onAcknowledged(long acknowledgedBytes, long inFlightBytes, long sendNanos, long nowNanos) {
    long delayNanos = nowNanos - sendNanos;
    smoothedDelayNanos += (delayNanos - smoothedDelayNanos) / DELAY_SMOOTHING_DIVISOR;
    smoothedDelayNanos = Math.min(smoothedDelayNanos, delayNanos);
    if (delayNanos <= updateDelayLimitNanos(delayNanos, nowNanos)) {
      sizeBytes = Math.min(maxSizeBytes, sizeBytes + acknowledgedBytes);
    } else if (sendNanos - lastDecreaseNanos >= 0) {
      sizeBytes = Math.min(sizeBytes, Math.max(MIN_SIZE_BYTES, inFlightBytes / 2));
      lastDecreaseNanos = nowNanos;
    }
  }

  /** Starts small again if a broker has dropped more than a small window's worth of records. */
  void onDropped(long droppedBytes) {
    if (droppedBytes > MIN_SIZE_BYTES) {
      restart();
    }
  }

  /** Keeps the requests small, and with them the pauses of all clients that share a quota. */
  void onQuotaPause(long pauseNanos) {
    if (pauseNanos > QUEUEING_LIMIT_NANOS) {
      restart();
    }
  }

  /** Takes the time in which {@code sentBytes} got an answer that did not wait for a disk. */
  void limitToLinkRate(long sentBytes, long delayNanos) {
    long linkBytes =
        Math.max(MIN_SIZE_BYTES, sentBytes) * MAX_LINK_QUEUE_NANOS / Math.max(1, delayNanos);
    sizeBytes = Math.min(sizeBytes, Math.max(MIN_SIZE_BYTES, linkBytes));
  }

  void restart() {
    sizeBytes = Math.min(sizeBytes, MIN_SIZE_BYTES);
  }

  private long updateDelayLimitNanos(long delayNanos, long nowNanos) {
    if (nowNanos - periodStartNanos > BASE_PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      previousMinDelayNanos = periodMinDelayNanos;
      periodMinDelayNanos = delayNanos;
    }
    periodMinDelayNanos = Math.min(periodMinDelayNanos, delayNanos);
    long baseNanos = Math.min(periodMinDelayNanos, previousMinDelayNanos);
    long limitNanos = 2 * baseNanos + QUEUEING_LIMIT_NANOS;
    if (sizeBytes > MAX_SMALL_SIZE_BYTES) {
      lastLargeSizeNanos = nowNanos;
    }
    boolean hasStayedSmall = nowNanos - lastLargeSizeNanos > BASE_PERIOD_NANOS;
    long upperNanos = hasStayedSmall ? MAX_RAISED_DELAY_LIMIT_NANOS : maxDelayLimitNanos;
    maxDelayLimitNanos = Math.max(MAX_DELAY_LIMIT_NANOS, Math.min(upperNanos, limitNanos));
    return Math.min(maxDelayLimitNanos, limitNanos);
  }
}
