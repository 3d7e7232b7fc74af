package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.TestWorker.GROUP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangelog.client.Checkpoint;
import io.rangelog.client.Cursor;
import io.rangelog.client.DataLostException;
import io.rangelog.client.GroupAdmin;
import io.rangelog.client.GroupBatch;
import io.rangelog.client.GroupConsumer;
import io.rangelog.client.GroupDescription;
import io.rangelog.client.GroupOptions;
import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.simulator.workload.ClientHost;
import io.rangelog.simulator.workload.MemoryCheckpointStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resets, and restores of a checkpoint store or of the whole cluster, in various orders. */
class GroupRestoreTest {
  private static final GroupOptions DEFAULTS = GroupOptions.createDefault();
  private static final String TOPIC = "topic";

  private RestorableCluster cluster;
  private RangelogClient client;
  private GroupAdmin admin;
  private final MemoryCheckpointStore store = new MemoryCheckpointStore();
  private final List<String> produced = new ArrayList<>();
  private final List<String> output = new ArrayList<>();

  private record Worker(SimulatedProcess process, GroupConsumer consumer) {
    long getGeneration() {
      return ResumingConsumer.pollPastLosses(consumer).getGeneration();
    }
  }

  @BeforeEach
  void startCluster() {
    startCluster(/* finalized= */ true);
  }

  private void startCluster(boolean finalized) {
    cluster = new RestorableCluster(finalized);
    client = cluster.createClient().getSession().client();
    admin = client.getGroupAdmin();
    cluster.await(client.getAdmin().createTopicAsync(TOPIC, 1, TopicSettings.getDefaultInstance()));
  }

  @Test
  void storeThatIsRestoredFromBeforeAResetResumesAtItsCursor() {
    produceAndProcess();
    Runnable restore = backUpStore();
    produceAndProcess();
    resetGroup(StartPosition.latest());
    produceAndProcess();

    restore.run();
    produceAndProcess();

    assertThat(output).isEqualTo(produced);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupThatIsNewerThanTheBackupNeedsAReset(boolean usesNewMachines) {
    GroupOptions latest = DEFAULTS.withStart(StartPosition.latest());
    Runnable restore = cluster.takeBackup();
    if (usesNewMachines) {
      cluster.replaceMachinesAtEachRestore();
    }
    cluster.await(startWorker(latest).consumer().closeAsync());
    restore.run();
    produceRecord();

    assertThat(catchThrowable(() -> startWorker(latest)))
        .hasMessageContainingAll("INVALID_ARGUMENT", "a restore", "group reset");
    resetGroup(StartPosition.earliest());

    Worker worker = startWorker(latest);
    assertThat(catchThrowable(() -> waitForBatch(worker))).isInstanceOf(DataLostException.class);
    assertThat(waitForBatch(worker)).hasSize(1);
  }

  @Test
  void runningWorkerOfAGroupThatIsNewerThanTheBackupFails() {
    Runnable restore = cluster.takeBackup();
    Worker worker = startWorker(DEFAULTS.withStart(StartPosition.latest()));

    restore.run();
    produceRecord();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(catchThrowable(() -> waitForBatch(worker))).hasMessageContaining("GROUP_NOT_FOUND");
  }

  @Test
  void storeOfAGroupThatIsNewerThanTheBackupSkipsNoRecord() {
    GroupOptions latest = DEFAULTS.withStart(StartPosition.latest()).withCheckpointStore(store);
    Runnable restore = cluster.takeBackup();
    Worker first = startWorker(latest);
    processRecords(first);
    cluster.await(first.consumer().closeAsync());

    restore.run();
    produceRecord();
    processRecords(startWorker(latest));

    assertThat(output).isEqualTo(produced);
  }

  @Test
  void storeWithoutRowsOfAGroupThatIsNewerThanTheBackupNeedsAReset() {
    GroupOptions latest = DEFAULTS.withStart(StartPosition.latest()).withCheckpointStore(store);
    Runnable restore = cluster.takeBackup();
    cluster.await(startWorker(latest).consumer().closeAsync());
    restore.run();
    produceRecord();

    Worker worker = startWorker(latest);

    assertThat(catchThrowable(() -> processRecords(worker)))
        .hasMessageContainingAll("INVALID_ARGUMENT", "reset the group");
    cluster.await(worker.consumer().closeAsync());
    resetGroup(StartPosition.earliest());
    processBacklog();
    assertThat(output).isEqualTo(produced);
  }

  @Test
  void newGroupsStartAtTheEndAfterARebootOfAllBrokers() {
    GroupOptions latest = DEFAULTS.withStart(StartPosition.latest());
    cluster.await(startWorker(latest).consumer().closeAsync());
    cluster.takeBackup();
    produceRecord();

    for (int groupIndex = 0; groupIndex < 8; groupIndex++) {
      GroupConsumer worker =
          cluster.await(client.joinGroupAsync(TOPIC, "new" + groupIndex, latest));
      assertThat(worker.pollNow()).isEmpty();
      cluster.runFor(Duration.ofSeconds(1));
      assertThat(worker.pollNow()).isEmpty();
    }
  }

  @Test
  void groupContinuesInANewStoreAfterAResetToTheClustersCursor() {
    produceAndProcess();

    store.replaceStore();
    assertThat(catchClaimError()).hasMessageContainingAll("INVALID_ARGUMENT", "group describe");
    resetGroup(StartPosition.after(describeGroup().cursor()));
    produceAndProcess();

    assertThat(output).isEqualTo(produced);
  }

  @Test
  void workersThatClaimANewStoreOneAfterTheOtherStartAtTheResetCursor() {
    produceAndProcess();
    store.replaceStore();
    resetGroup(StartPosition.after(describeGroup().cursor()));
    List<Worker> workers = List.of(startStoreWorker(), startStoreWorker());
    cluster.runFor(Duration.ofSeconds(2));
    produceRecord();

    processRecords(workers.getFirst());
    // The second worker has never claimed its keys in the new store.
    cluster.await(workers.getLast().consumer().closeAsync());
    processRecords(workers.getFirst());

    assertThat(output).isEqualTo(produced);
  }

  @Test
  void storeThatIsRestoredFromBetweenARewindAndItsClaimNeedsAnotherReset() {
    produceAndProcess();
    resetGroup(StartPosition.earliest());
    output.clear();
    Runnable restore = backUpStore();
    produceAndProcess();

    restore.run();
    assertThat(catchClaimError()).hasMessageContainingAll("INVALID_ARGUMENT", "repeat the reset");
    resetGroup(StartPosition.earliest());
    produceAndProcess();

    assertThat(output).isEqualTo(produced);
  }

  @Test
  void rewindIsReportedByTheSuccessorOfAWorkerThatDiedAfterItsClaim() {
    produceAndProcess();
    Runnable restore = backUpStore();
    resetGroup(StartPosition.earliest());
    Worker first = startStoreWorker();
    first.process().pause();
    first.consumer().pollNow();
    cluster.runFor(Duration.ofSeconds(4));
    processBacklog();

    restore.run();
    String message = catchClaimError().getMessage();
    resetGroup(StartPosition.after(Cursor.parse(message.substring(message.lastIndexOf(' ') + 1))));
    produceAndProcess();

    assertThat(output).isEqualTo(produced);
  }

  @Test
  void storeThatIsRestoredFromBeforeTheLastCommitBeforeARewindResumesAtItsCursor() {
    produceAndProcess();
    Runnable restore = backUpStore();
    produceAndProcess();
    resetGroup(StartPosition.earliest());
    processBacklog();

    restore.run();
    processBacklog();
    produceAndProcess();

    assertThat(output).isEqualTo(produced);
  }

  @Test
  void storeThatIsRestoredFromBeforeItsFirstClaimNeedsAReset() {
    Runnable restore = backUpStore();
    produceAndProcess();

    restore.run();
    assertThat(catchClaimError()).hasMessageContainingAll("INVALID_ARGUMENT", "lost the rows");
    resetGroup(StartPosition.earliest());
    produceAndProcess();

    assertThat(output).isEqualTo(produced);
  }

  @Test
  void databaseThatIsRestoredFromBeforeTheStoresCreationSkipsNoOutput() {
    produceAndProcess();

    store.replaceStore();
    output.clear();
    assertThat(catchClaimError()).hasMessageContainingAll("INVALID_ARGUMENT", "lost the rows");
    resetGroup(StartPosition.earliest());
    produceAndProcess();

    assertThat(output).isEqualTo(produced);
  }

  @Test
  void runningWorkerRepeatsAResetWhoseClaimTheStoreHasLost() {
    produceAndProcess();
    resetGroup(StartPosition.earliest());
    output.clear();
    Runnable failover = backUpStore();
    Worker worker = startStoreWorker();
    GroupBatch batch = waitForBatch(worker);
    cluster.runFor(Duration.ofSeconds(2));

    failover.run();

    assertThat(commitToStore(worker, batch)).isFalse();
    processRecords(worker);
    assertThat(output).isEqualTo(produced);
  }

  @Test
  void lagFollowsARestoredStore() {
    produceAndProcess();
    Runnable restore = backUpStore();
    produceAndProcess();
    restore.run();

    waitForBatch(startStoreWorker());
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(describeGroup().lag().duration()).isGreaterThan(Duration.ofSeconds(10));
  }

  @Test
  void workerThatWasPausedAcrossAResetWritesNothing() {
    Worker paused = startStoreWorker();
    produceRecord();
    GroupBatch batch = waitForBatch(paused);
    paused.process().pause();
    cluster.runFor(Duration.ofSeconds(4));
    resetGroup(StartPosition.earliest());

    assertThat(commitToStore(paused, batch)).isFalse();
    assertThat(output).isEmpty();
  }

  @Test
  void workerLosesItsLeaseWhenOnlyTheWallClockShowsASuspend() {
    Worker worker = startStoreWorker();
    produceRecord();
    GroupBatch batch = waitForBatch(worker);

    worker.process().setWallClockOffsetNanos(Duration.ofMinutes(1).toNanos());

    assertThat(commitToStore(worker, batch)).isFalse();
    processRecords(worker);
    assertThat(output).isEqualTo(produced);
  }

  @ParameterizedTest
  @CsvSource({"0,false", "-24,false", "0,true", "-24,true"})
  void resetOverridesTheStoreAfterAClusterRestore(int clockStepHours, boolean usesNewMachines) {
    if (usesNewMachines) {
      cluster.replaceMachinesAtEachRestore();
    }
    produceAndProcess();
    Runnable restore = cluster.takeBackup();
    for (int count = 0; count < 100; count++) {
      cluster.await(startStoreWorker().consumer().closeAsync());
    }
    processBacklog();
    cluster.setClockOffset(Duration.ofHours(clockStepHours));
    restore.run();

    resetGroup(StartPosition.earliest());
    output.clear();
    processBacklog();

    assertThat(output).isEqualTo(produced);
  }

  @Test
  void resetThatARestoredClusterPresentsAgainIsAppliedOnce() {
    produceAndProcess();
    resetGroup(StartPosition.earliest());
    output.clear();
    Runnable restore = cluster.takeBackup();
    processBacklog();

    restore.run();
    processBacklog();

    assertThat(output).isEqualTo(produced);
  }

  @Test
  void replacedResetThatARestoredClusterPresentsAgainIsNotApplied() {
    produceAndProcess();
    resetGroup(StartPosition.earliest());
    Runnable restore = cluster.takeBackup();
    resetGroup(StartPosition.earliest());
    output.clear();
    processBacklog();

    restore.run();
    processBacklog();

    assertThat(output).isEqualTo(produced);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workerOfAnAbandonedHistoryDoesNotShareTheMembershipOfItsId(boolean finalized) {
    // On new machines with clocks above the counter's range, both histories issue the same IDs.
    startCluster(finalized);
    cluster.await(startWorker(DEFAULTS).consumer().closeAsync());
    cluster.replaceMachinesAtEachRestore();
    cluster.setClockOffset(Duration.ofDays(100 * 365));
    Runnable restore = cluster.takeBackup();
    restore.run();
    Worker old = startWorker(DEFAULTS);
    old.process().pause();
    restore.run();
    Worker present = startWorker(DEFAULTS);
    assertThat(present.getGeneration()).isEqualTo(old.getGeneration());

    old.process().resume();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(describeGroup().workers()).hasSize(2);
    assertThatThrownBy(old.consumer()::pollNow).hasMessageContaining("CURSOR_DIVERGED");
  }

  @ParameterizedTest
  @CsvSource({"0,false", "-24,false", "0,true", "-24,true"})
  void generationOfARunningWorkerRisesAcrossAClusterRestore(
      int clockStepHours, boolean usesNewMachines) {
    if (usesNewMachines) {
      cluster.replaceMachinesAtEachRestore();
    }
    Worker worker = startWorker(DEFAULTS);
    Runnable restore = cluster.takeBackup();
    cluster.await(startWorker(DEFAULTS).consumer().closeAsync());
    cluster.runFor(Duration.ofSeconds(2));
    long generation = worker.getGeneration();
    cluster.setClockOffset(Duration.ofHours(clockStepHours));

    restore.run();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(worker.getGeneration()).isGreaterThan(generation);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newWorkerAfterAClusterRestoreHasAHigherGeneration(boolean usesNewMachines) {
    if (usesNewMachines) {
      cluster.replaceMachinesAtEachRestore();
    }
    Runnable restore = cluster.takeBackup();
    Worker old = startWorker(DEFAULTS);
    long generation = old.getGeneration();
    cluster.await(old.consumer().closeAsync());

    restore.run();

    assertThat(startWorker(DEFAULTS).getGeneration()).isGreaterThan(generation);
  }

  @Test
  void skipThatARestoreHasCancelledDoesNotHideItsRecord() {
    produceRecord();
    cluster.await(startWorker(DEFAULTS).consumer().closeAsync());
    var _ = cluster.await(admin.skipBacklogAsync(TOPIC, GROUP, new byte[1]));
    cluster.takeBackup().run();

    Worker worker = startWorker(DEFAULTS);
    for (int count = 0; count < 3; count++) {
      assertThat(waitForBatch(worker)).hasSize(1);
      worker.consumer().rewind();
    }
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(describeGroup().pendingSkipCount()).isZero();
    assertThat(describeGroup().failingBatch().orElseThrow().records()).hasSize(1);
  }

  @Test
  void skipOfABacklogPassesTheLostSpanOfARestore() {
    produceRecord();
    cluster.await(startWorker(DEFAULTS).consumer().closeAsync());
    cluster.takeBackup().run();
    produceRecord();

    assertThat(cluster.await(admin.skipBacklogAsync(TOPIC, GROUP, new byte[1])).recordCount())
        .isEqualTo(2);

    processBacklog();
    assertThat(output).isEmpty();
  }

  private Worker startWorker(GroupOptions options) {
    ClientHost host = cluster.createClient();
    return new Worker(
        host.getProcess(),
        cluster.await(host.getSession().client().joinGroupAsync(TOPIC, GROUP, options)));
  }

  private GroupBatch waitForBatch(Worker worker) {
    assertThat(worker.consumer().pollNow()).isEmpty();
    cluster.runFor(Duration.ofSeconds(1));
    GroupBatch batch = worker.consumer().pollNow();
    assertThat(batch).isNotEmpty();
    return batch;
  }

  private Throwable catchClaimError() {
    Worker worker = startStoreWorker();
    Throwable error = catchThrowable(worker.consumer()::pollNow);
    assertThat(error).as("the error of the first poll").isNotNull();
    cluster.await(worker.consumer().closeAsync());
    return error;
  }

  private void produceRecord() {
    produced.add("record" + produced.size());
    Producer producer = cluster.await(client.createProducerAsync(TOPIC));
    cluster.await(producer.trySend(new byte[1], produced.getLast().getBytes(UTF_8)));
  }

  /** Returns the action that restores the present checkpoints and output. */
  private Runnable backUpStore() {
    List<Checkpoint> checkpoints = new ArrayList<>();
    store.updateCheckpoints(
        TOPIC,
        GROUP,
        stored -> {
          checkpoints.addAll(stored);
          return stored;
        });
    int outputCount = output.size();
    return () -> {
      store.updateCheckpoints(TOPIC, GROUP, _ -> checkpoints);
      output.subList(outputCount, output.size()).clear();
    };
  }

  private void produceAndProcess() {
    produceRecord();
    processBacklog();
  }

  private void processBacklog() {
    Worker worker = startStoreWorker();
    processRecords(worker);
    cluster.await(worker.consumer().closeAsync());
  }

  private void processRecords(Worker worker) {
    for (int count = 0; count < 50; count++) {
      commitToStore(worker, cluster.pollPastRestores(worker.consumer()));
      cluster.runFor(Duration.ofMillis(100));
    }
  }

  private Worker startStoreWorker() {
    return startWorker(DEFAULTS.withCheckpointStore(store));
  }

  private boolean commitToStore(Worker worker, GroupBatch batch) {
    return worker
        .consumer()
        .commit(
            batch,
            (_, _, expected, next) ->
                store.commitCheckpoint(
                    expected,
                    next,
                    () ->
                        batch.forEach(record -> output.add(new String(record.getValue(), UTF_8)))));
  }

  private void resetGroup(StartPosition start) {
    cluster.await(admin.resetGroupAsync(TOPIC, GROUP, start));
  }

  private GroupDescription describeGroup() {
    return cluster.await(admin.describeGroupAsync(TOPIC, GROUP));
  }
}
