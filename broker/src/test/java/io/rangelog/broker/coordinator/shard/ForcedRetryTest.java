package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ForceOperations;
import org.junit.jupiter.api.Test;

class ForcedRetryTest {
  @Test
  void handoffWhoseTargetFailsAtOnceIsRetriedWithBackoff() {
    FakeCluster cluster = new FakeCluster(6);
    cluster.createTopic(1);
    long firstStreamId = cluster.getStream().getStreamId();
    FakeBroker target =
        cluster.brokers.stream()
            .filter(broker -> !cluster.getStream().getBrokerIds().contains(broker.brokerId))
            .findFirst()
            .orElseThrow();
    // The broker is alive in the gossip, but refuses to lead any stream.
    target.declareLost(/* acceptDataLoss= */ false);
    ControlRequest.Builder request = cluster.createForceRequest(ForceOperations.Kind.HANDOFF, 1);
    request.getForceOperationsBuilder().addTargetBrokerIds(target.brokerId);

    assertThat(cluster.executeRequest(request).getForcedProgress().getRemainingCount()).isOne();
    cluster.runForSeconds(10);

    assertThat(
            cluster.sentCommands.stream()
                .map(sent -> sent.command().getStream().getStreamId())
                .filter(streamId -> streamId != firstStreamId)
                .distinct()
                .count())
        .isBetween(3L, 20L);
    target.restartWithEmptyDisk();
    assertThat(cluster.awaitForcedRequest(request).hasFailure()).isFalse();
    assertThat(cluster.getStream().getLeaderId()).isEqualTo(target.brokerId);
  }
}
