package io.rangelog.gateway.api;

import io.rangelog.runtime.HeapBudget;
import io.rangelog.runtime.SharedHeapBudget;

/** Bounds the heap of the JSON that all polls of this process encode at one time. Thread-safe. */
final class EncodingBudget {
  /** An escaped byte takes six, and a growing buffer exists twice. */
  private static final int EXPANSION_FACTOR = 12;

  static final EncodingBudget PROCESS =
      new EncodingBudget(Math.clamp(HeapBudget.getBaseBytes() / 8, 1, 1 << 30));

  private final int capacityBytes;
  private final HeapSemaphore freeBytes;

  EncodingBudget(int capacityBytes) {
    this.capacityBytes = capacityBytes;
    this.freeBytes = new HeapSemaphore(capacityBytes, /* isFair= */ true, SharedHeapBudget.PROCESS);
  }

  /**
   * Waits until records of {@code recordBytes} fit, and runs {@code encoder}, which must not wait.
   */
  void runEncoder(long recordBytes, Runnable encoder) {
    int sizeBytes = Math.clamp(recordBytes * EXPANSION_FACTOR, 0, capacityBytes);
    HeapSemaphore.Reservation reservation = freeBytes.reserveBytes(sizeBytes);
    try {
      encoder.run();
    } finally {
      freeBytes.releaseBytes(reservation);
    }
  }
}
