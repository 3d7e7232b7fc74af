package io.rangelog.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.GetRoutes;
import io.rangelog.protocol.proto.ListTopics;
import io.rangelog.protocol.proto.Locate;
import io.rangelog.protocol.proto.StatusCode;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoutingTest {
  private final TestCluster cluster = TestCluster.startFounders(3);
  private final TestBroker coordinator = cluster.findCoordinator(0);
  private final TestBroker other = cluster.getBroker((coordinator.getBrokerId() + 1) % 3);

  private static ControlRequest.Builder createRead() {
    return ControlRequest.newBuilder().setListTopics(ListTopics.getDefaultInstance());
  }

  /** Returns a request for shard 0 that {@link FakeShard} never answers. */
  private static ControlRequest.Builder createUnansweredRequest() {
    return ControlRequest.newBuilder().setShard(0).setGetRoutes(GetRoutes.getDefaultInstance());
  }

  private StatusCode getFailureCode(ControlRequest.Builder request) {
    return cluster.callBroker(other, request).getFailure().getCode();
  }

  @Test
  void nameAndIdAndShardReachTheSameCoordinatorThroughEveryBroker() {
    cluster.writeName(other, "parcels");
    int shard = ShardIds.getShardOfTopic("parcels", cluster.shardCount);
    for (TestBroker broker : cluster.brokers) {
      for (ControlRequest.Builder request :
          List.of(
              createRead().setTopicName("parcels"),
              createRead().setTopicId(ShardIds.createId(shard, 9)),
              createRead().setShard(shard))) {
        assertThat(cluster.callBroker(broker, request).getTopicList().getNamesList())
            .containsExactly("parcels");
      }
    }
  }

  @Test
  void invalidRequestsGetFailures() {
    assertThat(getFailureCode(createRead())).isEqualTo(StatusCode.INVALID_ARGUMENT);
    assertThat(getFailureCode(createRead().setShard(-1))).isEqualTo(StatusCode.INVALID_ARGUMENT);
    assertThat(getFailureCode(createRead().setShard(4))).isEqualTo(StatusCode.INVALID_ARGUMENT);
    assertThat(getFailureCode(ControlRequest.newBuilder().setShard(0)))
        .isEqualTo(StatusCode.INVALID_ARGUMENT);
    assertThat(getFailureCode(createRead().setTopicName("n".repeat(5 << 20))))
        .isEqualTo(StatusCode.INVALID_ARGUMENT);
    assertThat(getFailureCode(createRead().setTopicId(ShardIds.createId(200, 1))))
        .isEqualTo(StatusCode.TOPIC_NOT_FOUND);
  }

  @Test
  void malformedFrameClosesOnlyItsConnection() {
    ControlClient truncated = cluster.connectClient(other);
    ControlClient wrongType = cluster.connectClient(other);
    ControlClient valid = cluster.connectClient(other);
    truncated.sendFrame(FrameType.CONTROL_REQUEST, new byte[] {0x12, 0x7f});
    wrongType.sendFrame(FrameType.PRODUCE, new byte[0]);
    cluster.waitUntil(() -> truncated.closed && wrongType.closed, 100);
    valid.sendRequest(createRead().setShard(0));
    cluster.waitUntil(() -> !valid.responses.isEmpty(), 100);
    assertThat(valid.responses.getFirst().hasTopicList()).isTrue();
  }

  @Test
  void shardWithoutQuorumIsUnavailable() {
    cluster.brokers.stream().filter(broker -> broker != other).forEach(TestBroker::crash);
    cluster.runFor(1_000);
    ControlClient client = cluster.connectClient(other);
    client.sendRequest(createRead().setShard(0));
    cluster.waitUntil(() -> !client.responses.isEmpty(), 400);
    assertThat(client.responses.getFirst().getFailure().getCode())
        .isEqualTo(StatusCode.UNAVAILABLE);
    assertThat(cluster.getStatus(other).getShardsList())
        .noneMatch(shard -> shard.hasCoordinatorBrokerId());
  }

  @Test
  void pendingRequestFailsWhenCoordinatorCrashes() {
    ControlClient client = cluster.connectClient(other);
    client.sendRequest(createUnansweredRequest());
    cluster.runFor(100);
    coordinator.crash();
    cluster.waitUntil(() -> !client.responses.isEmpty(), 50);
    cluster.runFor(10_000);
    assertThat(client.responses)
        .map(response -> response.getFailure().getCode())
        .containsExactly(StatusCode.UNAVAILABLE);
  }

  @Test
  void healthRequestsSurviveAPlannedChangeOfCoordinator() {
    ControlClient client = cluster.connectClient(other);
    ControlRequest.Builder request =
        ControlRequest.newBuilder().setShard(0).setGetHealth(GetHealth.getDefaultInstance());
    coordinator.shards.get(0).ignoresHealthRequests = true;
    client.sendRequest(request);
    cluster.runFor(600);

    coordinator.node.transferLeaderships(() -> {});
    cluster.waitUntil(() -> !client.responses.isEmpty(), 1_000);

    assertThat(client.responses.getFirst().getFailure().getMessage()).isEmpty();
    assertThat(client.responses.getFirst().hasHealth()).isTrue();
  }

  @Test
  void pendingLocateIsChargedForItsParsedPositions() {
    Locate.Builder locate = Locate.newBuilder();
    for (int index = 0; index < 4096; index++) {
      locate.addPositionsBuilder().setPosition(1).getIntervalBuilder().setFirst(1).setLast(1);
    }
    ControlClient client = cluster.connectClient(other);

    // Together they have 10 MB on the wire, and 39 MB once parsed.
    for (int requestId = 0; requestId < 100; requestId++) {
      client.sendRequest(
          ControlRequest.newBuilder().setRequestId(requestId).setShard(0).setLocate(locate));
      cluster.runFor(5);
    }

    assertThat(client.responses)
        .isNotEmpty()
        .allMatch(response -> response.getFailure().getMessage().contains("too many pending"));
  }

  @Test
  void connectionWithManyUnansweredRequestsIsNotRead() {
    ControlClient client = cluster.connectClient(other);
    for (int requestId = 0; requestId < 400; requestId++) {
      client.sendRequest(createUnansweredRequest().setRequestId(requestId));
      cluster.runFor(2);
    }
    assertThat(coordinator.shards.get(0).unansweredCount).isBetween(256, 260);
    cluster.waitUntil(() -> client.responses.size() == 400, 15_000);
    assertThat(client.responses).map(ControlResponse::getRequestId).doesNotHaveDuplicates();
  }
}
