package io.rangelog.broker.cluster.loss;

import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.link.ProcessProbe;
import io.rangelog.broker.cluster.proto.LossDeclarations;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.raft.GroupEnvironment;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.routing.RequestRouter;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.protocol.proto.RestoreCluster;
import io.rangelog.protocol.proto.StatusCode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Answers {@code cluster restore} on the broker that receives it, in three steps:
 *
 * <ol>
 *   <li>Once every broker has answered, it accepts the rollback of each one's disk generation. The
 *       Raft groups that have detected the rollback then elect a leader.
 *   <li>It has the leader of every other group declare the restore. If the restore has a name, the
 *       declarations record each group that has applied it, so that a repetition skips that group.
 *   <li>It accepts whatever else the shards await from these processes, such as the blocks that
 *       backups from different times lack, until every shard has applied its losses.
 * </ol>
 */
public final class RestoreHandler {
  private final GroupEnvironment environment;
  private final LocalBroker local;
  private final LossTable table;
  private final RequestRouter requests;

  public RestoreHandler(GroupEnvironment environment, LossTable table, RequestRouter requests) {
    this.environment = environment;
    this.local = environment.local();
    this.table = table;
    this.requests = requests;
  }

  public void onRequest(RestoreCluster request, Consumer<ControlResponse> responder) {
    new Call(request, responder).awaitBrokers();
  }

  private final class Call {
    private final RestoreCluster request;
    private final Consumer<ControlResponse> responder;
    private final StepRetries retries;
    private final long startNanos = local.getUptimeNanos();
    private final long startMonotonicNanos = local.getLoop().getMonotonicNanos();
    private final Map<Integer, ProcessProbe> probesByBrokerId = new TreeMap<>();
    private final Map<Integer, BrokerIdentity> processesByBrokerId = new TreeMap<>();

    /** A broker that answers later may not have run since an earlier restore. */
    private long answeredMonotonicNanos;

    /**
     * A request that has waited for a group's election arrives with an outdated command age, so the
     * restore of that election looks like an earlier one. Only a repeated refusal is final.
     */
    private boolean wasRefused;

    Call(RestoreCluster request, Consumer<ControlResponse> responder) {
      this.request = request;
      this.responder = responder;
      this.retries = new StepRetries(local, startNanos, responder);
    }

    void awaitBrokers() {
      List<Integer> brokerIds = listRequiredBrokerIds();
      processesByBrokerId.clear();
      for (int brokerId : brokerIds) {
        environment.directory().send(brokerId, PeerFrame.newBuilder());
        ProcessProbe probe =
            probesByBrokerId.computeIfAbsent(brokerId, environment.directory()::createProbe);
        BrokerIdentity process = probe.findProcess();
        if (process != null) {
          processesByBrokerId.put(brokerId, process);
        } else {
          probe.sendRequests();
        }
      }
      List<Integer> silentIds =
          brokerIds.stream().filter(id -> !processesByBrokerId.containsKey(id)).toList();
      if (silentIds.isEmpty()) {
        answeredMonotonicNanos = local.getLoop().getMonotonicNanos();

        acceptRollbacks();

        return;
      }
      retries.retryStep(
          this::awaitBrokers,
          ("nothing is restored, because the brokers %s do not answer; start them, or run 'rangelog"
                  + " broker declare-lost ID --accept-data-loss' for each that has no backup")
              .formatted(silentIds));
    }

    private List<Integer> listRequiredBrokerIds() {
      return environment.store().getView().getBrokers().stream()
          .filter(broker -> broker.getMode() != BrokerMode.DECOMMISSIONED)
          .filter(broker -> !local.getLosses().isLost(broker.getDiskId()))
          .map(broker -> broker.getEndpoint().getBrokerId())
          .toList();
    }

    private void acceptRollbacks() {
      LossDeclarations.Builder declarations =
          LossDeclarations.newBuilder()
              .addAllAcceptedDiskIds(local.getLosses().declarations().getLostDiskIdsList());
      for (BrokerIdentity process : processesByBrokerId.values()) {
        declarations.addAcceptedDamageIds(
            DeclaredLosses.computeRestoreId(process.getIncarnation()));
      }
      addDeclarations(declarations.build(), this::restoreGroups);
    }

    private void restoreGroups() {
      long nowNanos = local.getLoop().getMonotonicNanos();
      requests.broadcastRequest(
          ClusterView.ROOT_GROUP,
          ControlRequest.newBuilder()
              .setRestoreCluster(
                  request.toBuilder()
                      .clearAppliedGroups()
                      .addAllAppliedGroups(listAppliedGroups())
                      .setWallClockNanos(
                          Math.max(1, request.getWallClockNanos() + nowNanos - startMonotonicNanos))
                      .setCommandAgeNanos(nowNanos - answeredMonotonicNanos))
              .build(),
          this::onGroupResponses);
    }

    private List<Integer> listAppliedGroups() {
      return IntStream.range(ClusterView.ROOT_GROUP, environment.store().getView().getShardCount())
          .filter(group -> local.getLosses().isKnownDamage(computeNamedRestoreId(group)))
          .boxed()
          .toList();
    }

    private long computeNamedRestoreId(int group) {
      return DeclaredLosses.computeNamedRestoreId(request.getName(), group);
    }

    private void onGroupResponses(SortedMap<Integer, ControlResponse> responsesByGroup) {
      LossDeclarations.Builder declarations = LossDeclarations.newBuilder();
      for (Map.Entry<Integer, ControlResponse> entry : responsesByGroup.entrySet()) {
        Failure failure = entry.getValue().getFailure();
        if (failure.getCode() == StatusCode.INVALID_ARGUMENT) {
          if (wasRefused) {
            responder.accept(ControlResponse.newBuilder().setFailure(failure).build());
          } else {
            wasRefused = true;
            restoreGroups();
          }
          return;
        }
        if (!request.getName().isEmpty() && entry.getValue().getRestoreApplied()) {
          declarations.addAcceptedDamageIds(computeNamedRestoreId(entry.getKey()));
        }
      }
      addDeclarations(
          declarations.build(),
          () ->
              requests.routeRequest(
                  ControlRequest.newBuilder().setGetHealth(GetHealth.getDefaultInstance()).build(),
                  report -> onProgress(responsesByGroup, report.getHealth())));
    }

    private void onProgress(SortedMap<Integer, ControlResponse> responsesByGroup, Health health) {
      List<Integer> pendingGroups =
          responsesByGroup.entrySet().stream()
              .filter(
                  entry ->
                      !entry.getValue().getRestoreApplied() || isPending(health, entry.getKey()))
              .map(Map.Entry::getKey)
              .toList();
      if (pendingGroups.isEmpty()) {
        responder.accept(ControlResponse.newBuilder().setRestoreApplied(true).build());
        return;
      }
      LossDeclarations.Builder declarations = LossDeclarations.newBuilder();
      health.getFindingsList().forEach(finding -> acceptWait(finding.getWait(), declarations));
      String problem =
          ("the restore is declared, but the shards %s have not applied it yet; repeat the command,"
                  + " and resend lost records only once it has succeeded")
              .formatted(pendingGroups);
      addDeclarations(declarations.build(), () -> retries.retryStep(this::restoreGroups, problem));
    }

    private boolean isPending(Health health, int group) {
      long declarationsHash = local.getLosses().computeHash();
      return health.getFindingsList().stream()
              .filter(finding -> finding.getShard() == group)
              .anyMatch(
                  finding ->
                      finding.getKind() == Finding.Kind.METADATA_UNAVAILABLE
                          || finding.getWait().getBrokerIdsCount() > 0)
          || health.getShardsList().stream()
              .filter(shard -> shard.getShard() == group && shard.hasLossProgress())
              .map(Health.Shard::getLossProgress)
              .anyMatch(
                  progress ->
                      progress.getPending() || progress.getDeclarationsHash() != declarationsHash);
    }

    /** Covers only processes that still run, so that no later failure is accepted. */
    private void acceptWait(DiskWait wait, LossDeclarations.Builder declarations) {
      for (int brokerId : wait.getBrokerIdsList()) {
        BrokerIdentity process = processesByBrokerId.get(brokerId);
        Registration broker = environment.store().getView().findBroker(brokerId);
        if (process == null
            || broker == null
            || !Objects.equals(
                process, environment.directory().findLikelyProcess(brokerId, startNanos))) {
          continue;
        }
        Stream.concat(broker.getRetiredDiskIdsList().stream(), Stream.of(broker.getDiskId()))
            .filter(diskId -> diskId != process.getDiskId())
            .forEach(diskId -> declarations.addLostDiskIds(diskId).addAcceptedDiskIds(diskId));
        if (Findings.needsDataLoss(wait, brokerId)
            && !wait.getNeedsRestore()
            && environment.directory().isReachable(process)) {
          declarations
              .addAcceptedIncarnations(process.getIncarnation())
              .addAllAcceptedDamageIds(wait.getDamageIdsList());
        }
      }
    }

    private void addDeclarations(LossDeclarations declarations, Runnable onApplied) {
      if (local.getLosses().addDeclarations(declarations).equals(local.getLosses())) {
        onApplied.run();
        return;
      }
      table.addDeclarations(
          declarations,
          () -> {
            environment
                .store()
                .getView()
                .getBrokers()
                .forEach(broker -> table.sendDeclarations(broker.getEndpoint().getAddress()));
            onApplied.run();
          });
    }
  }
}
