package io.rangelog.broker.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangelog.protocol.MalformedDataException;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs asynchronous steps on one loop. */
public final class AsyncSteps {
  private AsyncSteps() {}

  /**
   * Starts {@code step} for each of {@code items} in order, with a limit on the unfinished ones.
   */
  public static <T> CompletableFuture<Void> runForEach(
      Collection<T> items, int maxConcurrentCount, Function<T, CompletableFuture<?>> step) {
    Iterator<T> iterator = items.iterator();
    return CompletableFuture.allOf(
        Stream.generate(() -> runRemaining(iterator, step))
            .limit(maxConcurrentCount)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Like {@link #runForEach}, and returns the results in the order of {@code items}. */
  public static <T, R> CompletableFuture<List<R>> mapEach(
      Collection<T> items, int maxConcurrentCount, Function<T, CompletableFuture<R>> step) {
    List<CompletableFuture<R>> results = new ArrayList<>();
    return runForEach(
            items,
            maxConcurrentCount,
            item -> {
              CompletableFuture<R> result = step.apply(item);
              results.add(result);
              return result;
            })
        .thenApply(_ -> results.stream().map(CompletableFuture::resultNow).toList());
  }

  /**
   * Runs {@code call} on {@code loop}, and completes the result on {@code resultLoop}. Only
   * malformed input fails the result. Any other exception is fatal, as in every task of {@code
   * loop}.
   */
  static <T> CompletableFuture<T> callOnLoop(
      EventLoop loop, Supplier<T> call, EventLoop resultLoop) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          try {
            T value = call.get();
            resultLoop.execute(() -> result.complete(value));
          } catch (MalformedDataException e) {
            resultLoop.execute(() -> result.completeExceptionally(e));
          }
        });
    return result;
  }

  private static <T> CompletableFuture<Void> runRemaining(
      Iterator<T> items, Function<T, CompletableFuture<?>> step) {
    while (items.hasNext()) {
      CompletableFuture<?> future = step.apply(items.next());
      if (future.state() != Future.State.SUCCESS) {
        return future.thenCompose(_ -> runRemaining(items, step));
      }
    }
    return completedFuture(null);
  }
}
