package io.rangelog.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.simulator.cluster.BrokerHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only the backup knows a topic, because the surviving broker was down at its creation. */
class EmptyTopicRebuildTest {
  private static final String TOPIC = "refunds";

  private final UncheckedCluster cluster = BackupSteps.startCluster(/* seed= */ 1, 3);

  @Test
  void topicWithABackedUpRecordSurvives() {
    requireTopicAfterLoss(/* hasRecord= */ true);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/rebuild-drops-empty-topic.md",
      withExceptions = AssertionError.class)
  void topicWithoutRecordsSurvives() {
    requireTopicAfterLoss(/* hasRecord= */ false);
  }

  private void requireTopicAfterLoss(boolean hasRecord) {
    cluster.getBrokers().getFirst().crash();
    cluster.runForSeconds(10);
    cluster.await(
        cluster.getAdmin().createTopicAsync(TOPIC, 1, TopicSettings.getDefaultInstance()));
    if (hasRecord) {
      cluster.await(
          UncheckedCluster.startSend(
              cluster.await(cluster.createClient().createProducerAsync(TOPIC, "producer")),
              0,
              Keys.LOWER));
    }
    cluster.runForSeconds(20);
    cluster.getBrokers(List.of(1, 2)).forEach(BrokerHost::crash);
    cluster.getBrokers().getFirst().start();

    BackupSteps.loseDisks(cluster, List.of(1, 2));

    assertThatCode(() -> cluster.await(cluster.getAdmin().describeTopicAsync(TOPIC, false)))
        .doesNotThrowAnyException();
  }
}
