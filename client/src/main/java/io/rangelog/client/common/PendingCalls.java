package io.rangelog.client.common;

import io.rangelog.client.RangelogException;
import io.rangelog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves API calls to an event loop. It tracks their futures, so that none stays incomplete when the
 * client closes. Thread-safe.
 */
public final class PendingCalls {
  private final EventLoop loop;
  private final Map<Long, CompletableFuture<?>> futures = new LinkedHashMap<>();
  private long nextCallId;
  private @Nullable RangelogException closeReason;

  public PendingCalls(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code operation} on the loop, and returns the future that it has to complete. */
  public <T> CompletableFuture<T> submitCall(Consumer<CompletableFuture<T>> operation) {
    CompletableFuture<T> future = new GuardedFuture<>();
    return submitCall(future, () -> operation.accept(future));
  }

  /** Runs {@code operation}, which has to complete {@code future}, on the loop. */
  public <T> CompletableFuture<T> submitCall(CompletableFuture<T> future, Runnable operation) {
    long callId;
    synchronized (this) {
      if (closeReason != null) {
        return CompletableFuture.failedFuture(closeReason);
      }
      callId = nextCallId++;
      futures.put(callId, future);
    }
    var unused = future.whenComplete((result, error) -> removeCall(callId));
    loop.execute(
        () -> {
          if (!future.isDone()) {
            operation.run();
          }
        });
    return future;
  }

  /** Refuses later calls. Pending calls continue. */
  public synchronized void refuseCalls(RangelogException reason) {
    closeReason = reason;
  }

  /** Fails pending and later calls. */
  public void failCalls(RangelogException reason) {
    List<CompletableFuture<?>> pending;
    synchronized (this) {
      closeReason = reason;
      pending = List.copyOf(futures.values());
    }
    pending.forEach(future -> future.completeExceptionally(reason));
  }

  private synchronized void removeCall(long callId) {
    futures.remove(callId);
  }
}
