package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.BackupSteps.backUpRecord;
import static io.rangelog.simulator.scripted.BackupSteps.listKeys;
import static io.rangelog.simulator.scripted.BackupSteps.listOfferedBranches;
import static io.rangelog.simulator.scripted.BackupSteps.releaseStreams;
import static io.rangelog.simulator.scripted.BackupSteps.restoreCluster;
import static io.rangelog.simulator.scripted.BackupSteps.startCluster;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulator.cluster.BrokerHost;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a cluster that is restored with {@code --take-ownership} may delete. */
class SourceOwnershipTest {
  @SeededTest
  void ownerOfADrillDeletesItsSeriesAndNoneOfTheOriginal(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    Map<BrokerHost, SimulatedDisk.Snapshot> directories =
        UncheckedCluster.takeSnapshots(cluster.getBrokers());
    backUpRecord(cluster, 1);
    UncheckedCluster.startOnNewMachines(directories);
    List<String> originalKeys = listKeys(cluster, "/backup/");
    cluster.declareRestore();
    backUpRecord(cluster, 2);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3).setTakeOwnership(true);
    long drillBranch =
        listOfferedBranches(catchThrowable(() -> restoreCluster(cluster, request))).getLast();

    restoreCluster(cluster, request.setBranch(drillBranch));
    cluster.runForSeconds(70);

    String sourceId = ClusterIds.formatId(request.getSourceClusterId());
    assertThat(listKeys(cluster, sourceId + "/backup/")).containsAll(originalKeys);
    assertThat(listKeys(cluster, sourceId + "/backup/00/series/")).isSubsetOf(originalKeys);
    assertThat(listKeys(cluster, "backups/" + sourceId)).isNotEmpty();
  }

  @SeededTest
  void ownerDeletesNothingOfASourceThatWritesALaterPoint(long seed) throws IOException {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    List<String> earlierPoints = listKeys(cluster, "/points/");
    cluster.runForSeconds(8);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3).setTakeOwnership(true);
    String sourceId = ClusterIds.formatId(request.getSourceClusterId());
    List<String> sourceKeys = listKeys(cluster, sourceId);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    Map<String, byte[]> laterPointsByKey = new TreeMap<>();
    for (String key : sourceKeys) {
      if (key.contains("/points/") && !earlierPoints.contains(key)) {
        laterPointsByKey.put(key, store.getObject(key));
        store.deleteObject(key);
      }
    }

    restoreCluster(cluster, request);
    laterPointsByKey.forEach(store::putObject);
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    cluster.runForSeconds(70);

    assertThat(listKeys(cluster, sourceId)).isEqualTo(sourceKeys);
  }

  @SeededTest
  void ownerOfAnEarlierPointDeletesASourceThatHasStopped(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    long restoreNanos = cluster.getWallClockNanos();
    backUpRecord(cluster, 1);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3).setTakeOwnership(true);

    restoreCluster(cluster, request.setMaxTimeNanos(restoreNanos));
    cluster.runForSeconds(70);

    assertThat(listKeys(cluster, ClusterIds.formatId(request.getSourceClusterId()) + "/backup/"))
        .isEmpty();
  }

  @SeededTest
  void ownerIsHealthyAfterTheOperatorHasRemovedThePrefixOfItsSource(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3).setTakeOwnership(true);
    restoreCluster(cluster, request);
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));

    listKeys(cluster, ClusterIds.formatId(request.getSourceClusterId()))
        .forEach(cluster.getArchive().getStore()::deleteObject);
    cluster.runForSeconds(70);

    assertThat(StoreSteps.listProblems(cluster))
        .noneMatch(row -> row.getError().contains("cannot be deleted"));
  }
}
