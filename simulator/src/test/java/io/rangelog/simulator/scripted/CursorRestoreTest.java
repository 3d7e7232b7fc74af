package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.TopicSettings;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Applications keep cursors and generations while the cluster and its clocks are turned back. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class CursorRestoreTest {
  private static final String TOPIC = "topic";

  private final RestorableCluster cluster;
  private Runnable restore = () -> {};

  CursorRestoreTest(boolean finalized) {
    cluster = new RestorableCluster(finalized);
  }

  @BeforeEach
  void takeBackup() {
    cluster.await(
        createClient().getAdmin().createTopicAsync(TOPIC, 1, TopicSettings.getDefaultInstance()));
    produceRecord("saved");
    restore = cluster.takeBackup();
  }

  @Test
  void cursorOfTheAbandonedHistoryYieldsTheNewRecords() {
    assertCursorsYieldNewRecords();
  }

  @Test
  void cursorOfTheAbandonedHistoryYieldsTheNewRecordsOnNewMachines() {
    cluster.replaceMachinesAtEachRestore();

    assertCursorsYieldNewRecords();
  }

  @Test
  void generationRisesAcrossRestoresWithoutARunningWorker() {
    long generation = joinAndLeaveGroup();
    cluster.setClockOffset(Duration.ofDays(-1));

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      restore.run();

      long nextGeneration = joinAndLeaveGroup();
      assertThat(nextGeneration).isGreaterThan(generation);
      generation = nextGeneration;
    }
  }

  private void assertCursorsYieldNewRecords() {
    produceRecord("abandoned");
    ResumingConsumer running = createConsumer(StartPosition.earliest());
    assertThat(running.pollValues()).containsExactly("saved", "abandoned");
    Cursor cursor = running.getCursor();
    cluster.setClockOffset(Duration.ofDays(-1));

    restore.run();
    produceRecord("present");

    assertThat(createConsumer(StartPosition.after(cursor)).pollValues())
        .containsExactly(DATA_LOST, "present");
    assertThat(running.pollValues()).containsExactly(DATA_LOST, "present");
    assertThat(createConsumer(StartPosition.earliest()).pollValues())
        .containsExactly("saved", DATA_LOST, "present");
  }

  private RangelogClient createClient() {
    return cluster.createClient().getSession().client();
  }

  private void produceRecord(String value) {
    Producer producer = cluster.await(createClient().createProducerAsync(TOPIC));
    cluster.await(producer.trySend(new byte[1], value.getBytes(UTF_8)));
  }

  private ResumingConsumer createConsumer(StartPosition start) {
    return new ResumingConsumer(
        cluster.createClient(), TOPIC, start, ConsumerOptions.createDefault());
  }

  private long joinAndLeaveGroup() {
    GroupConsumer worker =
        cluster.await(createClient().joinGroupAsync(TOPIC, "group", GroupOptions.createDefault()));
    long generation = worker.pollNow().getGeneration();
    cluster.await(worker.closeAsync());
    return generation;
  }
}
