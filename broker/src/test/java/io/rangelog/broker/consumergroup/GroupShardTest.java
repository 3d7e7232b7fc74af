package io.rangelog.broker.consumergroup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.cluster.ShardCoordinator;
import io.rangelog.broker.cluster.routing.Failures;
import io.rangelog.broker.consumergroup.proto.GroupCommand;
import io.rangelog.broker.consumergroup.proto.GroupSnapshot;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.broker.coordinator.shard.TopicShard;
import io.rangelog.broker.metadata.Effects;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.proto.Command;
import io.rangelog.broker.proto.StreamCommands;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.GroupLimits;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.outbox.FragmentAuthenticator;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Filter;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.GroupResponse;
import io.rangelog.protocol.proto.GroupStatus;
import io.rangelog.protocol.proto.OutboxProgress;
import io.rangelog.protocol.proto.RecordSkip;
import io.rangelog.protocol.proto.Routes;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.WorkerAssignment;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedProcess;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Requests that the client library never sends, against a shard with one Raft member. */
class GroupShardTest {
  private static final String TOPIC = "topic";
  private static final long TOPIC_ID = 7;
  private static final long MAX_STATE_BYTES =
      MemoryBudgets.createForSizes(256 << 20, 0).computeGroupBytesPerShard(16);
  private static final HashInterval UPPER_HALF = HashInterval.ALL.getUpperHalf();

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.createProcess("broker");
  private final EventLoop loop = process.createLoop("control");
  private StatusCode routesStatus = StatusCode.UNAVAILABLE;
  private Routes routes = Routes.getDefaultInstance();
  private FeatureVersion featureVersion = FeatureVersion.NEWEST;
  private boolean hasQuorum = true;
  private final GroupShard<Effects> shard = createShard(createTopicShard());
  private final ShardCoordinator coordinator = shard.startCoordinator(new Context());

  @Test
  void logAndSnapshotWithoutGroupsAreThoseOfTheTopics() {
    TopicShard topics = createTopicShard();
    byte[] command =
        Command.newBuilder()
            .setFormatVersion(ShardMetadata.FORMAT_VERSION)
            .setElapsedNanos(123)
            .build()
            .toByteArray();
    topics.apply(command);
    GroupShard<Effects> replayed = createShard(createTopicShard());
    GroupShard<Effects> restored = createShard(createTopicShard());

    replayed.apply(command);
    restored.loadSnapshot(topics.createSnapshot());

    assertThat(replayed.createSnapshot()).isEqualTo(topics.createSnapshot());
    assertThat(restored.createSnapshot()).isEqualTo(topics.createSnapshot());
  }

  @Test
  void workerGetsThePendingSkipOfItsKey() {
    sendHeartbeat(createHeartbeat(joinGroup("group").getAssignment()).setLeave(true));
    RecordSkip skip = RecordSkip.newBuilder().setFirstPosition(2).setLastPosition(2).build();
    sendRequest(createRequest("group", GroupRequest.newBuilder().setSkip(skip)));

    WorkerAssignment joined = joinGroup("group").getAssignment();
    GroupResponse response = sendHeartbeat(createHeartbeat(joined));

    assertThat(joined.getCursor()).isEmpty();

    assertThat(response.getAssignment().getCursor()).isEqualTo(createCursor(1));
    assertThat(response.getAssignment().getSkipsList()).containsExactly(skip);
  }

  @Test
  void slicesFromBeforeALeaveAreInTheSnapshotUntilTheirVacancyEnds() {
    WorkerAssignment first = joinGroup("group").getAssignment();
    joinGroup("group");
    runFor(Duration.ofMillis(500));
    sendHeartbeat(createHeartbeat(first).setLeave(true));
    runFor(Duration.ofSeconds(100));

    GroupShard<Effects> restored = createShard(createTopicShard());
    restored.loadSnapshot(shard.createSnapshot());
    assertThat(restored.createSnapshot()).isEqualTo(shard.createSnapshot());
    assertThat(readSnapshot().getGroups(0).getWorkersBeforeLeaveCount()).isEqualTo(2);

    runFor(Duration.ofSeconds(30));
    assertThat(readSnapshot().getGroups(0).getWorkersBeforeLeaveCount()).isZero();
  }

  @Test
  void snapshotRestoresAGroupInTheMiddleOfAMove() {
    WorkerAssignment first = joinGroup("group").getAssignment();
    joinGroup("group");
    runFor(Duration.ofMillis(500));
    GroupResponse expected = sendHeartbeat(createHeartbeat(first));
    assertThat(expected.getAssignment().getRevokedList()).containsExactly(UPPER_HALF.toProto());

    GroupShard<Effects> restored = createShard(createTopicShard());
    restored.loadSnapshot(shard.createSnapshot());

    assertThat(restored.createSnapshot()).isEqualTo(shard.createSnapshot());
    ControlRequest request =
        createRequest("group", GroupRequest.newBuilder().setHeartbeat(createHeartbeat(first)));
    assertThat(sendRequest(restored.startCoordinator(new Context()), request).getGroupResponse())
        .isEqualTo(expected);
  }

  @Test
  void refusalOfNewGroupsEndsAWeekAfterALossWithoutAnyGroupCommand() {
    featureVersion = FeatureVersion.V0_2;
    coordinator.stop();
    shard.onEntriesLost(/* term= */ 5);
    ShardCoordinator successor = shard.startCoordinator(new Context());
    ControlRequest.Builder join = createJoin("group").toBuilder();
    join.getGroupRequestBuilder().getJoinBuilder().setMaySkipRecords(true);
    assertThat(sendRequest(successor, join.build()).getFailure().getCode())
        .isEqualTo(StatusCode.INVALID_ARGUMENT);

    process.setWallClockOffsetNanos(Duration.ofDays(8).toNanos());

    assertThat(sendRequest(successor, join.build()).getGroupResponse().hasAssignment()).isTrue();
  }

  @Test
  void workerCommitsOnlyItsOwnKeysAndNeverBackward() {
    WorkerAssignment first = joinGroup("group").getAssignment();
    WorkerAssignment second = joinGroup("group").getAssignment();
    runFor(Duration.ofMillis(500));
    // The first release names an old generation, and is ignored.
    first = sendHeartbeat(createHeartbeat(first).setRelease(true)).getAssignment();
    assertThat(first.getRevokedList()).isNotEmpty();
    sendHeartbeat(createHeartbeat(first).setRelease(true).setCursor(createCursor(5)));

    sendHeartbeat(createHeartbeat(second).setCursor(createCursor(9)));
    sendHeartbeat(createHeartbeat(first).setCursor(createCursor(3)));

    IntervalMap<Long> positionMap =
        CursorCodec.decode(describeGroup("group").getGroups(0).getCursor().toByteArray())
            .positions();
    assertThat(positionMap.getEntries())
        .containsExactly(
            new IntervalMap.Entry<>(UPPER_HALF.getBuddy(), 5L),
            new IntervalMap.Entry<>(UPPER_HALF, 9L));
  }

  @Test
  void repeatedJoinAddsOneWorkerAndDoesNotRecreateADeletedGroup() {
    ControlRequest join = createJoin("group").toBuilder().setIdempotencyKey(42).build();
    WorkerAssignment worker = sendRequest(join).getAssignment();
    assertThat(sendRequest(join).getAssignment()).isEqualTo(worker);
    sendHeartbeat(createHeartbeat(worker).setLeave(true));
    sendRequest(
        createRequest(
            "group",
            GroupRequest.newBuilder().setDelete(GroupRequest.Delete.getDefaultInstance())));

    assertThat(sendRequest(join).getStatus()).isEqualTo(GroupStatus.GROUP_STATUS_FENCED);
    assertThat(describeGroup("group").getStatus()).isEqualTo(GroupStatus.GROUP_STATUS_NOT_FOUND);
    assertThat(joinGroup("group").getAssignment().getGeneration())
        .isGreaterThan(worker.getGeneration());
  }

  @Test
  void joinsDoNotEvictTheKeyOfADeletion() {
    joinAndLeave(/* idempotencyKey= */ 1);
    ControlRequest deletion =
        createRequest(
                "group",
                GroupRequest.newBuilder().setDelete(GroupRequest.Delete.getDefaultInstance()))
            .toBuilder()
            .setIdempotencyKey(2)
            .build();
    assertThat(sendRequest(deletion).getStatus()).isEqualTo(GroupStatus.GROUP_STATUS_OK);
    for (long key = 3; key < 4200; key++) {
      joinAndLeave(key);
    }

    sendRequest(deletion);

    assertThat(describeGroup("group").getStatus()).isEqualTo(GroupStatus.GROUP_STATUS_OK);
    GroupShard<Effects> restored = createShard(createTopicShard());
    restored.loadSnapshot(shard.createSnapshot());
    assertThat(restored.createSnapshot()).isEqualTo(shard.createSnapshot());
    assertThat(readSnapshot().getAppliedJoinKeysList()).hasSize(4096).endsWith(4199L);
  }

  @Test
  void joinKeysOfCommandsOfRelease03KeepTheirFormat() {
    featureVersion = FeatureVersion.V0_3;

    joinAndLeave(/* idempotencyKey= */ 1);

    assertThat(readSnapshot().getAppliedIdempotencyKeysList()).containsExactly(1L);
    assertThat(readSnapshot().getAppliedJoinKeysList()).isEmpty();
  }

  @Test
  void coordinatorWithoutAQuorumAnswersNoHeartbeat() {
    WorkerAssignment worker = joinGroup("group").getAssignment();
    List<ControlResponse> responses = new ArrayList<>();
    hasQuorum = false;

    coordinator.onRequest(
        createRequest("group", GroupRequest.newBuilder().setHeartbeat(createHeartbeat(worker))),
        responses::add);
    runFor(Duration.ofSeconds(1));

    assertThat(responses).isEmpty();
  }

  @Test
  void groupIsDroppedWithItsTopicButNotWhileTheTopicIsUnavailable() {
    joinGroup("group");
    runFor(Duration.ofSeconds(20));
    assertThat(describeGroup("group").getGroupsList()).hasSize(1);

    routesStatus = StatusCode.TOPIC_NOT_FOUND;
    runFor(Duration.ofSeconds(6));

    assertThat(describeGroup("group").getStatus()).isEqualTo(GroupStatus.GROUP_STATUS_NOT_FOUND);
  }

  @Test
  void groupIsDroppedIfItsTopicIdHasAnotherName() {
    routes = Routes.newBuilder().setTopicId(TOPIC_ID).setTopicName("other").build();
    joinGroup("group");

    runFor(Duration.ofSeconds(1));

    assertThat(describeGroup("group").getStatus()).isEqualTo(GroupStatus.GROUP_STATUS_NOT_FOUND);
  }

  @Test
  void rollingDeploymentNeitherMovesKeysBetweenRemainingWorkersNorFragmentsSlices() {
    ControlRequest.Builder join = createJoin("group").toBuilder();
    join.getGroupRequestBuilder().getJoinBuilder().setSessionTimeoutMillis(60_000);
    ArrayDeque<WorkerAssignment> workers = new ArrayDeque<>();
    for (int count = 0; count < 16; count++) {
      workers.add(sendRequest(join.build()).getAssignment());
    }
    int alignmentCount = 0;

    for (int step = 0; step < 20; step++) {
      runFor(Duration.ofMillis(200));
      Map<Long, IntervalSet> before = getTargetsByWorkerId();
      workers.add(sendRequest(join.build()).getAssignment());
      runFor(Duration.ofMillis(200));
      Map<Long, IntervalSet> between = getTargetsByWorkerId();
      sendHeartbeat(createHeartbeat(workers.remove()).setLeave(true));
      runFor(Duration.ofMillis(200));
      Map<Long, IntervalSet> after = getTargetsByWorkerId();
      if (before.keySet().stream().anyMatch(id -> !before.get(id).containsAll(between.get(id)))
          || after.keySet().stream().anyMatch(id -> !after.get(id).containsAll(between.get(id)))) {
        alignmentCount++;
      }
    }

    assertThat(alignmentCount).isZero();
    assertThat(getTargetsByWorkerId().values())
        .flatMap(IntervalSet::getIntervals)
        .hasSizeLessThanOrEqualTo(3 * workers.size());
  }

  @Test
  void storeCursorMovesBackButNotByADelayedHeartbeat() {
    WorkerAssignment worker = joinGroup("group").getAssignment();

    sendHeartbeat(createHeartbeat(worker).setCursor(createCursor(9)).setCursorSequence(1));
    sendHeartbeat(createHeartbeat(worker).setCursor(createCursor(5)).setCursorSequence(2));
    GroupShard<Effects> restored = createShard(createTopicShard());
    restored.loadSnapshot(shard.createSnapshot());
    sendHeartbeat(createHeartbeat(worker).setCursor(createCursor(9)).setCursorSequence(1));

    assertThat(describeGroup("group").getGroups(0).getCursor()).isEqualTo(createCursor(5));
    assertThat(restored.createSnapshot()).isEqualTo(shard.createSnapshot());
  }

  @Test
  void generationAfterALossExceedsThoseOfALostEpochWithAFastClock() {
    GenerationCounter lost = new GenerationCounter(GroupSnapshot.getDefaultInstance());
    GenerationCounter present = new GenerationCounter(GroupSnapshot.getDefaultInstance());
    lost.startEpoch(1);
    lost.observeClock(Instant.parse("2100-01-01T00:00:00Z").toEpochMilli());

    present.startEpoch(2);
    present.skipLostGenerations(/* electionCount= */ 2);
    present.observeClock(0);

    assertThat(present.createGeneration()).isGreaterThan(lost.createGeneration());
  }

  /** A second shard with an empty log stands for the restored one. */
  @Test
  void restoredShardPassesAGenerationThatFollowedForgedOnes() {
    // The search ends at the highest report that the shard accepts.
    long forgedGeneration = 0;
    long earlierGeneration = 0;
    for (long step = 1L << 62; step > 0; step /= 2) {
      earlierGeneration = joinWithReport(coordinator, forgedGeneration + step);
      forgedGeneration += earlierGeneration > forgedGeneration + step ? step : 0;
    }
    runFor(Duration.ofSeconds(1));
    GroupShard<Effects> restored = createShard(createTopicShard());

    long generation =
        joinWithReport(restored.startCoordinator(new Context(restored)), earlierGeneration);

    assertThat(generation).isGreaterThan(earlierGeneration);
  }

  private long joinWithReport(ShardCoordinator target, long maxSeenGeneration) {
    ControlRequest.Builder join = createJoin("group").toBuilder();
    join.getGroupRequestBuilder().getJoinBuilder().setMaxSeenGeneration(maxSeenGeneration);
    return sendRequest(target, join.build()).getGroupResponse().getAssignment().getGeneration();
  }

  @Test
  void requestThatNamesAnotherTopicDoesNotReachTheGroup() {
    WorkerAssignment worker = joinGroup("group").getAssignment();
    ControlRequest leave =
        createRequest(
            "group",
            GroupRequest.newBuilder().setHeartbeat(createHeartbeat(worker).setLeave(true)));

    GroupResponse response = sendRequest(leave.toBuilder().setTopicName("other").build());

    assertThat(response.getStatus()).isEqualTo(GroupStatus.GROUP_STATUS_FENCED);
    assertThat(describeGroup("group").getGroups(0).getWorkersList()).hasSize(1);
  }

  @Test
  void groupCountAndCursorSizeAreBounded() {
    WorkerAssignment worker = joinGroup("group").getAssignment();
    IntervalMap<Long> positionMap = new IntervalMap<>();
    for (long hash = 0; hash <= GroupLimits.MAX_CURSOR_STEPS_PER_GROUP; hash++) {
      positionMap.put(new HashInterval(hash, hash), 2 + hash % 2);
    }
    assertThat(
            sendHeartbeat(createHeartbeat(worker).setCursor(encodePositions(positionMap)))
                .getMessage())
        .isEqualTo("the limit is 16384 cursor steps per group");

    for (int i = 1; i < GroupLimits.MAX_GROUPS_PER_SHARD; i++) {
      coordinator.onRequest(createJoin("group" + i), _ -> {});
    }
    assertThat(joinGroup("excess").getMessage()).isEqualTo("the limit is 1024 groups per shard");
    assertThat(joinGroup("group").hasAssignment()).isTrue();
  }

  /** An import and the start of a group after a loss add steps without a check. */
  @ParameterizedTest
  @EnumSource(names = {"V0_3", "V0_4"})
  void commitAboveTheLimitOnStepsIsRefusedOnlyInCommandsOfRelease03(FeatureVersion version) {
    featureVersion = version;
    IntervalMap<Long> positionMap = new IntervalMap<>();
    positionMap.put(HashInterval.ALL, 1L);
    for (long hash = 0; hash < GroupLimits.MAX_CURSOR_STEPS_PER_GROUP - 1; hash++) {
      positionMap.put(new HashInterval(hash, hash), 2 + hash % 2);
    }
    WorkerAssignment worker = joinGroup("group").getAssignment();
    GroupSnapshot.Builder source = GroupSnapshot.newBuilder();
    int groupCount =
        GroupLimits.MAX_CURSOR_STEPS_PER_SHARD / GroupLimits.MAX_CURSOR_STEPS_PER_GROUP;
    for (int index = 0; index < groupCount; index++) {
      source
          .addGroupsBuilder()
          .setTopicName(TOPIC)
          .setName("imported" + index)
          .setCursor(encodePositions(positionMap));
    }
    GroupCommand.Builder command = GroupCommand.newBuilder();
    command.addChangesBuilder().setImportGroups(source);
    byte[] commandBytes = command.build().toByteArray();
    shard.apply(
        ByteBuffer.allocate(2 * Integer.BYTES + 1 + commandBytes.length)
            .put(shard.createSnapshot(), 0, Integer.BYTES + 1)
            .putInt(commandBytes.length)
            .put(commandBytes)
            .array());

    GroupResponse response = sendHeartbeat(createHeartbeat(worker).setCursor(createCursor(5)));

    assertThat(response.getMessage())
        .isEqualTo(
            version == FeatureVersion.V0_3 ? "the limit is 262144 cursor steps per shard" : "");
    assertThat(readSnapshot().getGroups(0).getCursor())
        .isEqualTo(createCursor(version == FeatureVersion.V0_3 ? 1 : 5));
  }

  @Test
  void groupsStayWithinTheirShareOfASmallHeap() {
    int stepCount = 10_000;
    IntervalMap<Long> positionMap = new IntervalMap<>();
    for (long hash = 0; hash < stepCount; hash++) {
      positionMap.put(new HashInterval(hash, hash), 2 + hash % 2);
    }
    List<ControlRequest> commits = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      GroupRequest.Heartbeat.Builder heartbeat =
          createHeartbeat(joinGroup("group" + i).getAssignment())
              .setCursor(encodePositions(positionMap));
      commits.add(createRequest("group" + i, GroupRequest.newBuilder().setHeartbeat(heartbeat)));
    }

    long storedCount =
        commits.stream().filter(commit -> sendRequest(commit).hasAssignment()).count();

    assertThat(storedCount)
        .isEqualTo(MAX_STATE_BYTES / GroupLimits.estimateHeapBytes(1, 1, stepCount));
    assertThat(joinGroup("excess").getMessage())
        .isEqualTo(
            "the limit is 1572864 bytes of groups per shard; give the brokers a larger heap");
    assertThat(sendRequest(commits.getFirst()).hasAssignment()).isTrue();
  }

  @Test
  void starvedCoordinatorExtendsSessions() {
    process.setMaxPassDelayNanos(Duration.ofMillis(150).toNanos());
    var _ = joinGroup("earlier");
    runFor(Duration.ofSeconds(10));
    var _ = joinGroup("group");

    runFor(Duration.ofMillis(3500));
    assertThat(describeGroup("group").getGroups(0).getWorkersCount()).isEqualTo(1);
    runFor(Duration.ofSeconds(3));
    assertThat(describeGroup("group").getGroups(0).getWorkersCount()).isZero();
  }

  @Test
  void invalidRequestsChangeNothing() {
    IntervalMap<Long> slice = new IntervalMap<>();
    slice.put(UPPER_HALF, 1L);
    GroupRequest.Join valid = createJoin("group").getGroupRequest().getJoin();
    List<ControlRequest> requests = new ArrayList<>();
    for (GroupRequest.Join.Builder join :
        List.of(
            valid.toBuilder().setSessionTimeoutMillis(0),
            valid.toBuilder()
                .setFilter(
                    Filter.newBuilder().addConditions(Filter.Condition.getDefaultInstance())),
            valid.toBuilder().setWorkerName("line\nbreak"),
            valid.toBuilder().setStartCursor(encodePositions(slice)),
            valid.toBuilder().setStartCursor(ByteString.copyFromUtf8("damaged")))) {
      requests.add(createRequest("group", GroupRequest.newBuilder().setJoin(join)));
    }
    requests.add(createJoin(""));
    requests.add(createJoin("g".repeat(250)));
    requests.add(createJoin("group").toBuilder().setTopicName("other").build());
    requests.add(createJoin("group").toBuilder().setShard(0).build());
    requests.add(createRequest("group", GroupRequest.newBuilder()));

    assertThat(requests)
        .extracting(request -> sendRequest(coordinator, request).getFailure().getCode())
        .containsOnly(StatusCode.INVALID_ARGUMENT);
    assertThat(describeGroup("group").getStatus()).isEqualTo(GroupStatus.GROUP_STATUS_NOT_FOUND);
  }

  private void joinAndLeave(long idempotencyKey) {
    ControlRequest join = createJoin("group").toBuilder().setIdempotencyKey(idempotencyKey).build();
    sendHeartbeat(createHeartbeat(sendRequest(join).getAssignment()).setLeave(true));
  }

  private GroupSnapshot readSnapshot() {
    ByteBuffer envelope = ByteBuffer.wrap(shard.createSnapshot()).position(Integer.BYTES + 1);
    byte[] groupBytes = new byte[envelope.getInt()];
    envelope.get(groupBytes);
    return Messages.parse(GroupSnapshot.parser(), groupBytes);
  }

  private Map<Long, IntervalSet> getTargetsByWorkerId() {
    return readSnapshot().getGroups(0).getWorkersList().stream()
        .collect(
            Collectors.toMap(
                GroupSnapshot.Worker::getWorkerId,
                worker -> IntervalSet.fromProto(worker.getTargetKeysList())));
  }

  private TopicShard createTopicShard() {
    return new TopicShard(0, CoordinatorConfig.createDefault(), RangeBudget.createDefault(), loop);
  }

  @Test
  void commitThatOneTopicRefusesChangesNeitherTheOtherTopicNorTheOutbox() {
    ControlRequest.Builder join = createJoin("group").toBuilder();
    join.getGroupRequestBuilder()
        .getJoinBuilder()
        .addFurtherInputsBuilder()
        .setTopicName("zones")
        .setTopicId(9)
        .setCursor(createZonesCursor(1));
    WorkerAssignment worker = sendRequest(join.build()).getAssignment();
    openOutbox(worker);
    IntervalMap<Long> fragmented = new IntervalMap<>();
    for (long hash = 0; hash < GroupLimits.MAX_CURSOR_STEPS_PER_GROUP; hash++) {
      fragmented.put(new HashInterval(hash, hash), 2 + hash % 2);
    }
    GroupRequest.Heartbeat.Builder heartbeat =
        createHeartbeat(worker).setOutbox(createProgress(3, 0));
    heartbeat
        .addFurtherInputsBuilder()
        .setTopicName("zones")
        .setTopicId(9)
        .setCursor(createZonesCursor(5));
    GroupSnapshot.Group before = readSnapshot().getGroups(0);

    assertThat(sendHeartbeat(heartbeat.setCursor(encodePositions(fragmented))).getStatus())
        .isEqualTo(GroupStatus.GROUP_STATUS_LIMIT_EXCEEDED);
    assertThat(readSnapshot().getGroups(0)).isEqualTo(before);

    assertThat(sendHeartbeat(heartbeat.setCursor(createCursor(5))).getStatus())
        .isEqualTo(GroupStatus.GROUP_STATUS_OK);
    GroupSnapshot.Group after = readSnapshot().getGroups(0);
    assertThat(after.getFurtherInputs(0).getCursor()).isEqualTo(createZonesCursor(5));
    assertThat(after.getOutboxes().getOutboxes(0).getProgress()).isEqualTo(createProgress(3, 0));
  }

  @Test
  void outboxIgnoresALateHeartbeatAndFencesOneOfAnotherOutbox() {
    WorkerAssignment worker = joinGroup("group").getAssignment();
    openOutbox(worker);
    sendHeartbeat(
        createHeartbeat(worker).setCursor(createCursor(5)).setOutbox(createProgress(4, 2)));

    sendHeartbeat(
        createHeartbeat(worker).setCursor(createCursor(3)).setOutbox(createProgress(2, 0)));
    GroupResponse foreign =
        sendHeartbeat(
            createHeartbeat(worker)
                .setCursor(createCursor(9))
                .setOutbox(createProgress(9, 0).toBuilder().setOutboxId(2)));

    assertThat(foreign.getStatus()).isEqualTo(GroupStatus.GROUP_STATUS_FENCED);
    GroupSnapshot.Group group = readSnapshot().getGroups(0);
    assertThat(group.getCursor()).isEqualTo(createCursor(5));
    assertThat(group.getOutboxes().getOutboxes(0).getProgress()).isEqualTo(createProgress(4, 2));
  }

  private void openOutbox(WorkerAssignment worker) {
    GroupRequest.Builder body = GroupRequest.newBuilder();
    body.getOpenOutboxBuilder()
        .setWorkerId(worker.getWorkerId())
        .setJoinKey(worker.getJoinKey())
        .setOutboxId(1)
        .setStagingSecret(ByteString.copyFrom(new byte[FragmentAuthenticator.SECRET_BYTES]));
    sendRequest(createRequest("group", body));
  }

  private static OutboxProgress createProgress(long committedCount, long publishedCount) {
    return OutboxProgress.newBuilder()
        .setOutboxId(1)
        .setCommittedCount(committedCount)
        .setPublishedCount(publishedCount)
        .build();
  }

  private static ByteString createZonesCursor(long position) {
    IntervalMap<Long> positionMap = new IntervalMap<>();
    positionMap.put(HashInterval.ALL, position);
    return ByteString.copyFrom(
        CursorCodec.encode(
            new TopicCursor(9, TopicCursor.hashTopicName("zones"), positionMap, Timeline.INITIAL)));
  }

  private GroupShard<Effects> createShard(TopicShard topics) {
    return new GroupShard<>(
        topics,
        (_, responder) ->
            responder.accept(
                routes.getTopicId() == 0
                    ? Failures.createResponse(routesStatus, "")
                    : ControlResponse.newBuilder().setRoutes(routes).build()),
        _ -> new CompletableFuture<>(),
        () -> MAX_STATE_BYTES);
  }

  private GroupResponse joinGroup(String group) {
    return sendRequest(createJoin(group));
  }

  private GroupResponse describeGroup(String group) {
    return sendRequest(
        createRequest(
            group,
            GroupRequest.newBuilder().setDescribe(GroupRequest.Describe.getDefaultInstance())));
  }

  private GroupResponse sendHeartbeat(GroupRequest.Heartbeat.Builder heartbeat) {
    return sendRequest(createRequest("group", GroupRequest.newBuilder().setHeartbeat(heartbeat)));
  }

  private GroupResponse sendRequest(ControlRequest request) {
    return sendRequest(coordinator, request).getGroupResponse();
  }

  private ControlResponse sendRequest(ShardCoordinator target, ControlRequest request) {
    List<ControlResponse> responses = new ArrayList<>();
    target.onRequest(request, responses::add);
    scheduler.runUntil(() -> !responses.isEmpty(), Duration.ofSeconds(1).toNanos());
    return responses.getFirst();
  }

  private void runFor(Duration duration) {
    scheduler.runFor(duration.toNanos());
  }

  private static GroupRequest.Heartbeat.Builder createHeartbeat(WorkerAssignment worker) {
    return GroupRequest.Heartbeat.newBuilder()
        .setWorkerId(worker.getWorkerId())
        .setGeneration(worker.getGeneration());
  }

  private static ControlRequest createJoin(String group) {
    GroupRequest.Join.Builder join =
        GroupRequest.Join.newBuilder()
            .setSessionTimeoutMillis(3000)
            .setStartCursor(createCursor(1));
    return createRequest(group, GroupRequest.newBuilder().setJoin(join));
  }

  private static ControlRequest createRequest(String group, GroupRequest.Builder body) {
    return ControlRequest.newBuilder()
        .setTopicName(TOPIC)
        .setGroupRequest(body.setTopicId(TOPIC_ID).setGroupName(group))
        .build();
  }

  private static ByteString createCursor(long position) {
    IntervalMap<Long> positionMap = new IntervalMap<>();
    positionMap.put(HashInterval.ALL, position);
    return encodePositions(positionMap);
  }

  private static ByteString encodePositions(IntervalMap<Long> positionMap) {
    return ByteString.copyFrom(
        CursorCodec.encode(
            new TopicCursor(
                TOPIC_ID, TopicCursor.hashTopicName(TOPIC), positionMap, Timeline.INITIAL)));
  }

  private final class Context implements ShardContext<GroupShard.Result<Effects>> {
    private final GroupShard<Effects> target;

    Context() {
      this(shard);
    }

    Context(GroupShard<Effects> target) {
      this.target = target;
    }

    @Override
    public FeatureVersion getFeatureVersion() {
      return featureVersion;
    }

    @Override
    public EventLoop getLoop() {
      return loop;
    }

    @Override
    public List<BrokerInfo> getBrokers() {
      return List.of();
    }

    @Override
    public void propose(byte[] command, Consumer<GroupShard.Result<Effects>> onApplied) {
      byte[] proposed =
          featureVersion.isAtLeast(FeatureVersion.V0_4) ? command : convertToRelease03(command);
      confirmLeadership(() -> onApplied.accept(target.apply(proposed)));
    }

    /** Returns the command as Raft logs of that release hold it. */
    private static byte[] convertToRelease03(byte[] command) {
      int prefixBytes = Integer.BYTES + 1;
      int headerBytes = prefixBytes + Integer.BYTES;
      GroupCommand.Builder builder =
          Messages.parse(GroupCommand.parser(), command, headerBytes, command.length - headerBytes)
              .toBuilder()
              .clearRemembersSlices();
      builder.getChangesBuilderList().forEach(change -> change.clearInstanceId().clearOwnerId());
      byte[] body = builder.build().toByteArray();
      return ByteBuffer.allocate(headerBytes + body.length)
          .put(command, 0, prefixBytes)
          .putInt(body.length)
          .put(body)
          .array();
    }

    @Override
    public void confirmLeadership(Runnable callback) {
      if (hasQuorum) {
        loop.execute(callback);
      }
    }

    @Override
    public void sendReports(int targetShard, StreamReports reports) {}

    @Override
    public void sendCommands(int brokerId, StreamCommands commands) {}
  }
}
