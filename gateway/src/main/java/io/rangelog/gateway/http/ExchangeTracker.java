package io.rangelog.gateway.http;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Counts the running requests of a server, and its responses by status. Thread-safe. */
final class ExchangeTracker {
  private final SortedMap<Integer, Long> responseCounts = new TreeMap<>();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private int runningCount;
  private volatile boolean isDraining;

  /** Returns false if the request must be refused, because the server is draining. */
  synchronized boolean tryStartExchange() {
    if (!isDraining) {
      runningCount++;
    }
    return !isDraining;
  }

  synchronized void finishExchange() {
    runningCount--;
    completeDrain();
  }

  /** The result completes when no request is running. */
  synchronized CompletableFuture<Void> startDrain() {
    isDraining = true;
    completeDrain();
    return drained;
  }

  boolean isDraining() {
    return isDraining;
  }

  synchronized void countResponse(int statusCode) {
    responseCounts.merge(statusCode, 1L, Long::sum);
  }

  synchronized SortedMap<Integer, Long> getResponseCounts() {
    return new TreeMap<>(responseCounts);
  }

  private void completeDrain() {
    if (isDraining && runningCount == 0) {
      drained.complete(null);
    }
  }
}
