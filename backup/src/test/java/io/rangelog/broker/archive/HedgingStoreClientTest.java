package io.rangelog.broker.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.archive.StoreClient;
import io.rangelog.runtime.ObjectStoreQueue;
import io.rangelog.simulated.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class HedgingStoreClientTest {
  @ParameterizedTest
  @CsvSource({"1000, 4", "1000000, 1"})
  void onlyASmallTransferIsRepeated(long transferBytes, int expectedCount) {
    Scheduler scheduler = new Scheduler(1);
    AtomicInteger attemptCount = new AtomicInteger();
    StoreClient silentClient =
        new StoreClient() {
          @Override
          public <T> CompletableFuture<T> submit(ObjectStoreQueue.Request<T> request) {
            attemptCount.incrementAndGet();
            return new CompletableFuture<>();
          }
        };

    CompletableFuture<Boolean> result =
        new HedgingStoreClient(
                silentClient, scheduler.createProcess("broker").createLoop("backup"), transferBytes)
            .submit(_ -> true);
    scheduler.runFor(Duration.ofSeconds(60).toNanos());

    assertThat(result).isNotDone();
    assertThat(attemptCount).hasValue(expectedCount);
  }

  /** Only the first response is lost, so the link is not congested. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/lost-response-stalls-backup.md",
      withExceptions = AssertionError.class)
  void largeTransferSurvivesALostResponse() {
    Scheduler scheduler = new Scheduler(1);
    AtomicInteger attemptCount = new AtomicInteger();
    StoreClient client =
        new StoreClient() {
          @Override
          public <T> CompletableFuture<T> submit(ObjectStoreQueue.Request<T> request) {
            return attemptCount.incrementAndGet() == 1
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(null);
          }
        };

    CompletableFuture<Boolean> result =
        new HedgingStoreClient(
                client, scheduler.createProcess("broker").createLoop("backup"), 1_000_000)
            .submit(_ -> true);
    scheduler.runFor(Duration.ofSeconds(10).toNanos());

    assertThat(result).isDone();
  }
}
