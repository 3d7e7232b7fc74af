package io.rangelog.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Derives the blocking API from the non-blocking one. */
public final class Futures {
  private static final ThreadLocal<Boolean> IS_IO_THREAD = ThreadLocal.withInitial(() -> false);

  private Futures() {}

  /** Makes blocking calls on the current thread fail, because they would wait for that thread. */
  static void markIoThread() {
    IS_IO_THREAD.set(true);
  }

  /** Blocks until a future of this client completes, and throws its failure unwrapped. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    if (!future.isDone() && IS_IO_THREAD.get()) {
      throw new IllegalStateException(
          "a blocking call on a client I/O thread would deadlock; use its non-blocking form");
    }
    try {
      return future.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RangelogException(
          ErrorCode.INTERRUPTED, "interrupted while waiting for a result", e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new RangelogException(ErrorCode.INTERNAL, "operation failed: " + e.getCause(), e);
    }
  }
}
