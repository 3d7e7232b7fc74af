package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.SealLog;
import io.rangelog.protocol.proto.DescribeTopic;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.TopicSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeferredLoadReportsTest {
  private final FakeCluster cluster = new FakeCluster(6);

  @BeforeEach
  void startRecoveryOfAnotherTopic() {
    cluster.createTopic(FakeCluster.TOPIC_NAME, 1, TopicSettings.newBuilder().setAutoscale(false));
    cluster.createTopic("other", 1, TopicSettings.newBuilder().setAutoscale(false));
    OpenStream stream = cluster.getMetadata().findTopic("other").getOwner(0);
    cluster.dropsCommand = (_, command) -> command.hasFence();
    cluster.getReplica(stream, 1).getCopy(stream).fenced = true;
    cluster.runForSeconds(0.3);
    cluster.setUniformTraffic(100);
  }

  @Test
  void loadIsReadOnlyAfterTheRecovery() {
    cluster.runForSeconds(1.5);
    assertThat(getRecordsPerSecond()).isZero();

    cluster.setUniformTraffic(0);
    cluster.dropsCommand = (_, _) -> false;
    cluster.runForSeconds(0.5);

    assertThat(getRecordsPerSecond()).isPositive();
  }

  @Test
  void stuckRecoveryDefersLoadOnlyBriefly() {
    cluster.runForSeconds(3.5);

    assertThat(getRecordsPerSecond()).isPositive();
  }

  @Test
  void forcedSplitOfALargeTopicWaitsUntilAfterTheFailover() {
    cluster.createTopic("large", 4096, TopicSettings.newBuilder().setAutoscale(false));
    SealLog seals = cluster.getMetadata().findTopic("large").getSealLog();
    cluster.executeRequest(
        cluster
            .createRequest()
            .setTopicName("large")
            .setForceOperations(
                ForceOperations.newBuilder().setKind(ForceOperations.Kind.SPLIT).setCount(1)));
    cluster.runForSeconds(1);
    cluster.dropsCommand = (_, _) -> false;
    cluster.runForSeconds(0.5);

    assertThat(seals.getSplitCount()).isZero();

    cluster.runForSeconds(2);

    assertThat(seals.getSplitCount()).isEqualTo(1);
  }

  private double getRecordsPerSecond() {
    DescribeTopic.Builder describe = DescribeTopic.newBuilder().setIncludeRanges(true);
    return cluster
        .executeRequest(cluster.createRequest().setDescribeTopic(describe))
        .getTopicState()
        .getRanges(0)
        .getRecordsPerSecond();
  }
}
