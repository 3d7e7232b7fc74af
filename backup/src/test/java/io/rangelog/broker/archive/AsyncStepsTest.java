package io.rangelog.broker.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.MalformedDataException;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AsyncStepsTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = scheduler.createProcess("broker").createLoop("data");

  @Test
  void violatedInvariantOfACallReachesItsLoop() {
    var _ = callAndThrow(new IllegalStateException("planted"));

    assertThatThrownBy(() -> scheduler.runFor(1_000_000)).hasStackTraceContaining("planted");
  }

  @Test
  void malformedInputFailsOnlyTheResult() {
    CompletableFuture<?> result = callAndThrow(new MalformedDataException("planted"));

    scheduler.runFor(1_000_000);

    assertThat(result).isCompletedExceptionally();
  }

  private CompletableFuture<?> callAndThrow(RuntimeException exception) {
    return AsyncSteps.callOnLoop(
        loop,
        () -> {
          throw exception;
        },
        loop);
  }
}
