package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.TestWorker.GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.GroupDescription.RecordId;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.SkippedRecords;
import io.rangelog.client.StartPosition;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.MemoryCheckpointStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An application fails on some records, and an operator skips them. */
class GroupSkipTest {
  private static final GroupOptions DEFAULTS = GroupOptions.createDefault();

  private final ScriptedRun run =
      new RunBuilder(1).setBrokerCount(3).setSnapshotThresholdBytes(512).start();
  private final TestProducer producer = run.startProducer("producer");
  private final GroupAdmin admin =
      run.createClient(config -> config).getSession().client().getGroupAdmin();
  private final String topic = run.getTopic().name();
  private final MemoryCheckpointStore store = new MemoryCheckpointStore();
  private final List<SentRecord> output = new ArrayList<>();
  private boolean usesStore;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failingRecordIsIsolatedAndSkippedAlone(boolean hasStore) {
    usesStore = hasStore;
    List<SentRecord> expected = sendRecords(300);
    SentRecord poison = expected.remove(211);
    TestWorker worker = startWorker();

    processBatches(worker, poison::equals);
    RecordId failing = getFailingRecords().getFirst();
    assertThat(getFailingRecords()).hasSize(1);
    assertThat(failing.key().toStringUtf8()).isEqualTo(poison.getKey());

    assertThat(skipRecord(failing).recordCount()).isEqualTo(1);
    processBatches(worker, poison::equals);

    assertThat(output).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(describeGroup().failingBatch()).isEmpty();
    assertThat(describeGroup().pendingSkipCount()).isZero();
    assertThat(describeGroup().lag().duration()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backlogExcludesOtherKeysAndLaterRecords(boolean hasStore) {
    usesStore = hasStore;
    List<SentRecord> expected = sendRecords(30);
    List<SentRecord> backlog =
        expected.stream().filter(record -> record.getKey().equals("key-1")).toList();
    TestWorker worker = startWorker();
    processBatches(worker, backlog::contains);

    SkippedRecords skipped =
        run.await(admin.skipBacklogAsync(topic, GROUP, "key-1".getBytes(UTF_8)));
    expected.removeAll(backlog);
    expected.addAll(sendRecords(30));
    processBatches(worker, backlog::contains);

    assertThat(skipped.recordCount()).isEqualTo(backlog.size());
    assertThat(output).containsExactlyInAnyOrderElementsOf(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipEndsARestartLoopAndSurvivesTheBrokers(boolean isKilled) {
    List<SentRecord> expected =
        new ArrayList<>(
            IntStream.range(0, 5).mapToObj(_ -> producer.sendAndWait(Keys.LOWER)).toList());
    for (int attemptCount = 0; attemptCount < 3; attemptCount++) {
      TestWorker worker = startWorker();
      var _ = worker.waitForBatch();
      if (isKilled) {
        worker.getHost().getProcess().crash();
      } else {
        run.await(worker.getConsumer().closeAsync());
      }
      run.runFor(Duration.ofSeconds(4));
    }
    assertThat(describeGroup().failingBatch().orElseThrow().attemptCount()).isEqualTo(3);

    // The earlier records of its key are uncommitted, so no cursor could express this skip.
    var _ = skipRecord(getFailingRecords().get(2));
    expected.remove(2);
    // These fill the log, so that the restart reads the skip from a snapshot.
    for (int count = 0; count < 20; count++) {
      run.await(startWorker().getConsumer().closeAsync());
    }
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getBroker(brokerId).crash();
      run.getBroker(brokerId).start();
    }
    processBatches(startWorker(), _ -> false);

    assertThat(output).isEqualTo(expected);
  }

  @Test
  void restartLoopOfAStoreWorkerReportsOnlyUncommittedRecords() {
    usesStore = true;
    List<SentRecord> sent =
        IntStream.range(0, 20).mapToObj(_ -> producer.sendAndWait(Keys.LOWER)).toList();
    for (int attemptCount = 0; attemptCount < 4; attemptCount++) {
      TestWorker worker = startWorker();
      GroupBatch batch = worker.waitForBatch();
      while (!worker.toRecords(batch).contains(sent.getLast())) {
        commitBatch(worker, batch);
        batch = worker.waitForBatch();
      }
      worker.getHost().getProcess().crash();
      run.runFor(Duration.ofSeconds(4));
    }

    assertThat(output).hasSize(16);
    assertThat(getFailingRecords()).hasSize(4);
    SkippedRecords skipped =
        run.await(admin.skipBacklogAsync(topic, GROUP, Keys.LOWER.getBytes(UTF_8)));
    assertThat(skipped.recordCount()).isEqualTo(4);
    assertThat(skipped.mayIncludeCommitted()).isTrue();
  }

  @Test
  void resetCancelsASkipAndOnlyUncommittedRecordsCanBeSkipped() {
    SentRecord sent = producer.sendAndWait(Keys.LOWER);
    byte[] key = sent.getKey().getBytes(UTF_8);
    TestWorker worker = startWorker();
    Instant time = worker.waitForBatch().iterator().next().getAppendTime();
    run.await(worker.getConsumer().closeAsync());

    for (Instant wrongTime :
        List.of(time.minusNanos(1), time.plusNanos(1), Instant.MIN, Instant.MAX)) {
      assertThatThrownBy(() -> run.await(admin.skipRecordAsync(topic, GROUP, key, wrongTime)))
          .hasMessageContainingAll("INVALID_ARGUMENT", "nothing was skipped");
    }
    var _ = run.await(admin.skipRecordAsync(topic, GROUP, key, time));
    run.await(admin.resetGroupAsync(topic, GROUP, StartPosition.earliest()));
    processBatches(startWorker(), _ -> false);

    assertThat(output).containsExactly(sent);
    assertThatThrownBy(() -> run.await(admin.skipBacklogAsync(topic, GROUP, key)))
        .hasMessageContainingAll("INVALID_ARGUMENT", "nothing was skipped");
  }

  @Test
  void skipOfABacklogOutlastsTheRequestTimeoutWhileItsReadAdvances() {
    run.await(startWorker().getConsumer().closeAsync());
    for (int streamCount = 0; streamCount < 60; streamCount++) {
      producer.sendAndWait("other");
      run.handOff("other", run.selectReplicas(streamCount % 3));
    }
    producer.sendAndWait("rare");
    ClientHost operator =
        run.createClient(config -> config.setRequestTimeout(Duration.ofSeconds(2)));
    run.getNetwork().setExtraLatency(operator.getHost(), Duration.ofMillis(60).toNanos());
    GroupAdmin distantAdmin = operator.getSession().client().getGroupAdmin();
    long startNanos = run.getNowNanos();

    SkippedRecords skipped =
        run.await(distantAdmin.skipBacklogAsync(topic, GROUP, "rare".getBytes(UTF_8)));

    assertThat(skipped.recordCount()).isEqualTo(1);
    assertThat(Duration.ofNanos(run.getNowNanos() - startNanos))
        .isGreaterThan(Duration.ofSeconds(3));
  }

  private List<SentRecord> sendRecords(int recordCount) {
    return new ArrayList<>(
        IntStream.range(0, recordCount)
            .mapToObj(index -> producer.sendAndWait("key-" + index % 3))
            .toList());
  }

  private TestWorker startWorker() {
    return new TestWorker(run, usesStore ? DEFAULTS.withCheckpointStore(store) : DEFAULTS);
  }

  /** Runs for 5 s, and abandons each batch with a failing record. */
  private void processBatches(TestWorker worker, Predicate<SentRecord> fails) {
    GroupConsumer consumer = worker.getConsumer();
    for (int pollCount = 0; pollCount < 100; pollCount++) {
      run.runFor(Duration.ofMillis(50));
      GroupBatch batch = consumer.pollNow();
      List<SentRecord> records = worker.toRecords(batch);
      if (records.stream().anyMatch(fails)) {
        consumer.rewind();
      } else {
        commitBatch(worker, batch);
      }
    }
  }

  private void commitBatch(TestWorker worker, GroupBatch batch) {
    List<SentRecord> records = worker.toRecords(batch);
    if (usesStore) {
      assertThat(worker.commit(batch, store, () -> output.addAll(records))).isTrue();
    } else {
      assertThat(worker.commit(batch)).isTrue();
      output.addAll(records);
    }
  }

  private SkippedRecords skipRecord(RecordId record) {
    return run.await(
        admin.skipRecordAsync(topic, GROUP, record.key().toByteArray(), record.appendTime()));
  }

  private List<RecordId> getFailingRecords() {
    return describeGroup().failingBatch().orElseThrow().records();
  }

  private GroupDescription describeGroup() {
    return run.await(admin.describeGroupAsync(topic, GROUP));
  }
}
