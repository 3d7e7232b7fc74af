package io.rangelog.broker.archive;

import io.rangelog.archive.StoreClient;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.ObjectStoreQueue;
import java.util.concurrent.CompletableFuture;

/**
 * Submits an unanswered request again, and takes the first outcome. One lost response would
 * otherwise stop a shard's backup for the whole timeout of its request.
 *
 * @param transferBytes the expected size of each request's content or result
 */
record HedgingStoreClient(StoreClient delegate, EventLoop loop, long transferBytes)
    implements StoreClient {
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final long BASE_DELAY_NANOS = 3_000_000_000L;

  /** A larger transfer may only be slow, and its repetitions would congest the link. */
  private static final long MAX_TRANSFER_BYTES = 64 << 10;

  /** {@code request} must be idempotent, and may still run after the result is complete. */
  @Override
  public <T> CompletableFuture<T> submit(ObjectStoreQueue.Request<T> request) {
    CompletableFuture<T> result = new CompletableFuture<>();
    startAttempt(request, result, 1);
    return result;
  }

  private <T> void startAttempt(
      ObjectStoreQueue.Request<T> request, CompletableFuture<T> result, int attemptNumber) {
    if (attemptNumber < MAX_ATTEMPT_COUNT && transferBytes <= MAX_TRANSFER_BYTES) {
      EventLoop.Timer timer =
          loop.schedule(
              BASE_DELAY_NANOS << (attemptNumber - 1),
              () -> startAttempt(request, result, attemptNumber + 1));
      var _ = result.whenComplete((_, _) -> timer.cancel());
    }
    var _ =
        delegate
            .submit(request)
            .whenComplete(
                (value, failure) -> {
                  if (failure == null) {
                    result.complete(value);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
  }
}
