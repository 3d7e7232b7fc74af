package io.rangelog.gateway.api;

import io.rangelog.runtime.SharedHeapBudget;
import java.util.concurrent.Semaphore;

/** Bounds the heap of the responses that polls encode at one time. Thread-safe. */
final class EncodingBudget {
  private final int capacityBytes;
  private final Semaphore permits;
  private final SharedHeapBudget.Account account;

  EncodingBudget(int capacityBytes, SharedHeapBudget heapBudget) {
    this.capacityBytes = capacityBytes;
    this.permits = new Semaphore(capacityBytes, /* fair= */ true);
    this.account = heapBudget.createAccount(1);
  }

  /** Waits until {@code heapBytes} fit, and runs {@code encoder}, which must not wait. */
  void runEncoder(long heapBytes, Runnable encoder) {
    long sizeBytes = Math.min(heapBytes, capacityBytes);
    // While the heap has room for only a part of the capacity, each byte takes more permits.
    int permitCount =
        Math.clamp(
            sizeBytes * capacityBytes / account.computeLimitBytes(capacityBytes), 0, capacityBytes);
    permits.acquireUninterruptibly(permitCount);
    account.addUsedBytes(sizeBytes);
    try {
      encoder.run();
    } finally {
      account.addUsedBytes(-sizeBytes);
      permits.release(permitCount);
    }
  }
}
