package io.rangelog.client.common;

import io.rangelog.client.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A future that an I/O thread completes. Waiting on an I/O thread for it, or for a stage derived
 * from it, throws {@link IllegalStateException} instead of deadlocking.
 */
public final class GuardedFuture<T> extends CompletableFuture<T> implements Futures.WaitListener {
  /** Shared with all derived stages, since a caller may wait for any of them. */
  private final AtomicBoolean waitAbandoned;

  public GuardedFuture() {
    this(new AtomicBoolean());
  }

  private GuardedFuture(AtomicBoolean waitAbandoned) {
    this.waitAbandoned = waitAbandoned;
  }

  /** Returns whether the latest blocking wait was refused, interrupted or timed out. */
  public boolean isWaitAbandoned() {
    return waitAbandoned.get();
  }

  @Override
  public void markWaitAbandoned() {
    waitAbandoned.set(true);
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new GuardedFuture<>(waitAbandoned);
  }

  @Override
  public T join() {
    Futures.checkMayBlock(this);
    waitAbandoned.set(false);
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    Futures.checkMayBlock(this);
    waitAbandoned.set(false);
    try {
      return super.get();
    } catch (InterruptedException e) {
      waitAbandoned.set(true);
      throw e;
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    Futures.checkMayBlock(this);
    waitAbandoned.set(false);
    try {
      return super.get(timeout, unit);
    } catch (InterruptedException | TimeoutException e) {
      waitAbandoned.set(true);
      throw e;
    }
  }
}
