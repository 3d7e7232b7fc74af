package io.rangelog.simulator.workload;

import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.RangelogException;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One client process, as its applications see it. */
public record ClientSession(Scheduler scheduler, EventLoop loop, RangelogClient client) {
  long getNowNanos() {
    return scheduler.getNowNanos();
  }

  /**
   * Calls a client method until it succeeds, and passes the result to {@code onSuccess} on the
   * loop. A failure other than a timeout fails the run.
   */
  public <T> void callUntilSuccess(Supplier<CompletableFuture<T>> call, Consumer<T> onSuccess) {
    handleResult(
        call.get(),
        onSuccess,
        failure -> {
          requireCode(failure, ErrorCode.TIMEOUT);
          callUntilSuccess(call, onSuccess);
        });
  }

  /** Runs a handler as a loop task, because a future would swallow what the handler throws. */
  public <T> void handleResult(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    var _ =
        future.whenComplete(
            (result, failure) ->
                loop.execute(
                    failure == null
                        ? () -> onSuccess.accept(result)
                        : () -> onFailure.accept(unwrapFailure(failure))));
  }

  static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  public static boolean hasCode(Throwable failure, ErrorCode... codes) {
    return failure instanceof RangelogException exception
        && Arrays.asList(codes).contains(exception.getCode());
  }

  public static void requireCode(Throwable failure, ErrorCode... expectedCodes) {
    if (!hasCode(failure, expectedCodes)) {
      Violation violation = new Violation(Property.P5, "unexpected client error %s", failure);
      violation.initCause(failure);
      throw violation;
    }
  }
}
