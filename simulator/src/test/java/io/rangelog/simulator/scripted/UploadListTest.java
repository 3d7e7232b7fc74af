package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.UploadList;
import io.rangelog.simulated.SimulatedObjectStore;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The store keeps the objects of given-up records, and only the list tells them apart. */
class UploadListTest {
  /** Lies in the first page of records, which every read of the object needs. */
  private static final int DAMAGED_OFFSET_BYTES = 30;

  private final UncheckedCluster cluster = StoreSteps.startCluster(/* seed= */ 1, 3);

  @Test
  void omitsWhatARestoreOfDataDirectoriesHasGivenUp() {
    List<String> keptKeys = StoreSteps.archiveRecord(cluster, 0);
    var snapshots = UncheckedCluster.takeSnapshots(cluster.getBrokers());
    List<String> lostKeys = StoreSteps.archiveRecord(cluster, 1);
    assertThat(listNamedKeys()).containsAll(keptKeys).containsAll(lostKeys);

    UncheckedCluster.startOnNewMachines(snapshots);
    cluster.declareRestore();

    assertOnlyKeptKeysAreNamed(keptKeys, lostKeys);
  }

  @Test
  void hasTheSourceOfARestoreUpToItsTime() {
    List<String> keptKeys = StoreSteps.archiveRecord(cluster, 0);
    long restoreNanos = cluster.getWallClockNanos();
    List<String> lostKeys = StoreSteps.archiveRecord(cluster, 1);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);

    BackupSteps.restoreCluster(cluster, request.setMaxTimeNanos(restoreNanos));

    assertOnlyKeptKeysAreNamed(keptKeys, lostKeys);
  }

  @Test
  void omitsTheUploadThatAnAcceptedLossHasReplaced() {
    // Only the first stream has the record.
    List<String> lostKeys = List.of(Collections.min(StoreSteps.archiveRecord(cluster, 0)));
    List<String> keptKeys = StoreSteps.archiveRecord(cluster, 1);
    StoreSteps.releaseAllStreams(cluster);
    assertThat(listNamedKeys()).containsAll(keptKeys).containsAll(lostKeys);
    lostKeys.forEach(
        key -> cluster.getArchive().getStore().damageObject(key, DAMAGED_OFFSET_BYTES));
    assertThatThrownBy(() -> StoreSteps.readRecords(cluster))
        .hasMessageContaining("ARCHIVE_DAMAGED");

    cluster.await(cluster.getAdmin().declareBrokerLostAsync(0, /* acceptDataLoss= */ true));
    cluster.runForSeconds(15);

    assertThat(StoreSteps.readRecords(cluster)).contains("1").doesNotContain("0");
    assertOnlyKeptKeysAreNamed(keptKeys, lostKeys);
  }

  @Test
  void omitsTheUploadsOfAnEarlierTopicWithTheSameName() throws IOException {
    List<String> deletedKeys = StoreSteps.archiveRecord(cluster, 0);
    SimulatedObjectStore earlierStore = cluster.getArchive().getStore().createCopy();
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    cluster.runForSeconds(15);
    TopicSettings settings = TopicSettings.newBuilder().setAutoscale(false).build();
    cluster.await(cluster.getAdmin().createTopicAsync(TOPIC, 2, settings));
    List<String> keptKeys = StoreSteps.archiveRecord(cluster, 1);
    // With the default backup retention, the store has these for another day.
    for (String key : deletedKeys) {
      cluster.getArchive().getStore().putObject(key, earlierStore.getObject(key));
    }

    assertOnlyKeptKeysAreNamed(keptKeys, deletedKeys);
  }

  @Test
  void omitsTheUploadsOfADrill() {
    List<String> keptKeys = StoreSteps.archiveRecord(cluster, 0);
    Runnable startDrill = BackupSteps.takeMachineImages(cluster);
    Runnable resumeOriginal = BackupSteps.takeMachineImages(cluster);
    startDrill.run();
    cluster.runForSeconds(8);
    cluster.declareRestore();
    List<String> drillKeys = StoreSteps.archiveRecord(cluster, 1);

    resumeOriginal.run();
    cluster.runForSeconds(15);

    assertOnlyKeptKeysAreNamed(keptKeys, drillKeys);
  }

  private void assertOnlyKeptKeysAreNamed(List<String> keptKeys, List<String> lostKeys) {
    assertThat(keptKeys).isNotEmpty();
    assertThat(StoreSteps.listKeys(cluster, ".parquet")).containsAll(lostKeys);
    assertThat(listNamedKeys()).containsAll(keptKeys).doesNotContainAnyElementsOf(lostKeys);
  }

  private List<String> listNamedKeys() {
    List<UploadList.Upload> uploads = cluster.await(cluster.getAdmin().listUploadsAsync(TOPIC));
    return StoreSteps.listKeys(cluster, ".parquet").stream()
        .filter(key -> uploads.stream().anyMatch(each -> key.contains("/" + each.getName() + "/")))
        .toList();
  }
}
