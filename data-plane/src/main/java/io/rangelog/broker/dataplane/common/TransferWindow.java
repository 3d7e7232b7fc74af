package io.rangelog.broker.dataplane.common;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the block requests to one broker whose responses are outstanding or not yet durable. A
 * response holds one read, so the count bounds the memory of both brokers.
 */
public final class TransferWindow {
  private static final int MAX_REQUEST_COUNT = 8;

  private final SequencedSet<Runnable> waitingRetries = new LinkedHashSet<>();
  private int requestCount;

  TransferWindow() {}

  /**
   * Takes a slot until {@link #releaseSlot}. If none is free, it returns false, and runs {@code
   * retry} once when one is, in the order of arrival.
   */
  public boolean tryAcquireSlot(Runnable retry) {
    if (requestCount == MAX_REQUEST_COUNT) {
      waitingRetries.add(retry);
      return false;
    }
    requestCount++;
    return true;
  }

  public void releaseSlot() {
    requestCount--;
    while (requestCount < MAX_REQUEST_COUNT && !waitingRetries.isEmpty()) {
      waitingRetries.removeFirst().run();
    }
  }
}
