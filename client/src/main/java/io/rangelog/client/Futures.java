package io.rangelog.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Derives the blocking API from the non-blocking one. */
public final class Futures {
  private Futures() {}

  /** Blocks until a future of this client completes, and throws its failure unwrapped. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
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
