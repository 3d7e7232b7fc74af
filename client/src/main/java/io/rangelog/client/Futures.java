package io.rangelog.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/** Derives the blocking API from the non-blocking one. */
public final class Futures {
  private static final ThreadLocal<Boolean> IS_IO_THREAD = ThreadLocal.withInitial(() -> false);

  /** A future that records a refused blocking wait. */
  public interface WaitListener {
    void markWaitAbandoned();
  }

  private Futures() {}

  /** Makes blocking calls on the current thread fail, because they would wait for that thread. */
  public static void markIoThread() {
    IS_IO_THREAD.set(true);
  }

  /** Blocks until a future of this client completes, and throws its failure unwrapped. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      checkMayBlock(future);
      return future.get();
    } catch (IllegalStateException e) {
      closeAbandonedResult(future);
      throw e;
    } catch (InterruptedException e) {
      closeAbandonedResult(future);
      throw restoreInterrupt(e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new RangelogException(ErrorCode.INTERNAL, "operation failed: " + e.getCause(), e);
    }
  }

  /** Blocks until {@code signal} completes, but for at most {@code timeoutNanos}. */
  public static void awaitSignal(CompletableFuture<Void> signal, long timeoutNanos) {
    checkMayBlock(signal);
    CountDownLatch latch = new CountDownLatch(1);
    var unused = signal.thenRun(latch::countDown);
    try {
      var unusedResult = latch.await(timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw restoreInterrupt(e);
    }
  }

  /** Throws if a wait for {@code future} would block an I/O thread. */
  public static void checkMayBlock(CompletableFuture<?> future) {
    if (!future.isDone() && IS_IO_THREAD.get()) {
      if (future instanceof WaitListener listener) {
        listener.markWaitAbandoned();
      }
      throw new IllegalStateException(
          "a blocking call on a client I/O thread would deadlock; use its non-blocking form");
    }
  }

  /** The caller gets no handle, so a worker would keep its keys, and a consumer its connections. */
  private static void closeAbandonedResult(CompletableFuture<?> future) {
    var unused =
        future.thenAccept(
            result -> {
              if (result instanceof GroupConsumer worker) {
                var unusedClose = worker.closeAsync();
              } else if (result instanceof Consumer consumer) {
                consumer.close();
              }
            });
  }

  private static RangelogException restoreInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new RangelogException(
        ErrorCode.INTERRUPTED, "interrupted while waiting for a result", cause);
  }
}
