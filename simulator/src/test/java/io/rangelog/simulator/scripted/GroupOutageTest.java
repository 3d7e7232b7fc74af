package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker that waits for its group's shard has not exceeded its processing timeout. */
class GroupOutageTest {
  private static final GroupOptions OPTIONS =
      GroupOptions.createDefault().withProcessingTimeout(Duration.ofSeconds(5));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workerThatWaitsForACommitKeepsItsKeys(boolean isMovingKeys) {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
    TestProducer producer = run.startProducer("producer");
    TestWorker worker = new TestWorker(run, OPTIONS);
    producer.sendAndWait(Keys.LOWER);
    producer.sendAndWait(Keys.UPPER);
    run.runFor(Duration.ofMillis(100));
    GroupBatch batch = worker.waitForBatch();
    if (isMovingKeys) {
      var _ = new TestWorker(run, OPTIONS);
      run.runFor(Duration.ofSeconds(2));
    }

    List.of(0, 1, 2).forEach(brokerId -> run.getBroker(brokerId).crash());
    CompletableFuture<Boolean> commit = worker.getConsumer().commitAsync(batch);
    run.runFor(Duration.ofSeconds(10));
    List.of(0, 1, 2).forEach(brokerId -> run.getBroker(brokerId).start());
    assertThat(run.await(commit)).isTrue();
    run.runFor(Duration.ofSeconds(1));

    // The batch of a worker that has left its group cannot be committed.
    assertThat(worker.commit(batch)).isTrue();
  }
}
