package io.rangelog.broker.coordinator.request;

import static io.rangelog.broker.coordinator.Responses.createFailure;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.RangeBudget;
import io.rangelog.broker.coordinator.Responses;
import io.rangelog.broker.coordinator.history.DeletionDriver;
import io.rangelog.broker.coordinator.placement.ForcedRequestDriver;
import io.rangelog.broker.coordinator.placement.InitialPlacement;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.DeletedTopic;
import io.rangelog.broker.metadata.proto.ForcedRequest;
import io.rangelog.broker.metadata.proto.PendingDeletion;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.outbox.StagingTopic;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.ForcedProgress;
import io.rangelog.protocol.proto.SealList;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Answers validated administrative requests, each from metadata that is confirmed as current. */
public final class AdminRequests {
  private static final long DEFAULT_RETENTION_MILLIS = TimeUnit.DAYS.toMillis(7);

  /** The margin allows for a client whose clock runs slower. */
  private static final long NAME_REUSE_DELAY_NANOS = Limits.NAME_LEASE_NANOS * 5 / 4;

  private final CoordinatorContext services;
  private final TopicDescriber describer;
  private final DeletionDriver deletions;
  private final InitialPlacement placement;
  private final Map<String, Change.CreateTopic> pendingCreations = new HashMap<>();

  /** By the name of each running {@link RangeReservation}, the later creations of that name. */
  private final Map<String, List<Runnable>> waitersByReservedName = new HashMap<>();

  public AdminRequests(
      CoordinatorContext services, TopicDescriber describer, DeletionDriver deletions) {
    this.services = services;
    this.placement = new InitialPlacement(services);
    this.describer = describer;
    this.deletions = deletions;
  }

  public void onRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    services.proposer().confirmLeadership(() -> handleRequest(request, responder));
  }

  private void handleRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    switch (request.getBodyCase()) {
      case LIST_TOPICS -> responder.accept(listTopics());
      case CREATE_TOPIC ->
          createAfterLeases(request, /* expiredTopicId= */ 0, /* isReserved= */ false, responder);
      case ALTER_TOPIC -> alterTopic(request, responder);
      case DELETE_TOPIC -> deleteTopic(request, responder);
      case FORCE_OPERATIONS -> forceOperations(request, responder);
      case DESCRIBE_TOPIC -> responder.accept(describeTopic(request));
      case LIST_SEALS -> responder.accept(readTopic(request, topic -> listSeals(topic, request)));
      case LIST_UPLOADS ->
          responder.accept(readTopic(request, topic -> listUploads(topic, request)));
      case GET_ROUTES,
          LOCATE,
          LOCATE_KEY,
          GET_CLUSTER_STATUS,
          GET_HEALTH,
          SET_BROKER_MODE,
          FINALIZE_UPGRADE,
          DECLARE_BROKER_LOST,
          RESTORE_CLUSTER,
          RESTORE_FROM_ARCHIVE,
          ACKNOWLEDGE_LOSS,
          GROUP_REQUEST,
          INIT_CLUSTER,
          BODY_NOT_SET ->
          throw new IllegalStateException(request.getBodyCase() + " is not administrative");
    }
  }

  private ControlResponse listTopics() {
    int shard = services.metadata().getShard();
    return ControlResponse.newBuilder()
        .setTopicList(
            TopicDescriber.listTopics(services.metadata().getTopics())
                .setRangeCount(services.rangeBudget().countRanges(shard))
                .setReservedRangeCount(services.rangeBudget().getReservedRangeCount(shard))
                .setReservedTopicCount(services.rangeBudget().getReservedTopicCount(shard)))
        .build();
  }

  private ControlResponse readTopic(
      ControlRequest request, Function<Topic, ControlResponse> reader) {
    Topic topic = Responses.findTopic(services.metadata(), request);
    return topic == null ? Responses.createTopicNotFound(request) : reader.apply(topic);
  }

  private ControlResponse describeTopic(ControlRequest request) {
    boolean includeRanges = request.getDescribeTopic().getIncludeRanges();
    return readTopic(request, topic -> describer.describeTopic(topic, includeRanges));
  }

  private static ControlResponse listUploads(Topic topic, ControlRequest request) {
    return ControlResponse.newBuilder()
        .setUploadList(UploadLister.listUploads(topic, request.getListUploads()))
        .build();
  }

  private static ControlResponse listSeals(Topic topic, ControlRequest request) {
    long afterSealNumber = request.getListSeals().getAfterSealNumber();
    return ControlResponse.newBuilder()
        .setSealList(
            SealList.newBuilder().addAllSeals(topic.getSealLog().getSealsAfter(afterSealNumber)))
        .build();
  }

  /** Waits until no client may still resolve the name to a deleted topic. */
  private void createAfterLeases(
      ControlRequest request,
      long expiredTopicId,
      boolean isReserved,
      Consumer<ControlResponse> responder) {
    String name = request.getTopicName();
    deletions.runAfterDeletion(
        name,
        responder,
        () -> {
          long deletedId =
              services.metadata().getDeletedTopics().reversed().stream()
                  .filter(topic -> topic.getName().equals(name))
                  .mapToLong(DeletedTopic::getTopicId)
                  .findFirst()
                  .orElse(expiredTopicId);
          if (deletedId == expiredTopicId) {
            createTopic(request, expiredTopicId, isReserved, responder);
          } else {
            services
                .loop()
                .schedule(
                    NAME_REUSE_DELAY_NANOS,
                    () ->
                        createAfterLeases(request, deletedId, /* isReserved= */ false, responder));
          }
        });
  }

  /** {@code isReserved} says that a {@link RangeReservation} has succeeded in this task. */
  private void createTopic(
      ControlRequest request,
      long expiredTopicId,
      boolean isReserved,
      Consumer<ControlResponse> responder) {
    long topicId =
        ShardIds.createId(
            services.metadata().getShard(),
            StagingTopic.tagTopicId(
                request.getTopicName(), services.loop().getRandom().nextLong(1, 1L << 56)));
    Optional<ControlResponse> earlierOutcome = findCreateOutcome(request, topicId);
    if (earlierOutcome.isPresent()) {
      responder.accept(earlierOutcome.get());
      return;
    }
    int rangeCount = Math.max(1, request.getCreateTopic().getRangeCount());
    // A retry must not be refused because of its original's reservation. Only one of them applies.
    List<Runnable> waiters = waitersByReservedName.get(request.getTopicName());
    if (waiters != null) {
      waiters.add(
          () -> createAfterLeases(request, expiredTopicId, /* isReserved= */ false, responder));
      return;
    }
    boolean isPending = pendingCreations.containsKey(request.getTopicName());
    if (!isPending
        && (refuseIfOverBudget(rangeCount, responder) || refuseIfOverTopicBudget(responder))) {
      return;
    }
    if (!isPending
        && !isReserved
        && services.rangeBudget().hasMaxUnappliedTopics(RangeReservation.countBrokers(services))) {
      responder.accept(
          createFailure(StatusCode.UNAVAILABLE, "too many topics are being created at once"));
      return;
    }
    if (!isPending && !isReserved && RangeReservation.isRequired(services, rangeCount)) {
      reserveAndCreate(request, expiredTopicId, rangeCount, responder);
      return;
    }
    Change.CreateTopic.Builder change =
        Change.CreateTopic.newBuilder()
            .setName(request.getTopicName())
            .setTopicId(topicId)
            .setIdempotencyKey(request.getIdempotencyKey())
            .setRangeCount(rangeCount)
            .setWallClockNanos(services.loop().getWallClockNanos())
            .setSettings(
                TopicSettings.newBuilder()
                    .setRetentionMillis(DEFAULT_RETENTION_MILLIS)
                    .setSplitRecordsPerSecond(
                        services.config().scaling().defaultSplitRecordsPerSecond())
                    .setAutoscale(true)
                    .mergeFrom(request.getCreateTopic().getSettings()));
    change.addAllStreams(placement.planStreams(topicId, rangeCount, pendingCreations.values()));
    ControlResponse unavailable =
        createFailure(StatusCode.UNAVAILABLE, "too few brokers are available to host the topic");
    if (change.getStreamsCount() == 0) {
      responder.accept(unavailable);
      return;
    }
    int shard = services.metadata().getShard();
    services.rangeBudget().reserveRanges(shard, rangeCount);
    services.rangeBudget().reserveTopics(shard, 1);
    pendingCreations.put(request.getTopicName(), change.build());
    services
        .proposer()
        .propose(
            Change.newBuilder().setCreateTopic(change),
            () -> {
              services.rangeBudget().reserveRanges(shard, -rangeCount);
              services.rangeBudget().reserveTopics(shard, -1);
              pendingCreations.remove(request.getTopicName());
              responder.accept(findCreateOutcome(request, topicId).orElse(unavailable));
            });
  }

  private void reserveAndCreate(
      ControlRequest request,
      long expiredTopicId,
      int rangeCount,
      Consumer<ControlResponse> responder) {
    List<Runnable> waiters = new ArrayList<>();
    waitersByReservedName.put(request.getTopicName(), waiters);
    RangeReservation.reserveRanges(
        services,
        rangeCount,
        () -> {
          waitersByReservedName.remove(request.getTopicName());
          // The name may have been created and deleted by the time that the other shards answer.
          createAfterLeases(request, expiredTopicId, /* isReserved= */ true, responder);
          waiters.forEach(Runnable::run);
        },
        refusal -> {
          waitersByReservedName.remove(request.getTopicName());
          responder.accept(refusal);
          waiters.forEach(Runnable::run);
        });
  }

  private boolean refuseIfOverBudget(int addedRangeCount, Consumer<ControlResponse> responder) {
    RangeBudget budget = services.rangeBudget();
    if (addedRangeCount <= budget.getFreeRangeCount()) {
      return false;
    }
    responder.accept(
        createFailure(
            StatusCode.INVALID_ARGUMENT,
            budget.describeShortage(addedRangeCount, budget.getFreeRangeCount())));
    return true;
  }

  private boolean refuseIfOverTopicBudget(Consumer<ControlResponse> responder) {
    Optional<String> shortage =
        services.rangeBudget().findTopicShortage(RangeReservation.countBrokers(services));
    shortage.ifPresent(
        message -> responder.accept(createFailure(StatusCode.RESOURCE_EXHAUSTED, message)));
    return shortage.isPresent();
  }

  private Optional<ControlResponse> findCreateOutcome(ControlRequest request, long topicId) {
    long key = request.getIdempotencyKey();
    Topic topic = services.metadata().findTopic(request.getTopicName());
    if (topic != null
        && (topic.getTopicId() == topicId || (key != 0 && topic.getCreateKey() == key))) {
      return Optional.of(describer.describeTopic(topic, false));
    }
    Optional<ControlResponse> deleted = findDeletedTopic(key, DeletedTopic::getCreateKey);
    if (deleted.isPresent() || topic == null) {
      return deleted;
    }
    return Optional.of(
        createFailure(
            StatusCode.TOPIC_ALREADY_EXISTS,
            "topic '%s' already exists".formatted(topic.getName())));
  }

  private void alterTopic(ControlRequest request, Consumer<ControlResponse> responder) {
    Topic topic = Responses.findTopic(services.metadata(), request);
    if (topic == null || services.metadata().isCallApplied(request.getIdempotencyKey())) {
      responder.accept(describeTopic(request));
      return;
    }
    services
        .proposer()
        .propose(
            Change.newBuilder()
                .setAlterTopic(
                    Change.AlterTopic.newBuilder()
                        .setIdempotencyKey(request.getIdempotencyKey())
                        .setTopicId(topic.getTopicId())
                        .setSettings(request.getAlterTopic().getSettings())),
            () -> responder.accept(describeTopic(request)));
  }

  private void deleteTopic(ControlRequest request, Consumer<ControlResponse> responder) {
    Topic topic = Responses.findTopic(services.metadata(), request);
    Optional<ControlResponse> earlierOutcome =
        findDeletedTopic(request.getIdempotencyKey(), DeletedTopic::getDeleteKey);
    PendingDeletion pending = services.metadata().findPendingDeletion(request.getTopicName());
    if (earlierOutcome.isPresent()) {
      respondAfterDeletion(earlierOutcome.get(), responder);
      return;
    } else if (pending != null) {
      respondAfterDeletion(
          describeDeletedTopic(pending.getName(), pending.getTopicId()), responder);
      return;
    } else if (topic == null) {
      responder.accept(Responses.createTopicNotFound(request));
      return;
    }
    ControlResponse lastState = describer.describeTopic(topic, false);
    services
        .proposer()
        .propose(
            Change.newBuilder()
                .setDeleteTopic(
                    Change.DeleteTopic.newBuilder()
                        .setTopicId(topic.getTopicId())
                        .setIdempotencyKey(request.getIdempotencyKey())
                        .setAwaitsFences(true)),
            () -> respondAfterDeletion(lastState, responder));
  }

  private void respondAfterDeletion(ControlResponse response, Consumer<ControlResponse> responder) {
    deletions.runAfterDeletion(
        response.getTopicState().getName(), responder, () -> responder.accept(response));
  }

  private static ControlResponse describeDeletedTopic(String name, long topicId) {
    return ControlResponse.newBuilder()
        .setTopicState(TopicState.newBuilder().setName(name).setTopicId(topicId))
        .build();
  }

  private Optional<ControlResponse> findDeletedTopic(
      long key, ToLongFunction<DeletedTopic> getKey) {
    return services.metadata().getDeletedTopics().stream()
        .filter(topic -> key != 0 && getKey.applyAsLong(topic) == key)
        .findFirst()
        .map(topic -> describeDeletedTopic(topic.getName(), topic.getTopicId()));
  }

  private void forceOperations(ControlRequest request, Consumer<ControlResponse> responder) {
    long key = request.getIdempotencyKey();
    Runnable sendProgress =
        () -> responder.accept(readTopic(request, topic -> getProgress(topic, key)));
    Topic topic = Responses.findTopic(services.metadata(), request);
    if (topic == null
        || (request.hasProgressTopicId() && request.getProgressTopicId() != topic.getTopicId())) {
      responder.accept(Responses.createTopicNotFound(request));
      return;
    }
    if (request.hasProgressTopicId() || topic.findForcedRequest(key) != null) {
      sendProgress.run();
      return;
    }
    if (services.metadata().isCallApplied(key)) {
      responder.accept(createUnknownProgressFailure(topic));
      return;
    }
    Optional<String> conflict =
        RequestValidator.findForceConflict(
            request.getForceOperations(),
            topic,
            services.brokers().getView(),
            services.config().scaling().maxRangeCount());
    if (conflict.isPresent()) {
      responder.accept(createFailure(StatusCode.INVALID_ARGUMENT, conflict.get()));
      return;
    }
    ForceOperations operations = request.getForceOperations();
    if (operations.getKind() == ForceOperations.Kind.SPLIT
        && refuseIfOverBudget(operations.getCount(), responder)) {
      return;
    }
    services
        .proposer()
        .propose(
            Change.newBuilder()
                .setAddForcedRequest(
                    Change.AddForcedRequest.newBuilder()
                        .setTopicId(topic.getTopicId())
                        .setIdempotencyKey(key)
                        .setOperations(request.getForceOperations())),
            sendProgress);
  }

  /** The failure is final, because no retry could find the progress of the applied request. */
  private static ControlResponse createUnknownProgressFailure(Topic topic) {
    return topic.mayHaveEvictedForcedRequests()
        ? createFailure(
            StatusCode.ACCEPTANCE_TIMEOUT,
            "the request was accepted earlier, and topic '%s' no longer has its outcome"
                .formatted(topic.getName()))
        : createFailure(
            StatusCode.TOPIC_NOT_FOUND,
            "the request was applied to an earlier topic '%s', which was deleted"
                .formatted(topic.getName()));
  }

  private static ControlResponse getProgress(Topic topic, long key) {
    ForcedRequest request = topic.findForcedRequest(key);
    if (request == null) {
      return createFailure(
          StatusCode.UNAVAILABLE,
          "topic '%s' has too many forced requests to keep this one".formatted(topic.getName()));
    }
    int remainingCount = request.getRemainingCount();
    if (request.getAbandoned() && remainingCount > 0) {
      return createFailure(
          StatusCode.INVALID_ARGUMENT,
          "%d of %d %s operations were abandoned, because no suitable range or target broker was available"
              .formatted(
                  remainingCount,
                  request.getOperations().getCount(),
                  request.getOperations().getKind()));
    }
    // A handoff is counted at its seal, but is done only when its successor is open.
    if (remainingCount == 0) {
      remainingCount = ForcedRequestDriver.countPendingOperations(topic, request);
    }
    return ControlResponse.newBuilder()
        .setForcedProgress(
            ForcedProgress.newBuilder()
                .setRemainingCount(remainingCount)
                .setTopicId(topic.getTopicId()))
        .build();
  }
}
