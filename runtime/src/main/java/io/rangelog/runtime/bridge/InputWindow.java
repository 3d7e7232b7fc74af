package io.rangelog.runtime.bridge;

import io.rangelog.runtime.SharedHeapBudget;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the input that a socket's loop has passed on, until the handler's loop confirms it. A
 * confirmation is a round trip behind that input, so the loops share no counter.
 */
final class InputWindow {
  /** Later input is in transit while a confirmation returns, so neither loop waits for it. */
  private static final int CONFIRMATIONS_PER_WINDOW = 4;

  private final LongSupplier computeLimitBytes;
  private final Consumer<Runnable> startRoundTrip;
  private final SharedHeapBudget.@Nullable Account heapAccount;
  private final Runnable onFullChanged;
  private long limitBytes;
  private long unconfirmedBytes;

  /** The part of {@link #unconfirmedBytes} that no round trip follows yet. */
  private long unrequestedBytes;

  private boolean full;

  InputWindow(
      LongSupplier computeLimitBytes,
      Consumer<Runnable> startRoundTrip,
      SharedHeapBudget.@Nullable Account heapAccount,
      Runnable onFullChanged) {
    this.computeLimitBytes = computeLimitBytes;
    this.startRoundTrip = startRoundTrip;
    this.heapAccount = heapAccount;
    this.onFullChanged = onFullChanged;
    this.limitBytes = computeLimitBytes.getAsLong();
  }

  boolean isFull() {
    return full;
  }

  /** Must follow the task that carries these bytes. */
  void addBytes(long sizeBytes) {
    unconfirmedBytes += sizeBytes;
    unrequestedBytes += sizeBytes;
    if (unrequestedBytes >= limitBytes / CONFIRMATIONS_PER_WINDOW) {
      updateLimit();
    } else {
      updateFull();
    }
  }

  /** Starts a round trip too, so that a full window always has one in progress. */
  void updateLimit() {
    limitBytes = computeLimitBytes.getAsLong();
    if (unrequestedBytes > 0) {
      long requestedBytes = unrequestedBytes;
      unrequestedBytes = 0;
      chargeHeap(requestedBytes);
      startRoundTrip.accept(() -> confirmBytes(requestedBytes));
    }
    updateFull();
  }

  private void confirmBytes(long sizeBytes) {
    unconfirmedBytes -= sizeBytes;
    chargeHeap(-sizeBytes);
    updateFull();
  }

  private void chargeHeap(long deltaBytes) {
    if (heapAccount != null) {
      heapAccount.addUsedBytes(deltaBytes);
    }
  }

  private void updateFull() {
    if (full != (unconfirmedBytes >= limitBytes)) {
      full = !full;
      onFullChanged.run();
    }
  }
}
