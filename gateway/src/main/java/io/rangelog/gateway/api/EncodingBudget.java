package io.rangelog.gateway.api;

import io.rangelog.runtime.SharedHeapBudget;
import java.util.concurrent.Semaphore;

/** Bounds the heap of the responses that polls encode at one time. Thread-safe. */
final class EncodingBudget {
  /** An escaped byte takes six, and a growing buffer exists twice. */
  private static final int EXPANSION_FACTOR = 12;

  private final int capacityBytes;
  private final Semaphore permits;
  private final SharedHeapBudget.Account account;

  EncodingBudget(int capacityBytes, SharedHeapBudget heapBudget) {
    this.capacityBytes = capacityBytes;
    this.permits = new Semaphore(capacityBytes, /* fair= */ true);
    this.account = heapBudget.createAccount(1);
  }

  /**
   * Waits until records of {@code recordBytes} fit, and runs {@code encoder}, which must not wait.
   */
  void runEncoder(long recordBytes, Runnable encoder) {
    long sizeBytes = Math.min(recordBytes * EXPANSION_FACTOR, capacityBytes);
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
