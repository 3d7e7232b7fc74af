package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import java.lang.ref.WeakReference;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An idle worker need not keep records in the heap to commit them. */
class WorkerMemoryTest {
  @Test
  void workerThatDiscardsItsPrefetchedRecordsCommitsAndContinuesExactly() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
    TestWorker worker = new TestWorker(run, GroupOptions.createDefault());
    GroupConsumer consumer = worker.getConsumer();
    var producer = run.startProducer("producer");
    producer.sendAndWait(Keys.UPPER);
    GroupBatch first = worker.waitForBatch().withoutRecords();
    var second = producer.sendAndWait(Keys.UPPER);
    run.waitUntil("a prefetched record", () -> consumer.getPrefetchedBytes() > 0);

    consumer.discardPrefetchedRecords();

    run.runFor(Duration.ofSeconds(1));
    assertThat(consumer.getPrefetchedBytes()).isZero();
    assertThat(worker.commit(first)).isTrue();
    assertThat(worker.toRecords(worker.waitForBatch())).containsExactly(second);
    consumer.rewind();
    assertThat(worker.toRecords(worker.waitForBatch())).containsExactly(second);
  }

  @Test
  void workerKeepsNoPolledRecordAlive() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
    TestWorker worker = new TestWorker(run, GroupOptions.createDefault());
    run.startProducer("producer").sendAndWait(Keys.UPPER);
    WeakReference<Object> record = new WeakReference<>(worker.waitForBatch().iterator().next());

    System.gc();

    assertThat(record.get()).isNull();
    assertThat(worker.getConsumer().isAtEnd()).isFalse();
  }
}
