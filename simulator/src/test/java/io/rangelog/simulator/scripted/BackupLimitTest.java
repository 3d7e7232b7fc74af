package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.BackupSteps.backUpRecord;
import static io.rangelog.simulator.scripted.BackupSteps.listKeys;
import static io.rangelog.simulator.scripted.BackupSteps.releaseStreams;
import static io.rangelog.simulator.scripted.BackupSteps.restoreCluster;
import static io.rangelog.simulator.scripted.BackupSteps.startCluster;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.SendResult;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.RestoreProgress;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulator.cluster.BrokerHost;
import java.io.IOException;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** The open bugs and the limits of the backup in journal/bugs/limits-of-the-backup.md. */
class BackupLimitTest {
  private static final String SOURCE_URI = "source";
  private static final int RECORD_PAGE_OFFSET_BYTES = 30;

  @Test
  void changedBytesBeforeTheLatestStreamsShowAtTheFirstRead() throws IOException {
    UncheckedCluster cluster = restoreWithChangedOldObjects(_ -> RECORD_PAGE_OFFSET_BYTES);

    assertThatThrownBy(() -> StoreSteps.readRecords(cluster))
        .hasMessageContaining("ARCHIVE_DAMAGED");
    cluster.await(cluster.getAdmin().declareBrokerLostAsync(0, /* acceptDataLoss= */ true));
    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.APPENDED);
  }

  /** The middle of an object with one record is in its Parquet footer, which no broker reads. */
  @Test
  void changedFooterBeforeTheLatestStreamsLosesNoRecord() throws IOException {
    UncheckedCluster cluster = restoreWithChangedOldObjects(sizeBytes -> sizeBytes / 2);

    assertThat(StoreSteps.readRecords(cluster)).containsExactly("0", ResumingConsumer.DATA_LOST);
    assertThat(cluster.sendRecord(0, Keys.LOWER)).isEqualTo(SendResult.DUPLICATE);
  }

  @Test
  void onlyBrokerWritesACompleteBackupToAnExactCopyOfItsStore() {
    UncheckedCluster cluster = startCluster(1, 1);
    backUpRecord(cluster, 0);
    SimulatedObjectStore copy = cluster.getArchive().getStore().createCopy();
    cluster.getArchive().setView(0, copy);
    cluster.getArchive().addSource(SOURCE_URI, copy);
    backUpRecord(cluster, 1);
    assertThat(StoreSteps.listProblems(cluster)).isEmpty();
    cluster.getArchive().endFaults();
    RestoreFromArchive.Builder request = cluster.replaceCluster(1);

    assertThat(StoreSteps.restoreAndRead(cluster, request)).containsExactly("0");
    cluster.replaceCluster(1);
    assertThat(StoreSteps.restoreAndRead(cluster, request.setUri(SOURCE_URI)))
        .containsExactly("0", "1");
  }

  @Test
  void restartedHalfOfTheBrokersProvesNoStoreUntilAMajorityRuns() {
    UncheckedCluster cluster = startCluster(1, 8);
    backUpRecord(cluster, 0);
    List<Integer> runningIds = cluster.listShardMemberIds().subList(0, 4);
    cluster.getBrokers().forEach(BrokerHost::crash);
    cluster.getBrokers(runningIds).forEach(BrokerHost::start);
    List<String> earlierKeys = listKeys(cluster, "/points/");
    cluster.runForSeconds(30);
    assertThat(listKeys(cluster, "/points/")).isSubsetOf(earlierKeys);

    cluster.getBrokers().stream()
        .filter(broker -> !runningIds.contains(broker.getBrokerId()))
        .forEach(BrokerHost::start);
    cluster.runForSeconds(30);

    assertThat(StoreSteps.getPointAgeMillis(cluster)).isLessThan(10_000);
  }

  @Test
  void emptiedStoreOfAnOwnedSourceIsReportedUntilItHasAMarker() {
    UncheckedCluster cluster = startCluster(1, 3);
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    SimulatedObjectStore source = cluster.getArchive().getStore().createCopy();
    cluster.getArchive().addSource(SOURCE_URI, source);
    String markerKey =
        listKeys(cluster, "/brokers/").stream()
            .filter(key -> key.endsWith("/brokers/0"))
            .findFirst()
            .orElseThrow();
    restoreCluster(cluster, cluster.replaceCluster(3).setUri(SOURCE_URI).setTakeOwnership(true));
    cluster.runForSeconds(10);
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));
    source.listKeys("").forEach(source::deleteObject);
    cluster.runForSeconds(90);
    assertThat(StoreSteps.listProblems(cluster))
        .map(Health.Finding::getError)
        .anyMatch(error -> error.contains(markerKey));

    source.putObject(markerKey, new byte[1]);
    cluster.runForSeconds(90);

    assertThat(StoreSteps.listProblems(cluster)).isEmpty();
  }

  @Test
  void restoreNamesAnUnreadableObjectOfItsPoint() {
    UncheckedCluster cluster = startCluster(1, 3);
    backUpRecord(cluster, 0);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    List<String> keys = listKeys(cluster, "/data/");
    keys.forEach(key -> cluster.getArchive().getStore().setUnreadable(key, true));
    assertThatThrownBy(() -> restoreCluster(cluster, request))
        .hasMessageContainingAll("/data/", "is unreadable");

    keys.forEach(key -> cluster.getArchive().getStore().setUnreadable(key, false));

    assertThat(StoreSteps.restoreAndRead(cluster, request)).containsExactly("0");
  }

  /** {@code selectOffset} maps an object's size to the offset of its changed byte. */
  private static UncheckedCluster restoreWithChangedOldObjects(IntUnaryOperator selectOffset)
      throws IOException {
    UncheckedCluster cluster = startCluster(1, 3);
    backUpRecord(cluster, 0);
    releaseStreams(cluster);
    List<String> oldKeys = listKeys(cluster, ".parquet");
    for (int count = 0; count < 100 && listKeys(cluster, "/manifests/").size() < 100; count++) {
      cluster.await(
          cluster.getAdmin().forceOperationsAsync(TOPIC, ForceOperations.Kind.HANDOFF, 2));
      cluster.runForSeconds(1);
    }
    cluster.runForSeconds(30);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    SimulatedObjectStore store = cluster.getArchive().getStore();
    for (String key : oldKeys) {
      store.damageObject(key, selectOffset.applyAsInt(store.getObject(key).length));
    }

    RestoreProgress result =
        cluster.await(cluster.getAdmin().restoreFromArchiveAsync(request.build()));

    assertThat(result.getHasDamagedRecords()).isFalse();
    return cluster;
  }
}
