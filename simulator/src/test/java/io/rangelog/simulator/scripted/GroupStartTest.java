package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.TestWorker.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Cursor;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.history.SentRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Groups that start in the future, behind retention or behind a backlog. */
class GroupStartTest {
  private static final GroupOptions DEFAULTS = GroupOptions.createDefault();
  private static final StartPosition FUTURE_TIME =
      StartPosition.at(Instant.parse("2100-01-01T00:00:00Z"));

  private final ScriptedRun run = new RunBuilder(1).setBrokerCount(3).start();
  private final TestProducer producer = run.startProducer("producer");
  private final RangelogClient client = run.createClient(config -> config).getSession().client();
  private final String topic = run.getTopic().name();

  @Test
  void resetToAFutureTimeOrCursorIsRefusedAndSkipsNothing() {
    run.await(new TestWorker(run, DEFAULTS).getConsumer().closeAsync());
    Cursor futureCursor = run.await(client.resolveCursorAsync(topic, FUTURE_TIME));

    for (StartPosition start : List.of(FUTURE_TIME, StartPosition.after(futureCursor))) {
      assertThatThrownBy(
              () -> run.await(client.getGroupAdmin().resetGroupAsync(topic, GROUP, start)))
          .cause()
          .hasMessageContainingAll("INVALID_ARGUMENT", "2100-01-01T00:00:00Z", "future");
    }

    SentRecord record = producer.sendAndWait(Keys.LOWER);
    TestWorker worker = new TestWorker(run, DEFAULTS);
    assertThat(worker.toRecords(worker.waitForBatch())).containsExactly(record);
  }

  @Test
  void newGroupCannotStartAtAFutureTime() {
    assertThatThrownBy(() -> new TestWorker(run, DEFAULTS.withStart(FUTURE_TIME)))
        .cause()
        .hasMessageContainingAll("INVALID_ARGUMENT", "future");
  }

  @Test
  void lagOfAnExpiredGroupWithoutACommitIsTheRetention() {
    run.await(new TestWorker(run, DEFAULTS).getConsumer().closeAsync());
    producer.sendAndWait(Keys.LOWER);
    run.await(
        run.getAdmin()
            .alterTopicAsync(topic, TopicSettings.newBuilder().setRetentionMillis(5000).build()));

    run.pollUntil("the expiry", () -> getLag().expired());

    assertThat(getLag().duration()).isEqualTo(Duration.ofSeconds(5));
  }

  @Test
  void slowWorkerCommitsEveryBatchOfABacklog() {
    for (int i = 0; i < 800; i++) {
      producer.send(Keys.LOWER);
    }
    producer.waitForSends();
    TestWorker worker = new TestWorker(run, DEFAULTS);
    run.runFor(Duration.ofSeconds(2));

    List<SentRecord> output = new ArrayList<>();
    while (output.size() < producer.getRecords().size()) {
      GroupBatch batch = worker.waitForBatch();
      run.runFor(Duration.ofMillis(100).multipliedBy(batch.getRecordCount()));
      output.addAll(worker.toRecords(batch));
      assertThat(worker.commit(batch)).isTrue();
    }

    assertThat(output).isEqualTo(producer.getRecords());
  }

  private GroupDescription.Lag getLag() {
    return run.await(client.getGroupAdmin().describeGroupAsync(topic, GROUP)).lag();
  }
}
