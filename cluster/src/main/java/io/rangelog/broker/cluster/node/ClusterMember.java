package io.rangelog.broker.cluster.node;

import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.ControlPlane;
import io.rangelog.broker.cluster.DataPlane;
import io.rangelog.broker.cluster.MemberStatus;
import io.rangelog.broker.cluster.ShardStateMachine;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.liveness.ImpairmentDetector;
import io.rangelog.broker.cluster.liveness.SwimDriver;
import io.rangelog.broker.cluster.loss.AcknowledgementCall;
import io.rangelog.broker.cluster.loss.DeclareLostHandler;
import io.rangelog.broker.cluster.loss.LossTable;
import io.rangelog.broker.cluster.loss.RestoreHandler;
import io.rangelog.broker.cluster.proto.GroupLeader;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.raft.GroupEnvironment;
import io.rangelog.broker.cluster.raft.RaftGroups;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.routing.IdempotencyTickets;
import io.rangelog.broker.cluster.routing.LeaderTable;
import io.rangelog.broker.cluster.routing.ReportRouter;
import io.rangelog.broker.cluster.routing.RequestRouter;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.runtime.CoalescedTask;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of the control plane that votes, writes and serves. It exists only once the broker's
 * membership is durable.
 */
final class ClusterMember implements ControlPlane {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterMember.class);
  private static final long LOAD_INTERVAL_NANOS = 500_000_000;
  private static final long RECONCILE_INTERVAL_NANOS = 100_000_000;
  private static final long WAIT_LOG_INTERVAL_NANOS = 5_000_000_000L;
  private static final long HANDOVER_TIMEOUT_NANOS = 3_000_000_000L;

  private final GroupEnvironment environment;
  private final LocalBroker local;
  private final DiskProbe diskProbe;
  private final ImpairmentDetector impairmentDetector;
  private final IdempotencyTickets declareLostGate;
  private final DataPlane dataPlane;
  private final CoalescedTask leaderChangeTask;
  private final LeaderTable leaders;
  private final RaftGroups groups;
  private final RequestRouter requests;
  private final ReportRouter reports;
  private final Registrar registrar;
  private final List<Runnable> handoverCallbacks = new ArrayList<>();

  /** Set when the disk is registered, together with the start of the data plane. */
  private @Nullable SwimDriver swim;

  private BrokerLoad load = BrokerLoad.NONE;
  private long diskHealthyNanos;
  private boolean draining;
  private long handoverDeadlineNanos;

  ClusterMember(
      GroupEnvironment environment,
      LossTable lossTable,
      DataPlane dataPlane,
      IntFunction<ShardStateMachine<?>> shardFactory) {
    this.environment = environment;
    this.local = environment.local();
    this.diskProbe = new DiskProbe(local);
    this.impairmentDetector = new ImpairmentDetector(local, environment.links());
    this.dataPlane = dataPlane;
    this.leaderChangeTask = new CoalescedTask(local.getLoop(), this::onLeadersChanged);
    this.leaders =
        new LeaderTable(
            local,
            environment.links(),
            environment.store(),
            environment.directory(),
            leaderChangeTask::request);
    this.groups = new RaftGroups(environment, leaders, shardFactory);
    this.requests = new RequestRouter(local, environment.store(), environment.directory(), leaders);
    DeclareLostHandler declareLostHandler =
        new DeclareLostHandler(environment, lossTable, leaders, requests);
    RestoreHandler restoreHandler = new RestoreHandler(environment, lossTable, requests);
    // No leadership is involved: the client sends its ticket to this broker only.
    this.declareLostGate =
        new IdempotencyTickets(
            local.getLoop().getRandom(),
            Runnable::run,
            (request, responder) -> {
              if (request.hasRestoreCluster()) {
                restoreHandler.onRequest(request.getRestoreCluster(), responder);
              } else if (request.hasAcknowledgeLoss()) {
                new AcknowledgementCall(local, requests, responder).sendRequests();
              } else {
                declareLostHandler.onRequest(request.getDeclareBrokerLost(), responder);
              }
            });
    this.reports = new ReportRouter(local, leaders);
    this.registrar = new Registrar(local, environment.store(), leaders);
  }

  void start() {
    groups.start();
    onBrokersChanged();
  }

  @Override
  public void sendReports(int shard, StreamReports streamReports) {
    local
        .getLoop()
        .execute(
            () -> {
              if (shard >= 0 && getView().hasGroup(shard)) {
                reports.sendReports(shard, streamReports);
              }
            });
  }

  MemberStatus getStatus() {
    return new MemberStatus(
        local.getDiskId(),
        local.getSender().getServing(),
        groups.getStatuses(),
        groups.listWaits(),
        getView().getMode(local.getBrokerId()),
        draining);
  }

  boolean hasRootLeader() {
    return leaders.findLeader(ClusterView.ROOT_GROUP) != null;
  }

  void routeRequest(ControlRequest request, Consumer<ControlResponse> responder) {
    if (request.hasDeclareBrokerLost()
        || request.hasRestoreCluster()
        || request.hasAcknowledgeLoss()) {
      declareLostGate.onRequest(request, responder);
    } else {
      requests.routeRequest(request, responder);
    }
  }

  void onFrame(Sender sender, PeerFrame frame) {
    switch (frame.getBodyCase()) {
      case RAFT -> groups.onRaftMessage(sender, frame.getRaft());
      case LEADER_MESSAGE -> groups.onLeaderMessage(sender, frame.getLeaderMessage());
      case LEADER_REQUEST -> {
        leaders.sendHint(sender, frame.getLeaderRequest().getGroup());
        groups.sendWait(sender, frame.getLeaderRequest().getGroup());
      }
      case HISTORY_RESPONSE -> groups.onHistoryResponse(frame.getHistoryResponse());
      case GROUP_WAIT -> leaders.offerWait(sender, frame.getGroupWait());
      case GROUP_LEADER -> onGroupLeader(sender, frame.getGroupLeader(), frame.getStateVersion());
      case CONTROL_RESPONSE -> requests.onResponse(frame.getControlResponse());
      case REGISTRATION_REFUSAL -> registrar.onRefusal(frame.getRegistrationRefusal());
      case DOWNTIME_REQUEST ->
          environment.directory().getDowntimeQuery().onRequest(sender, frame.getDowntimeRequest());
      case DOWNTIME_RESPONSE ->
          environment.directory().getDowntimeQuery().onResponse(frame.getDowntimeResponse());
      case SWIM -> {
        if (swim != null) {
          swim.receive(frame.getSwim());
        }
      }
      case STREAM_COMMANDS -> {
        if (swim != null) {
          dataPlane.onCommands(frame.getStreamCommands());
        }
      }
      default -> {}
    }
  }

  /** The link to the broker was reset or refused, or is silent. */
  void onPeerDown(int brokerId) {
    groups.onPeerDown(brokerId);
    if (swim != null) {
      swim.suspect(brokerId);
    }
  }

  /** The registry, or the liveness of a broker, has changed. */
  void onBrokersChanged() {
    if (swim == null && registrar.isDiskRegistered()) {
      startServing();
    }
    if (swim != null) {
      swim.setView(getView());
    }
    groups.onBrokersChanged();
    onLeadersChanged();
  }

  void transferLeaderships(Runnable onDone) {
    draining = true;
    handoverDeadlineNanos = local.getUptimeNanos() + HANDOVER_TIMEOUT_NANOS;
    handoverCallbacks.add(onDone);
    publishState();
    groups.handOverLeaderships();
  }

  void tick() {
    diskProbe.tick();
    if (local.isIntervalDue(WAIT_LOG_INTERVAL_NANOS)) {
      groups.logWaits();
    }
    registrar.tick();
    reports.resendReports();
    requests.advanceCalls();
    if (swim != null) {
      swim.tick();
      checkDisk();
      local.setCopiesIntact(dataPlane.areCopiesIntact());
      impairmentDetector.tick(dataPlane.hasBacklog());
      if (local.isIntervalDue(LOAD_INTERVAL_NANOS)) {
        load =
            impairmentDetector.addChecks(
                dataPlane.getLoad(impairmentDetector.getFailedBandwidthCheckCount()),
                environment.directory().getBrokers());
        publishState();
        dataPlane.onBrokers(environment.directory().getBrokers());
      }
    }
    if (draining || load.draining() || local.getUptimeNanos() < diskHealthyNanos) {
      continueHandover();
    } else if (local.isIntervalDue(RECONCILE_INTERVAL_NANOS)) {
      boolean shouldNotLead =
          environment.directory().hasSlowDisk(local.getBrokerId())
              || load.hasSlowLink()
              || getView().getMode(local.getBrokerId()) != BrokerMode.ACTIVE;
      boolean isHandingOver = shouldNotLead && groups.handOverLeaderships();
      if (!isHandingOver) {
        groups.reconcile();
      }
    }
  }

  private void onGroupLeader(Sender sender, GroupLeader hint, long senderStateVersion) {
    leaders.offerHint(hint);
    if (hint.getGroup() == ClusterView.ROOT_GROUP
        && !hint.getResigned()
        && hint.getLeader().equals(sender.getIdentity())) {
      environment.store().onRootLeaderVersion(senderStateVersion);
    }
  }

  private void startServing() {
    LOG.info(
        "Broker {} serves in cluster {} with disk {}",
        local.getBrokerId(),
        Long.toHexString(getView().getClusterId()),
        Long.toHexString(local.getDiskId()));
    dataPlane.start(getView().getClusterId(), local.getIdentity(), this);
    local.setServing(true);
    swim = new SwimDriver(local, environment.directory(), leaders::offerHint);
  }

  private void onLeadersChanged() {
    publishState();
    registrar.requestRegistration();
    reports.resendReports();
    requests.advanceCalls();
  }

  private void publishState() {
    if (swim != null) {
      swim.publishState(draining ? load.withDraining() : load, leaders.getOwnHints());
    }
  }

  /** A disk stays out of service for one more timeout, so that a very slow one does not flap. */
  private void checkDisk() {
    if (local.isDiskHung()) {
      diskHealthyNanos = local.getUptimeNanos() + local.getTimeouts().diskTimeoutNanos();
    }
    boolean healthy = local.getUptimeNanos() >= diskHealthyNanos;
    if (healthy != local.getSender().getServing()) {
      LOG.warn("The disk of broker {} {}", local.getBrokerId(), healthy ? "recovered" : "is hung");
      local.setServing(healthy);
      publishState();
    }
  }

  private void continueHandover() {
    if (!groups.handOverLeaderships() || local.getUptimeNanos() >= handoverDeadlineNanos) {
      handoverCallbacks.forEach(local.getLoop()::execute);
      handoverCallbacks.clear();
    }
  }

  private ClusterView getView() {
    return environment.store().getView();
  }
}
