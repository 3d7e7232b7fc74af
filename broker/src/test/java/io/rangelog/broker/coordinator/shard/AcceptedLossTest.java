package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.LossSpans;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.SnapshotEncoder;
import io.rangelog.broker.proto.ShardReport;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.GetRoutes;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AcceptedLossTest {
  private final FakeCluster cluster = new FakeCluster(6);

  @BeforeEach
  void createTopic() {
    cluster.createTopic(FakeCluster.TOPIC_NAME, 1, TopicSettings.newBuilder().setAutoscale(false));
    cluster.setUniformTraffic(100);
  }

  @Test
  void closedStreamIsTruncatedOnlyWhenEveryDiskHasRepliedOrIsAcceptedAsLost() {
    OpenStream stream = moveTopic(3, 4, 5);
    long survivingPosition = cluster.brokers.get(5).getCopy(stream).lastPosition;
    cluster.runForSeconds(3);
    moveTopic(0, 1, 2);
    cluster.brokers.subList(3, 6).forEach(broker -> broker.setAlive(false));
    cluster.brokers.get(5).getCopy(stream).lastPosition = survivingPosition;
    cluster.brokers.get(5).restart();
    cluster.brokers.get(3).declareLost(/* acceptDataLoss= */ true);
    cluster.brokers.get(3).restartWithEmptyDisk();
    cluster.runForSeconds(300);
    assertThat(cluster.getTopic().getLostRuns()).isEmpty();
    cluster.brokers.get(4).declareLost(/* acceptDataLoss= */ false);
    cluster.runForSeconds(300);
    assertThat(cluster.getTopic().getLostRuns()).isEmpty();

    cluster.brokers.get(4).declareLost(/* acceptDataLoss= */ true);
    cluster.runForSeconds(5);

    assertThat(cluster.getTopic().getLostRuns())
        .map(new LossSpans(cluster.getTopic())::getStartPosition)
        .containsExactly(survivingPosition, survivingPosition);
    assertThat(cluster.getMetadata().findClosedStream(stream.getStreamId()).completeReplicas())
        .hasSize(3);
  }

  @Test
  void restoreOfMetadataOfFeatureVersion02StartsAnArchiveGeneration() {
    cluster.restoreEmptyShard();
    assertThat(cluster.getMetadata().getFeatureVersion()).isEqualTo(FeatureVersion.V0_2);

    cluster.runForSeconds(5);

    assertThat(cluster.getMetadata().getArchiveLedger().getGenerations().getDirectoryRestoreId())
        .isNotZero();
    assertThat(cluster.getMetadata().isReconciling()).isFalse();
  }

  @Test
  void copyOnADiskWhoseIdHasChangedPreventsTruncation() {
    OpenStream stream = moveTopic(3, 4, 5);
    moveTopic(0, 1, 2);

    cluster.brokers.subList(3, 6).forEach(AcceptedLossTest::acceptLoss);
    cluster.brokers.get(5).diskId++;
    cluster.brokers.get(5).restart();
    cluster.runForSeconds(30);

    assertThat(cluster.getTopic().getLostRuns()).isEmpty();
    assertThat(cluster.getMetadata().findClosedStream(stream.getStreamId()).completeReplicas())
        .hasSize(3)
        .noneMatch(replica -> cluster.losses.isLost(replica.diskId()));
  }

  @Test
  void truncationKeepsTheBlocksOfAnUnlistedCopy() {
    OpenStream stream = moveTopic(3, 4, 5);
    FakeBroker unlisted = cluster.brokers.get(5);
    long survivingPosition = unlisted.getCopy(stream).lastPosition;
    unlisted.setAlive(false);
    cluster.runForSeconds(80);
    List<Integer> listedIds =
        ReplicaId.getBrokerIds(
            cluster.getMetadata().findClosedStream(stream.getStreamId()).replicas());
    assertThat(listedIds).doesNotContain(unlisted.brokerId);

    listedIds.forEach(brokerId -> acceptLoss(cluster.brokers.get(brokerId)));
    unlisted.restart();
    cluster.runForSeconds(30);

    assertThat(cluster.getMetadata().findClosedStream(stream.getStreamId()).endPosition())
        .isEqualTo(survivingPosition);
  }

  @Test
  void shardThatLostEntriesWaitsUntilForgottenStreamsAreFenced() {
    moveTopic(0, 1, 2);
    byte[] snapshot = SnapshotEncoder.encode(cluster.getMetadata());
    OpenStream forgotten = moveTopic(3, 4, 5);
    FakeBroker.Copy forgottenCopy = cluster.brokers.get(3).getCopy(forgotten);
    forgottenCopy.lastPosition = Long.MAX_VALUE / 4;
    cluster.dropsCommand = (brokerId, _) -> brokerId >= 3;

    cluster.loseEntriesAfter(snapshot);
    cluster.runForSeconds(300);
    cluster.replaceCoordinator();
    cluster.runForSeconds(1);
    ControlRequest.Builder request =
        cluster.createRequest().setGetRoutes(GetRoutes.getDefaultInstance());
    assertThat(cluster.executeRequest(request).getFailure().getMessage())
        .contains("are being recovered");
    List<FakeBroker> silentBrokers = cluster.brokers.subList(3, 6);
    cluster.brokers.subList(3, 5).forEach(broker -> broker.setAlive(false));
    cluster.runForSeconds(1);
    assertThat(cluster.executeRequest(request).getFailure().getMessage())
        .contains("[3, 4]", "declare-lost");
    silentBrokers.getLast().setAlive(false);
    cluster.runForSeconds(1);
    assertThat(cluster.executeRequest(request).getFailure().getMessage())
        .contains("[3, 4, 5]", "only 3 of 6 brokers")
        .doesNotContain("declare-lost");

    silentBrokers.forEach(broker -> broker.setAlive(true));
    cluster.dropsCommand = (_, _) -> false;
    cluster.runForSeconds(5);

    assertThat(cluster.getStream().getStreamId()).isGreaterThan(forgotten.getStreamId());
    assertThat(cluster.getTopic().getPendingOperations()).isEmpty();
    assertThat(cluster.getTopic().getLostRuns())
        .singleElement()
        .matches(run -> run.endPosition() > forgottenCopy.lastPosition);
    assertThat(cluster.getTopic().getClosedStreams()).allMatch(ClosedStream::isComplete);
    assertThat(cluster.brokers.get(3).getCopy(forgotten)).isSameAs(forgottenCopy);
  }

  @Test
  void shardThatLostEntriesCopiesLongestLogToMajorityBeforeClosing() {
    OpenStream stream = moveTopic(0, 1, 2);
    cluster.setUniformTraffic(0);
    long endPosition = ++cluster.brokers.get(0).getCopy(stream).lastPosition;
    cluster.dropsCommand = (_, command) -> command.hasCopy();
    cluster.loseEntriesAfter(SnapshotEncoder.encode(cluster.getMetadata()));
    cluster.runForSeconds(30);
    assertThat(cluster.isOpen(stream)).isTrue();

    cluster.dropsCommand = (_, _) -> false;
    cluster.waitUntilReplaced(stream, 5);
    assertThat(cluster.getMetadata().findClosedStream(stream.getStreamId()).endPosition())
        .isEqualTo(endPosition);
  }

  @Test
  void shardThatLostEntriesClosesALastCopyWithItsLostDisksListed() {
    OpenStream stream = moveTopic(0, 1, 2);
    cluster.brokers.subList(0, 2).forEach(AcceptedLossTest::acceptLoss);

    cluster.loseEntriesAfter(SnapshotEncoder.encode(cluster.getMetadata()));
    cluster.waitUntil(() -> !cluster.isOpen(stream), 5);

    assertThat(cluster.getMetadata().findClosedStream(stream.getStreamId()).replicas())
        .isEqualTo(stream.getReplicas());
  }

  @Test
  void reportOfAnotherCoordinatorIsNotAttributedToLostBrokerZero() {
    OpenStream stream = moveTopic(0, 1, 2);
    acceptLoss(cluster.brokers.getFirst());
    cluster.dropsCommand = (_, _) -> true;
    cluster.loseEntriesAfter(SnapshotEncoder.encode(cluster.getMetadata()));

    cluster.sendReports(
        StreamReports.newBuilder().setShardReport(ShardReport.getDefaultInstance()).build());
    cluster.runForSeconds(1);
    cluster.dropsCommand = (_, _) -> false;

    cluster.waitUntilReplaced(stream, 5);
  }

  private static void acceptLoss(FakeBroker broker) {
    broker.setAlive(false);
    broker.declareLost(/* acceptDataLoss= */ true);
  }

  /** Returns the new stream, after it has taken records. */
  private OpenStream moveTopic(Integer... brokerIds) {
    ControlRequest.Builder request = cluster.createForceRequest(ForceOperations.Kind.HANDOFF, 1);
    request.getForceOperationsBuilder().addAllTargetBrokerIds(List.of(brokerIds));
    cluster.awaitForcedRequest(request);
    cluster.runForSeconds(3);
    return cluster.getStream();
  }
}
