package io.rangelog.broker.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.rangelog.broker.cluster.routing.Failures;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Tokens;
import io.rangelog.protocol.outbox.StagingTopic;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlRequest.BodyCase;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.GroupSummary;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.OutboxProgress;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.runtime.Network;
import io.rangelog.simulated.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestGuardTest {
  private static final long PARCELS_ID = 7;
  private static final long ORDERS_ID = 8;
  private static final String STAGING_NAME =
      new StagingTopic(List.of("parcels"), "fraud", 1).formatName();
  private static final long STAGING_ID = StagingTopic.tagTopicId(STAGING_NAME, 9);

  private final Scheduler scheduler = new Scheduler(1);
  private final TopicNames names =
      new TopicNames(scheduler.createProcess("broker").createLoop("control"), this::describeTopic);
  private final PendingBytes pendingBytes = new PendingBytes();
  private final List<Consumer<ControlResponse>> forwardedResponders = new ArrayList<>();
  private final List<ControlResponse> responses = new ArrayList<>();
  private boolean metadataAvailable = true;

  @ParameterizedTest
  @CsvSource({
    "CREATE_TOPIC, ADMIN",
    "ALTER_TOPIC, ADMIN",
    "DELETE_TOPIC, ADMIN",
    "FORCE_OPERATIONS, ADMIN",
    "LOCATE, CONSUME",
    "GET_ROUTES, PRODUCE CONSUME ADMIN",
    "DESCRIBE_TOPIC, PRODUCE CONSUME ADMIN",
    "LIST_SEALS, PRODUCE CONSUME ADMIN",
    "LOCATE_KEY, CONSUME",
    "LIST_UPLOADS, PRODUCE CONSUME ADMIN",
    "BODY_NOT_SET, none",
  })
  void forwardsOnlyWithTheRightOnTheTarget(BodyCase body, String allowedRights) {
    for (Right right : Right.values()) {
      Grant grant = new Grant("app", Map.of(right, List.of("parcels")), true);
      boolean expected = allowedRights.contains(right.name());
      assertThat(isForwarded(grant, createRequest(body).setTopicName("parcels")))
          .isEqualTo(expected);
      assertThat(isForwarded(grant, createRequest(body).setTopicId(PARCELS_ID)))
          .isEqualTo(expected);
      assertThat(isForwarded(grant, createRequest(body).setTopicName("orders"))).isFalse();
      assertThat(isForwarded(grant, createRequest(body).setTopicId(ORDERS_ID))).isFalse();
      assertThat(isForwarded(grant, createRequest(body).setShard(0))).isFalse();
    }
    assertThat(responses)
        .allMatch(response -> response.getFailure().getCode() == StatusCode.PERMISSION_DENIED);
  }

  @ParameterizedTest
  @CsvSource({
    "JOIN, CONSUME",
    "HEARTBEAT, CONSUME",
    "WATCH, CONSUME",
    "OPEN_OUTBOX, CONSUME",
    "DISCARD_OUTPUT, ADMIN",
    "GET_STAGING_POSITION, none",
    "DESCRIBE, CONSUME ADMIN",
    "LIST_GROUPS, CONSUME ADMIN",
    "RESET, none",
    "SKIP, none",
    "DELETE, ADMIN",
    "BODY_NOT_SET, none",
  })
  void forwardsGroupRequestsOnlyWithTheRight(GroupRequest.BodyCase body, String allowedRights) {
    ControlRequest.Builder request = ControlRequest.newBuilder();
    setEmptyField(request.getGroupRequestBuilder(), body.getNumber());
    for (Right right : Right.values()) {
      Grant grant = new Grant("app", Map.of(right, List.of("parcels")), true);
      assertThat(isForwarded(grant, request.setTopicName("parcels")))
          .isEqualTo(allowedRights.contains(right.name()));
      assertThat(isForwarded(grant, request.setTopicName("orders"))).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"JOIN, false", "HEARTBEAT, false", "DESCRIBE, true"})
  void consumerChangesOnlyItsOwnGroups(GroupRequest.BodyCase body, boolean allowsOtherGroup) {
    Isolation isolation = new Isolation(List.of("app.*"), null);
    Grant grant = new Grant("app", Map.of(Right.CONSUME, List.of("*")), false, isolation);
    ControlRequest.Builder request = ControlRequest.newBuilder().setTopicName("parcels");
    setEmptyField(request.getGroupRequestBuilder(), body.getNumber());

    request.getGroupRequestBuilder().setGroupName("app.eu");
    assertThat(isForwarded(grant, request)).isTrue();
    request.getGroupRequestBuilder().setGroupName("main");
    assertThat(isForwarded(grant, request)).isEqualTo(allowsOtherGroup);
  }

  @ParameterizedTest
  @CsvSource({"RESET", "SKIP"})
  void movingAGroupNeedsBothRightsOnItsTopic(GroupRequest.BodyCase body) {
    ControlRequest.Builder request = ControlRequest.newBuilder();
    setEmptyField(request.getGroupRequestBuilder(), body.getNumber());

    assertThat(isForwarded(createAdminGrant(), request.setTopicId(PARCELS_ID))).isTrue();
    assertThat(isForwarded(createAdminGrant(), request.setTopicId(ORDERS_ID))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"7, true", "8, false"})
  void onlyAConsumerLearnsKeyHashesFromAGroup(long topicId, boolean canConsume) {
    ControlRequest.Builder request = ControlRequest.newBuilder().setTopicId(topicId);
    request.getGroupRequestBuilder().getDescribeBuilder();
    ControlResponse.Builder response = ControlResponse.newBuilder();
    GroupSummary.Builder group = response.getGroupResponseBuilder().addGroupsBuilder();
    group.addPendingSkipsBuilder().setKeyHash(42);
    group.addFailingKeysBuilder().getIntervalBuilder().setFirst(42).setLast(42);
    assertThat(isForwarded(createAdminGrant(), request)).isTrue();

    forwardedResponders.getFirst().accept(response.build());

    GroupSummary received = responses.getLast().getGroupResponse().getGroups(0);
    assertThat(received.getPendingSkips(0).getKeyHash()).isEqualTo(canConsume ? 42 : 0);
    assertThat(received.getFailingKeysCount()).isEqualTo(canConsume ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"CONSUME, fraud, true", "CONSUME, other, false", "PRODUCE, *, false"})
  void wildcardReachesAStagingTopicByItsIdOnlyFromItsGroup(
      Right right, String groupPattern, boolean isAllowed) {
    Isolation isolation = new Isolation(List.of(groupPattern), null);
    Grant grant = new Grant("app", Map.of(right, List.of("*")), false, isolation);
    ControlRequest.Builder request = createRequest(BodyCase.GET_ROUTES);

    assertThat(isForwarded(grant, request.setTopicId(STAGING_ID))).isEqualTo(isAllowed);
    metadataAvailable = false;
    assertThat(isForwarded(grant, request.setTopicId(ORDERS_ID))).isTrue();
  }

  @Test
  void wildcardProducesToNoStagingTopicByItsId() {
    AccessControl control =
        new AccessControl(
            TokenTable.parse("version 1\napp " + Tokens.hashToken("app") + " produce=*"),
            scheduler.createProcess("leader").createLoop("control"),
            this::describeTopic);
    List<TopicAccess> accesses = new ArrayList<>();
    var _ =
        control.admit(
            Hello.newBuilder().setKind(ConnectionKind.CLIENT_PRODUCE).setToken("app").build(),
            (_, access) -> {
              accesses.add(access);
              return new Network.Refuse(Failure.getDefaultInstance());
            });

    assertThat(accesses.getFirst().allowsFrame(FrameType.PRODUCE, ORDERS_ID)).isTrue();
    assertThat(accesses.getFirst().allowsFrame(FrameType.PRODUCE, STAGING_ID)).isFalse();
    scheduler.runFor(1_000_000_000);
    assertThat(accesses.getFirst().allowsFrame(FrameType.PRODUCE, STAGING_ID)).isFalse();
  }

  @Test
  void wildcardOfAnotherGroupWaitsForTheNameOfAStagingTopicOrAnUnknownStream() {
    Grant grant =
        new Grant(
            "app", Map.of(Right.CONSUME, List.of("*")), false, new Isolation(List.of("app"), null));

    assertThat(grant.allowsWithoutName(Right.CONSUME, ORDERS_ID)).isTrue();
    assertThat(grant.allowsWithoutName(Right.CONSUME, STAGING_ID)).isFalse();
    assertThat(grant.allowsWithoutName(Right.CONSUME, /* topicId= */ null)).isFalse();
  }

  @Test
  void skipNeedsTheConsumeRightOnItsInput() {
    ControlRequest.Builder request = ControlRequest.newBuilder().setTopicName("parcels");
    request.getGroupRequestBuilder().getSkipBuilder().setInputTopic("orders");

    assertThat(isForwarded(createAdminGrant(), request)).isFalse();
  }

  @Test
  void commitNeedsTheProduceRightOnEachOutputTopic() {
    Grant grant =
        new Grant(
            "app",
            Map.of(Right.CONSUME, List.of("parcels"), Right.PRODUCE, List.of("alerts")),
            false);
    ControlRequest.Builder request = ControlRequest.newBuilder().setTopicName("parcels");
    OutboxProgress.Builder outbox =
        request.getGroupRequestBuilder().getHeartbeatBuilder().getOutboxBuilder();

    outbox.addOutputTopics("alerts");
    assertThat(isForwarded(grant, request)).isTrue();
    outbox.addOutputTopics("secret");
    assertThat(isForwarded(grant, request)).isFalse();
    assertThat(responses.getLast().getFailure().getMessage())
        .contains("produce right on topic 'secret'");
  }

  @Test
  void modesAndStopChecksNeedTheClusterAdminRight() {
    ControlRequest.Builder stopCheck =
        ControlRequest.newBuilder().setGetHealth(GetHealth.newBuilder().addBrokerIds(1));
    for (boolean isClusterAdmin : List.of(false, true)) {
      Grant grant = new Grant("app", Map.of(Right.ADMIN, List.of("*")), isClusterAdmin);
      assertThat(isForwarded(grant, createRequest(BodyCase.SET_BROKER_MODE)))
          .isEqualTo(isClusterAdmin);
      assertThat(isForwarded(grant, stopCheck)).isEqualTo(isClusterAdmin);
    }
  }

  @Test
  void healthNamesOnlyVisibleTopics() {
    Grant grant = new Grant("app", Map.of(Right.CONSUME, List.of("parcels")), false);
    assertThat(isForwarded(grant, createRequest(BodyCase.GET_HEALTH))).isTrue();
    Health.Builder health = Health.newBuilder();
    List.of("parcels", "orders", "")
        .forEach(
            name -> {
              health.addFindingsBuilder().setTopicName(name);
              health.getPlacementBuilder().addMovesBuilder().setTopicName(name);
              health.getPlacementBuilder().addHotKeysBuilder().setTopicName(name);
              health
                  .addAdvisoriesBuilder()
                  .setKind(Health.Finding.Kind.ARCHIVE_FAILING)
                  .setTopicName(name)
                  .setError("cannot write topics/" + (name.isEmpty() ? "orders" : name));
            });
    forwardedResponders.getFirst().accept(ControlResponse.newBuilder().setHealth(health).build());
    assertThat(responses.getLast().getHealth().getFindingsList())
        .map(Health.Finding::getTopicName)
        .containsExactly("parcels", "");
    assertThat(responses.getLast().getHealth().getAdvisoriesList())
        .hasSize(2)
        .asString()
        .contains("topics/parcels")
        .doesNotContain("orders");
    assertThat(responses.getLast().getHealth().getPlacement())
        .asString()
        .contains("parcels")
        .doesNotContain("orders");
  }

  @Test
  void doesNotForwardWhileTheNameIsUnknown() {
    metadataAvailable = false;
    Grant grant = new Grant("app", Map.of(Right.ADMIN, List.of("parcels")), false);
    assertThat(isForwarded(grant, createRequest(BodyCase.DELETE_TOPIC).setTopicId(PARCELS_ID)))
        .isFalse();
    assertThat(responses.getLast().getFailure().getCode()).isEqualTo(StatusCode.UNAVAILABLE);
  }

  @Test
  void fetchesTheNameOfANewStreamAndKeepsItWithoutMetadata() {
    metadataAvailable = false;
    names.addStream(100, PARCELS_ID);
    scheduler.runFor(1_000_000_000);
    metadataAvailable = true;
    scheduler.runFor(1_000_000_000);
    metadataAvailable = false;

    names.addStream(101, PARCELS_ID);
    names.removeStream(100);
    assertThat(names.findOrFetchName(names.findTopicId(101))).isEqualTo("parcels");
    assertThat(names.findTopicId(100)).isNull();
  }

  @Test
  void boundsThePendingRequestsOfOneTokenName() {
    Grant grant = new Grant("app", Map.of(), false);
    ControlRequest.Builder request = createRequest(BodyCase.LIST_TOPICS).setShard(0);
    for (int i = 0; i < 20_000; i++) {
      isForwarded(grant, request);
    }
    assertThat(forwardedResponders).hasSizeBetween(16_000, 16_384);
    assertThat(responses.getLast().getFailure().getMessage()).contains("'app'", "pending requests");
    assertThat(isForwarded(new Grant("other", Map.of(), false), request)).isTrue();

    forwardedResponders.getFirst().accept(ControlResponse.getDefaultInstance());
    assertThat(isForwarded(grant, request)).isTrue();
  }

  private static Grant createAdminGrant() {
    return new Grant(
        "app", Map.of(Right.ADMIN, List.of("*"), Right.CONSUME, List.of("parcels")), false);
  }

  private boolean isForwarded(Grant grant, ControlRequest.Builder request) {
    int previousCount = forwardedResponders.size();
    new RequestGuard(
            grant,
            List::of,
            names,
            pendingBytes,
            (_, responder) -> forwardedResponders.add(responder))
        .routeRequest(request.build(), responses::add);
    return forwardedResponders.size() > previousCount;
  }

  private void describeTopic(ControlRequest request, Consumer<ControlResponse> responder) {
    String name =
        Map.of(PARCELS_ID, "parcels", STAGING_ID, STAGING_NAME)
            .getOrDefault(request.getTopicId(), "orders");
    responder.accept(
        metadataAvailable
            ? ControlResponse.newBuilder()
                .setTopicState(TopicState.newBuilder().setName(name))
                .build()
            : Failures.createUnavailable(0, "has no reachable coordinator"));
  }

  private static ControlRequest.Builder createRequest(BodyCase body) {
    ControlRequest.Builder request = ControlRequest.newBuilder();
    setEmptyField(request, body.getNumber());
    return request;
  }

  private static void setEmptyField(Message.Builder message, int fieldNumber) {
    FieldDescriptor field = message.getDescriptorForType().findFieldByNumber(fieldNumber);
    if (field != null) {
      message.setField(field, message.getField(field));
    }
  }
}
