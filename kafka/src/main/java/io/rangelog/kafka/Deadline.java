package io.rangelog.kafka;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.errors.InterruptException;

/** The time of {@link System#nanoTime} at which a wait ends. */
record Deadline(long endNanos) {
  static Deadline createAfter(Duration timeout) {
    return new Deadline(System.nanoTime() + timeout.toNanos());
  }

  /** Returns the earlier of this deadline and the end of {@code timeout}. */
  Deadline limitTo(Duration timeout) {
    return getRemainingNanos() < timeout.toNanos() ? this : createAfter(timeout);
  }

  long getRemainingNanos() {
    return Math.max(0, endNanos - System.nanoTime());
  }

  boolean hasPassed() {
    return getRemainingNanos() == 0;
  }

  /** Returns whether {@code future} has completed, in any way, before the deadline. */
  boolean awaitCompletion(CompletableFuture<?> future) {
    try {
      future.get(getRemainingNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException e) {
      // The caller takes the result from the future.
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
    return future.isDone();
  }
}
