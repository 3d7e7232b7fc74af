package io.rangelog.client.outbox;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.SendResult;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends records in order without blocking, and counts the stored prefix. It stops at the first
 * failure. Used on the loop.
 */
final class SendQueue {
  private static final long FULL_BUFFER_DELAY_NANOS = 2_000_000;

  /** Bounds the futures, and leaves a part of the send buffer to the client's other producers. */
  private static final int MAX_UNRESOLVED_COUNT = 1 << 15;

  /** One call of {@code trySend}, which may be repeated. */
  interface Send extends Supplier<CompletableFuture<SendResult>> {}

  private final EventLoop loop;
  private final Runnable onProgress;
  private final Consumer<RangelogException> onFailure;
  private final ArrayDeque<Iterator<Send>> sources = new ArrayDeque<>();
  private final ArrayDeque<CompletableFuture<SendResult>> unresolved = new ArrayDeque<>();

  /** The send that has found the buffer full. */
  private @Nullable Send refusedSend;

  private long storedCount;
  private boolean isAwaitingResult;
  private boolean isAwaitingBuffer;
  private boolean hasFailedSend;
  private boolean stopped;

  /** The callbacks run as tasks of their own. */
  SendQueue(EventLoop loop, Runnable onProgress, Consumer<RangelogException> onFailure) {
    this.loop = loop;
    this.onProgress = onProgress;
    this.onFailure = onFailure;
  }

  /** Runs a callback as a task of {@code loop}, because a future would swallow what it throws. */
  static <T> void handleResult(
      EventLoop loop,
      CompletableFuture<T> future,
      Consumer<T> onSuccess,
      Consumer<RangelogException> onFailure) {
    var unused =
        future.whenComplete(
            (result, error) ->
                loop.execute(
                    error == null
                        ? () -> onSuccess.accept(result)
                        : () -> onFailure.accept(toFailure(error))));
  }

  /** Returns null unless {@code future} has failed. */
  static @Nullable RangelogException findFailure(CompletableFuture<?> future) {
    return future.isCompletedExceptionally()
        ? toFailure(future.handle((result, error) -> error).join())
        : null;
  }

  long getStoredCount() {
    return storedCount;
  }

  void addSends(Iterator<Send> sends) {
    sources.add(sends);
    sendRecords();
  }

  void stop() {
    stopped = true;
  }

  private void sendRecords() {
    while (!stopped
        && !hasFailedSend
        && !isAwaitingBuffer
        && unresolved.size() < MAX_UNRESOLVED_COUNT) {
      Send send = refusedSend != null ? refusedSend : takeSend();
      if (send == null) {
        break;
      }
      CompletableFuture<SendResult> result = send.get();
      RangelogException failure = findFailure(result);
      if (failure != null && failure.getCode() == ErrorCode.BUFFER_FULL) {
        refusedSend = send;
        isAwaitingBuffer = true;
        loop.schedule(FULL_BUFFER_DELAY_NANOS, this::retrySend);
      } else {
        refusedSend = null;
        hasFailedSend = failure != null;
        unresolved.add(result);
      }
    }
    if (!isAwaitingResult && !unresolved.isEmpty()) {
      isAwaitingResult = true;
      handleResult(
          loop, unresolved.getFirst(), result -> countStoredRecords(), this::reportFailure);
    }
  }

  private @Nullable Send takeSend() {
    while (!sources.isEmpty() && !sources.getFirst().hasNext()) {
      sources.removeFirst();
    }
    return sources.isEmpty() ? null : sources.getFirst().next();
  }

  private void retrySend() {
    isAwaitingBuffer = false;
    sendRecords();
  }

  private void countStoredRecords() {
    isAwaitingResult = false;
    while (!unresolved.isEmpty()
        && unresolved.getFirst().isDone()
        && !unresolved.getFirst().isCompletedExceptionally()) {
      unresolved.removeFirst();
      storedCount++;
    }
    if (!stopped) {
      sendRecords();
      onProgress.run();
    }
  }

  private void reportFailure(RangelogException error) {
    if (!stopped) {
      stopped = true;
      onFailure.accept(error);
    }
  }

  private static RangelogException toFailure(Throwable error) {
    Throwable cause =
        error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    return cause instanceof RangelogException failure
        ? failure
        : new RangelogException(ErrorCode.INTERNAL, cause.toString(), cause);
  }
}
