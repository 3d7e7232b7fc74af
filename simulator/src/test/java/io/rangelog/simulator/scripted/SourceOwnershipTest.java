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
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulator.cluster.BrokerHost;
import io.rangelog.simulator.scenario.ArchivePlan;
import java.io.IOException;
import java.time.Duration;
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

    assertThat(listKeys(cluster, sourceId))
        .filteredOn(key -> !key.startsWith("owners/"))
        .isEqualTo(sourceKeys);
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

  @SeededTest
  void ownerIsHealthyAfterTheOperatorHasRemovedItsSourceFromAnotherStore(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    SimulatedObjectStore sourceStore = cluster.getArchive().getStore().createCopy();
    cluster.getArchive().addSource("source", sourceStore);
    RestoreFromArchive.Builder request =
        cluster.replaceCluster(3).setUri("source").setTakeOwnership(true);
    restoreCluster(cluster, request);
    cluster.runForSeconds(5);

    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    sourceStore
        .listKeys(ClusterIds.formatId(request.getSourceClusterId()))
        .forEach(sourceStore::deleteObject);
    cluster.runForSeconds(70);

    assertThat(StoreSteps.listProblems(cluster))
        .noneMatch(row -> row.getError().contains("cannot be deleted"));
  }

  @SeededTest
  void unfinalizedOwnerDeletesASourceWithLaterPoints(long seed) {
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(ArchivePlan.FIRST_SEED + seed)
                .setBrokerCount(3)
                .setRepairDelay(Duration.ofSeconds(5)),
            TopicSettings.getDefaultInstance(),
            FeatureVersion.PREVIOUS);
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
  void ownerDeletesTheInterruptedUploadsOfItsSource(long seed) {
    UncheckedCluster cluster = StoreSteps.startCluster(seed, 3);
    List<String> archivedKeys = StoreSteps.archiveRecord(cluster, 0);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    store.setPutListener(
        key -> {
          if (key.contains("/manifests/")) {
            store.deleteObject(key);
          }
        });
    StoreSteps.closeRecord(cluster, 1);
    cluster.runForSeconds(5);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3).setTakeOwnership(true);
    store.setPutListener(_ -> {});
    String sourcePrefix = ClusterIds.formatId(request.getSourceClusterId()) + "/00000000/topics/";
    assertThat(listKeys(cluster, sourcePrefix)).hasSizeGreaterThan(archivedKeys.size());

    restoreCluster(cluster, request);
    cluster.runForSeconds(100);

    assertThat(listKeys(cluster, sourcePrefix)).isEqualTo(archivedKeys);
    assertThat(StoreSteps.readRecords(cluster))
        .containsExactly("0", "1", ResumingConsumer.DATA_LOST);
  }
}
