package io.rangelog.broker.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.simulated.Scheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadLoopTest {
  @Test
  void readsWaitForSpaceAndAnOversizedOneRunsAlone() {
    Scheduler scheduler = new Scheduler(1);
    ReadLoop loop = new ReadLoop(scheduler.createProcess("broker").createLoop("archive"), 10);
    List<CompletableFuture<Boolean>> startedReads = new ArrayList<>();
    for (int sizeBytes : List.of(6, 4, 50, 1)) {
      var _ =
          loop.submitRead(
              sizeBytes,
              () -> {
                startedReads.add(new CompletableFuture<>());
                return startedReads.getLast();
              });
    }
    startedReads.get(0).complete(true);
    scheduler.runFor(0);
    assertThat(startedReads).hasSize(2);

    startedReads.get(1).completeExceptionally(new IOException("timeout"));
    scheduler.runFor(0);
    assertThat(startedReads).hasSize(3);

    startedReads.get(2).complete(true);
    scheduler.runFor(0);
    assertThat(startedReads).hasSize(4);
  }
}
