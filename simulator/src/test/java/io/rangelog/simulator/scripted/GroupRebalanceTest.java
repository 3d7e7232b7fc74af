package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.workload.MemoryCheckpointStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long keys wait while workers come and go. */
class GroupRebalanceTest {
  private static final GroupOptions DEFAULTS = GroupOptions.createDefault();
  private static final List<String> KEYS =
      IntStream.range(0, 100).mapToObj(i -> "key-" + i).toList();
  private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(1);

  private final ScriptedRun run = new RunBuilder(1).setBrokerCount(3).useDefaultStorage().start();
  private final TestProducer producer = run.startProducer("producer");
  private final Map<SentRecord, Long> receiveNanosByRecord = new HashMap<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysThatStayKeepTheirPrefetchedRecords(boolean usesStore) {
    GroupOptions options =
        usesStore ? DEFAULTS.withCheckpointStore(new MemoryCheckpointStore()) : DEFAULTS;
    TestWorker first = new TestWorker(run, options);
    assertThat(first.getConsumer().pollNow()).isEmpty();
    SentRecord kept = producer.send(Keys.LOWER);
    SentRecord moved = producer.send(Keys.UPPER);
    run.runFor(Duration.ofSeconds(1));
    run.getFrameRules()
        .hold(
            frame ->
                Frames.isDelivery().test(frame)
                    && frame.getDestinationHost().equals(first.getHost().getHost()));

    TestWorker second = new TestWorker(run, options);
    assertThat(second.toRecords(second.waitForBatch())).containsExactly(moved);
    // The moved key returns, but its prefetched record must not, since it is fetched again.
    run.await(second.getConsumer().closeAsync());
    run.runFor(Duration.ofSeconds(2));

    assertThat(first.toRecords(first.getConsumer().pollNow())).containsExactly(kept);
  }

  @Test
  void batchOfAStoreCanBeCommittedAfterItsWorkerHasDiscardedItsPrefetchedRecords() {
    MemoryCheckpointStore store = new MemoryCheckpointStore();
    TestWorker worker = new TestWorker(run, DEFAULTS.withCheckpointStore(store));
    producer.sendAndWait(Keys.LOWER);
    GroupBatch batch = worker.waitForBatch();
    SentRecord prefetched = producer.sendAndWait(Keys.LOWER);
    run.pollUntil("the prefetch", () -> worker.getConsumer().getPrefetchedBytes() > 0);

    worker.getConsumer().discardPrefetchedRecords();

    assertThat(worker.getConsumer().getPrefetchedBytes()).isZero();
    assertThat(
            worker
                .getConsumer()
                .commit(
                    batch,
                    (_, _, expected, next) -> store.commitCheckpoint(expected, next, () -> {})))
        .isTrue();
    assertThat(worker.toRecords(worker.waitForBatch())).containsExactly(prefetched);
  }

  @Test
  void rollingRestartDelaysOnlyTheKeysOfTheRestartedWorker() {
    List<PollingWorker> workers = startWorkers(4);

    for (PollingWorker stopped : workers) {
      long startNanos = run.getNowNanos();
      Set<String> movedKeys = Set.copyOf(stopped.polledKeys);
      stopped.commitAndClose();
      run.runFor(Duration.ofMillis(2100));
      var _ = new PollingWorker(stopped.options);
      run.runFor(Duration.ofSeconds(4));

      Predicate<SentRecord> isRecent = record -> record.getFirstSendNanos() >= startNanos;
      assertThat(findMaxDelay(isRecent.and(record -> !movedKeys.contains(record.getKey()))))
          .isLessThan(Duration.ofMillis(50));
      assertThat(findMaxDelay(isRecent)).isLessThan(Duration.ofMillis(500));
      sampleKeys(workers);
    }
  }

  @Test
  void workersThatCommitRarelyAndAtDifferentTimesGetEqualShares() {
    Duration commitInterval = Duration.ofSeconds(24);
    producer.startTraffic(KEYS, Duration.ofMillis(50));
    for (int index = 0; index < 12; index++) {
      var _ = new PollingWorker(DEFAULTS.withWorkerName("worker-" + index), commitInterval);
      run.runFor(Duration.ofSeconds(index < 2 ? 8 : index == 2 ? 50 : 0));
    }

    run.runFor(commitInterval.multipliedBy(4));

    GroupAdmin admin = run.createClient(config -> config).getSession().client().getGroupAdmin();
    assertThat(
            run.await(admin.describeGroupAsync(run.getTopic().name(), TestWorker.GROUP)).workers())
        .hasSize(12)
        .allSatisfy(worker -> assertThat(worker.keyShare() * 12).isBetween(0.875, 1.125));
  }

  @Test
  void newCoordinatorKeepsAReplacementOfAnotherNameOnItsSlice() {
    List<PollingWorker> workers = startWorkers(4);
    for (int index : List.of(2, 0)) {
      workers.get(index).commitAndClose();
      run.runFor(Duration.ofSeconds(2));
    }
    PollingWorker replacement = new PollingWorker(DEFAULTS.withWorkerName("replacement"));
    run.runFor(Duration.ofSeconds(8));
    List<PollingWorker> running = List.of(workers.get(1), workers.get(3), replacement);
    List<Set<String>> expectedKeys = sampleKeys(running);

    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getBroker(brokerId).crash();
      run.getBroker(brokerId).start();
      run.runFor(Duration.ofSeconds(10));
    }

    assertThat(sampleKeys(running)).isEqualTo(expectedKeys);
  }

  /** A schedule has the initial worker count, and then each leave (-) or join (+) by name. */
  @ParameterizedTest
  @ValueSource(
      strings = {"4 -0 -1 -2 +8 +0", "5 -1 -3 -4 +8 +1", "8 -1 -3 -5 +8 +1", "7 -0 -6 -1 +8"})
  void newCoordinatorMovesNoKeysOfAStableGroupWithVacancies(String schedule) {
    List<String> steps = List.of(schedule.split(" ", -1));
    List<PollingWorker> running = new ArrayList<>(startWorkers(Integer.parseInt(steps.getFirst())));
    List<PollingWorker> initialWorkers = List.copyOf(running);
    for (String step : steps.subList(1, steps.size())) {
      int index = Integer.parseInt(step.substring(1));
      if (step.startsWith("-")) {
        running.remove(initialWorkers.get(index));
        initialWorkers.get(index).commitAndClose();
      } else {
        running.add(new PollingWorker(DEFAULTS.withWorkerName("worker-" + index)));
      }
      run.runFor(Duration.ofSeconds(8));
    }
    List<Set<String>> expectedKeys = sampleKeys(running);

    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getBroker(brokerId).crash();
      run.getBroker(brokerId).start();
      run.runFor(Duration.ofSeconds(10));
    }

    assertThat(sampleKeys(running)).isEqualTo(expectedKeys);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workersGetTheSlicesOfTheirNamesBackInAnyOrder(boolean restartsBrokers) {
    List<PollingWorker> stopped = startWorkers(5).subList(0, 4);
    List<Set<String>> expectedKeys = sampleKeys(stopped);
    for (PollingWorker worker : stopped) {
      worker.commitAndClose();
      run.runFor(Duration.ofMillis(500));
    }

    for (int brokerId = 0; restartsBrokers && brokerId < 3; brokerId++) {
      run.getBroker(brokerId).crash();
      run.getBroker(brokerId).start();
      run.runFor(Duration.ofSeconds(10));
    }

    PollingWorker[] restarted = new PollingWorker[stopped.size()];
    for (int index : List.of(2, 0, 3, 1)) {
      restarted[index] = new PollingWorker(stopped.get(index).options);
      run.runFor(Duration.ofSeconds(4));
    }

    assertThat(sampleKeys(List.of(restarted))).isEqualTo(expectedKeys);
  }

  @Test
  void killedWorkerGetsItsSliceBackIfItRestartsWithinItsSessionTimeout() {
    List<PollingWorker> workers = new ArrayList<>(startWorkers(4));
    run.runFor(Duration.ofSeconds(5));
    List<Set<String>> expectedKeys = sampleKeys(workers);

    PollingWorker killed = workers.get(1);
    killed.commitAndCrash();
    run.runFor(Duration.ofMillis(500));
    workers.set(1, new PollingWorker(killed.options));
    run.runFor(Duration.ofSeconds(4));

    // These are all keys since the kill, so none has passed through another worker.
    assertThat(workers).map(worker -> worker.polledKeys).isEqualTo(expectedKeys);
    assertThat(findMaxDelay(_ -> true)).isLessThan(DEFAULTS.sessionTimeout().plusMillis(500));
  }

  @Test
  void workerWithTheNameOfALiveOneGetsKeysAfterThatOnesNextCommit() {
    PollingWorker first = startWorkers(1).getFirst();
    run.runFor(Duration.ofSeconds(5));

    PollingWorker second = new PollingWorker(first.options);
    run.runFor(COMMIT_INTERVAL.multipliedBy(2).plusMillis(500));

    assertThat(second.polledKeys).isNotEmpty();
  }

  /** A gateway keeps the session of a dead HTTP worker alive, as the client does here. */
  @ParameterizedTest
  @ValueSource(ints = {300, 450, 480, 500, 2000, 7000})
  void workerInARestartLoopDelaysKeysByOneTimeout(int restartIntervalMillis) {
    var _ = startWorkers(2);
    producer.startTraffic(KEYS, Duration.ofMillis(10));
    Duration timeout = Duration.ofSeconds(10);

    for (int elapsedMillis = 0; elapsedMillis < 45_000; elapsedMillis += restartIntervalMillis) {
      var _ = new TestWorker(run, DEFAULTS.withProcessingTimeout(timeout)).getConsumer().pollNow();
      run.runFor(Duration.ofMillis(restartIntervalMillis));
    }

    assertThat(findMaxDelay(_ -> true)).isLessThan(timeout.plusSeconds(1));
  }

  private List<PollingWorker> startWorkers(int workerCount) {
    List<PollingWorker> workers =
        IntStream.range(0, workerCount)
            .mapToObj(index -> new PollingWorker(DEFAULTS.withWorkerName("worker-" + index)))
            .toList();
    run.runFor(Duration.ofSeconds(2));
    producer.startTraffic(KEYS, Duration.ofMillis(4));
    run.runFor(COMMIT_INTERVAL);
    assertThat(sampleKeys(workers)).noneMatch(Set::isEmpty);
    return workers;
  }

  /** Returns the keys that each worker polls in the next second. */
  private List<Set<String>> sampleKeys(List<PollingWorker> workers) {
    workers.forEach(worker -> worker.polledKeys.clear());
    run.runFor(Duration.ofSeconds(1));
    return workers.stream().map(worker -> Set.copyOf(worker.polledKeys)).toList();
  }

  /** A record that nobody has polled counts with its present age. */
  private Duration findMaxDelay(Predicate<SentRecord> filter) {
    return Duration.ofNanos(
        producer.getRecords().stream()
            .filter(filter)
            .mapToLong(
                record ->
                    receiveNanosByRecord.getOrDefault(record, run.getNowNanos())
                        - record.getFirstSendNanos())
            .max()
            .orElseThrow());
  }

  /** Polls without delay, and commits its latest batch at a fixed interval. */
  private final class PollingWorker {
    final GroupOptions options;
    final Set<String> polledKeys = new TreeSet<>();
    private final TestWorker worker;
    private final GroupConsumer consumer;
    private final EventLoop loop;
    private final Duration commitInterval;
    private GroupBatch lastBatch;
    private boolean closed;

    PollingWorker(GroupOptions options) {
      this(options, COMMIT_INTERVAL);
    }

    PollingWorker(GroupOptions options, Duration commitInterval) {
      this.commitInterval = commitInterval;
      this.options = options;
      this.worker = new TestWorker(run, options);
      this.consumer = worker.getConsumer();
      this.loop = worker.getHost().getSession().loop();
      this.lastBatch = pollBatch();
      commitPeriodically();
    }

    void commitAndClose() {
      closed = true;
      var _ = consumer.commitAsync(lastBatch);
      run.await(consumer.closeAsync());
    }

    void commitAndCrash() {
      closed = true;
      consumer.notifyWhenReady(() -> {});
      assertThat(worker.commit(lastBatch)).isTrue();
      worker.getHost().getProcess().crash();
    }

    private GroupBatch pollBatch() {
      GroupBatch batch = consumer.pollNow();
      for (SentRecord record : worker.toRecords(batch)) {
        assertThat(receiveNanosByRecord.put(record, run.getNowNanos())).as("repeat").isNull();
        polledKeys.add(record.getKey());
      }
      consumer.notifyWhenReady(() -> lastBatch = pollBatch());
      return batch;
    }

    private void commitPeriodically() {
      if (!closed) {
        var _ = consumer.commitAsync(lastBatch);
        loop.schedule(commitInterval.toNanos(), this::commitPeriodically);
      }
    }
  }
}
