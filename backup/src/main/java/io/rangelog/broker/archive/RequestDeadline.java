package io.rangelog.broker.archive;

import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.ObjectStore;
import io.rangelog.runtime.ObjectStoreQueue;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;

/**
 * Fails a request once one of its calls has exceeded a timeout, as on a hung mount. That call may
 * still take effect, but the request makes no further one.
 */
final class RequestDeadline<T> {
  /** The timer tests for progress this often per timeout. */
  private static final int CHECKS_PER_TIMEOUT = 4;

  /**
   * The timeouts of single calls.
   *
   * @param listingNanos covers all pages of a listing
   */
  record Timeouts(long callNanos, long listingNanos) {}

  private final EventLoop loop;
  private final Timeouts timeouts;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final AtomicInteger finishedCallCount = new AtomicInteger();
  private volatile boolean listing;
  private EventLoop.Timer timer = () -> {};

  private RequestDeadline(EventLoop loop, Timeouts timeouts) {
    this.loop = loop;
    this.timeouts = timeouts;
  }

  /**
   * Must run on {@code loop}. The result fails with {@link InterruptedIOException} after a timeout.
   */
  static <T> CompletableFuture<T> submitRequest(
      ObjectStoreQueue queue,
      EventLoop loop,
      Timeouts timeouts,
      UnaryOperator<ObjectStore> storeSelector,
      ObjectStoreQueue.Request<T> request) {
    RequestDeadline<T> deadline = new RequestDeadline<>(loop, timeouts);
    deadline.scheduleCheck(0, 0);
    var _ =
        queue
            .submit(loop, store -> request.run(deadline.wrapStore(storeSelector.apply(store))))
            .whenComplete(deadline::finishRequest);
    return deadline.result;
  }

  private void finishRequest(T value, Throwable failure) {
    timer.cancel();
    if (failure == null) {
      result.complete(value);
    } else {
      result.completeExceptionally(failure);
    }
  }

  private void scheduleCheck(int knownCallCount, long stalledNanos) {
    long intervalNanos = timeouts.callNanos() / CHECKS_PER_TIMEOUT;
    timer =
        loop.schedule(
            intervalNanos, () -> checkProgress(knownCallCount, stalledNanos + intervalNanos));
  }

  private void checkProgress(int knownCallCount, long stalledNanos) {
    int callCount = finishedCallCount.get();
    if (callCount != knownCallCount) {
      scheduleCheck(callCount, 0);
    } else if (stalledNanos < (listing ? timeouts.listingNanos() : timeouts.callNanos())) {
      scheduleCheck(callCount, stalledNanos);
    } else {
      result.completeExceptionally(
          new InterruptedIOException(
              "the archive has not answered a request for %d s"
                  .formatted(TimeUnit.NANOSECONDS.toSeconds(stalledNanos))));
    }
  }

  private <R> R runCall(ObjectStore store, boolean isListing, ObjectStoreQueue.Request<R> call)
      throws IOException {
    if (result.isDone()) {
      throw new InterruptedIOException("the request has timed out");
    }
    listing = isListing;
    try {
      return call.run(store);
    } finally {
      finishedCallCount.incrementAndGet();
    }
  }

  private ObjectStore wrapStore(ObjectStore store) {
    return new ObjectStore() {
      @Override
      public void putObject(String key, byte[] content) throws IOException {
        runCall(
            store,
            /* isListing= */ false,
            objects -> {
              objects.putObject(key, content);
              return key;
            });
      }

      @Override
      public byte[] getObject(String key) throws IOException {
        return runCall(store, /* isListing= */ false, objects -> objects.getObject(key));
      }

      @Override
      public byte[] getRange(String key, long offsetBytes, int sizeBytes) throws IOException {
        return runCall(
            store,
            /* isListing= */ false,
            objects -> objects.getRange(key, offsetBytes, sizeBytes));
      }

      @Override
      public List<String> listKeys(String prefix) throws IOException {
        return runCall(store, /* isListing= */ true, objects -> objects.listKeys(prefix));
      }

      @Override
      public void deleteObject(String key) throws IOException {
        runCall(
            store,
            /* isListing= */ false,
            objects -> {
              objects.deleteObject(key);
              return key;
            });
      }
    };
  }
}
