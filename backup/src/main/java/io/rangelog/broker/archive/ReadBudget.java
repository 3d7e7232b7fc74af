package io.rangelog.broker.archive;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the bytes that the restores of all shards on one broker hold at once. Only the loop of the
 * backups uses this.
 */
final class ReadBudget {
  private record Waiter(long sizeBytes, CompletableFuture<Boolean> admission) {}

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long reservedBytes;

  /** Starts {@code read} once it fits into {@code maxBytes}, or no other one runs. */
  <T> CompletableFuture<T> runRead(
      long sizeBytes, long maxBytes, Supplier<CompletableFuture<T>> read) {
    Waiter waiter = new Waiter(sizeBytes, new CompletableFuture<>());
    CompletableFuture<T> result =
        waiter
            .admission()
            .thenCompose(_ -> read.get())
            .whenComplete(
                (_, _) -> {
                  reservedBytes -= sizeBytes;
                  admitWaiters(maxBytes);
                });
    waiters.add(waiter);
    admitWaiters(maxBytes);
    return result;
  }

  private void admitWaiters(long maxBytes) {
    while (!waiters.isEmpty()
        && (reservedBytes == 0 || reservedBytes + waiters.getFirst().sizeBytes() <= maxBytes)) {
      Waiter waiter = waiters.remove();
      reservedBytes += waiter.sizeBytes();
      waiter.admission().complete(true);
    }
  }
}
