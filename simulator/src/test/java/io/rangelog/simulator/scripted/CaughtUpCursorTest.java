package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** C3 for a reader that stops at the topic's last record, before its other keys have advanced. */
class CaughtUpCursorTest {
  private final ScriptedRun run =
      new RunBuilder(1).setBrokerCount(3).setRetention(Duration.ofSeconds(60)).start();
  private final RangelogClient client = run.createClient(config -> config).getSession().client();
  private final TestProducer producer = run.startProducer("producer");
  private StreamModel stream;

  /** Gives one stream two runs with different starts, which a reader subscribes to separately. */
  @BeforeEach
  void createRuns() {
    run.forceOperation(ForceOperations.Kind.SPLIT);
    run.handOff(Keys.UPPER, run.getReplicaIds(Keys.LOWER).reversed());
    run.forceOperation(ForceOperations.Kind.MERGE);
    stream = run.getOwner(Keys.LOWER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cursorAfterTheLastRecordOutlivesThatRecord(boolean isUpperKey) {
    producer.sendAndWait(isUpperKey ? Keys.UPPER : Keys.LOWER);
    Cursor cursor = readRecords(1);

    run.waitUntil("the deletion of the record", stream::isRemoved);

    assertThat(resumeAndPoll(cursor)).isNull();
  }

  @Test
  void cursorAfterTheLastRecordOfARecoveredStreamOutlivesThatRecord() {
    producer.sendAndWait(Keys.LOWER);
    Cursor cursor = readRecords(1);
    restartReplicas(1);

    run.waitUntil("the deletion of the record", stream::isRemoved);

    assertThat(resumeAndPoll(cursor)).isNull();
  }

  @Test
  void cursorAfterTheLastRecordOutlivesThatRecordAfterARestartOfAllReplicas() {
    producer.sendAndWait(Keys.LOWER);
    Cursor cursor = readRecords(1);
    restartReplicas(3);

    run.waitUntil("the deletion of the record", stream::isRemoved);

    assertThat(resumeAndPoll(cursor)).isNull();
  }

  @Test
  void cursorAfterTheLastRecordOutlivesThatRecordAfterASecondRestartOfAllReplicas() {
    producer.sendAndWait(Keys.LOWER);
    Cursor cursor = readRecords(1);
    restartReplicas(3);
    run.waitUntil("the closure", stream::isClosed);
    // The copies store the closure, but the coordinator does not commit their reports yet.
    run.runFor(Duration.ofMillis(30));
    restartReplicas(3);

    run.waitUntil("the deletion of the record", stream::isRemoved);

    assertThat(resumeAndPoll(cursor)).isNull();
  }

  @Test
  void cursorAfterTheLastRecordOutlivesARestartAfterHalfAMinuteWithoutCommits() {
    assertThat(resumeAfterShardOutage(Duration.ofSeconds(30))).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/caught-up-cursor-expires-after-shard-outage.md",
      withExceptions = AssertionError.class)
  void cursorAfterTheLastRecordOutlivesARestartAfterAMinuteWithoutCommits() {
    assertThat(resumeAfterShardOutage(Duration.ofSeconds(70))).isNull();
  }

  /** Returns the error of the first poll after the record's deletion, or null. */
  private Throwable resumeAfterShardOutage(Duration outage) {
    producer.sendAndWait(Keys.LOWER);
    Cursor cursor = readRecords(1);
    restartReplicas(3);
    run.waitUntil("the closure", stream::isClosed);
    run.runFor(Duration.ofMillis(30));
    List<String> hosts = IntStream.range(0, 3).mapToObj(Hosts::formatBrokerHost).toList();
    run.getNetwork().partition(hosts.subList(0, 1), hosts.subList(1, 3));
    run.getNetwork().partition(hosts.subList(1, 2), hosts.subList(2, 3));
    run.runFor(outage);
    // The others elect a leader first, which discards the coordinator's uncommitted entries.
    int coordinatorId = run.getCoordinatorId();
    restartReplicas(3);
    run.getBroker(coordinatorId).crash();
    run.getNetwork().heal();
    run.waitUntil("a new coordinator", () -> run.getCoordinatorId() != coordinatorId);
    run.getBroker(coordinatorId).start();

    run.waitUntil("the deletion of the record", stream::isRemoved);
    return resumeAndPoll(cursor);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void cursorBeforeTheLastRecordOfEitherRunExpiresWithIt(int restartCount) {
    producer.sendAndWait(Keys.LOWER);
    producer.sendAndWait(Keys.UPPER);
    Cursor cursor = readRecords(1);
    restartReplicas(restartCount);

    run.waitUntil("the deletion of the records", stream::isRemoved);

    assertThat(resumeAndPoll(cursor)).hasMessageContaining("CURSOR_EXPIRED");
  }

  @Test
  void scanAfterARestartFindsARecordLongBeforeTheLastOne() {
    Consumer consumer = openConsumer(StartPosition.earliest());
    run.runFor(Duration.ofSeconds(1));
    assertThat(consumer.pollNow()).isEmpty();
    List<Cursor> halves = consumer.getCursor().split(2);
    consumer.close();
    producer.sendAndWait(Keys.UPPER);
    run.runFor(Duration.ofSeconds(3));
    producer.sendAndWait(Keys.LOWER);
    restartReplicas(3);

    run.waitUntil("the deletion of the records", stream::isRemoved);

    assertThat(resumeAndPoll(halves.getLast())).hasMessageContaining("CURSOR_EXPIRED");
  }

  /** The leader comes first. */
  private void restartReplicas(int replicaCount) {
    List<Integer> brokerIds = run.getReplicaIds(Keys.LOWER).subList(0, replicaCount);
    brokerIds.forEach(brokerId -> run.getBroker(brokerId).crash());
    brokerIds.forEach(brokerId -> run.getBroker(brokerId).start());
  }

  private Cursor readRecords(int recordCount) {
    Consumer consumer = openConsumer(StartPosition.earliest());
    AtomicInteger readCount = new AtomicInteger();
    run.waitUntil(
        recordCount + " records",
        () ->
            readCount.get() == recordCount
                || readCount.addAndGet(consumer.pollNow(1).getRecordCount()) == recordCount);
    Cursor cursor = consumer.getCursor();
    consumer.close();
    return cursor;
  }

  /** Returns the error of the poll, or null. */
  private Throwable resumeAndPoll(Cursor cursor) {
    Consumer consumer = openConsumer(StartPosition.after(cursor));
    run.runFor(Duration.ofSeconds(2));
    return catchThrowable(consumer::pollNow);
  }

  private Consumer openConsumer(StartPosition start) {
    return run.await(
        client.createConsumerAsync(run.getTopic().name(), start, ConsumerOptions.createDefault()));
  }
}
