package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.TestWorker.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogException;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.workload.MemoryCheckpointStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The topic has one range, so the first two workers divide it at the middle of the hash space. */
class ConsumerGroupTest {
  private static final GroupOptions DEFAULTS = GroupOptions.createDefault();
  private static final Duration REBALANCE_TIME = Duration.ofSeconds(2);

  private final ScriptedRun run =
      new RunBuilder(1).setBrokerCount(3).setSnapshotThresholdBytes(512).start();
  private final TestProducer producer = run.startProducer("producer");
  private final GroupAdmin admin =
      run.createClient(config -> config).getSession().client().getGroupAdmin();
  private final String topic = run.getTopic().name();
  private final MemoryCheckpointStore store = new MemoryCheckpointStore();
  private final List<SentRecord> output = new ArrayList<>();

  @Test
  void keyMovesOnlyAfterItsRecordsAreCommittedWhileOtherKeysFlow() {
    TestWorker first = new TestWorker(run, DEFAULTS);
    producer.sendAndWait(Keys.UPPER);
    GroupBatch earlierBatch = first.waitForBatch();
    TestWorker second = new TestWorker(run, DEFAULTS);
    run.runFor(REBALANCE_TIME);
    // A revoked key flows until the next commit, and then waits for one that covers its records.
    SentRecord uncommitted = producer.sendAndWait(Keys.UPPER);
    assertThat(first.toRecords(first.waitForBatch())).containsExactly(uncommitted);
    assertThat(first.commit(earlierBatch)).isTrue();
    SentRecord moved = producer.sendAndWait(Keys.UPPER);
    SentRecord kept = producer.sendAndWait(Keys.LOWER);
    run.runFor(Duration.ofSeconds(10));

    GroupBatch laterBatch = first.waitForBatch();
    assertThat(first.toRecords(laterBatch)).containsExactly(kept);
    assertThat(second.getConsumer().pollNow()).isEmpty();
    assertThat(describeGroup().rebalancing()).isTrue();

    assertThat(first.commit(laterBatch)).isTrue();
    assertThat(second.toRecords(second.waitForBatch())).containsExactly(moved);
    assertThat(describeGroup().workers()).allMatch(worker -> worker.keyShare() == 0.5).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 330, 660})
  void keysOfADeadWorkerFlowWithinFiveSeconds(int phaseMillis) {
    TestWorker survivor = new TestWorker(run, DEFAULTS);
    TestWorker victim = new TestWorker(run, DEFAULTS);
    run.runFor(REBALANCE_TIME.plusMillis(phaseMillis));
    SentRecord uncommitted = producer.sendAndWait(Keys.UPPER);
    victim.waitForBatch();

    victim.getHost().getProcess().losePower();
    long startNanos = run.getNowNanos();

    assertThat(survivor.toRecords(survivor.waitForBatch())).containsExactly(uncommitted);
    assertThat(Duration.ofNanos(run.getNowNanos() - startNanos)).isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void pausedWorkerCanNeitherPollNorCommitItsOldKeys() {
    TestWorker paused = new TestWorker(run, DEFAULTS);
    SentRecord polled = producer.sendAndWait(Keys.LOWER);
    GroupBatch batch = paused.waitForBatch();
    SentRecord prefetched = producer.sendAndWait(Keys.LOWER);
    run.runFor(Duration.ofMillis(100));
    paused.getHost().getProcess().pause();
    TestWorker successor = new TestWorker(run, DEFAULTS);
    assertThat(successor.toRecords(successor.waitForBatch())).containsExactly(polled, prefetched);

    // The application's thread runs before the I/O thread has learned anything.
    assertThat(paused.getConsumer().pollNow()).isEmpty();
    CompletableFuture<Boolean> commit = paused.getConsumer().commitAsync(batch);
    paused.getHost().getProcess().resume();

    assertThat(run.await(commit)).isFalse();
    run.runFor(REBALANCE_TIME);
    assertThat(describeGroup().workers()).hasSize(2);
    assertThat(paused.commit(batch)).isFalse();
    successor.getConsumer().rewind();
    assertThat(successor.toRecords(successor.waitForBatch())).containsExactly(polled, prefetched);
  }

  @Test
  void commitThatArrivesAfterItsWorkerWasReplacedIsRefused() {
    TestWorker isolated = new TestWorker(run, DEFAULTS);
    SentRecord record = producer.sendAndWait(Keys.LOWER);
    GroupBatch batch = isolated.waitForBatch();
    Cursor cursorBefore = describeGroup().cursor();
    FrameRules.Rule heldFrames =
        run.getFrameRules()
            .hold(frame -> frame.getSourceHost().equals(isolated.getHost().getHost()));
    CompletableFuture<Boolean> commit = isolated.getConsumer().commitAsync(batch);
    TestWorker successor = new TestWorker(run, DEFAULTS);
    assertThat(successor.toRecords(successor.waitForBatch())).containsExactly(record);

    heldFrames.release();

    assertThat(run.await(commit)).isFalse();
    assertThat(describeGroup().cursor()).isEqualTo(cursorBefore);
  }

  @Test
  void workerThatStopsPollingLeavesUntilItPollsAgain() {
    TestWorker worker = new TestWorker(run, DEFAULTS.withProcessingTimeout(Duration.ofSeconds(5)));
    SentRecord record = producer.sendAndWait(Keys.LOWER);
    GroupBatch batch = worker.waitForBatch();
    run.runFor(Duration.ofSeconds(6));

    assertThat(describeGroup().workers()).isEmpty();
    assertThat(worker.commit(batch)).isFalse();
    assertThat(worker.toRecords(worker.waitForBatch())).containsExactly(record);
  }

  @Test
  void waitingWorkerWithoutRecordsIsWokenToCommitItsProgress() {
    TestWorker busy = new TestWorker(run, DEFAULTS);
    TestWorker idle = new TestWorker(run, DEFAULTS);
    run.runFor(REBALANCE_TIME);
    producer.sendAndWait(Keys.LOWER);
    busy.commit(busy.waitForBatch());
    Cursor cursorBefore = describeGroup().cursor();
    CompletableFuture<Void> readiness = new CompletableFuture<>();

    idle.getConsumer().notifyWhenReady(() -> readiness.complete(null));
    run.await(readiness);

    assertThat(idle.commit(idle.getConsumer().pollNow())).isTrue();
    assertThat(describeGroup().cursor()).isNotEqualTo(cursorBefore);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workersKeepTheirKeysThroughTheLossOfTheCoordinator(boolean losesPower) {
    TestWorker worker = new TestWorker(run, DEFAULTS);
    producer.sendAndWait(Keys.LOWER);
    GroupBatch batch = worker.waitForBatch();

    for (int brokerId = 0; brokerId < 3; brokerId++) {
      if (losesPower) {
        run.getBroker(brokerId).losePower();
      } else {
        run.getBroker(brokerId).crash();
      }
    }
    run.runFor(Duration.ofSeconds(10));
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getBroker(brokerId).start();
    }

    assertThat(worker.commit(batch)).isTrue();
    SentRecord next = producer.sendAndWait(Keys.LOWER);
    GroupBatch nextBatch = worker.waitForBatch();
    assertThat(worker.toRecords(nextBatch)).containsExactly(next);
    // A shard cannot tell a reboot of all its members from a restore, so it renews generations.
    assertThat(Long.compare(nextBatch.getGeneration(), batch.getGeneration()))
        .isEqualTo(losesPower ? 1 : 0);
  }

  @Test
  void storeFencesAWorkerThatIsCutOffFromTheCluster() {
    TestWorker isolated = new TestWorker(run, DEFAULTS.withCheckpointStore(store));
    producer.sendBacklog(1);
    GroupBatch staleBatch = isolated.waitForBatch();
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getNetwork().blockLink(isolated.getHost().getHost(), Hosts.formatBrokerHost(brokerId));
    }
    TestWorker lower = new TestWorker(run, DEFAULTS.withCheckpointStore(store));
    TestWorker upper = new TestWorker(run, DEFAULTS.withCheckpointStore(store));
    run.runFor(Duration.ofSeconds(5));

    // The claim of only some of the keys fences the whole slice.
    GroupBatch lowerBatch = lower.waitForBatch();
    assertThat(commitToStore(isolated, staleBatch)).isFalse();
    assertThat(commitToStore(lower, lowerBatch)).isTrue();
    assertThat(commitToStore(lower, lowerBatch)).isFalse();
    assertThat(commitToStore(upper, upper.waitForBatch())).isTrue();

    assertThat(output).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @Test
  void storeIsTheAuthorityUntilTheGroupIsReset() {
    TestWorker worker = new TestWorker(run, DEFAULTS.withCheckpointStore(store));
    SentRecord first = producer.sendAndWait(Keys.LOWER);
    SentRecord second = producer.sendAndWait(Keys.LOWER);
    GroupBatch batch = worker.waitForBatch();
    assertThat(commitToStore(worker, batch.truncateAfter(batch.iterator().next()))).isTrue();
    assertFailure(
        run.createClient(config -> config)
            .getSession()
            .client()
            .joinGroupAsync(topic, GROUP, DEFAULTS),
        ErrorCode.INVALID_ARGUMENT);
    run.await(worker.getConsumer().closeAsync());

    run.await(admin.deleteGroupAsync(topic, GROUP));
    worker = new TestWorker(run, DEFAULTS.withCheckpointStore(store));
    assertThat(worker.toRecords(worker.waitForBatch())).containsExactly(second);
    run.await(worker.getConsumer().closeAsync());

    run.await(admin.resetGroupAsync(topic, GROUP, StartPosition.earliest()));
    worker = new TestWorker(run, DEFAULTS.withCheckpointStore(store));
    assertThat(worker.toRecords(worker.waitForBatch())).containsExactly(first, second);
  }

  @Test
  void lagIsTheAgeOfTheOldestUncommittedRecord() {
    TestWorker worker = new TestWorker(run, DEFAULTS);
    producer.sendAndWait(Keys.LOWER);
    worker.commit(worker.waitForBatch());
    assertFailure(admin.deleteGroupAsync(topic, GROUP), ErrorCode.GROUP_NOT_EMPTY);
    run.await(worker.getConsumer().closeAsync());
    run.runFor(Duration.ofSeconds(30));
    assertThat(describeGroup().lag().duration()).isZero();
    assertThat(describeGroup().lag().timeUntilExpiry()).isEmpty();

    producer.sendAndWait(Keys.UPPER);
    run.runFor(Duration.ofSeconds(10));
    producer.sendAndWait(Keys.LOWER);

    GroupDescription.Lag lag = run.await(admin.listGroupsAsync(topic)).getFirst().lag();
    assertThat(lag.exact()).isTrue();
    assertThat(lag.duration()).isCloseTo(Duration.ofSeconds(10), Duration.ofMillis(200));
    assertThat(lag.timeUntilExpiry()).contains(Duration.ofDays(7).minus(lag.duration()));
  }

  @Test
  void groupBehindRetentionIsReportedAsExpiredUntilItIsReset() {
    run.await(new TestWorker(run, DEFAULTS).getConsumer().closeAsync());
    producer.sendAndWait(Keys.LOWER);
    run.await(
        run.getAdmin()
            .alterTopicAsync(topic, TopicSettings.newBuilder().setRetentionMillis(5000).build()));
    run.pollUntil("the expiry", () -> describeGroup().lag().expired());

    TestWorker worker = new TestWorker(run, DEFAULTS);
    assertThatThrownBy(worker::waitForBatch).hasMessageStartingWith("CURSOR_EXPIRED");
    run.await(worker.getConsumer().closeAsync());

    run.await(admin.resetGroupAsync(topic, GROUP, StartPosition.latest()));
    assertThat(describeGroup().lag().expired()).isFalse();
  }

  @Test
  void workerReachesItsEndOnlyWithTheKeysOfADeadWorker() {
    new TestWorker(run, DEFAULTS).getHost().getProcess().crash();
    producer.sendBacklog(1);
    TestWorker worker =
        new TestWorker(
            run, DEFAULTS.withConsumerOptions(ConsumerOptions.createDefault().withStopAtEnd(true)));

    run.pollUntil(
        "the end",
        () -> {
          output.addAll(worker.toRecords(worker.getConsumer().pollNow()));
          return worker.getConsumer().isAtEnd();
        });

    assertThat(output).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @Test
  void closingTheClientLeavesTheGroupAndFailsPolls() {
    TestWorker worker = new TestWorker(run, DEFAULTS);
    producer.sendAndWait(Keys.LOWER);
    CompletableFuture<Boolean> commit = worker.getConsumer().commitAsync(worker.waitForBatch());

    run.await(worker.getHost().getSession().client().closeAsync());

    assertThat(commit).isCompletedWithValue(true);
    assertThat(describeGroup().workers()).isEmpty();
    assertThatThrownBy(worker.getConsumer()::pollNow).hasMessageStartingWith("CLOSED");
  }

  private boolean commitToStore(TestWorker worker, GroupBatch batch) {
    return worker
        .getConsumer()
        .commit(
            batch,
            MemoryCheckpointStore.skipLeaseCheck(
                (_, _, expected, next) ->
                    store.commitCheckpoint(
                        expected, next, () -> output.addAll(worker.toRecords(batch)))));
  }

  private GroupDescription describeGroup() {
    return run.await(admin.describeGroupAsync(topic, GROUP));
  }

  private void assertFailure(CompletableFuture<?> future, ErrorCode expectedCode) {
    assertThatThrownBy(() -> run.await(future))
        .cause()
        .isInstanceOfSatisfying(
            RangelogException.class, error -> assertThat(error.getCode()).isEqualTo(expectedCode));
  }
}
