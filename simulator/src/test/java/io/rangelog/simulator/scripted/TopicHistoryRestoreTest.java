package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Admin;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.Cursor;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.workload.MemoryCheckpointStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Cursors, groups and checkpoint stores whose history ID is not the topic's present one. */
@Execution(ExecutionMode.CONCURRENT)
class TopicHistoryRestoreTest {
  private static final String GROUP = "group";

  private final UncheckedCluster cluster = new UncheckedCluster(1, 9);

  @Test
  void cursorFromBetweenAnOlderAndANewerBackupIsRefused() {
    Runnable restoreOlderBackup = takeBackup();
    cluster.sendRecord(0, Keys.LOWER);
    Runnable restoreNewerBackup = takeBackup();
    restoreOlderBackup.run();
    Cursor cursor = cluster.resolveEndCursor();
    ResumingConsumer running =
        new ResumingConsumer(
            cluster.createHost(),
            TOPIC,
            StartPosition.after(cursor),
            ConsumerOptions.createDefault());

    restoreNewerBackup.run();

    assertThatThrownBy(() -> cluster.readToEnd(StartPosition.after(cursor)))
        .hasMessageContaining("CURSOR_DIVERGED");
    assertThatThrownBy(running::pollValues).hasMessageContaining("CURSOR_DIVERGED");
    CompletableFuture<Cursor> resolution =
        cluster.createClient().resolveCursorAsync(TOPIC, StartPosition.after(cursor));
    assertThatThrownBy(() -> cluster.await(resolution)).hasMessageContaining("CURSOR_DIVERGED");
  }

  @Test
  void restoredClusterReportsOnlyKnownDeletions() {
    RangelogClient client = cluster.createClient();
    Admin admin = client.getAdmin();
    cluster.await(admin.createTopicAsync("reused", 1, TopicSettings.getDefaultInstance()));
    Cursor deleted = cluster.await(client.resolveCursorAsync("reused", StartPosition.earliest()));
    cluster.await(admin.deleteTopicAsync("reused"));
    cluster.await(admin.createTopicAsync("reused", 1, TopicSettings.getDefaultInstance()));
    Cursor foreign = new UncheckedCluster(2, 3).resolveEndCursor();

    takeBackup().run();

    CompletableFuture<Cursor> deletedResolution =
        client.resolveCursorAsync("reused", StartPosition.after(deleted));
    assertThatThrownBy(() -> cluster.await(deletedResolution))
        .hasMessageContaining("CURSOR_TOPIC_DELETED");
    assertThatThrownBy(() -> cluster.readToEnd(StartPosition.after(foreign)))
        .hasMessageContaining("CURSOR_WRONG_TOPIC");
  }

  @Test
  void cursorSkipsNoRecordAfterTenRestoresWithEarlierClocks() {
    Runnable restore = takeBackup();
    cluster.runForSeconds(120);
    Cursor cursor = cluster.resolveEndCursor();
    cluster.getBrokers().forEach(broker -> broker.stepClock(-Duration.ofDays(1).toNanos()));
    List<String> expectedValues = new ArrayList<>();

    for (int sequence = 0; sequence < 10; sequence++) {
      restore.run();
      cluster.sendRecord(sequence, Keys.LOWER);
      expectedValues.addAll(List.of(DATA_LOST, Integer.toString(sequence)));
      restore = takeBackup();
    }

    assertThat(cluster.readToEnd(StartPosition.after(cursor))).isEqualTo(expectedValues);
  }

  @Test
  void cursorOfOtherKeysPassesALossWithoutAnError() {
    cluster.handOff(Keys.UPPER, cluster.listShardMemberIds().subList(0, 3));
    cluster.sendRecord(0, Keys.UPPER);
    Cursor upperKeys = cluster.resolveEndCursor().split(2).getLast();

    loseLowerKeys();
    cluster.sendRecord(1, Keys.UPPER);

    assertThat(cluster.readToEnd(StartPosition.after(upperKeys))).containsExactly("1");
  }

  @Test
  void workersOfLostAndOfOtherKeysKeepCommitting() {
    cluster.handOff(Keys.UPPER, cluster.listShardMemberIds().subList(0, 3));
    List<GroupConsumer> workers =
        List.of(joinGroup(GroupOptions.createDefault()), joinGroup(GroupOptions.createDefault()));
    List<String> output = new ArrayList<>();
    workers.forEach(worker -> processRecords(worker, output));

    loseLowerKeys();
    for (int sequence = 0; sequence < 4; sequence++) {
      cluster.sendRecord(sequence, sequence % 2 == 0 ? Keys.LOWER : Keys.UPPER);
      workers.forEach(worker -> processRecords(worker, output));
    }
    workers.forEach(worker -> cluster.await(worker.closeAsync()));
    processRecords(joinGroup(GroupOptions.createDefault()), output);

    assertThat(output).containsExactly("0", "1", "2", "3");
  }

  @Test
  void storeOfAnErasedHistoryIsRefusedUntilAReset() {
    GroupOptions options =
        GroupOptions.createDefault().withCheckpointStore(new MemoryCheckpointStore());
    cluster.await(joinGroup(options).closeAsync());
    Runnable restore = takeBackup();
    restore.run();
    GroupConsumer abandoned = joinGroup(options);
    assertThat(abandoned.pollNow()).isEmpty();
    cluster.await(abandoned.closeAsync());

    restore.run();

    GroupConsumer refused = joinGroup(options);
    assertThatThrownBy(() -> pollUntilRecords(refused)).hasMessageContaining("CURSOR_DIVERGED");
    cluster.await(refused.closeAsync());
    cluster.await(
        cluster
            .createClient()
            .getGroupAdmin()
            .resetGroupAsync(TOPIC, GROUP, StartPosition.latest()));
    GroupConsumer worker = joinGroup(options);
    cluster.sendRecord(0, Keys.LOWER);
    assertThat(pollUntilRecords(worker)).hasSize(1);
  }

  private void loseLowerKeys() {
    List<Integer> replicaIds = cluster.selectNonMemberIds();
    cluster.handOff(Keys.LOWER, replicaIds);
    cluster.destroyAndAccept(replicaIds);
  }

  /** Returns the action that restores the backup. */
  private Runnable takeBackup() {
    cluster.runForSeconds(1);
    var backups = UncheckedCluster.takeSnapshots(cluster.getBrokers());
    return () -> {
      UncheckedCluster.startOnNewMachines(backups);
      cluster.declareRestore();
    };
  }

  private GroupConsumer joinGroup(GroupOptions options) {
    GroupConsumer worker =
        cluster.await(cluster.createClient().joinGroupAsync(TOPIC, GROUP, options));
    cluster.runForSeconds(1);
    return worker;
  }

  /** The first poll only starts the lookup of a stored history ID. */
  private GroupBatch pollUntilRecords(GroupConsumer worker) {
    GroupBatch batch = worker.pollNow();
    for (int pollCount = 0; pollCount < 5 && batch.isEmpty(); pollCount++) {
      cluster.runForSeconds(1);
      batch = worker.pollNow();
    }
    return batch;
  }

  private void processRecords(GroupConsumer worker, List<String> output) {
    for (int pollCount = 0; pollCount < 3; pollCount++) {
      cluster.runForSeconds(1);
      GroupBatch batch = ResumingConsumer.pollPastLosses(worker);
      batch.forEach(record -> output.add(new String(record.getValue(), UTF_8)));
      assertThat(cluster.await(worker.commitAsync(batch))).isTrue();
    }
  }
}
