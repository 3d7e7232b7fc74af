package io.rangelog.broker.cluster.raft;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.MachineWatermarks;
import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.cluster.ShardCoordinator;
import io.rangelog.broker.cluster.ShardStateMachine;
import io.rangelog.broker.cluster.proto.GroupLeader;
import io.rangelog.broker.cluster.proto.LeaderMessage;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.routing.Failures;
import io.rangelog.broker.cluster.routing.IdempotencyTickets;
import io.rangelog.broker.cluster.routing.LeaderTable;
import io.rangelog.broker.proto.StreamCommands;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.consensus.proto.Watermarks;
import io.rangelog.consensus.raft.MemberId;
import io.rangelog.consensus.raft.RaftNode;
import io.rangelog.protocol.Limits;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Runs a topic shard's state machine in a Raft group, and its coordinator on the leader. */
final class ShardService<R> implements RaftGroupService<R> {
  /** Leaves room in a frame for the header fields. */
  private static final int MAX_RESPONSE_BYTES = Limits.MAX_FRAME_BYTES - (4 << 10);

  private final int shard;
  private final GroupEnvironment environment;
  private final LeaderTable leaders;
  private final ShardStateMachine<R> stateMachine;
  private final MachineWatermarks machineWatermarks;

  ShardService(
      int shard,
      GroupEnvironment environment,
      LeaderTable leaders,
      ShardStateMachine<R> stateMachine) {
    this.shard = shard;
    this.environment = environment;
    this.leaders = leaders;
    this.stateMachine = stateMachine;
    this.machineWatermarks = new MachineWatermarks(environment.local().getStorage());
  }

  @Override
  public R apply(byte[] command) {
    R result = stateMachine.apply(command);
    machineWatermarks.raiseGeneration(stateMachine.getLastGeneration());
    return result;
  }

  @Override
  public void onEpochStarted(long epochId) {
    stateMachine.onEpochStarted(epochId);
  }

  @Override
  public void onClusterRestored(Watermarks watermarks) {
    stateMachine.onClusterRestored(watermarks);
  }

  @Override
  public void onEntriesLost(long term) {
    stateMachine.onEntriesLost(term);
  }

  @Override
  public byte[] createSnapshot() {
    return stateMachine.createSnapshot();
  }

  @Override
  public void loadSnapshot(byte[] snapshot) {
    stateMachine.loadSnapshot(snapshot);
  }

  @Override
  public Role startLeading(RaftNode<R> node) {
    environment
        .directory()
        .getDowntimeQuery()
        .queryPeers(
            node.getStatus().membership().voters().stream().map(MemberId::brokerId).toList());
    TermContext context = new TermContext(node);
    return new CoordinatorRole(context, stateMachine.startCoordinator(context));
  }

  /** Does nothing once its term has ended, even if the same member leads again. */
  private final class TermContext implements ShardContext<R> {
    private final RaftNode<R> node;
    private final long electionCount;
    private boolean ended;

    TermContext(RaftNode<R> node) {
      this.node = node;
      this.electionCount = RaftNode.countElections(node.getStatus().term());
    }

    @Override
    public long getElectionCount() {
      return electionCount;
    }

    @Override
    public FeatureVersion getFeatureVersion() {
      return FeatureVersion.selectNewer(
          environment.local().getFeatures().getVersion(), stateMachine.getFeatureVersion());
    }

    @Override
    public EventLoop getLoop() {
      return environment.local().getClock().wrapLoop(environment.local().getLoop());
    }

    @Override
    public long getRestoreId() {
      return environment.store().getView().getRestoreId();
    }

    @Override
    public boolean recordAnonymousProducers() {
      if (environment.store().hasRestoredAnonymousProducers()) {
        return true;
      }
      GroupLeader leader = leaders.findOrRequestLeader(ClusterView.ROOT_GROUP);
      if (leader != null) {
        leaders.send(
            leader,
            LeaderMessage.newBuilder()
                .setGroup(ClusterView.ROOT_GROUP)
                .setRestoredAnonymousProducers(true)
                .build());
      }
      return false;
    }

    @Override
    public int getShardCount() {
      return environment.store().getView().getShardCount();
    }

    @Override
    public List<BrokerInfo> getBrokers() {
      return environment.directory().getBrokers();
    }

    @Override
    public void propose(byte[] command, Consumer<R> onApplied) {
      // A refusal means that the leadership is lost, which the next flush reports.
      if (!ended) {
        node.propose(command, onApplied);
      }
    }

    @Override
    public void confirmLeadership(Runnable callback) {
      if (!ended) {
        node.confirmLeadership(callback);
      }
    }

    @Override
    public void sendReports(int targetShard, StreamReports reports) {
      GroupLeader leader = leaders.findOrRequestLeader(targetShard);
      if (!ended && leader != null) {
        leaders.send(
            leader, LeaderMessage.newBuilder().setGroup(targetShard).setReports(reports).build());
      }
    }

    @Override
    public void sendCommands(int brokerId, StreamCommands commands) {
      if (!ended) {
        environment.directory().send(brokerId, PeerFrame.newBuilder().setStreamCommands(commands));
      }
    }
  }

  private final class CoordinatorRole implements Role {
    private final TermContext context;
    private final ShardCoordinator coordinator;
    private final IdempotencyTickets gate;
    private final Set<Consumer<ControlResponse>> unansweredCalls = new LinkedHashSet<>();

    CoordinatorRole(TermContext context, ShardCoordinator coordinator) {
      this.context = context;
      this.coordinator = coordinator;
      this.gate =
          new IdempotencyTickets(
              context.getLoop().getRandom(),
              context::confirmLeadership,
              stateMachine::getKeyHistory,
              coordinator::onRequest);
    }

    @Override
    public void onMessage(Sender sender, LeaderMessage message) {
      if (message.hasReports()) {
        coordinator.onReports(message.getReports());
      } else if (message.hasRequest()) {
        ControlRequest request = message.getRequest();
        environment
            .local()
            .getResponseThrottle()
            .submitRequest(
                request,
                responder -> startCall(request, responder),
                response -> sendResponse(sender, request.getRequestId(), response));
      }
    }

    @Override
    public void onBrokersChanged() {
      coordinator.onBrokersChanged();
    }

    @Override
    public void stop() {
      context.ended = true;
      coordinator.stop();
      List.copyOf(unansweredCalls).forEach(this::failCall);
    }

    private void startCall(ControlRequest request, Consumer<ControlResponse> call) {
      unansweredCalls.add(call);
      if (context.ended) {
        failCall(call);
      } else {
        gate.onRequest(request, response -> answerCall(call, addRaftHealth(request, response)));
      }
    }

    private void failCall(Consumer<ControlResponse> call) {
      answerCall(call, Failures.createCoordinatorLoss(shard));
    }

    private ControlResponse addRaftHealth(ControlRequest request, ControlResponse response) {
      if (!response.hasHealth()) {
        return response;
      }
      ControlResponse.Builder builder = response.toBuilder();
      RaftHealth.addMembers(
          builder.getHealthBuilder(), request.getGetHealth(), environment, context.node);
      return builder.build();
    }

    private void answerCall(Consumer<ControlResponse> call, ControlResponse response) {
      if (response.getSerializedSize() > MAX_RESPONSE_BYTES) {
        String message = "the response exceeds " + MAX_RESPONSE_BYTES + " bytes";
        answerCall(call, Failures.createResponse(StatusCode.INVALID_ARGUMENT, message));
      } else if (unansweredCalls.remove(call)) {
        call.accept(response);
      }
    }

    private void sendResponse(Sender recipient, long requestId, ControlResponse response) {
      PeerFrame.Builder frame =
          PeerFrame.newBuilder().setControlResponse(response.toBuilder().setRequestId(requestId));
      environment.directory().sendResponse(recipient, frame);
    }
  }
}
