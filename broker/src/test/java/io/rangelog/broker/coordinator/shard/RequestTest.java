package io.rangelog.broker.coordinator.shard;

import static io.rangelog.protocol.proto.ForceOperations.Kind.HANDOFF;
import static io.rangelog.protocol.proto.ForceOperations.Kind.MERGE;
import static io.rangelog.protocol.proto.ForceOperations.Kind.SPLIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.proto.AlterTopic;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.CreateTopic;
import io.rangelog.protocol.proto.DeleteTopic;
import io.rangelog.protocol.proto.DescribeTopic;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.GetRoutes;
import io.rangelog.protocol.proto.ListSeals;
import io.rangelog.protocol.proto.Routes;
import io.rangelog.protocol.proto.SealList;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestTest {
  private final FakeCluster cluster = new FakeCluster(6);

  @Test
  void retriesOfCreateAndDeleteApplyOnce() {
    ControlRequest.Builder create = createCreateRequest();
    ControlRequest.Builder delete =
        cluster.createRequest().setDeleteTopic(DeleteTopic.getDefaultInstance());
    long firstId = getTopicId(create);

    assertThat(getTopicId(create)).isEqualTo(firstId);
    assertThat(cluster.executeRequest(createCreateRequest()).getFailure().getCode())
        .isEqualTo(StatusCode.TOPIC_ALREADY_EXISTS);
    assertThat(getTopicId(delete)).isEqualTo(firstId);
    assertThat(getTopicId(create)).isEqualTo(firstId);
    assertThat(cluster.getTopic()).isNull();

    long secondId = getTopicId(createCreateRequest());
    assertThat(getTopicId(delete)).isEqualTo(firstId);
    assertThat(cluster.getTopic().getTopicId()).isEqualTo(secondId).isNotEqualTo(firstId);
  }

  @Test
  void topicIsCreatedOnlyWithALiveMajorityOfReplicas() {
    for (int brokerId = 1; brokerId < 6; brokerId++) {
      cluster.brokers.get(brokerId).setAlive(false);
    }
    cluster.runForSeconds(0.1);
    ControlRequest.Builder create = createCreateRequest();

    assertThat(cluster.executeRequest(create).getFailure().getCode())
        .isEqualTo(StatusCode.UNAVAILABLE);
    assertThat(cluster.getTopic()).isNull();

    cluster.brokers.get(5).setAlive(true);
    cluster.runForSeconds(0.1);

    assertThat(cluster.executeRequest(create).hasTopicState()).isTrue();
    assertThat(cluster.getTopic().getOpenStreams())
        .isNotEmpty()
        .allSatisfy(stream -> assertThat(stream.getBrokerIds()).contains(0, 5));
  }

  @Test
  void newTopicWithTwoLiveBrokersListsTheLastFailedOne() {
    for (int brokerId : List.of(2, 3, 5, 4)) {
      cluster.brokers.get(brokerId).setAlive(false);
      cluster.runForSeconds(1);
    }

    cluster.createTopic(1);

    assertThat(cluster.getStream().getBrokerIds()).containsExactlyInAnyOrder(0, 1, 4);
  }

  @Test
  void invalidRequestsNameTheirError() {
    cluster.createTopic(4);
    ControlRequest.Builder zeroRetention = createCreateRequest();
    zeroRetention.getCreateTopicBuilder().getSettingsBuilder().setRetentionMillis(0);
    ControlRequest.Builder invalidRate = cluster.createRequest();
    invalidRate.getAlterTopicBuilder().getSettingsBuilder().setSplitRecordsPerSecond(Double.NaN);
    ControlRequest.Builder reversedInterval = cluster.createRequest();
    reversedInterval.getLocateBuilder().addPositionsBuilder().getIntervalBuilder().setFirst(1);
    ControlRequest.Builder unknownBroker = cluster.createForceRequest(HANDOFF, 1);
    unknownBroker.getForceOperationsBuilder().addTargetBrokerIds(17);

    assertInvalid(createCreateRequest().setTopicName("a/b"), "'a/b'");
    assertInvalid(createCreateRequest().setTopicName("a".repeat(250)), "limit is 249");
    assertInvalid(
        cluster.createRequest().setCreateTopic(CreateTopic.newBuilder().setRangeCount(-1)), "-1");
    assertInvalid(zeroRetention, "retention of 0 ms");
    assertInvalid(invalidRate, "NaN");
    assertInvalid(reversedInterval, "above last");
    assertInvalid(unknownBroker, "broker 17");
    assertInvalid(cluster.createForceRequest(MERGE, 4), "at most 3 merges");
    assertInvalid(cluster.createForceRequest(SPLIT, Integer.MAX_VALUE), "limit");
    assertInvalid(cluster.createForceRequest(SPLIT, 0), "not positive");
    assertInvalid(cluster.createRequest(), "BODY_NOT_SET");
  }

  @Test
  void deposedCoordinatorGivesRoutesButNoFinalAnswer() {
    cluster.createTopic(1);
    cluster.deposed = true;
    List<ControlResponse> responses = new ArrayList<>();

    long topicId = cluster.getTopic().getTopicId();
    cluster.sendRequest(createRoutesRequest().setTopicId(topicId), responses::add);
    cluster.sendRequest(createRoutesRequest(), responses::add);
    cluster.sendRequest(createRoutesRequest().setTopicName("missing"), responses::add);
    cluster.runForSeconds(1);
    assertThat(responses).singleElement().matches(ControlResponse::hasRoutes);

    cluster.deposed = false;
    assertThat(
            cluster
                .executeRequest(createRoutesRequest().setTopicName("missing"))
                .getFailure()
                .getCode())
        .isEqualTo(StatusCode.TOPIC_NOT_FOUND);
  }

  @Test
  void alterChangesOnlyPresentSettings() {
    cluster.createTopic(1);

    cluster.executeRequest(
        cluster
            .createRequest()
            .setAlterTopic(
                AlterTopic.newBuilder()
                    .setSettings(TopicSettings.newBuilder().setAutoscale(false))));

    assertThat(describeTopic().getSettings())
        .isEqualTo(
            TopicSettings.newBuilder()
                .setRetentionMillis(604_800_000)
                .setSplitRecordsPerSecond(100)
                .setAutoscale(false)
                .build());
  }

  @Test
  void forcedCountsAreExactAcrossCoordinatorChanges() {
    cluster.createTopic(48);
    assertThat(describeTopic().getOpenStreamCount()).isEqualTo(3);

    for (ControlRequest.Builder request :
        List.of(
            cluster.createForceRequest(SPLIT, 5_000),
            cluster.createForceRequest(HANDOFF, 1_000),
            cluster.createForceRequest(MERGE, 5_047))) {
      cluster.executeRequest(request);
      for (int i = 0; i < 3; i++) {
        cluster.runForSeconds(0.005);
        cluster.replaceCoordinator();
      }
      assertThat(cluster.awaitForcedRequest(request).hasForcedProgress()).isTrue();
    }

    TopicState state = describeTopic();
    assertThat(state.getSplitCount()).isEqualTo(5_000);
    assertThat(state.getMergeCount()).isEqualTo(5_047);
    assertThat(state.getHandoffCount()).isGreaterThan(1_000);
    assertThat(state.getRangesList()).hasSize(1);
    assertThat(state.getOpenStreamCount()).isEqualTo(1);
  }

  @Test
  void childIsHandedToChosenBrokersWithoutTimerAndStaysThere() {
    cluster.createTopic(1);
    assertThat(cluster.executeRequest(createRoutesRequest()).getRoutes().getRunsCount())
        .isEqualTo(1);
    OpenStream source = cluster.getStream();
    List<Integer> otherIds = source.getBrokerIds().stream().map(id -> (id + 3) % 6).toList();
    cluster.awaitForcedRequest(cluster.createForceRequest(SPLIT, 1));
    ControlRequest.Builder handoff = cluster.createForceRequest(HANDOFF, 1);
    handoff.getForceOperationsBuilder().setKeyHash(-1).addAllTargetBrokerIds(otherIds);

    cluster.executeRequest(handoff);
    cluster.runForSeconds(0.02);
    assertThat(cluster.executeRequest(handoff).getForcedProgress().getRemainingCount()).isZero();
    cluster.runForSeconds(120);

    assertThat(cluster.getTopic().getOwner(-1).getBrokerIds()).isEqualTo(otherIds);
    assertThat(cluster.executeRequest(createRoutesRequest()).getRoutes().getRunsList())
        .extracting(Routes.Run::getLeaderAddress)
        .containsExactly("broker-" + source.getLeaderId(), "broker-" + otherIds.getFirst());
    ListSeals.Builder afterSplit = ListSeals.newBuilder().setAfterSealNumber(1);
    assertThat(
            cluster
                .executeRequest(cluster.createRequest().setListSeals(afterSplit))
                .getSealList()
                .getSealsList())
        .singleElement()
        .matches(seal -> seal.getKind() == SealList.Seal.Kind.HANDOFF)
        .matches(seal -> seal.getInterval().equals(HashInterval.ALL.getUpperHalf().toProto()));
  }

  @Test
  void handoffWhosePrepareStallsIsDroppedAndFinallyAbandoned() {
    cluster.createTopic(1);
    OpenStream source = cluster.getStream();
    cluster.brokers.forEach(broker -> broker.completesPrepares = false);

    ControlResponse response = cluster.awaitForcedRequest(cluster.createForceRequest(HANDOFF, 1));
    cluster.runForSeconds(11);

    assertThat(response.getFailure().getMessage()).contains("1 of 1 HANDOFF");
    assertThat(cluster.getTopic().getOpenStreams()).containsExactly(source);
  }

  @Test
  void handoffWhoseTargetLosesItsQuorumAfterPrepareReopensOnSource() {
    cluster.createTopic(1);
    OpenStream source = cluster.getStream();
    List<Integer> otherIds = source.getBrokerIds().stream().map(id -> (id + 3) % 6).toList();
    ControlRequest.Builder handoff = cluster.createForceRequest(HANDOFF, 1);
    handoff.getForceOperationsBuilder().addAllTargetBrokerIds(otherIds);
    cluster.executeRequest(handoff);
    cluster.waitUntil(() -> !source.getOperations().isEmpty(), 1);

    otherIds.forEach(id -> cluster.brokers.get(id).setAlive(false));
    cluster.runForSeconds(1);

    assertThat(cluster.getTopic().getOpenStreams()).containsExactly(source);
    assertThat(cluster.getTopic().getPendingOperations()).isEmpty();
  }

  private ControlRequest.Builder createCreateRequest() {
    return cluster.createRequest().setCreateTopic(CreateTopic.getDefaultInstance());
  }

  private ControlRequest.Builder createRoutesRequest() {
    return cluster.createRequest().setGetRoutes(GetRoutes.getDefaultInstance());
  }

  private long getTopicId(ControlRequest.Builder request) {
    ControlResponse response = cluster.executeRequest(request);
    assertThat(response.hasTopicState()).isTrue();
    return response.getTopicState().getTopicId();
  }

  private TopicState describeTopic() {
    DescribeTopic.Builder body = DescribeTopic.newBuilder().setIncludeRanges(true);
    return cluster.executeRequest(cluster.createRequest().setDescribeTopic(body)).getTopicState();
  }

  @Test
  void rangesOfAllShardsOfABrokerShareOneBudget() {
    cluster.rangeBudget.addShard(4, () -> new RangeBudget.Usage(1_000_000 - 10, 1, 1, 0));
    cluster.createTopic(4);
    ControlRequest.Builder create = createCreateRequest().setTopicName("other");
    create.getCreateTopicBuilder().setRangeCount(7);

    assertInvalid(create, "of which 6 are free");
    assertInvalid(
        cluster.createForceRequest(ForceOperations.Kind.SPLIT, 7), "7 more ranges do not fit");

    cluster.setUniformTraffic(100_000);
    cluster.runForSeconds(30);
    assertThat(cluster.getTopic().getRangeCount()).isEqualTo(10);
  }

  @Test
  void concurrentCreationsShareTheTopicBudget() {
    // The heap of 1,000,000 ranges allows 6,696 topics.
    cluster.rangeBudget.addShard(4, () -> new RangeBudget.Usage(6_694, 6_694, 6_694, 0));
    List<ControlResponse> responses = new ArrayList<>();
    for (String name : List.of(FakeCluster.TOPIC_NAME, "second", "third")) {
      cluster.sendRequest(createCreateRequest().setTopicName(name), responses::add);
    }
    cluster.runForSeconds(1);

    assertThat(cluster.getMetadata().getTopics()).hasSize(2);
    assertThat(responses.getFirst().getFailure().getCode())
        .isEqualTo(StatusCode.RESOURCE_EXHAUSTED);
    cluster.executeRequest(
        cluster.createRequest().setDeleteTopic(DeleteTopic.getDefaultInstance()));
    assertThat(cluster.executeRequest(createCreateRequest().setTopicName("third")).hasTopicState())
        .isTrue();
  }

  @Test
  void singleForcedSplitsAndMergesDoNotWaitForEachOther() {
    cluster.createTopic(64);
    // As under load, each operation takes longer than the interval between requests.
    cluster.commandDelayNanos = 300_000_000;
    for (int index = 0; index < 896; index++) {
      ForceOperations.Kind kind =
          index % 2 == 0 ? ForceOperations.Kind.SPLIT : ForceOperations.Kind.MERGE;
      cluster.sendRequest(cluster.createForceRequest(kind, 1), _ -> {});
      cluster.runForSeconds(1.0 / 13);
    }
    cluster.runForSeconds(3);

    assertThat(cluster.getTopic().getSealLog().getSplitCount()).isEqualTo(448);
    assertThat(cluster.getTopic().getSealLog().getMergeCount()).isEqualTo(448);
  }

  private void assertInvalid(ControlRequest.Builder request, String expectedText) {
    ControlResponse response = cluster.executeRequest(request);
    assertThat(response.getFailure().getCode()).isEqualTo(StatusCode.INVALID_ARGUMENT);
    assertThat(response.getFailure().getMessage()).contains(expectedText);
  }
}
