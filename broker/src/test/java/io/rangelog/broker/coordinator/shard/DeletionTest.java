package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.CreateTopic;
import io.rangelog.protocol.proto.DeleteTopic;
import io.rangelog.protocol.proto.StatusCode;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeletionTest {
  private final FakeCluster cluster = new FakeCluster(6);
  private OpenStream stream;

  @BeforeEach
  void createTopic() {
    cluster.createTopic(1);
    stream = cluster.getStream();
  }

  @Test
  void nameStaysInUseWhileUnreachableReplicasCanCommit() {
    cutReplicas(0, 1);
    ControlRequest.Builder delete = createDeleteRequest();
    assertWaitsForReplicas(cluster.executeRequest(delete));

    cluster.runForSeconds(3600);
    cluster.replaceCoordinator();
    assertWaitsForReplicas(cluster.executeRequest(delete));
    assertWaitsForReplicas(cluster.executeRequest(createDeleteRequest()));
    assertWaitsForReplicas(
        cluster.executeRequest(
            cluster.createRequest().setCreateTopic(CreateTopic.getDefaultInstance())));

    cutReplicas();
    assertThat(cluster.executeRequest(delete).getTopicState().getTopicId())
        .isEqualTo(stream.getTopic().getTopicId());
    cluster.createTopic(1);
    cluster.waitUntil(
        () -> cluster.brokers.stream().allMatch(broker -> broker.getCopy(stream) == null), 5);
  }

  @Test
  void stoppedLeaderCompletesDeletion() {
    cutReplicas(1, 2);
    assertThat(cluster.executeRequest(createDeleteRequest()).hasTopicState()).isTrue();
  }

  @Test
  void stoppedFollowersCompleteDeletion() {
    cutReplicas(0);
    assertThat(cluster.executeRequest(createDeleteRequest()).hasTopicState()).isTrue();
  }

  @Test
  void declaredLossCompletesDeletion() {
    cutReplicas(0, 1);
    ControlRequest.Builder delete = createDeleteRequest();
    assertWaitsForReplicas(cluster.executeRequest(delete));
    cluster.getReplica(stream, 1).declareLost(/* acceptDataLoss= */ false);
    cluster.runForSeconds(1);
    assertThat(cluster.executeRequest(delete).hasTopicState()).isTrue();
  }

  private void cutReplicas(int... indexes) {
    List<Integer> brokerIds = Arrays.stream(indexes).mapToObj(stream.getBrokerIds()::get).toList();
    cluster.dropsCommand = (brokerId, _) -> brokerIds.contains(brokerId);
  }

  private ControlRequest.Builder createDeleteRequest() {
    return cluster.createRequest().setDeleteTopic(DeleteTopic.getDefaultInstance());
  }

  private void assertWaitsForReplicas(ControlResponse response) {
    assertThat(response.getFailure().getCode()).isEqualTo(StatusCode.UNAVAILABLE);
    assertThat(response.getFailure().getMessage())
        .contains(new TreeSet<>(stream.getBrokerIds().subList(0, 2)).toString(), "declare-lost");
  }
}
