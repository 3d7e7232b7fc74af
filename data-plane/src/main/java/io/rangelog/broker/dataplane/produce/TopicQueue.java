package io.rangelog.broker.dataplane.produce;

import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * The requests of one topic that wait for admission. Those whose records have waited longest in
 * their clients go first, so that no client's backlog times out while those of others are short
 * (journal/admission.md). The requests of one connection keep their order.
 */
final class TopicQueue {
  /**
   * Only this fraction of an age counts. A client without a backlog thus waits for only that
   * fraction of another's, and an old record does not spend the rest of its timeout here.
   */
  private static final int AGE_DIVISOR = 8;

  /** Bounds what a client gains by a false age. It is the default send timeout. */
  private static final long MAX_AGE_NANOS = 60_000_000_000L;

  private record Entry(PendingRequest request, long priorityNanos, long arrivalNanos) {}

  private final PriorityQueue<Entry> entries =
      new PriorityQueue<>((a, b) -> Long.signum(a.priorityNanos() - b.priorityNanos()));

  private final Map<ProduceConnection, Entry> lastEntriesByConnection = new HashMap<>();
  private long sizeBytes;

  boolean isEmpty() {
    return entries.isEmpty();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void addRequest(PendingRequest request, long nowNanos) {
    long priorityNanos =
        nowNanos - Math.clamp(request.readAgeNanos(), 0, MAX_AGE_NANOS) / AGE_DIVISOR;
    Entry previous = lastEntriesByConnection.get(request.getConnection());
    if (previous != null && priorityNanos - previous.priorityNanos() <= 0) {
      priorityNanos = previous.priorityNanos() + 1;
    }
    Entry entry = new Entry(request, priorityNanos, nowNanos);
    entries.add(entry);
    lastEntriesByConnection.put(request.getConnection(), entry);
    sizeBytes += request.getHeapBytes();
  }

  PendingRequest getFirstRequest() {
    return entries.element().request();
  }

  /** Returns the time at which the request was added. */
  long removeFirstRequest() {
    Entry entry = entries.remove();
    lastEntriesByConnection.remove(entry.request().getConnection(), entry);
    sizeBytes -= entry.request().getHeapBytes();
    return entry.arrivalNanos();
  }
}
