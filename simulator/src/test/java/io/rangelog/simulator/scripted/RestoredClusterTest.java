package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.BackupSteps.backUpRecord;
import static io.rangelog.simulator.scripted.BackupSteps.releaseStreams;
import static io.rangelog.simulator.scripted.BackupSteps.restoreCluster;
import static io.rangelog.simulator.scripted.BackupSteps.startCluster;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.StartPosition;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulated.SimulatedObjectStore;
import io.rangelog.simulator.scenario.ArchivePlan;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** How a cluster treats the streams that it has imported from an archive. */
class RestoredClusterTest {
  @Test
  void clockStepInAnOlderClusterDeletesNoRestoredRecordEarly() {
    UncheckedCluster cluster =
        new UncheckedCluster(
            new RunBuilder(ArchivePlan.FIRST_SEED + 1).setBrokerCount(3),
            TopicSettings.newBuilder().setRetentionMillis(200_000).build());
    backUpRecord(cluster, 0);
    RestoreFromArchive.Builder request = cluster.replaceCluster(3);
    cluster
        .getBrokers()
        .forEach(
            broker ->
                broker.getProcess().setWallClockOffsetNanos(Duration.ofMinutes(-5).toNanos()));
    cluster.runForSeconds(300);
    restoreCluster(cluster, request);
    cluster.await(cluster.getAdmin().acknowledgeLossAsync());

    cluster
        .getBrokers()
        .forEach(
            broker -> broker.getProcess().setWallClockOffsetNanos(Duration.ofHours(6).toNanos()));
    cluster.runForSeconds(60);

    assertThat(cluster.readToEnd(StartPosition.earliest())).contains("0");
  }

  @Test
  void healthNamesTheMissingSourceOfLaterStreams() {
    UncheckedCluster cluster = startCluster(1, 3);
    RestoreFromArchive.Builder request = null;
    for (int sequence = 0; sequence < 2; sequence++) {
      backUpRecord(cluster, sequence);
      releaseStreams(cluster);
      request = cluster.replaceCluster(3);
      restoreCluster(cluster, request);
      cluster.runForSeconds(30);
    }
    assertThat(StoreSteps.listProblems(cluster)).isEmpty();
    SimulatedObjectStore store = cluster.getArchive().getStore();

    store.listKeys(ClusterIds.formatId(request.getSourceClusterId())).forEach(store::deleteObject);
    cluster.runForSeconds(30);

    assertThat(StoreSteps.listProblems(cluster))
        .anyMatch(problem -> problem.getError().contains("cluster restore --from"));
  }
}
