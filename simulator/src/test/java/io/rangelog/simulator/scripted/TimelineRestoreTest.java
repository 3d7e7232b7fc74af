package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static io.rangelog.simulator.scripted.TestWorker.GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.MemoryCheckpointStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each restore moves the disks to new machines, so only cursors remember an abandoned history. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class TimelineRestoreTest {
  private static final String TOPIC = "topic";
  private static final int KEY_COUNT = 8;

  private final RestorableCluster cluster;
  private final ClientHost host;
  private final RangelogClient client;
  private final MemoryCheckpointStore store = new MemoryCheckpointStore();
  private final List<String> output = new ArrayList<>();
  private Runnable restoreBackup = () -> {};

  TimelineRestoreTest(boolean finalized) {
    cluster = new RestorableCluster(finalized);
    host = cluster.createClient();
    client = host.getSession().client();
  }

  @BeforeEach
  void takeBackup() {
    cluster.await(client.getAdmin().createTopicAsync(TOPIC, 6, TopicSettings.getDefaultInstance()));
    produceRecords("saved");
    restoreBackup = cluster.takeBackup();
    cluster.replaceMachinesAtEachRestore();
  }

  @ParameterizedTest
  @CsvSource({"0,0", "0,2", "2,0", "9,0"})
  void abandonedCursorYieldsTheNewRecordsAfterTheClocksHavePassedIt(
      int abandonedRestartCount, int laterRestartCount) {
    IntStream.range(0, abandonedRestartCount).forEach(_ -> cluster.takeBackup());
    produceRecords("abandoned");
    Cursor cursor = resolveCursor(StartPosition.latest());
    restoreWithEarlierClocks();
    produceRecords("present");
    cluster.setClockOffset(Duration.ZERO);
    restartCluster(laterRestartCount);
    produceRecords("later");

    assertThat(readToEnd(cursor))
        .containsExactlyInAnyOrderElementsOf(listValues(1 + laterRestartCount, "present", "later"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void restartsWithEarlierClocksRepeatNoRecord(int restartCount) {
    ResumingConsumer running =
        createConsumer(StartPosition.earliest(), ConsumerOptions.createDefault());
    produceRecords("read");
    assertThat(running.pollValues()).hasSize(2 * KEY_COUNT);
    Cursor cursor = running.getCursor();
    cluster.setClockOffset(Duration.ofDays(-1));

    restartCluster(restartCount);
    produceRecords("new");

    assertThat(running.pollValues())
        .containsExactlyInAnyOrderElementsOf(listValues(restartCount, "new"));
    assertThat(readToEnd(cursor))
        .containsExactlyInAnyOrderElementsOf(listValues(restartCount, "new"));
    assertThat(readToEnd(running.getCursor())).isEmpty();
    assertThat(readToEnd(resolveCursor(StartPosition.after(cursor)).merge(running.getCursor())))
        .isEmpty();
  }

  @Test
  void abandonedCursorIsMergedWithAPresentOneOnlyAfterItsResolution() {

    produceRecords("abandoned");
    Cursor abandoned = resolveCursor(StartPosition.latest());
    restoreWithEarlierClocks();
    produceRecords("read");
    Cursor present = resolveCursor(StartPosition.latest());
    produceRecords("unread");

    assertThatThrownBy(() -> abandoned.merge(present)).hasMessageContaining("INVALID_ARGUMENT");
    assertThat(readToEnd(resolveCursor(StartPosition.after(abandoned)).merge(present)))
        .containsExactlyInAnyOrderElementsOf(listValues("unread"));
  }

  @Test
  void abandonedEndCursorAdmitsNoNewRecord() {
    produceRecords("abandoned");
    Cursor end = resolveCursor(StartPosition.latest());
    restoreWithEarlierClocks();
    produceRecords("present");

    ResumingConsumer consumer =
        createConsumer(StartPosition.earliest(), ConsumerOptions.createDefault().withEnd(end));

    assertThat(consumer.pollValues()).containsExactlyInAnyOrderElementsOf(listValues(1, "saved"));
    assertThat(consumer.isAtEnd()).isTrue();
  }

  @Test
  void futureStartOutlivesARestart() {
    Instant time = Instant.ofEpochSecond(3600, host.getProcess().getWallClockNanos());
    ResumingConsumer running =
        createConsumer(StartPosition.at(time), ConsumerOptions.createDefault());
    Cursor cursor = running.getCursor();

    restartCluster(1);
    produceRecords("early");

    assertThat(running.pollValues()).isEmpty();
    assertThat(readToEnd(cursor)).isEmpty();
  }

  @Test
  void mergedCursorKeepsEachFutureStartAtAFork() {
    Cursor lower = createFutureCursor(Duration.ofHours(1)).split(2).getFirst();
    Cursor upper = createFutureCursor(Duration.ofHours(2)).split(2).getLast();

    restartCluster(1);
    produceRecords("early");

    assertThat(readToEnd(lower.merge(upper))).isEmpty();
  }

  @Test
  void futureStartOfAnEarlierReleaseFallsIntoTheLoss() {
    TopicCursor marked = CursorCodec.decode(createFutureCursor(Duration.ofHours(1)).toBytes());
    TopicCursor version1 =
        new TopicCursor(
            marked.topicId(), marked.topicNameHash(), marked.positions(), Timeline.INITIAL);

    restartCluster(1);
    produceRecords("early");

    assertThat(readToEnd(Cursor.parse(CursorCodec.encode(version1))))
        .startsWith(DATA_LOST)
        .containsExactlyInAnyOrderElementsOf(listValues(1, "early"));
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void groupProcessesEachNewRecordOnce(boolean usesStore, boolean keepsWorker) {
    GroupConsumer worker = joinGroup(usesStore);
    processRecords(worker, usesStore);
    restoreBackup = cluster.takeBackup();
    produceRecords("abandoned");
    processRecords(worker, usesStore);
    if (!keepsWorker) {
      cluster.await(worker.closeAsync());
    }

    restoreWithEarlierClocks();
    produceRecords("present");
    if (!keepsWorker) {
      worker = joinGroup(usesStore);
    }
    processRecords(worker, usesStore);
    cluster.await(worker.closeAsync());
    restartCluster(1);
    produceRecords("later");
    processRecords(joinGroup(usesStore), usesStore);

    assertThat(output)
        .containsExactlyInAnyOrderElementsOf(listValues("saved", "abandoned", "present", "later"));
  }

  @Test
  void commitOfAnAbandonedBatchSkipsNoNewRecord() {
    GroupConsumer worker = joinGroup(/* usesStore= */ false);
    processRecords(worker, /* usesStore= */ false);
    restoreBackup = cluster.takeBackup();
    produceRecords("abandoned");
    cluster.runFor(Duration.ofSeconds(2));
    GroupBatch batch = worker.pollNow();
    assertThat(batch).isNotEmpty();

    restoreWithEarlierClocks();
    assertThat(cluster.await(worker.commitAsync(batch))).isTrue();
    cluster.await(worker.closeAsync());
    produceRecords("present");

    assertThat(cluster.await(client.getGroupAdmin().describeGroupAsync(TOPIC, GROUP)).cursor())
        .extracting(this::readToEnd)
        .satisfies(
            values ->
                assertThat(values).containsExactlyInAnyOrderElementsOf(listValues(1, "present")));
  }

  @Test
  void newWorkerAfterARestoreWithEarlierClocksHasAHigherGeneration() {
    GroupConsumer abandoned = joinGroup(/* usesStore= */ false);
    long generation = abandoned.pollNow().getGeneration();
    cluster.await(abandoned.closeAsync());

    restoreWithEarlierClocks();

    assertThat(joinGroup(/* usesStore= */ false).pollNow().getGeneration())
        .isGreaterThan(generation);
  }

  private void restoreWithEarlierClocks() {
    cluster.setClockOffset(Duration.ofDays(-1));
    restoreBackup.run();
  }

  /** Moves the cluster to new machines, which counts as a restore that drops nothing. */
  private void restartCluster(int restartCount) {
    for (int count = 0; count < restartCount; count++) {
      cluster.takeBackup().run();
    }
  }

  private static List<String> listValues(String... prefixes) {
    return List.of(prefixes).stream()
        .flatMap(prefix -> IntStream.range(0, KEY_COUNT).mapToObj(key -> prefix + key))
        .toList();
  }

  private static List<String> listValues(int lossCount, String... prefixes) {
    return Stream.concat(
            Collections.nCopies(lossCount, DATA_LOST).stream(), listValues(prefixes).stream())
        .toList();
  }

  private void produceRecords(String prefix) {
    Producer producer =
        cluster.await(cluster.createClient().getSession().client().createProducerAsync(TOPIC));
    for (int key = 0; key < KEY_COUNT; key++) {
      cluster.await(producer.trySend(new byte[] {(byte) key}, (prefix + key).getBytes(UTF_8)));
    }
  }

  private Cursor createFutureCursor(Duration delay) {
    Instant time = Instant.ofEpochSecond(0, host.getProcess().getWallClockNanos()).plus(delay);
    return createConsumer(StartPosition.at(time), ConsumerOptions.createDefault()).getCursor();
  }

  private Cursor resolveCursor(StartPosition start) {
    return cluster.await(client.resolveCursorAsync(TOPIC, start));
  }

  private ResumingConsumer createConsumer(StartPosition start, ConsumerOptions options) {
    return new ResumingConsumer(host, TOPIC, start, options);
  }

  private List<String> readToEnd(Cursor cursor) {
    return ResumingConsumer.readToEnd(
        host, TOPIC, StartPosition.after(Cursor.parse(cursor.encode())));
  }

  private GroupConsumer joinGroup(boolean usesStore) {
    GroupOptions options = GroupOptions.createDefault();
    return cluster.await(
        client.joinGroupAsync(
            TOPIC, GROUP, usesStore ? options.withCheckpointStore(store) : options));
  }

  private void processRecords(GroupConsumer worker, boolean usesStore) {
    for (int count = 0; count < 80; count++) {
      GroupBatch batch = cluster.pollPastRestores(worker);
      Runnable writer = () -> batch.forEach(record -> output.add(decodeValue(record)));
      if (usesStore) {
        worker.commit(
            batch, (_, _, expected, next) -> store.commitCheckpoint(expected, next, writer));
      } else {
        writer.run();
        cluster.await(worker.commitAsync(batch));
      }
      cluster.runFor(Duration.ofMillis(100));
    }
  }

  private static String decodeValue(ConsumerRecord record) {
    return new String(record.getValue(), UTF_8);
  }
}
