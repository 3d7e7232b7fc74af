package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.Consumer;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.TopicSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Applications keep cursors and generations while the cluster and its clocks are turned back. */
class CursorRestoreTest {
  private static final String TOPIC = "topic";

  private final RestorableCluster cluster = new RestorableCluster();
  private Runnable restore = () -> {};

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
    cluster.replaceMachinesAtEachStop();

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
    Consumer running = createConsumer(StartPosition.earliest());
    assertThat(pollValues(running)).containsExactly("saved", "abandoned");
    Cursor cursor = running.getCursor();
    cluster.setClockOffset(Duration.ofDays(-1));

    restore.run();
    produceRecord("present");

    assertThat(pollValues(createConsumer(StartPosition.after(cursor)))).containsExactly("present");
    assertThat(pollValues(running)).containsExactly("present");
    assertThat(pollValues(createConsumer(StartPosition.earliest())))
        .containsExactly("saved", "present");
  }

  private RangelogClient createClient() {
    return cluster.createClient().getSession().client();
  }

  private void produceRecord(String value) {
    Producer producer = cluster.await(createClient().createProducerAsync(TOPIC));
    cluster.await(producer.trySend(new byte[1], value.getBytes(UTF_8)));
  }

  private Consumer createConsumer(StartPosition start) {
    return cluster.await(
        createClient().createConsumerAsync(TOPIC, start, ConsumerOptions.createDefault()));
  }

  private List<String> pollValues(Consumer consumer) {
    List<String> values = new ArrayList<>();
    for (int count = 0; count < 50; count++) {
      consumer.pollNow().forEach(record -> values.add(new String(record.getValue(), UTF_8)));
      cluster.runFor(Duration.ofMillis(100));
    }
    return values;
  }

  private long joinAndLeaveGroup() {
    GroupConsumer worker =
        cluster.await(createClient().joinGroupAsync(TOPIC, "group", GroupOptions.createDefault()));
    long generation = worker.pollNow().getGeneration();
    cluster.await(worker.closeAsync());
    return generation;
  }
}
