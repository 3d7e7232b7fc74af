package io.rangelog.simulator.scripted;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.workload.ClientHost;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores that erase an earlier restore, on new machines, before and after the finalization. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class RepeatedRestoreTest {
  private static final String TOPIC = "topic";
  private static final String GROUP = "group";
  private static final GroupOptions LONG_SESSION =
      GroupOptions.createDefault().withSessionTimeout(Duration.ofSeconds(30));

  private final RestorableCluster cluster;
  private final ClientHost host;
  private final RangelogClient client;

  RepeatedRestoreTest(boolean finalized) {
    cluster = new RestorableCluster(finalized);
    host = cluster.createClient();
    client = host.getSession().client();
    cluster.await(client.getAdmin().createTopicAsync(TOPIC, 1, TopicSettings.getDefaultInstance()));
  }

  @Test
  void commitFromBetweenTwoRestoresSkipsNoRecord() {
    GroupConsumer stale = cluster.await(client.joinGroupAsync(TOPIC, GROUP, LONG_SESSION));
    Runnable restoreBackup = cluster.takeBackup();
    cluster.replaceMachinesAtEachRestore();
    restoreBackup.run();
    produceRecord("abandoned");
    GroupBatch batch = waitForBatch(stale);
    stale.discardPrefetchedRecords();
    cluster.runFor(Duration.ofMillis(100));
    host.getProcess().pause();
    CompletableFuture<Boolean> commit = stale.commitAsync(batch);

    cluster.setClockOffset(Duration.ofDays(-1));
    restoreBackup.run();
    produceRecord("present");
    host.getProcess().resume();
    cluster.runFor(Duration.ofSeconds(2));
    cluster.await(stale.closeAsync());
    cluster.runFor(LONG_SESSION.sessionTimeout());

    assertThat(waitForBatch(cluster.await(client.joinGroupAsync(TOPIC, GROUP, LONG_SESSION))))
        .extracting(record -> new String(record.getValue(), UTF_8))
        .containsExactly("present");
    assertThatThrownBy(() -> cluster.await(commit)).hasMessageContaining("CURSOR_DIVERGED");
  }

  @Test
  void cursorFromBetweenAnOlderAndANewerBackupIsRefused() {
    Runnable restoreOlderBackup = cluster.takeBackup();
    produceRecord("only in the newer backup");
    Runnable restoreNewerBackup = cluster.takeBackup();
    cluster.replaceMachinesAtEachRestore();
    restoreOlderBackup.run();
    StartPosition start =
        StartPosition.after(
            cluster.await(client.resolveCursorAsync(TOPIC, StartPosition.latest())));

    restoreNewerBackup.run();

    assertThatThrownBy(() -> ResumingConsumer.readToEnd(host, TOPIC, start))
        .hasMessageContaining("CURSOR_DIVERGED");
    assertThatThrownBy(() -> cluster.await(client.resolveCursorAsync(TOPIC, start)))
        .hasMessageContaining("CURSOR_DIVERGED");
  }

  private void produceRecord(String value) {
    Producer producer =
        cluster.await(cluster.createClient().getSession().client().createProducerAsync(TOPIC));
    cluster.await(producer.trySend(new byte[] {0}, value.getBytes(UTF_8)));
  }

  private GroupBatch waitForBatch(GroupConsumer worker) {
    GroupBatch batch = cluster.pollPastRestores(worker);
    for (int pollCount = 0; pollCount < 10 && batch.isEmpty(); pollCount++) {
      cluster.runFor(Duration.ofSeconds(1));
      batch = cluster.pollPastRestores(worker);
    }
    assertThat(batch).isNotEmpty();
    return batch;
  }
}
