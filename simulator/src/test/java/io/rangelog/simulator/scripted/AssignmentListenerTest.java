package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.AssignmentListener;
import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.KeySet;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.client.common.HashKeySet;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.SentRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The calls of a worker's listener, and reads of the keys that it receives. */
class AssignmentListenerTest {
  private final ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
  private final TestProducer producer = run.startProducer("producer");
  private final List<String> calls = new ArrayList<>();

  /** Logs each call with the count of {@link Keys#ALL} that it covers. */
  private class LoggingListener implements AssignmentListener {
    private final String name;
    final List<KeySet> assignedKeys = new ArrayList<>();

    LoggingListener(String name) {
      this.name = name;
    }

    @Override
    public void onAssigned(KeySet keys) {
      assignedKeys.add(keys);
      calls.add(name + " +" + listKeys(keys).size());
    }

    @Override
    public void onRevoked(KeySet keys) {
      calls.add(name + " -" + listKeys(keys).size());
    }
  }

  @Test
  void plannedMoveWaitsUntilThePreviousOwnerHasRevokedTheKeys() {
    TestWorker first = startWorker(new LoggingListener("first"));
    producer.sendBacklog(1);
    assertThat(first.commit(first.waitForBatch())).isTrue();
    TestWorker second = startWorker(new LoggingListener("second"));

    run.runFor(Duration.ofSeconds(10));
    assertThat(second.getConsumer().pollNow()).isEmpty();
    assertThat(calls).containsExactly("first +4");

    pollUntilCallCount(3, first, second);
    assertThat(calls).containsExactly("first +4", "first -2", "second +2");
  }

  @Test
  void replacedWorkerGetsARevocationBeforeItsKeysReturn() {
    TestWorker worker = startWorker(new LoggingListener("worker"));
    pollUntilCallCount(1, worker);

    worker.getHost().getProcess().pause();
    run.runFor(Duration.ofSeconds(5));
    worker.getHost().getProcess().resume();

    pollUntilCallCount(3, worker);
    assertThat(calls).containsExactly("worker +4", "worker -4", "worker +4");
  }

  @Test
  void rewindRevokesAndAssignsTheKeysBeforeItRepeatsARecord() {
    TestWorker worker = startWorker(new LoggingListener("worker"));
    SentRecord record = producer.sendAndWait(Keys.LOWER);
    assertThat(worker.toRecords(worker.waitForBatch())).containsExactly(record);

    worker.getConsumer().rewind();

    assertThat(worker.toRecords(worker.waitForBatch())).containsExactly(record);
    assertThat(calls).containsExactly("worker +4", "worker -4", "worker +4");
  }

  @Test
  void failedAssignmentIsRevokedAndRepeatedBeforeTheFirstRecord() {
    producer.sendAndWait(Keys.LOWER);
    TestWorker worker =
        startWorker(
            new LoggingListener("worker") {
              @Override
              public void onAssigned(KeySet keys) {
                super.onAssigned(keys);
                if (assignedKeys.size() == 1) {
                  throw new IllegalStateException("the rebuild failed");
                }
              }
            });

    assertThatThrownBy(worker::waitForBatch).hasMessage("the rebuild failed");

    assertThat(worker.waitForBatch()).hasSize(1);
    assertThat(calls).containsExactly("worker +4", "worker -4", "worker +4");
  }

  @Test
  void slowListenerDoesNotExceedTheProcessingTimeout() {
    producer.sendAndWait(Keys.LOWER);
    AssignmentListener listener =
        new LoggingListener("worker") {
          @Override
          public void onAssigned(KeySet keys) {
            super.onAssigned(keys);
            run.runFor(Duration.ofSeconds(10));
          }
        };
    TestWorker worker =
        new TestWorker(
            run,
            GroupOptions.createDefault()
                .withProcessingTimeout(Duration.ofSeconds(2))
                .withAssignmentListener(listener));

    assertThat(worker.commit(worker.waitForBatch())).isTrue();
    assertThat(calls).containsExactly("worker +4");
  }

  @Test
  void keySetSelectsTheSameKeysInAnotherTopic() {
    LoggingListener listener = new LoggingListener("second");
    TestWorker first = startWorker(new LoggingListener("first"));
    pollUntilCallCount(1, first);
    pollUntilCallCount(3, first, startWorker(listener));
    KeySet keys = listener.assignedKeys.getFirst();
    RangelogClient client = producer.getHost().getSession().client();
    run.await(client.getAdmin().createTopicAsync("other", 3, TopicSettings.getDefaultInstance()));
    Producer other = run.await(client.createProducerAsync("other"));
    for (String key : Keys.ALL) {
      SentRecord record =
          run.getModel()
              .getHistory()
              .createRecord(new HistoryTopic("other", Long.MAX_VALUE), "other", key, 8);
      run.await(other.trySend(record.encodeKey(), record.encodeValue()));
    }
    ConsumerOptions options = ConsumerOptions.createDefault().withKeys(keys).withStopAtEnd(true);

    Consumer consumer =
        run.await(client.createConsumerAsync("other", StartPosition.earliest(), options));
    List<String> readKeys = new ArrayList<>();
    run.pollUntil(
        "the end",
        () -> {
          consumer.pollNow().forEach(record -> readKeys.add(new String(record.getKey(), UTF_8)));
          return consumer.isAtEnd();
        });

    assertThat(readKeys).hasSize(2).containsExactlyInAnyOrderElementsOf(listKeys(keys));
    StartPosition halfCursor = StartPosition.after(consumer.getCursor());
    ConsumerOptions allKeys = options.withKeys(new HashKeySet(IntervalSet.ALL));
    assertThatThrownBy(() -> run.await(client.createConsumerAsync("other", halfCursor, allKeys)))
        .hasMessageContaining("outside the cursor's key slice");
  }

  private TestWorker startWorker(AssignmentListener listener) {
    return new TestWorker(run, GroupOptions.createDefault().withAssignmentListener(listener));
  }

  private void pollUntilCallCount(int callCount, TestWorker... workers) {
    run.pollUntil(
        callCount + " calls",
        () -> {
          Stream.of(workers).forEach(worker -> worker.getConsumer().pollNow());
          return calls.size() >= callCount;
        });
  }

  private static List<String> listKeys(KeySet keys) {
    return Keys.ALL.stream().filter(key -> keys.contains(key.getBytes(UTF_8))).toList();
  }
}
