package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.rangelog.client.SendResult;
import io.rangelog.client.StartPosition;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.cluster.BrokerHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only the backup knows a topic, because the surviving broker was down at its creation. */
class EmptyTopicRebuildTest {
  private static final String TOPIC = "refunds";

  private final UncheckedCluster cluster = BackupSteps.startCluster(/* seed= */ 1, 3);

  @Test
  void topicWithABackedUpRecordSurvives() {
    requireTopicAfterLoss(/* hasRecord= */ true);
  }

  @Test
  void topicWithoutRecordsSurvives() {
    requireTopicAfterLoss(/* hasRecord= */ false);
  }

  @Test
  void topicWithoutRecordsReportsTheLossAndTakesRecords() {
    requireTopicAfterLoss(/* hasRecord= */ false);

    assertThat(sendRecord()).isEqualTo(SendResult.APPENDED);
    assertThat(ResumingConsumer.readToEnd(cluster.createHost(), TOPIC, StartPosition.earliest()))
        .containsExactly(ResumingConsumer.DATA_LOST, "0");
  }

  @Test
  void topicThatTheSurvivingLogHasDeletedStaysDeleted() {
    cluster.await(
        cluster.getAdmin().createTopicAsync(TOPIC, 1, TopicSettings.getDefaultInstance()));
    cluster.runForSeconds(20);
    cluster.await(cluster.getAdmin().deleteTopicAsync(TOPIC));

    BackupSteps.loseDisks(cluster, List.of(1, 2));

    assertThatCode(() -> cluster.await(cluster.getAdmin().describeTopicAsync(TOPIC, false)))
        .hasMessageContaining("TOPIC_NOT_FOUND");
  }

  private SendResult sendRecord() {
    return cluster.await(
        UncheckedCluster.startSend(
            cluster.await(cluster.createClient().createProducerAsync(TOPIC, "producer")),
            0,
            Keys.LOWER));
  }

  private void requireTopicAfterLoss(boolean hasRecord) {
    cluster.getBrokers().getFirst().crash();
    cluster.runForSeconds(10);
    cluster.await(
        cluster.getAdmin().createTopicAsync(TOPIC, 1, TopicSettings.getDefaultInstance()));
    if (hasRecord) {
      sendRecord();
    }
    cluster.runForSeconds(20);
    cluster.getBrokers(List.of(1, 2)).forEach(BrokerHost::crash);
    cluster.getBrokers().getFirst().start();

    BackupSteps.loseDisks(cluster, List.of(1, 2));

    assertThatCode(() -> cluster.await(cluster.getAdmin().describeTopicAsync(TOPIC, false)))
        .doesNotThrowAnyException();
  }
}
