package io.rangelog.client.control;

import io.rangelog.client.Admin;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.common.LoopContext;
import io.rangelog.client.common.PendingCalls;
import io.rangelog.protocol.proto.AcknowledgeLoss;
import io.rangelog.protocol.proto.AlterTopic;
import io.rangelog.protocol.proto.BrokerLost;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.CreateTopic;
import io.rangelog.protocol.proto.DeclareBrokerLost;
import io.rangelog.protocol.proto.DeleteTopic;
import io.rangelog.protocol.proto.DescribeTopic;
import io.rangelog.protocol.proto.FinalizeUpgrade;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.proto.GetClusterStatus;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.InitCluster;
import io.rangelog.protocol.proto.ListSeals;
import io.rangelog.protocol.proto.ListTopics;
import io.rangelog.protocol.proto.ListUploads;
import io.rangelog.protocol.proto.RestoreCluster;
import io.rangelog.protocol.proto.RestoreFromArchive;
import io.rangelog.protocol.proto.RestoreProgress;
import io.rangelog.protocol.proto.SealList;
import io.rangelog.protocol.proto.TopicSettings;
import io.rangelog.protocol.proto.TopicState;
import io.rangelog.protocol.proto.UploadList;
import io.rangelog.runtime.Backoff;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Maps admin calls to control requests. Thread-safe. */
public final class AdminClient implements Admin {
  private final LoopContext context;
  private final ControlClient control;
  private final PendingCalls calls;
  private final Consumer<String> onTopicIdChange;
  private final @Nullable CallGuard guard;

  /**
   * Creates the admin of a client.
   *
   * @param onTopicIdChange receives, on the loop, the name of each created or deleted topic
   */
  public AdminClient(
      LoopContext context,
      ControlClient control,
      PendingCalls calls,
      Consumer<String> onTopicIdChange) {
    this(context, control, calls, onTopicIdChange, /* guard= */ null);
  }

  private AdminClient(
      LoopContext context,
      ControlClient control,
      PendingCalls calls,
      Consumer<String> onTopicIdChange,
      @Nullable CallGuard guard) {
    this.context = context;
    this.control = control;
    this.calls = calls;
    this.onTopicIdChange = onTopicIdChange;
    this.guard = guard;
  }

  /** Returns an admin whose changes of topics have {@code newGuard}. */
  public AdminClient withGuard(CallGuard newGuard) {
    return new AdminClient(context, control, calls, onTopicIdChange, newGuard);
  }

  @Override
  public CompletableFuture<ClusterStatus> initClusterAsync() {
    return submitRequest(
        ControlRequest.newBuilder().setInitCluster(InitCluster.getDefaultInstance()),
        ControlResponse::getClusterStatus);
  }

  @Override
  public CompletableFuture<String> finalizeUpgradeAsync() {
    return submitRequest(
        ControlRequest.newBuilder().setFinalizeUpgrade(FinalizeUpgrade.getDefaultInstance()),
        ControlResponse::getFeatureVersion);
  }

  @Override
  public CompletableFuture<ClusterStatus> getClusterStatusAsync() {
    return submitRequest(createStatusRequest(), ControlResponse::getClusterStatus);
  }

  @Override
  public CompletableFuture<Health> getHealthWithoutAsync(List<Integer> brokerIds) {
    return calls.submitCall(future -> requestHealth(brokerIds, future::complete, future));
  }

  /** Repeats the request until it also assumes the stop of each unreliable broker. */
  private void requestHealth(
      List<Integer> brokerIds, Consumer<Health> onHealth, CompletableFuture<Health> future) {
    control.sendRequest(
        ModeChange.createHealthRequest(brokerIds),
        response -> {
          List<Integer> unreliableIds = response.getHealth().getUnreliableBrokerIdsList();
          if (unreliableIds.isEmpty()) {
            onHealth.accept(response.getHealth());
          } else {
            requestHealth(
                Stream.concat(brokerIds.stream(), unreliableIds.stream()).distinct().toList(),
                health -> onHealth.accept(copyModes(response.getHealth(), health)),
                future);
          }
        },
        future::completeExceptionally);
  }

  /** A report's modes are those of the requested brokers, without the unreliable ones. */
  private static Health copyModes(Health source, Health target) {
    Map<Integer, BrokerMode> modesByShard = new HashMap<>();
    source
        .getShardsList()
        .forEach(shard -> modesByShard.put(shard.getShard(), shard.getRoles().getMode()));
    Health.Builder result = target.toBuilder();
    for (Health.Shard.Builder shard : result.getShardsBuilderList()) {
      shard
          .getRolesBuilder()
          .setMode(modesByShard.getOrDefault(shard.getShard(), BrokerMode.ACTIVE));
    }
    return result.build();
  }

  @Override
  public CompletableFuture<Void> drainBrokerAsync(int brokerId, Consumer<Health> onProgress) {
    return calls.submitCall(
        future ->
            new ModeChange(context.loop(), control, brokerId, onProgress, future).drainBroker());
  }

  @Override
  public CompletableFuture<Void> decommissionBrokerAsync(
      int brokerId, Consumer<Health> onProgress) {
    return calls.submitCall(
        future ->
            new ModeChange(context.loop(), control, brokerId, onProgress, future)
                .decommissionBroker());
  }

  @Override
  public CompletableFuture<BrokerLost> declareBrokerLostAsync(
      int brokerId, boolean acceptDataLoss, List<Long> diskIds) {
    DeclareBrokerLost.Builder body =
        DeclareBrokerLost.newBuilder()
            .setBrokerId(brokerId)
            .setAcceptDataLoss(acceptDataLoss)
            .addAllDiskIds(diskIds);
    return submitRequest(
        ControlRequest.newBuilder().setDeclareBrokerLost(body), ControlResponse::getBrokerLost);
  }

  @Override
  public CompletableFuture<Void> restoreClusterAsync(RestoreCluster request) {
    return submitRequest(
        ControlRequest.newBuilder()
            .setRestoreCluster(
                request.toBuilder().setWallClockNanos(context.loop().getWallClockNanos())),
        response -> null);
  }

  @Override
  public CompletableFuture<RestoreProgress> restoreFromArchiveAsync(RestoreFromArchive request) {
    return calls.submitCall(
        future ->
            control.sendRequest(
                createStatusRequest(),
                response ->
                    new ArchiveRestore(
                            context.loop(),
                            control,
                            response.getClusterStatus().getShardsCount(),
                            future)
                        .startRestore(request),
                future::completeExceptionally));
  }

  @Override
  public CompletableFuture<Void> acknowledgeLossAsync() {
    return submitRequest(
        ControlRequest.newBuilder().setAcknowledgeLoss(AcknowledgeLoss.getDefaultInstance()),
        response -> null);
  }

  @Override
  public CompletableFuture<Void> activateBrokerAsync(int brokerId) {
    return submitRequest(
        ModeChange.createModeRequest(brokerId, BrokerMode.ACTIVE), response -> null);
  }

  @Override
  public CompletableFuture<List<String>> listTopicsAsync() {
    return calls.submitCall(
        future ->
            control.sendRequest(
                createStatusRequest(),
                response -> {
                  List<ClusterStatus.Shard> shards = response.getClusterStatus().getShardsList();
                  collectTopicNames(shards.iterator(), new TreeSet<>(), future);
                },
                future::completeExceptionally));
  }

  @Override
  public CompletableFuture<TopicState> createTopicAsync(
      String topic, int rangeCount, TopicSettings settings) {
    CreateTopic.Builder body =
        CreateTopic.newBuilder().setRangeCount(rangeCount).setSettings(settings);
    return submitTopicIdChange(createRequest(topic).setCreateTopic(body));
  }

  @Override
  public CompletableFuture<TopicState> alterTopicAsync(String topic, TopicSettings settings) {
    return submitChange(
        createRequest(topic).setAlterTopic(AlterTopic.newBuilder().setSettings(settings)),
        guard,
        ControlResponse::getTopicState);
  }

  @Override
  public CompletableFuture<TopicState> deleteTopicAsync(String topic) {
    return submitTopicIdChange(
        createRequest(topic).setDeleteTopic(DeleteTopic.getDefaultInstance()));
  }

  @Override
  public CompletableFuture<TopicState> describeTopicAsync(String topic, boolean includeRanges) {
    return submitRequest(
        createDescribeRequest(topic, includeRanges), ControlResponse::getTopicState);
  }

  @Override
  public CompletableFuture<TopicState> forceOperationsAsync(
      String topic, ForceOperations operations) {
    ControlRequest.Builder request = createRequest(topic).setForceOperations(operations);
    return calls.submitCall(future -> new ForcedOperations(request, future).requestProgress());
  }

  @Override
  public CompletableFuture<List<SealList.Seal>> listSealsAsync(String topic, long afterSealNumber) {
    return submitRequest(
        createRequest(topic)
            .setListSeals(ListSeals.newBuilder().setAfterSealNumber(afterSealNumber)),
        response -> response.getSealList().getSealsList());
  }

  @Override
  public CompletableFuture<List<UploadList.Upload>> listUploadsAsync(String topic) {
    return collectUploads(createRequest(topic), /* afterStreamId= */ 0, new ArrayList<>());
  }

  /** Later pages name the topic's ID, so that they are not those of a successor with its name. */
  private CompletableFuture<List<UploadList.Upload>> collectUploads(
      ControlRequest.Builder request, long afterStreamId, List<UploadList.Upload> uploads) {
    return submitRequest(
            request.setListUploads(ListUploads.newBuilder().setAfterStreamId(afterStreamId)),
            ControlResponse::getUploadList)
        .thenCompose(
            page ->
                uploads.addAll(page.getUploadsList())
                    ? collectUploads(
                        ControlRequest.newBuilder().setTopicId(page.getTopicId()),
                        uploads.get(uploads.size() - 1).getStreamId(),
                        uploads)
                    : CompletableFuture.completedFuture(uploads));
  }

  private void collectTopicNames(
      Iterator<ClusterStatus.Shard> shards,
      SortedSet<String> names,
      CompletableFuture<List<String>> future) {
    if (!shards.hasNext()) {
      future.complete(List.copyOf(names));
      return;
    }
    control.sendRequest(
        ControlRequest.newBuilder()
            .setShard(shards.next().getShard())
            .setListTopics(ListTopics.getDefaultInstance()),
        response -> {
          names.addAll(response.getTopicList().getNamesList());
          collectTopicNames(shards, names, future);
        },
        future::completeExceptionally);
  }

  private CompletableFuture<TopicState> submitTopicIdChange(ControlRequest.Builder request) {
    return submitChange(
        request,
        guard,
        response -> {
          onTopicIdChange.accept(request.getTopicName());
          return response.getTopicState();
        });
  }

  private <T> CompletableFuture<T> submitRequest(
      ControlRequest.Builder request, Function<ControlResponse, T> getResult) {
    return submitChange(request, /* changeGuard= */ null, getResult);
  }

  private <T> CompletableFuture<T> submitChange(
      ControlRequest.Builder request,
      @Nullable CallGuard changeGuard,
      Function<ControlResponse, T> getResult) {
    return calls.submitCall(
        future ->
            control.sendChange(
                request,
                changeGuard,
                response -> future.complete(getResult.apply(response)),
                future::completeExceptionally));
  }

  private static ControlRequest.Builder createRequest(String topic) {
    return ControlRequest.newBuilder().setTopicName(topic);
  }

  private static ControlRequest.Builder createStatusRequest() {
    return ControlRequest.newBuilder().setGetClusterStatus(GetClusterStatus.getDefaultInstance());
  }

  private static ControlRequest.Builder createDescribeRequest(String topic, boolean includeRanges) {
    return createRequest(topic)
        .setDescribeTopic(DescribeTopic.newBuilder().setIncludeRanges(includeRanges));
  }

  /** Repeats one request, which keeps its idempotency key, until no operation remains. */
  private final class ForcedOperations {
    private final ControlRequest.Builder request;
    private final CompletableFuture<TopicState> future;
    private final Backoff backoff = Backoff.createForRequests(context.loop());
    private int remainingCount = Integer.MAX_VALUE;
    private long lastProgressNanos = context.loop().getMonotonicNanos();

    ForcedOperations(ControlRequest.Builder request, CompletableFuture<TopicState> future) {
      this.request = request;
      this.future = future;
    }

    void requestProgress() {
      control.sendChange(
          request,
          request.hasProgressTopicId() ? null : guard,
          response -> {
            request.clearTicket().setProgressTopicId(response.getForcedProgress().getTopicId());
            handleProgress(response.getForcedProgress().getRemainingCount());
          },
          future::completeExceptionally);
    }

    private void handleProgress(int newRemainingCount) {
      long nowNanos = context.loop().getMonotonicNanos();
      if (newRemainingCount < remainingCount) {
        remainingCount = newRemainingCount;
        lastProgressNanos = nowNanos;
      }
      if (remainingCount == 0) {
        control.sendRequest(
            createDescribeRequest(request.getTopicName(), false),
            response -> future.complete(response.getTopicState()),
            future::completeExceptionally);
      } else if (nowNanos - lastProgressNanos > context.config().requestTimeout().toNanos()) {
        String detail =
            String.format(
                "%d forced operations on topic '%s' remain, and none completed within %d ms",
                remainingCount,
                request.getTopicName(),
                context.config().requestTimeout().toMillis());
        future.completeExceptionally(new RangelogException(ErrorCode.TIMEOUT, detail));
      } else {
        context.loop().schedule(backoff.computeNextDelayNanos(), this::requestProgress);
      }
    }
  }
}
