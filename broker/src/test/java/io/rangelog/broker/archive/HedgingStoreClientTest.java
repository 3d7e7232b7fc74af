package io.rangelog.broker.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.archive.StoreClient;
import io.rangelog.runtime.ObjectStoreQueue;
import io.rangelog.simulated.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
}
