package io.rangelog.broker.cluster.raft;

import io.rangelog.broker.cluster.ClusterTimeouts;
import io.rangelog.broker.cluster.link.ControlLinks;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.liveness.BrokerDirectory;
import io.rangelog.broker.cluster.proto.ClusterState;
import io.rangelog.broker.cluster.proto.GroupPlacement;
import io.rangelog.broker.cluster.proto.HistoryRequest;
import io.rangelog.broker.cluster.proto.HistoryResponse;
import io.rangelog.broker.cluster.proto.LeaderMessage;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.proto.RegistrationRefusal;
import io.rangelog.broker.cluster.proto.RegistrationRequest;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.registry.ModeRules;
import io.rangelog.broker.cluster.registry.RaftGroupPlanner;
import io.rangelog.broker.cluster.registry.ReplicaSetUpdater;
import io.rangelog.broker.cluster.registry.UpgradeFinalizer;
import io.rangelog.broker.cluster.routing.IdempotencyTickets;
import io.rangelog.broker.cluster.routing.LeaderTable;
import io.rangelog.consensus.raft.RaftNode;
import io.rangelog.protocol.BrokerModes;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.SetBrokerMode;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader of the root group. It registers brokers, keeps their modes, marks the absent ones,
 * places the groups, forms the replica sets and finalizes upgrades. One proposal is in flight at a
 * time, and carries everything that has changed since the last.
 */
final class RegistryLeader implements RaftGroupService.Role {
  private static final Logger LOG = LoggerFactory.getLogger(RegistryLeader.class);
  private static final long REVIEW_INTERVAL_NANOS = 500_000_000;

  /** Brokers tend to join in bursts, and one plan for all of them moves fewer members. */
  private static final long PLANNING_DELAY_NANOS = 1_000_000_000;

  /**
   * Every broker fetches and writes each version whole, so a large registry changes less often. The
   * pause after a change is one tick per this many brokers: 1 s at 1,000.
   */
  private static final int BROKERS_PER_PAUSE_TICK = 50;

  /** Per broker. A call is retried only within its request timeout. */
  private static final int MAX_MODE_CALL_COUNT = 8;

  private final LocalBroker local;
  private final ControlLinks links;
  private final BrokerDirectory directory;
  private final RaftNode<ClusterState> node;
  private final GroupEnvironment environment;
  private final LeaderTable leaders;
  private final IdempotencyTickets idempotencyTickets;
  private final UpgradeFinalizer finalizer;
  private final ReplicaSetUpdater replicaSets = new ReplicaSetUpdater();

  /** The committed registry with all changes that this leader has accepted since. */
  private final Map<Integer, Registration> brokersById = new TreeMap<>();

  /** Run once {@code brokersById}, as it was when they were added, is committed. */
  private List<Runnable> commitCallbacks = new ArrayList<>();

  private ClusterState state;
  private boolean proposing;
  private long nextPlanningNanos;
  private EventLoop.Timer reviewTimer;
  private EventLoop.@Nullable Timer pauseTimer;

  /** Proposes {@code nextState} first, unless it equals the committed {@code state}. */
  RegistryLeader(
      GroupEnvironment environment,
      LeaderTable leaders,
      RaftNode<ClusterState> node,
      ClusterState state,
      ClusterState nextState) {
    this.local = environment.local();
    this.links = environment.links();
    this.directory = environment.directory();
    this.node = node;
    this.environment = environment;
    this.leaders = leaders;
    this.finalizer = new UpgradeFinalizer(local);
    this.idempotencyTickets =
        new IdempotencyTickets(
            local.getLoop().getRandom(), node::confirmLeadership, this::handleCall);
    this.state = state;
    for (Registration broker : nextState.getBrokersList()) {
      brokersById.put(broker.getEndpoint().getBrokerId(), broker);
    }
    this.nextPlanningNanos = local.getUptimeNanos() + PLANNING_DELAY_NANOS;
    this.reviewTimer = local.getLoop().schedule(REVIEW_INTERVAL_NANOS, this::reviewCluster);
    if (!nextState.equals(state)) {
      proposeState(nextState, List.of());
    }
  }

  @Override
  public void onMessage(Sender sender, LeaderMessage message) {
    if (message.hasRegistration()) {
      registerBroker(message.getRegistration());
    } else if (message.hasHistoryRequest()) {
      commitCallbacks.add(() -> sendHistoryResponse(sender, message.getHistoryRequest()));
      proposeChanges(state.toBuilder());
    } else if (message.getRestoredAnonymousProducers()) {
      proposeChanges(state.toBuilder().setRestoredAnonymousProducers(true));
    } else if (message.hasPreparedStateVersion()) {
      finalizer.onConfirmation(sender.getIdentity().getDiskId(), message.getPreparedStateVersion());
    } else if (message.getRequest().hasSetBrokerMode()
        || message.getRequest().hasFinalizeUpgrade()) {
      Consumer<ControlResponse.Builder> responder = createResponder(sender, message.getRequest());
      idempotencyTickets.onRequest(
          message.getRequest(), response -> responder.accept(response.toBuilder()));
    } else if (message.getRequest().hasGetHealth()) {
      reportHealth(
          message.getRequest().getGetHealth(), createResponder(sender, message.getRequest()));
    }
  }

  @Override
  public void onBrokersChanged() {
    updateAbsence();
    proposeChanges(state.toBuilder());
  }

  @Override
  public void stop() {
    reviewTimer.cancel();
    if (pauseTimer != null) {
      pauseTimer.cancel();
    }
  }

  /** A request that is unanswered at the end of the term is failed by the sender's router. */
  private Consumer<ControlResponse.Builder> createResponder(Sender sender, ControlRequest request) {
    return response ->
        directory.sendResponse(
            sender,
            PeerFrame.newBuilder()
                .setControlResponse(response.setRequestId(request.getRequestId())));
  }

  private void sendHistoryResponse(Sender recipient, HistoryRequest request) {
    ClusterView view = new ClusterView(state);
    HistoryResponse.Builder response =
        HistoryResponse.newBuilder()
            .setTerm(request.getTerm())
            .setAbandoned(
                node.isTermAbandoned(request.getTerm())
                    || !view.containsPosition(request.getRegistryPosition()));
    if (recipient.getRestoreId() != view.getRestoreId()) {
      response.setState(state);
    }
    directory.sendResponse(recipient, PeerFrame.newBuilder().setHistoryResponse(response));
  }

  private void handleCall(ControlRequest call, Consumer<ControlResponse> responder) {
    if (call.hasFinalizeUpgrade()) {
      finalizer.addCall(responder);
      proposeChanges(state.toBuilder());
    } else {
      setMode(call, responder);
    }
  }

  private void setMode(ControlRequest call, Consumer<ControlResponse> responder) {
    SetBrokerMode request = call.getSetBrokerMode();
    Registration previous = brokersById.get(request.getBrokerId());
    if (previous != null && previous.getModeCallKeysList().contains(call.getIdempotencyKey())) {
      respondAfterCommit(request.getMode(), responder);
      return;
    }
    Optional<Failure> refusal = ModeRules.findRefusal(request, brokersById, directory::isAlive);
    if (refusal.isPresent()) {
      responder.accept(ControlResponse.newBuilder().setFailure(refusal.get()).build());
      return;
    }
    Registration broker = Objects.requireNonNull(previous);
    boolean isRepeatedDecommission =
        broker.getMode() == BrokerMode.DECOMMISSIONED
            && request.getMode() == BrokerMode.DECOMMISSIONING;
    BrokerMode mode = isRepeatedDecommission ? broker.getMode() : request.getMode();
    if (mode != broker.getMode()) {
      LOG.info("Changing the mode of broker {} to {}", request.getBrokerId(), mode);
      List<Long> keys = new ArrayList<>(broker.getModeCallKeysList());
      if (call.getIdempotencyKey() != 0) {
        keys.add(call.getIdempotencyKey());
      }
      brokersById.put(
          request.getBrokerId(),
          broker.toBuilder()
              .setMode(mode)
              .setModeChangeNumber(ModeRules.computeNextChangeNumber(brokersById.values()))
              .clearModeCallKeys()
              .addAllModeCallKeys(
                  keys.reversed().stream().limit(MAX_MODE_CALL_COUNT).toList().reversed())
              .build());
    }
    respondAfterCommit(mode, responder);
  }

  private void respondAfterCommit(BrokerMode mode, Consumer<ControlResponse> responder) {
    commitCallbacks.add(
        () -> responder.accept(ControlResponse.newBuilder().setBrokerMode(mode).build()));
    proposeChanges(state.toBuilder());
  }

  private void reportHealth(GetHealth request, Consumer<ControlResponse.Builder> responder) {
    node.confirmLeadership(
        () -> {
          ClusterView view = new ClusterView(state);
          ControlResponse.Builder response = ControlResponse.newBuilder();
          Optional<Integer> unknownId =
              request.getBrokerIdsList().stream()
                  .filter(id -> view.findBroker(id) == null)
                  .findFirst();
          if (unknownId.isPresent()) {
            response
                .getFailureBuilder()
                .setCode(StatusCode.INVALID_ARGUMENT)
                .setMessage("broker %d is not registered".formatted(unknownId.get()));
          } else {
            Health.Builder health = response.getHealthBuilder();
            health
                .addShardsBuilder()
                .setShard(ClusterView.ROOT_GROUP)
                .getRolesBuilder()
                .setMode(BrokerModes.getLowestMode(request.getBrokerIdsList(), view::getMode));
            health.addAllUnreliableBrokerIds(
                ModeRules.listPriorDrainedIds(view.getBrokers(), request.getBrokerIdsList()));
            RaftHealth.addMembers(health, request, environment, node);
          }
          responder.accept(response);
        });
  }

  private void registerBroker(RegistrationRequest request) {
    int brokerId = request.getEndpoint().getBrokerId();
    Registration previous = brokersById.get(brokerId);
    Registration.Builder next = previous == null ? Registration.newBuilder() : previous.toBuilder();
    if (previous != null && previous.getDiskId() != request.getDiskId()) {
      if (!mayReplaceDisk(previous, request)) {
        return;
      }
      next.clearRetiredDiskIds()
          .addAllRetiredDiskIds(
              previous.getRetiredDiskIdsList().stream()
                  .filter(id -> id != request.getDiskId())
                  .toList())
          .addRetiredDiskIds(previous.getDiskId());
    }
    next.setEndpoint(request.getEndpoint())
        .setMachineId(request.getMachineId())
        .setDiskId(request.getDiskId())
        .setAbsent(false);
    if (previous == null || !next.build().equals(previous)) {
      LOG.info(
          "Registering broker {} at {} with disk {}",
          brokerId,
          request.getEndpoint().getAddress(),
          Long.toHexString(request.getDiskId()));
      brokersById.put(brokerId, next.build());
      nextPlanningNanos = local.getUptimeNanos() + PLANNING_DELAY_NANOS;
      proposeChanges(state.toBuilder());
    }
  }

  private boolean mayReplaceDisk(Registration previous, RegistrationRequest request) {
    if (request.getReplacedDiskId() != previous.getDiskId()
        || local.getLosses().isLost(request.getDiskId())) {
      return false;
    }
    // A process that holds the registered address proves that the previous one has ended.
    int brokerId = previous.getEndpoint().getBrokerId();
    String address = previous.getEndpoint().getAddress();
    if (address.equals(request.getEndpoint().getAddress()) || previous.getAbsent()) {
      return true;
    }
    // The sender exits after repeated refusals for a live broker, so each needs a reply from it.
    boolean isAlive = directory.isAlive(brokerId);
    if (!isAlive || directory.repeatProbe(brokerId)) {
      RegistrationRefusal.Builder refusal =
          RegistrationRefusal.newBuilder().setRegisteredAddress(address).setAlive(isAlive);
      links.send(
          request.getEndpoint().getAddress(),
          PeerFrame.newBuilder().setRegistrationRefusal(refusal));
    }
    return false;
  }

  private void reviewCluster() {
    reviewTimer = local.getLoop().schedule(REVIEW_INTERVAL_NANOS, this::reviewCluster);
    if (state.getPreparedFeatureVersion() != 0) {
      for (Registration broker : finalizer.listUnconfirmedBrokers(state)) {
        links.send(broker.getEndpoint().getAddress(), PeerFrame.newBuilder().setState(state));
      }
    }
    updateAbsence();
    ClusterState.Builder next = state.toBuilder();
    if (!proposing && local.getUptimeNanos() >= nextPlanningNanos) {
      ClusterTimeouts timeouts = local.getTimeouts();
      Set<Integer> failedIds =
          Set.copyOf(directory.findBrokersDownFor(timeouts.memberReplacementNanos()));
      next.clearGroups()
          .addAllGroups(
              RaftGroupPlanner.planGroups(
                  state, directory.getAliveBrokerIds(), failedIds, findLeaderlessShards()));

      addPreviousVoters(next);
    }
    proposeChanges(next);
  }

  /**
   * A restarted broker has no leader hint, and would otherwise take the placement for the voters.
   */
  private void addPreviousVoters(ClusterState.Builder next) {
    for (int shard = 0; shard < environment.store().getView().getShardCount(); shard++) {
      int index = shard - ClusterView.ROOT_GROUP;
      GroupPlacement.Builder placement = next.getGroupsBuilder(index);
      if (leaders.findLeader(shard) == null) {
        placement.addAllPreviousVoterIds(state.getGroups(index).getPreviousVoterIdsList());
      } else if (!placement.getBrokerIdsList().containsAll(leaders.getVoterIds(shard))) {
        placement.addAllPreviousVoterIds(leaders.getVoterIds(shard));
      }
    }
  }

  private Set<Integer> findLeaderlessShards() {
    return IntStream.range(0, environment.store().getView().getShardCount())
        .filter(shard -> leaders.findLeader(shard) == null)
        .boxed()
        .collect(Collectors.toSet());
  }

  private void updateAbsence() {
    // Until a registration has applied, the directory still describes the previous disk.
    if (proposing) {
      return;
    }
    long timeoutNanos = local.getTimeouts().absenceTimeoutNanos();
    brokersById.replaceAll(
        (brokerId, broker) -> {
          boolean absent =
              broker.getAbsent()
                  ? !directory.isAlive(brokerId)
                  : directory.isDownFor(brokerId, timeoutNanos);
          return absent == broker.getAbsent()
              ? broker
              : broker.toBuilder().setAbsent(absent).build();
        });
  }

  private void proposeChanges(ClusterState.Builder next) {
    if (proposing) {
      return;
    }
    next.clearBrokers().addAllBrokers(brokersById.values());
    commitCallbacks.addAll(finalizer.addNextStep(state, next));
    replicaSets.updateSets(next, local.getLosses());
    List<Runnable> callbacks = commitCallbacks;
    commitCallbacks = new ArrayList<>();
    if (!next.build().equals(state)) {
      proposeState(next.setVersion(state.getVersion() + 1).build(), callbacks);
    } else if (!callbacks.isEmpty()) {
      node.confirmLeadership(() -> callbacks.forEach(Runnable::run));
    }
  }

  private void proposeState(ClusterState next, List<Runnable> callbacks) {
    proposing = true;
    node.propose(
        next.toByteArray(),
        applied -> {
          callbacks.forEach(Runnable::run);
          onApplied(applied);
        });
  }

  private void onApplied(ClusterState applied) {
    state = applied;
    int tickCount = applied.getBrokersCount() / BROKERS_PER_PAUSE_TICK;
    if (tickCount == 0) {
      resumeProposals();
    } else {
      pauseTimer =
          local.getLoop().schedule(tickCount * LocalBroker.TICK_NANOS, this::resumeProposals);
    }
  }

  private void resumeProposals() {
    proposing = false;
    proposeChanges(state.toBuilder());
  }
}
