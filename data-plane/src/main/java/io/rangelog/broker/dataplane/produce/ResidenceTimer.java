package io.rangelog.broker.dataplane.produce;

import java.util.ArrayDeque;

/**
 * Measures how long the requests of a client with a backlog stay at this broker. The client
 * attributes the rest of their delay to its path.
 */
final class ResidenceTimer {
  static final long UNKNOWN = -1;

  /** After a pause of the reads, requests may have waited in the socket. */
  private static final long PAUSE_MEMORY_NANOS = 2_000_000_000;

  private static final int MAX_REQUEST_COUNT = 64;

  private record Arrival(long firstSerial, long endSerial, long arrivalNanos) {}

  private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>(0);
  private boolean hasPaused;
  private long lastPauseEndNanos;

  void onReadsResumed(long nowNanos) {
    hasPaused = true;
    lastPauseEndNanos = nowNanos;
  }

  void addRequest(long firstSerial, long endSerial, long nowNanos) {
    if (arrivals.size() < MAX_REQUEST_COUNT
        && (!hasPaused || nowNanos - lastPauseEndNanos > PAUSE_MEMORY_NANOS)) {
      arrivals.add(new Arrival(firstSerial, endSerial, nowNanos));
    }
  }

  /** Returns the time since the record with {@code serial} arrived, and forgets earlier ones. */
  long takeResidenceNanos(long serial, long nowNanos) {
    while (!arrivals.isEmpty() && arrivals.getFirst().endSerial() <= serial) {
      arrivals.removeFirst();
    }
    return arrivals.isEmpty() || arrivals.getFirst().firstSerial() > serial
        ? UNKNOWN
        : nowNanos - arrivals.getFirst().arrivalNanos();
  }
}
