package io.rangelog.broker.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.cluster.routing.Failures;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.broker.coordinator.Responses;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.Command;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.CreateTopic;
import io.rangelog.protocol.proto.ForceOperations.Kind;
import io.rangelog.protocol.proto.ListTopics;
import io.rangelog.protocol.proto.SealList.Seal;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.TopicList;
import io.rangelog.protocol.proto.TopicSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The metadata of all topics together stays within one broker's {@link RangeBudget}. */
class HeapBudgetTest {
  private static final int MAX_RANGE_COUNT = 1_000_000;
  private static final int MAX_TOPIC_COUNT = 6_696;
  private static final List<String> NAMES = IntStream.range(0, 8).mapToObj(i -> "t" + i).toList();

  private final FakeCluster cluster = new FakeCluster(3);

  @Test
  void automaticSplitsOfSeveralTopicsShareTheFreeRanges() {
    NAMES.forEach(
        name ->
            cluster.createTopic(name, 1, TopicSettings.newBuilder().setSplitRecordsPerSecond(1)));
    addOtherShard(MAX_RANGE_COUNT - 500, 1, 0);

    cluster.setUniformTraffic(100_000);
    cluster.runForSeconds(120);

    assertThat(countRanges()).isEqualTo(500);
  }

  @Test
  void concurrentForcedSplitsShareTheFreeRanges() {
    createIdleTopics();
    addOtherShard(MAX_RANGE_COUNT - 500, 1, 0);

    NAMES.forEach(
        name ->
            cluster.sendRequest(
                cluster.createForceRequest(Kind.SPLIT, 400).setTopicName(name), _ -> {}));
    cluster.runForSeconds(20);

    assertThat(countRanges()).isBetween(400, 500);
  }

  @Test
  void acceptedForcedSplitReservesItsRanges() {
    createIdleTopics();
    addOtherShard(MAX_RANGE_COUNT - 500, 1, 0);
    cluster.commandDelayNanos = 100_000_000;
    ControlRequest.Builder first = cluster.createForceRequest(Kind.SPLIT, 400).setTopicName("t0");
    cluster.executeRequest(first);

    ControlResponse second =
        cluster.executeRequest(cluster.createForceRequest(Kind.SPLIT, 400).setTopicName("t1"));

    assertThat(second.getFailure().getMessage()).contains("400 more ranges do not fit");
    assertThat(cluster.awaitForcedRequest(first).hasForcedProgress()).isTrue();
  }

  @Test
  void topicsAndRangesShareTheHeap() {
    addOtherShard(MAX_RANGE_COUNT * 3 / 4, MAX_TOPIC_COUNT * 3 / 4, 0);

    ControlResponse response =
        cluster.executeRequest(
            cluster.createRequest().setCreateTopic(CreateTopic.getDefaultInstance()));

    assertThat(response.getFailure().getMessage()).contains("raise the brokers' -Xmx");
    assertThat(cluster.rangeBudget.getFreeRangeCount()).isZero();
  }

  @Test
  void sealLogsOfAllTopicsShareOneLimit() {
    createIdleTopics();
    for (String name : NAMES) {
      int count = name.equals("t0") ? 3 : 2047;
      for (Kind kind : List.of(Kind.SPLIT, Kind.MERGE)) {
        cluster.awaitForcedRequest(cluster.createForceRequest(kind, count).setTopicName(name));
      }
    }
    // The heap of 8,000 ranges allows 6,000 seals.
    RangeBudget budget = new RangeBudget(8_000);
    budget.addSealLogs(3, cluster.getMetadata()::getTopics);
    TopicShard otherShard =
        new TopicShard(
            4, CoordinatorConfig.createDefault(), budget, cluster.process.createLoop("other"));
    Command.Builder command = Command.newBuilder().setFormatVersion(ShardMetadata.FORMAT_VERSION);
    command.addChangesBuilder().getAdvanceClockBuilder();

    for (int index = 0; index < 10_000; index++) {
      otherShard.apply(command.build().toByteArray());
    }

    List<List<Seal>> logs =
        cluster.getMetadata().getTopics().stream()
            .map(topic -> topic.getSealLog().getSealsAfter(0))
            .toList();
    assertThat(logs.stream().mapToInt(List::size).sum()).isEqualTo(6_000);
    assertThat(logs.getFirst().getFirst().getSealNumber()).isEqualTo(1);
    assertThat(logs).allMatch(log -> log.getLast().getInterval().getLast() == -1);
  }

  @Test
  void fullBudgetStopsTheHourlyRollsOfATopicWithAWeekOfClosedStreams() {
    cluster.createTopic(
        FakeCluster.TOPIC_NAME,
        1,
        TopicSettings.newBuilder().setAutoscale(false).setRetentionMillis(365 * 86_400_000L));
    cluster.setUniformTraffic(10);
    assertThat(
            cluster.awaitForcedRequest(cluster.createForceRequest(Kind.HANDOFF, 170)).hasFailure())
        .isFalse();
    cluster.runForSeconds(3700);
    int closedCount = cluster.getTopic().getClosedStreams().size();
    assertThat(closedCount).isGreaterThan(170);

    addOtherShard(1, 1, MAX_TOPIC_COUNT * 168L);
    cluster.runForSeconds(3700);

    assertThat(cluster.getTopic().getClosedStreams()).hasSize(closedCount);
  }

  @Test
  void endlessForcedHandoffIsRefused() {
    cluster.createTopic(4);

    ControlResponse response =
        cluster.executeRequest(cluster.createForceRequest(Kind.HANDOFF, Integer.MAX_VALUE));

    assertThat(response.getFailure().getCode()).isEqualTo(StatusCode.INVALID_ARGUMENT);
  }

  @Test
  void largeCreationYieldsToTheReservationOfAnotherCoordinator() {
    addRemoteShard(TopicList.newBuilder().setReservedRangeCount(MAX_RANGE_COUNT - 4999));
    assertThat(createLargeTopic().getFailure().getCode()).isEqualTo(StatusCode.UNAVAILABLE);
    assertThat(cluster.rangeBudget.getFreeRangeCount()).isEqualTo(MAX_RANGE_COUNT);

    addRemoteShard(TopicList.newBuilder().setReservedRangeCount(MAX_RANGE_COUNT - 5000));
    assertThat(createLargeTopic().getTopicState().getRangeCount()).isEqualTo(5000);
    assertThat(cluster.rangeBudget.getFreeRangeCount()).isEqualTo(MAX_RANGE_COUNT - 5000);
  }

  @Test
  void largeCreationCountsAShardThatOnlyAnotherMemberHolds() {
    addRemoteShard(TopicList.newBuilder().setRangeCount(MAX_RANGE_COUNT - 4999));

    ControlResponse response = createLargeTopic();

    assertThat(response.getFailure().getCode()).isEqualTo(StatusCode.INVALID_ARGUMENT);
    assertThat(response.getFailure().getMessage()).contains("4999 are free");
  }

  @Test
  void reservationIsVisibleToOtherCoordinatorsAndEndsWithItsTerm() {
    List<Consumer<ControlResponse>> responders = new ArrayList<>();
    addRemoteShard(responders::add);
    cluster.sendRequest(createLargeRequest(), _ -> {});
    cluster.waitUntil(() -> !responders.isEmpty(), 1);
    ControlRequest.Builder listTopics =
        cluster.createRequest().setListTopics(ListTopics.getDefaultInstance());
    assertThat(cluster.executeRequest(listTopics).getTopicList().getReservedRangeCount())
        .isEqualTo(5000);

    cluster.replaceCoordinator();
    responders.getFirst().accept(ControlResponse.getDefaultInstance());
    cluster.runForSeconds(1);

    assertThat(cluster.executeRequest(listTopics).getTopicList())
        .isEqualTo(TopicList.getDefaultInstance());
  }

  @Test
  void onlyALargeCreationNeedsTheOtherShards() {
    addRemoteShard(
        responder ->
            responder.accept(Responses.createFailure(StatusCode.UNAVAILABLE, "no quorum")));

    assertThat(createLargeTopic().getFailure().getCode()).isEqualTo(StatusCode.UNAVAILABLE);
    cluster.createTopic(4096);
  }

  @Test
  void forcedHandoffOnAFullBudgetEndsWithAnError() {
    cluster.createTopic(FakeCluster.TOPIC_NAME, 1, TopicSettings.newBuilder().setAutoscale(false));
    cluster.setUniformTraffic(10);
    cluster.awaitForcedRequest(cluster.createForceRequest(Kind.HANDOFF, 170));
    addOtherShard(1, 1, MAX_TOPIC_COUNT * 168L);

    ControlResponse response =
        cluster.awaitForcedRequest(cluster.createForceRequest(Kind.HANDOFF, 1));

    assertThat(response.getFailure().getMessage())
        .contains("1 of 1 HANDOFF operations were abandoned");
  }

  @Test
  void forcedSplitWhoseRangesWereTakenEndsWithAnError() {
    cluster.createTopic(FakeCluster.TOPIC_NAME, 1, TopicSettings.newBuilder().setAutoscale(false));
    addOtherShard(MAX_RANGE_COUNT - 500, 1, 0);
    cluster.commandDelayNanos = 100_000_000;
    ControlRequest.Builder request = cluster.createForceRequest(Kind.SPLIT, 400);
    cluster.executeRequest(request);
    addOtherShard(MAX_RANGE_COUNT, 1, 0);

    ControlResponse response = cluster.awaitForcedRequest(request);

    assertThat(response.getFailure().getMessage()).contains("SPLIT operations were abandoned");
  }

  @Test
  void consecutiveCreationsOfTwoCoordinatorsStayWithinTheLimitOnTopics() {
    assertThat(createTopicsOnTwoCoordinators(/* intervalSeconds= */ 1)).isOne();
  }

  @Test
  void concurrentCreationsOfTwoCoordinatorsStayWithinTheLimitOnTopics() {
    assertThat(createTopicsOnTwoCoordinators(/* intervalSeconds= */ 0)).isOne();
  }

  /** Each broker has an outdated copy of the other shard, and knows no coordinator of it. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/concurrent-large-creations.md",
      withExceptions = AssertionError.class)
  void coordinatorsThatAreCutOffFromEachOtherStayWithinTheLimitOnTopics() {
    List<FakeCluster> shards = List.of(cluster, new FakeCluster(3));
    for (FakeCluster shard : shards) {
      shard.rangeBudget.addShard(4, () -> new RangeBudget.Usage(0, 0, 0, 0));
      shard.rangeBudget.addShard(5, () -> new RangeBudget.Usage(1, MAX_TOPIC_COUNT - 1, 0, 0));
      addRemoteShard(
          shard,
          responder -> responder.accept(Failures.createResponse(StatusCode.UNAVAILABLE, "")));
      sendCreation(shard, /* retryDelayNanos= */ 50_000_000L);
      shard.runForSeconds(1);
    }

    assertThat(shards.stream().mapToInt(shard -> shard.getMetadata().getTopics().size()).sum())
        .as("topics in the one free slot")
        .isLessThanOrEqualTo(1);
  }

  @Test
  void unavailableShardDoesNotBlockASmallCreationNearTheLimitOnTopics() {
    addOtherShard(1, MAX_TOPIC_COUNT - 1, 0);
    addRemoteShard(
        responder -> responder.accept(Failures.createResponse(StatusCode.UNAVAILABLE, "")));

    cluster.createTopic(1);

    assertThat(cluster.getMetadata().getTopics()).hasSize(1);
  }

  @Test
  void smallCreationNearTheLimitOnTopicsNeedsTheAnswerOfEachKnownCoordinator() {
    addOtherShard(1, MAX_TOPIC_COUNT - 1, 0);
    ClusterStatus.Builder status = ClusterStatus.newBuilder();
    status.addShardsBuilder().setShard(3).addMemberBrokerIds(0);
    status.addShardsBuilder().setShard(4).addMemberBrokerIds(0).setCoordinatorBrokerId(1);
    cluster.rangeBudget.setRequestSender(
        (request, responder) ->
            responder.accept(
                request.hasGetClusterStatus()
                    ? ControlResponse.newBuilder().setClusterStatus(status).build()
                    : Failures.createResponse(StatusCode.UNAVAILABLE, "")));

    ControlResponse response =
        cluster.executeRequest(
            cluster.createRequest().setCreateTopic(CreateTopic.getDefaultInstance()));

    assertThat(response.getFailure().getCode()).isEqualTo(StatusCode.UNAVAILABLE);
    assertThat(cluster.getMetadata().getTopics()).isEmpty();
  }

  @Test
  void creationsOfAReservedNameWaitForItsReservation() {
    addOtherShard(1, MAX_TOPIC_COUNT - 1, 0);
    List<Consumer<ControlResponse>> responders = new ArrayList<>();
    addRemoteShard(responders::add);
    ControlRequest.Builder request =
        cluster.createRequest().setCreateTopic(CreateTopic.getDefaultInstance());
    Map<String, ControlResponse> responses = new HashMap<>();
    cluster.sendRequest(request.setIdempotencyKey(1), each -> responses.put("original", each));
    cluster.waitUntil(() -> !responders.isEmpty(), 1);
    cluster.sendRequest(request.setIdempotencyKey(1), each -> responses.put("retry", each));
    cluster.sendRequest(request.setIdempotencyKey(2), each -> responses.put("other", each));
    cluster.runForSeconds(1);

    responders.getFirst().accept(ControlResponse.getDefaultInstance());
    cluster.waitUntil(() -> responses.size() == 3, 1);

    assertThat(responses.get("original").hasTopicState()).isTrue();
    assertThat(responses.get("retry").hasTopicState()).isTrue();
    assertThat(responses.get("other").getFailure().getCode())
        .isEqualTo(StatusCode.TOPIC_ALREADY_EXISTS);
  }

  /**
   * Each coordinator's broker is a member of the other shard, and has heap for one more topic.
   * Returns the count of created topics.
   */
  private int createTopicsOnTwoCoordinators(double intervalSeconds) {
    List<FakeCluster> shards = List.of(cluster, new FakeCluster(3));
    for (FakeCluster shard : shards) {
      FakeCluster other = shards.get(1 - shards.indexOf(shard));
      shard.rangeBudget.addShard(
          4, () -> RangeBudget.Usage.countUsage(other.getMetadata().getTopics()));
      shard.rangeBudget.addShard(5, () -> new RangeBudget.Usage(1, MAX_TOPIC_COUNT - 1, 0, 0));
      addRemoteShard(
          shard,
          responder ->
              other.sendRequest(
                  ControlRequest.newBuilder().setListTopics(ListTopics.getDefaultInstance()),
                  responder));
    }
    for (FakeCluster shard : shards) {
      sendCreation(shard, /* retryDelayNanos= */ 50_000_000L * (1 + shards.indexOf(shard)));
      shard.runForSeconds(intervalSeconds);
    }
    for (int millis = 0; millis < 1000; millis++) {
      shards.forEach(shard -> shard.runForSeconds(0.001));
    }
    return shards.stream().mapToInt(shard -> shard.getMetadata().getTopics().size()).sum();
  }

  /** Repeats the request after UNAVAILABLE, as a client does. */
  private static void sendCreation(FakeCluster shard, long retryDelayNanos) {
    shard.sendRequest(
        shard.createRequest().setCreateTopic(CreateTopic.getDefaultInstance()),
        response -> {
          if (response.getFailure().getCode() == StatusCode.UNAVAILABLE) {
            shard.scheduler.schedule(retryDelayNanos, () -> sendCreation(shard, retryDelayNanos));
          }
        });
  }

  private ControlResponse createLargeTopic() {
    return cluster.executeRequest(createLargeRequest());
  }

  private ControlRequest.Builder createLargeRequest() {
    return cluster.createRequest().setCreateTopic(CreateTopic.newBuilder().setRangeCount(5000));
  }

  private void addRemoteShard(TopicList.Builder list) {
    addRemoteShard(
        responder -> responder.accept(ControlResponse.newBuilder().setTopicList(list).build()));
  }

  private void addRemoteShard(Consumer<Consumer<ControlResponse>> listHandler) {
    addRemoteShard(cluster, listHandler);
  }

  /** Shard 4 shares one member with the tested shard 3. Shard 5 shares none, and never answers. */
  private static void addRemoteShard(
      FakeCluster shard, Consumer<Consumer<ControlResponse>> listHandler) {
    ClusterStatus.Builder status = ClusterStatus.newBuilder();
    status.addShardsBuilder().setShard(3).addAllMemberBrokerIds(List.of(0, 1, 2));
    status.addShardsBuilder().setShard(4).addAllMemberBrokerIds(List.of(2, 3, 4));
    status.addShardsBuilder().setShard(5).addAllMemberBrokerIds(List.of(3, 4, 5));
    shard.rangeBudget.setRequestSender(
        (request, responder) -> {
          if (request.hasGetClusterStatus()) {
            responder.accept(ControlResponse.newBuilder().setClusterStatus(status).build());
          } else if (request.getShard() == 4) {
            listHandler.accept(responder);
          }
        });
  }

  private void createIdleTopics() {
    NAMES.forEach(
        name -> cluster.createTopic(name, 1, TopicSettings.newBuilder().setAutoscale(false)));
  }

  private void addOtherShard(long rangeCount, long topicCount, long closedStreamCount) {
    cluster.rangeBudget.addShard(
        4, () -> new RangeBudget.Usage(rangeCount, topicCount, topicCount, closedStreamCount));
  }

  private int countRanges() {
    return cluster.getMetadata().getTopics().stream().mapToInt(Topic::getRangeCount).sum();
  }
}
