package io.rangelog.broker.cluster.routing;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.liveness.BrokerDirectory;
import io.rangelog.broker.cluster.proto.BrokerChecks.Impairment;
import io.rangelog.broker.cluster.proto.GroupLeader;
import io.rangelog.broker.cluster.proto.LeaderMessage;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.registry.FeatureRules;
import io.rangelog.broker.cluster.registry.MembershipStore;
import io.rangelog.broker.cluster.replicaset.ReplicaSet;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ClusterStatus;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.GroupRequest;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.MemoryBudgets;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Forwards each client request to the coordinator of its target's shard. Only a health request is
 * forwarded more than once.
 */
public final class RequestRouter {
  /** Covers an election after a crash, so that most clients need not retry. */
  private static final long LEADER_TIMEOUT_NANOS = 300_000_000;

  /** Covers an election after a pause. Only a coordinator knows for which disks keys wait. */
  private static final long HEALTH_LEADER_TIMEOUT_NANOS = 2_000_000_000;

  private static final long RESPONSE_TIMEOUT_NANOS = 5_000_000_000L;
  private static final int MAX_REQUEST_BYTES = 4 << 20;
  private static final long MAX_PENDING_BYTES = MemoryBudgets.PENDING_REQUEST_BYTES;
  private static final int MAX_HEALTH_BROKER_COUNT = 1024;

  /** Added to the size of each request, so that the byte limit also bounds their count. */
  private static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

  private static final int POSITION_HEAP_BYTES = 96;

  private static final class Call {
    final LeaderMessage message;
    final Consumer<ControlResponse> responder;
    final long createdNanos;

    /** The term of the leader that has received the request, or 0. */
    long sentTerm;

    Call(LeaderMessage message, Consumer<ControlResponse> responder, long createdNanos) {
      this.message = message;
      this.responder = responder;
      this.createdNanos = createdNanos;
    }

    long getSizeBytes() {
      return (long) message.getSerializedSize()
          + (long) message.getRequest().getLocate().getPositionsCount() * POSITION_HEAP_BYTES
          + REQUEST_OVERHEAD_BYTES;
    }
  }

  private record SentTerm(int group, long term) {}

  private final LocalBroker local;
  private final MembershipStore store;
  private final BrokerDirectory directory;
  private final LeaderTable leaders;
  private final SequencedMap<Long, Call> callsById = new LinkedHashMap<>();

  /** Of all pending calls, so that a tick need not visit thousands of workers' watches. */
  private final Set<SentTerm> sentTerms = new HashSet<>();

  private final LookupCoalescer lookups;
  private long pendingBytes;

  /** Starts at random, so that a response to a previous process matches no call. */
  private long lastCallId;

  public RequestRouter(
      LocalBroker local, MembershipStore store, BrokerDirectory directory, LeaderTable leaders) {
    this.local = local;
    this.store = store;
    this.directory = directory;
    this.leaders = leaders;
    this.lookups =
        new LookupCoalescer(
            local.getLoop(),
            () -> store.getView().getBrokers().size(),
            (request, responder) ->
                admitCall(ShardIds.getShard(request.getTopicId()), request, responder));
    this.lastCallId = LocalBroker.createRandomId(local.getLoop());
  }

  /** Calls {@code responder} exactly once, possibly inline. The caller sets the request ID. */
  public void routeRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    int shardCount = store.getView().getShardCount();
    int shard =
        switch (request.getTargetCase()) {
          case TOPIC_NAME -> findShardByName(request, shardCount);
          case TOPIC_ID -> ShardIds.getShard(request.getTopicId());
          case SHARD -> request.getShard();
          case TARGET_NOT_SET -> -1;
        };
    if (request.hasGetClusterStatus()) {
      responder.accept(ControlResponse.newBuilder().setClusterStatus(createStatus()).build());
    } else if (request.hasGetHealth() || request.hasSetBrokerMode()) {
      routeOperatorRequest(request, responder);
    } else if (request.hasFinalizeUpgrade()) {
      routeFinalization(request, responder);
    } else if (request.hasTopicId() && shard >= shardCount) {
      responder.accept(
          Failures.createResponse(
              StatusCode.TOPIC_NOT_FOUND, "no topic has ID %x".formatted(request.getTopicId())));
    } else if (shard < 0 || shard >= shardCount) {
      responder.accept(
          createInvalid("the target must be a topic, or a shard from 0 to " + (shardCount - 1)));
    } else if (request.getBodyCase() == ControlRequest.BodyCase.BODY_NOT_SET) {
      responder.accept(createInvalid("the request has no body that this broker knows"));
    } else if (request.hasTopicId() && (request.hasGetRoutes() || request.hasLocate())) {
      lookups.submitLookup(request, responder);
    } else {
      admitCall(shard, request, responder);
    }
  }

  /**
   * Sends {@code request} to the leader of each group from {@code firstGroup}, and passes on all
   * responses at once.
   */
  public void broadcastRequest(
      int firstGroup,
      ControlRequest request,
      Consumer<SortedMap<Integer, ControlResponse>> responder) {
    SortedMap<Integer, ControlResponse> responsesByGroup = new TreeMap<>();
    int shardCount = store.getView().getShardCount();
    IntStream.range(firstGroup, shardCount)
        .forEach(
            group ->
                admitCall(
                    group,
                    request.toBuilder().setShard(group).build(),
                    response -> {
                      responsesByGroup.put(group, response);
                      if (responsesByGroup.size() == shardCount - firstGroup) {
                        responder.accept(responsesByGroup);
                      }
                    }));
  }

  public void onResponse(ControlResponse response) {
    Call call = callsById.get(response.getRequestId());
    if (call != null
        && call.message.getRequest().hasGetHealth()
        && Failures.isCoordinatorChange(call.message.getGroup(), response.getFailure())
        && local.getUptimeNanos() - call.createdNanos < HEALTH_LEADER_TIMEOUT_NANOS) {
      // The next tick or change of leader sends it again.
      call.sentTerm = 0;
      sentTerms.add(new SentTerm(call.message.getGroup(), call.sentTerm));
    } else {
      completeCall(response.getRequestId(), response);
    }
  }

  /** Called on each tick, and whenever a leader may have changed. */
  public void advanceCalls() {
    if (hasExpiredCall() || !sentTerms.stream().allMatch(this::isCurrentTerm)) {
      sentTerms.clear();
      List.copyOf(callsById.values()).forEach(this::advanceCall);
    }
  }

  private boolean hasExpiredCall() {
    return !callsById.isEmpty()
        && local.getUptimeNanos() - callsById.firstEntry().getValue().createdNanos
            >= RESPONSE_TIMEOUT_NANOS;
  }

  private boolean isCurrentTerm(SentTerm sentTerm) {
    GroupLeader leader = leaders.findLeader(sentTerm.group());
    return leader != null && leader.getTerm() == sentTerm.term();
  }

  private static int findShardByName(ControlRequest request, int shardCount) {
    if (!request.hasGroupRequest()) {
      return ShardIds.getShardOfTopic(request.getTopicName(), shardCount);
    }
    GroupRequest group = request.getGroupRequest();
    return group.hasListGroups()
        ? group.getListGroups().getShard()
        : ShardIds.getShardOfGroup(request.getTopicName(), group.getGroupName(), shardCount);
  }

  private void routeOperatorRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    ClusterView view = store.getView();
    if (request.hasSetBrokerMode()) {
      admitCall(ClusterView.ROOT_GROUP, request, responder);
    } else if (request.getGetHealth().getBrokerIdsCount() > MAX_HEALTH_BROKER_COUNT) {
      responder.accept(
          createInvalid("broker_ids has more than " + MAX_HEALTH_BROKER_COUNT + " entries"));
    } else if (request.getTargetCase() == ControlRequest.TargetCase.TARGET_NOT_SET) {
      leaders.requestWaits();
      List<Integer> groups =
          IntStream.range(ClusterView.ROOT_GROUP, view.getShardCount()).boxed().toList();
      HealthCollector.collectHealth(
          request.getGetHealth(),
          groups,
          this::routeRequest,
          response ->
              responder.accept(
                  HealthCollector.addBrokerFindings(
                      request.getGetHealth(), directory, addGroupWaits(response))));
    } else if (request.hasShard() && view.hasGroup(request.getShard())) {
      admitCall(request.getShard(), request, responder);
    } else {
      responder.accept(
          createInvalid(
              "the target must be absent, or a shard from -1 to " + (view.getShardCount() - 1)));
    }
  }

  private ControlResponse addGroupWaits(ControlResponse response) {
    if (!response.hasHealth()) {
      return response;
    }
    ControlResponse.Builder builder = response.toBuilder();
    for (Finding.Builder finding : builder.getHealthBuilder().getFindingsBuilderList()) {
      DiskWait wait = finding.getError().isEmpty() ? null : leaders.findWait(finding.getShard());
      if (wait != null) {
        finding.setWait(wait).addAllMissingBrokerIds(wait.getBrokerIdsList());
      }
    }
    return builder.build();
  }

  /** An old leader of the registry would not name the old brokers, so this broker does. */
  private void routeFinalization(ControlRequest request, Consumer<ControlResponse> responder) {
    FeatureRules.findFinalizationRefusal(
            store.getView().getBrokers(), local.getLosses(), directory::findRelease)
        .filter(_ -> request.getTicket() == 0)
        .ifPresentOrElse(
            failure -> responder.accept(ControlResponse.newBuilder().setFailure(failure).build()),
            () ->
                admitCall(
                    ClusterView.ROOT_GROUP,
                    request,
                    response ->
                        responder.accept(FeatureRules.checkFinalizationResponse(response))));
  }

  private void admitCall(int shard, ControlRequest request, Consumer<ControlResponse> responder) {
    if (request.getSerializedSize() > MAX_REQUEST_BYTES) {
      responder.accept(createInvalid("the request exceeds " + MAX_REQUEST_BYTES + " bytes"));
    } else if (pendingBytes > MAX_PENDING_BYTES) {
      responder.accept(Failures.createUnavailable(shard, "is behind too many pending requests"));
    } else {
      startCall(shard, request, responder);
    }
  }

  private void startCall(int shard, ControlRequest request, Consumer<ControlResponse> responder) {
    LeaderMessage message =
        LeaderMessage.newBuilder()
            .setGroup(shard)
            .setRequest(request.toBuilder().setRequestId(++lastCallId))
            .build();
    Call call = new Call(message, responder, local.getUptimeNanos());
    callsById.put(lastCallId, call);
    pendingBytes += call.getSizeBytes();
    advanceCall(call);
  }

  private void advanceCall(Call call) {
    GroupLeader leader = leaders.findOrRequestLeader(call.message.getGroup());
    long ageNanos = local.getUptimeNanos() - call.createdNanos;
    boolean isLeaderLost = leader == null || leader.getTerm() != call.sentTerm;
    // No client repeats a health request, since a group's failure becomes a finding of its answer.
    if (isLeaderLost && call.message.getRequest().hasGetHealth()) {
      call.sentTerm = 0;
    }
    if (ageNanos >= RESPONSE_TIMEOUT_NANOS) {
      failCall(call, "did not answer within " + RESPONSE_TIMEOUT_NANOS / 1_000_000 + " ms");
    } else if (call.sentTerm != 0) {
      if (isLeaderLost) {
        completeCall(
            call.message.getRequest().getRequestId(),
            Failures.createCoordinatorLoss(call.message.getGroup()));
      }
    } else if (leader != null) {
      call.sentTerm = leader.getTerm();
      leaders.send(leader, call.message);
    } else if (ageNanos >= LEADER_TIMEOUT_NANOS && !isAwaitingElection(call)) {
      failCall(call, describeOutage(call.message.getGroup()));
    }
    sentTerms.add(new SentTerm(call.message.getGroup(), call.sentTerm));
  }

  private String describeOutage(int group) {
    return needsRestore(group)
        ? "runs on restored data directories, and waits for '%s'"
            .formatted(Findings.RESTORE_COMMAND)
        : "has no reachable coordinator";
  }

  private boolean needsRestore(int group) {
    DiskWait wait = leaders.findWait(group);
    return wait != null && wait.getNeedsRestore();
  }

  private boolean isAwaitingElection(Call call) {
    return call.message.getRequest().hasGetHealth()
        && leaders.getSearchNanos(call.message.getGroup()) < HEALTH_LEADER_TIMEOUT_NANOS;
  }

  private void failCall(Call call, String reason) {
    completeCall(
        call.message.getRequest().getRequestId(),
        Failures.createUnavailable(call.message.getGroup(), reason));
  }

  private void completeCall(long callId, ControlResponse response) {
    Call call = callsById.remove(callId);
    if (call != null) {
      pendingBytes -= call.getSizeBytes();
      call.responder.accept(response);
    }
  }

  private ClusterStatus createStatus() {
    ClusterView view = store.getView();
    ClusterStatus.Builder status =
        ClusterStatus.newBuilder()
            .setClusterId(view.getClusterId())
            .setFeatureVersion(view.getFeatureVersion().getRelease())
            .setElectionCount(leaders.countElections())
            .setPeerTraffic(local.getTrafficMeter().getTotals());
    for (BrokerInfo broker : directory.getBrokers()) {
      if (broker.alive() || broker.mode() != BrokerMode.DECOMMISSIONED) {
        status
            .addBrokersBuilder()
            .setEndpoint(broker.endpoint())
            .setAlive(broker.alive())
            .setRelease(
                directory
                    .findRelease(broker.getBrokerId())
                    .map(FeatureVersion::getRelease)
                    .orElse(""))
            .setLedRecordsPerSecond(broker.alive() ? broker.load().ledRecordsPerSecond() : 0)
            .setDelays(broker.load().delays())
            .setHttpPort(broker.load().checks().getHttpPort())
            .setUtilizationPercent(broker.alive() ? broker.load().utilization().percent() : 0)
            .setLeaderWeightPercent(broker.load().utilization().leaderWeightPercent())
            .setImpaired(
                broker.alive() && broker.load().checks().getImpairment() != Impairment.NONE)
            .setMachineId(broker.location().machineId())
            .addAllReplicaSetIds(
                broker.replicaSets().getSetsOfBroker(broker.getBrokerId()).stream()
                    .map(ReplicaSet::id)
                    .toList())
            .setMode(broker.mode());
      }
    }
    for (int shard = 0; shard < view.getShardCount(); shard++) {
      ClusterStatus.Shard.Builder entry = status.addShardsBuilder().setShard(shard);
      entry.addAllMemberBrokerIds(leaders.getVoterIds(shard)).setNeedsRestore(needsRestore(shard));
      GroupLeader leader = leaders.findOrRequestLeader(shard);
      if (leader != null) {
        entry.setCoordinatorBrokerId(leader.getLeader().getBrokerId());
      }
    }
    return status.build();
  }

  private static ControlResponse createInvalid(String message) {
    return Failures.createResponse(StatusCode.INVALID_ARGUMENT, message);
  }
}
