package io.rangelog.simulator.scripted;

import static io.rangelog.simulator.scripted.BackupSteps.backUpRecord;
import static io.rangelog.simulator.scripted.BackupSteps.describeTopic;
import static io.rangelog.simulator.scripted.BackupSteps.restoreCluster;
import static io.rangelog.simulator.scripted.BackupSteps.startCluster;
import static io.rangelog.simulator.scripted.ResumingConsumer.DATA_LOST;
import static io.rangelog.simulator.scripted.UncheckedCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.ForceOperations;
import org.junit.jupiter.api.Test;

class LargeRestoreTest {
  @Test
  void rangesOfATopicMayExceedOneRaftCommand() {
    UncheckedCluster cluster = startCluster(1, 3);
    cluster.await(
        cluster.getAdmin().forceOperationsAsync(TOPIC, ForceOperations.Kind.SPLIT, 320_000));
    backUpRecord(cluster, 0);
    int rangeCount = describeTopic(cluster).getRangeCount();

    restoreCluster(cluster, cluster.replaceCluster(3));

    assertThat(describeTopic(cluster).getRangeCount()).isEqualTo(rangeCount).isGreaterThan(320_000);
    assertThat(cluster.readToEnd(StartPosition.earliest())).containsExactly("0", DATA_LOST);
  }
}
