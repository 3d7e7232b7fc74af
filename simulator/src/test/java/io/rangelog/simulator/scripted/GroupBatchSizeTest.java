package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupOptions;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.workload.MemoryCheckpointStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch of one stream fails, and more records of another stream arrive before its repeat. */
class GroupBatchSizeTest {
  private static final GroupOptions DEFAULTS = GroupOptions.createDefault();

  private final ScriptedRun run = new RunBuilder(1).setBrokerCount(6).useDefaultStorage().start();
  private final TestProducer producer = run.startProducer("producer");
  private final MemoryCheckpointStore store = new MemoryCheckpointStore();
  private boolean usesStore;

  @BeforeEach
  void createTwoStreams() {
    run.forceOperation(ForceOperations.Kind.SPLIT);
    // A rewind reads the first stream again, so its brokers must not be those that are held.
    List<Integer> firstIds = run.getReplicaIds(Keys.UPPER);
    run.handOff(
        Keys.LOWER, IntStream.range(0, 6).boxed().filter(id -> !firstIds.contains(id)).toList());
    run.handOff(Keys.UPPER, firstIds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchesShrinkToTheFailingRecord(boolean hasStore) {
    usesStore = hasStore;
    sendRecords(Keys.LOWER, 10);
    SentRecord failing = producer.getRecords().getLast();
    TestWorker worker =
        new TestWorker(run, hasStore ? DEFAULTS.withCheckpointStore(store) : DEFAULTS);
    List<Integer> failedBatchSizes = new ArrayList<>();

    while (failedBatchSizes.size() < 8) {
      GroupBatch batch = worker.waitForBatch();
      if (worker.toRecords(batch).contains(failing)) {
        failedBatchSizes.add(batch.getRecordCount());
        FrameRules.Rule heldDeliveries = holdLowerStream();
        worker.getConsumer().rewind();
        sendRecords(Keys.UPPER, 12);
        assertThat(processRecords(worker, 12)).as("the other stream's batch size").isGreaterThan(1);
        heldDeliveries.release();
      } else {
        commitBatch(worker, batch);
      }
    }

    assertThat(failedBatchSizes).startsWith(10).endsWith(1);
  }

  /** The gateway starts a new worker for each session of an HTTP caller. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchesStaySmallUntilTheRecordsOfAProcessingTimeoutAreCommitted(boolean isNewWorker) {
    GroupOptions options = DEFAULTS.withProcessingTimeout(Duration.ofSeconds(5));
    TestWorker first = new TestWorker(run, options);
    sendRecords(Keys.UPPER, 16);
    processRecords(first, 16);
    assertThat(first.getConsumer().pollNow()).isEmpty();
    sendRecords(Keys.LOWER, 40);
    assertThat(first.waitForBatch()).hasSize(40);
    run.runFor(Duration.ofSeconds(6));

    FrameRules.Rule heldDeliveries = holdLowerStream();
    sendRecords(Keys.UPPER, 100);
    TestWorker worker = isNewWorker ? new TestWorker(run, options) : first;
    assertThat(processRecords(worker, 100)).isLessThanOrEqualTo(16);
    heldDeliveries.release();
    assertThat(processRecords(worker, 40)).isLessThanOrEqualTo(16);

    assertThat(worker.getConsumer().pollNow()).isEmpty();
    sendRecords(Keys.LOWER, 100);
    assertThat(processRecords(worker, 100)).isGreaterThan(16);
  }

  private FrameRules.Rule holdLowerStream() {
    return run.getFrameRules()
        .hold(
            Frames.isDelivery()
                .and(
                    run.getReplicaIds(Keys.LOWER).stream()
                        .map(Frames::isFrom)
                        .reduce(Predicate::or)
                        .orElseThrow()));
  }

  private void sendRecords(String key, int recordCount) {
    for (int count = 0; count < recordCount; count++) {
      var _ = producer.send(key);
    }
    producer.waitForSends();
    run.runFor(Duration.ofMillis(200));
  }

  /** Returns the size of the largest batch. */
  private int processRecords(TestWorker worker, int recordCount) {
    IntSummaryStatistics batchSizes = new IntSummaryStatistics();
    while (batchSizes.getSum() < recordCount) {
      GroupBatch batch = worker.waitForBatch();
      batchSizes.accept(batch.getRecordCount());
      commitBatch(worker, batch);
    }
    return batchSizes.getMax();
  }

  private void commitBatch(TestWorker worker, GroupBatch batch) {
    assertThat(usesStore ? worker.commit(batch, store, () -> {}) : worker.commit(batch)).isTrue();
  }
}
