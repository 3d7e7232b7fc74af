package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.BackupSteps.backUpRecord;
import static io.rangelog.simulator.scripted.BackupSteps.listKeys;
import static io.rangelog.simulator.scripted.BackupSteps.releaseStreams;
import static io.rangelog.simulator.scripted.BackupSteps.restoreCluster;
import static io.rangelog.simulator.scripted.BackupSteps.startCluster;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.archive.PackedObject;
import io.rangelog.broker.proto.RestorePoint;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.simulated.SimulatedObjectStore;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * No cluster deletes what a running copy of it, or a second owner, may need. One simulated cluster
 * runs at a time, so these tests write the objects of the other one.
 */
class CompetingClusterTest {
  @SeededTest
  void drillWithoutARestoreDeletesNothingWhileItsOriginalRuns(long seed) {
    UncheckedCluster cluster = startClusterWithHistory(seed);
    List<String> archivedKeys = cluster.getArchive().listStreamKeys();
    Runnable startDrill = BackupSteps.takeMachineImages(cluster);
    // The original's series numbers pass those that the drill will use.
    for (int count = 0; count < 4; count++) {
      cluster.getBrokers().forEach(StoreSteps::restartBroker);
      cluster.runForSeconds(6);
    }
    String pointKey = findLastKey(cluster, "/backup/00/", "/points/");
    startDrill.run();

    deleteTopicWhileRenewing(cluster, pointKey);

    assertThat(cluster.getArchive().listStreamKeys()).containsAll(archivedKeys);
    assertThat(StoreSteps.listProblems(cluster))
        .anyMatch(row -> row.getError().contains("a copy of this cluster's machines"));
    cluster.runForSeconds(70);
    assertThat(cluster.getArchive().listStreamKeys()).doesNotContainAnyElementsOf(archivedKeys);
  }

  @SeededTest
  void drillWithMemoryDeletesNothingWhileItsOriginalWritesToTheSameSeries(long seed) {
    UncheckedCluster cluster = startClusterWithHistory(seed);
    List<String> archivedKeys = cluster.getArchive().listStreamKeys();
    SimulatedObjectStore store = cluster.getArchive().getStore();

    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    for (int second = 0; second < 70; second++) {
      store.putObject(
          replaceTime(cluster, findLastKey(cluster, "/backup/00/", "/points/")), new byte[1]);
      cluster.runForSeconds(1);
    }

    assertThat(cluster.getArchive().listStreamKeys()).containsAll(archivedKeys);
  }

  /** The cluster is the drill. Its original has written one more point, and is lost. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void drillWithMemoryWritesNoPointUntilItsRestore(
      boolean changesCoordinator, boolean declaresRestore) {
    UncheckedCluster cluster = StoreSteps.startCluster(1, 3);
    backUpRecord(cluster, 0);
    String key = findLastKey(cluster, "/backup/00/", "/points/");
    int offset = key.lastIndexOf('/') + 1;
    RestorePoint.Builder point = BackupSteps.readPoint(cluster, key).toBuilder();
    point.setCommittedElapsedNanos(point.getCommittedElapsedNanos() + 20_000_000_000L);
    cluster
        .getArchive()
        .getStore()
        .putObject(
            "%s%08x-%016x"
                .formatted(
                    key.substring(0, offset),
                    HexFormat.fromHexDigits(key, offset, offset + 8) + 1,
                    cluster.getWallClockNanos()),
            PackedObject.encodeSingleFrame(point.build().toByteArray()));
    if (changesCoordinator) {
      cluster.getBrokers().forEach(StoreSteps::restartBroker);
    }
    backUpRecord(cluster, 1);
    cluster.runForSeconds(40);
    boolean isReported =
        StoreSteps.listProblems(cluster).stream()
            .anyMatch(row -> row.getError().contains("run on snapshots"));
    if (declaresRestore) {
      cluster.declareRestore();
      cluster.runForSeconds(10);
      assertThat(StoreSteps.getPointAgeMillis(cluster)).isLessThan(10_000);
    }

    assertThat(StoreSteps.restoreAndRead(cluster, cluster.replaceCluster(3).setBranch(0)))
        .containsExactly("0");
    assertThat(isReported).isTrue();
  }

  @SeededTest
  void ownerDeletesNothingWhileASecondOwnerRuns(long seed) {
    UncheckedCluster cluster = startClusterWithHistory(seed);
    List<String> archivedKeys = cluster.getArchive().listStreamKeys();
    RestoreFromArchive.Builder request = cluster.replaceCluster(3).setTakeOwnership(true);
    restoreCluster(cluster, request);
    cluster.runForSeconds(5);
    long firstOwnerId = cluster.replaceCluster(3).getSourceClusterId();
    restoreCluster(cluster, request);

    deleteTopicWhileRenewing(
        cluster, findLastKey(cluster, "owners/", "/00/%016x-".formatted(firstOwnerId)));

    assertThat(cluster.getArchive().listStreamKeys()).containsAll(archivedKeys);
    assertThat(StoreSteps.listProblems(cluster))
        .anyMatch(row -> row.getError().contains(ClusterIds.formatId(firstOwnerId)));
    cluster.runForSeconds(60);
    assertThat(cluster.getArchive().listStreamKeys()).doesNotContainAnyElementsOf(archivedKeys);
  }

  private static UncheckedCluster startClusterWithHistory(long seed) {
    UncheckedCluster cluster = startCluster(seed, 3);
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    assertThat(cluster.getArchive().listStreamKeys()).isNotEmpty();
    return cluster;
  }

  /** Runs for longer than the pin, and writes {@code key} with the present time meanwhile. */
  private static void deleteTopicWhileRenewing(UncheckedCluster cluster, String key) {
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    for (int count = 0; count < 14; count++) {
      cluster.getArchive().getStore().putObject(replaceTime(cluster, key), new byte[1]);
      cluster.runForSeconds(5);
    }
  }

  private static String findLastKey(UncheckedCluster cluster, String firstPart, String secondPart) {
    return listKeys(cluster, firstPart).stream()
        .filter(key -> key.contains(secondPart))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  private static String replaceTime(UncheckedCluster cluster, String key) {
    return "%s%016x".formatted(key.substring(0, key.length() - 16), cluster.getWallClockNanos());
  }
}
