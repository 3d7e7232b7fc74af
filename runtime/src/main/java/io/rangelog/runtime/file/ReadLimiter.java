package io.rangelog.runtime.file;

import java.io.IOException;
import java.util.concurrent.Semaphore;

/**
 * Bounds the bytes of one disk's direct reads that are in flight. A commit's write and its flush
 * each queue behind them in the device; see journal/replay.md. Thread-safe.
 */
class ReadLimiter {
  static final int MAX_IN_FLIGHT_BYTES = 512 << 10;

  private final Semaphore bytePermits = new Semaphore(MAX_IN_FLIGHT_BYTES, /* fair= */ true);

  /** A blocking read that returns its byte count. */
  interface Read {
    int run() throws IOException;
  }

  /** Runs {@code read} once {@code sizeBytes} fit the limit. A read above the limit runs alone. */
  int runRead(int sizeBytes, Read read) throws IOException {
    int permitCount = Math.min(sizeBytes, MAX_IN_FLIGHT_BYTES);
    bytePermits.acquireUninterruptibly(permitCount);
    try {
      return read.run();
    } finally {
      bytePermits.release(permitCount);
    }
  }
}
