package io.rangelog.bench.driver;

import org.jspecify.annotations.Nullable;

/** One producer ID, used by one thread. */
public interface DriverProducer {
  /** Sends a record, blocking under backpressure. The caller may reuse the arrays afterwards. */
  void send(byte[] key, byte[] value, Callback callback);

  /** Runs once per send, on any thread. */
  interface Callback {
    void handleOutcome(SendOutcome outcome, @Nullable Throwable failure);
  }
}
