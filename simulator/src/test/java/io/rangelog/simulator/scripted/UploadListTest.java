package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.UploadList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The store keeps the objects of given-up records, and only the list tells them apart. */
class UploadListTest {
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

  private void assertOnlyKeptKeysAreNamed(List<String> keptKeys, List<String> lostKeys) {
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
