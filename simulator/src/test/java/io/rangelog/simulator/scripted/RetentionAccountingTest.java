package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.GroupDescription;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.observation.StreamModel;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What counts toward a topic's retention size and time. */
class RetentionAccountingTest {
  private static final long LIMIT_BYTES = 10_000;

  @SeededTest
  void barriersDoNotCountTowardTheSizeLimit(long seed) {
    ScriptedRun run = startWithSizeLimit(seed);
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(2);
    run.handOff(Keys.LOWER, run.selectReplicas(1));
    producer.sendBacklog(2);
    run.runFor(Duration.ofSeconds(3));
    long sizeBytes = getSizeBytes(run);

    commitBarriers(run, 400);
    run.runFor(Duration.ofSeconds(35));
    assertThat(getSizeBytes(run)).isPositive().isEqualTo(sizeBytes);

    // The closed copies now report the sizes that their storage has recovered.
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getBroker(brokerId).crash();
    }
    for (int brokerId = 0; brokerId < 3; brokerId++) {
      run.getBroker(brokerId).start();
    }
    run.runFor(Duration.ofSeconds(10));
    assertThat(getSizeBytes(run)).isEqualTo(sizeBytes);
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @SeededTest
  void streamWithOnlyBarriersIsRolledAndDeleted(long seed) {
    ScriptedRun run = startWithSizeLimit(seed);
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(2);
    StreamModel stream = run.handOff(Keys.LOWER, run.selectReplicas(1));

    commitBarriers(run, 1_500);

    run.waitUntil("the deletion of the barriers", stream::isRemoved);
    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @Test
  void barriersAfterTheLastRecordAreBoundedByTheSizeLimit() {
    ScriptedRun run = startWithSizeLimit(1);
    TestProducer producer = run.startProducer("producer");
    producer.sendBacklog(2);
    StreamModel stream = run.getOwner(Keys.LOWER);

    commitBarriers(run, 1_500);
    run.waitUntil("the roll of the stream", stream::isClosed);

    assertThat(run.finish()).containsExactlyInAnyOrderElementsOf(producer.getRecords());
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/barriers-count-as-records.md",
      withExceptions = AssertionError.class)
  void barriersBetweenRecordsAreBoundedByTheSizeLimit() {
    ScriptedRun run = startWithSizeLimit(1);
    TestProducer producer = run.startProducer("producer");
    for (int index = 0; index < 3; index++) {
      producer.sendAndWait(Keys.LOWER);
      commitBarriers(run, 1_200);
      run.runFor(Duration.ofSeconds(35));
    }

    int blockCount =
        run.getModel().getStreams().stream()
            .filter(stream -> !stream.isRemoved())
            .mapToInt(stream -> stream.getBlocksAfter(0).size())
            .sum();
    assertThat(blockCount).isLessThan(2_400);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/lowered-retention-deletes-late.md",
      withExceptions = AssertionError.class)
  void loweredRetentionDeletesAnOldRecordThatSharesItsStreamWithANewOne() {
    ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
    TestProducer producer = run.startProducer("producer");
    SentRecord oldRecord = producer.sendAndWait(Keys.LOWER);
    run.runFor(Duration.ofSeconds(80));
    producer.sendAndWait(Keys.LOWER);

    alterTopic(run, TopicSettings.newBuilder().setRetentionMillis(60_000));
    run.runFor(Duration.ofSeconds(40));

    assertThat(run.finish()).doesNotContain(oldRecord);
  }

  @SeededTest
  void loweredRetentionCountsFromTheLastRecordAndNotFromTheClosing(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    run.startProducer("producer").sendBacklog(1);
    StreamModel stream = run.getOwner(Keys.LOWER);
    run.runFor(Duration.ofSeconds(30));

    alterTopic(run, TopicSettings.newBuilder().setRetentionMillis(40_000));

    run.runFor(Duration.ofSeconds(9));
    assertThat(stream.isClosed()).isTrue();
    assertThat(stream.isRemoved()).isFalse();
    run.runFor(Duration.ofSeconds(4));
    assertThat(stream.isRemoved()).isTrue();
  }

  @SeededTest
  void sizeLimitLeavesNoTimeForWhichAnUncommittedRecordIsCertainToStay(long seed) {
    ScriptedRun run = startWithSizeLimit(seed);
    run.await(new TestWorker(run, GroupOptions.createDefault()).getConsumer().closeAsync());
    run.startProducer("producer").sendAndWait(Keys.LOWER);
    RangelogClient client = run.createClient(config -> config).getSession().client();

    GroupDescription group =
        run.await(
            client.getGroupAdmin().describeGroupAsync(run.getTopic().name(), TestWorker.GROUP));

    assertThat(group.lag().timeUntilExpiry()).contains(Duration.ZERO);
  }

  private static ScriptedRun startWithSizeLimit(long seed) {
    ScriptedRun run = new RunBuilder(seed).setBrokerCount(3).start();
    alterTopic(run, TopicSettings.newBuilder().setRetentionBytes(LIMIT_BYTES));
    return run;
  }

  private static void alterTopic(ScriptedRun run, TopicSettings.Builder settings) {
    run.await(run.getAdmin().alterTopicAsync(run.getTopic().name(), settings.build()));
  }

  private static void commitBarriers(ScriptedRun run, int barrierCount) {
    RangelogClient client = run.createClient(config -> config).getSession().client();
    for (int index = 0; index < barrierCount; index++) {
      run.await(client.resolveCursorAsync(run.getTopic().name(), StartPosition.latest()));
    }
  }

  private static long getSizeBytes(ScriptedRun run) {
    return run.await(run.getAdmin().describeTopicAsync(run.getTopic().name(), false))
        .getSizeBytes();
  }
}
