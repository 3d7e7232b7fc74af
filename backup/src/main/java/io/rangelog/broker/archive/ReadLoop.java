package io.rangelog.broker.archive;

import io.rangelog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A loop that decodes row groups, and the limit on those that it fetches at once. */
final class ReadLoop {
  private record Waiter(long sizeBytes, CompletableFuture<Boolean> admission) {}

  private final EventLoop loop;
  private final long maxBytes;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long activeBytes;

  ReadLoop(EventLoop loop, long maxBytes) {
    this.loop = loop;
    this.maxBytes = maxBytes;
  }

  EventLoop getLoop() {
    return loop;
  }

  /** Starts {@code read} once its size fits, or no other runs. Called on the loop. */
  <T> CompletableFuture<T> submitRead(long sizeBytes, Supplier<CompletableFuture<T>> read) {
    Waiter waiter = new Waiter(sizeBytes, new CompletableFuture<>());
    waiters.add(waiter);
    admitReads();
    return waiter
        .admission()
        .thenCompose(_ -> read.get())
        .whenComplete(
            (_, _) -> {
              activeBytes -= sizeBytes;
              loop.execute(this::admitReads);
            });
  }

  private void admitReads() {
    while (!waiters.isEmpty()
        && (activeBytes == 0 || activeBytes + waiters.getFirst().sizeBytes() <= maxBytes)) {
      Waiter waiter = waiters.remove();
      activeBytes += waiter.sizeBytes();
      waiter.admission().complete(true);
    }
  }
}
