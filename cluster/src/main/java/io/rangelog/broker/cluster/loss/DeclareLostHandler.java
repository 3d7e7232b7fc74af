package io.rangelog.broker.cluster.loss;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.LossProof;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.link.ProcessProbe;
import io.rangelog.broker.cluster.proto.LossDeclarations;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.broker.cluster.raft.GroupEnvironment;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.routing.Failures;
import io.rangelog.broker.cluster.routing.LeaderTable;
import io.rangelog.broker.cluster.routing.RequestRouter;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.BrokerLost;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.DeclareBrokerLost;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.protocol.proto.StatusCode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code broker declare-lost} on the broker that receives it. Retiring a disk cannot be
 * undone, so a call that accepts no data loss is refused unless every shard, or else a {@link
 * LossProof}, shows that it loses nothing. Each recovery and election also checks for itself that a
 * loss was accepted.
 */
public final class DeclareLostHandler {
  /** Outlasts a stale hint and a slow handshake, and leaves time for the {@link AcceptanceWait}. */
  private static final int MAX_PROBE_ROUNDS = 8;

  private final GroupEnvironment environment;
  private final LossTable table;
  private final LeaderTable leaders;
  private final RequestRouter requests;

  public DeclareLostHandler(
      GroupEnvironment environment, LossTable table, LeaderTable leaders, RequestRouter requests) {
    this.environment = environment;
    this.table = table;
    this.leaders = leaders;
    this.requests = requests;
  }

  public void onRequest(DeclareBrokerLost request, Consumer<ControlResponse> responder) {
    new Call(request, responder).startProbeRound();
  }

  /**
   * Probes the broker until it replies, or nothing suggests any longer that it runs. A hint alone
   * neither keeps its disk nor lets the disk be retired.
   */
  private final class Call {
    private final LocalBroker local = environment.local();
    private final DeclareBrokerLost request;
    private final Consumer<ControlResponse> responder;
    private final ProcessProbe probe;
    private final Map<Integer, ProcessProbe> peerProbesByBrokerId = new TreeMap<>();
    private int roundCount;

    Call(DeclareBrokerLost request, Consumer<ControlResponse> responder) {
      this.request = request;
      this.responder = responder;
      this.probe = environment.directory().createProbe(request.getBrokerId());
    }

    void startProbeRound() {
      long startNanos = local.getUptimeNanos();
      roundCount++;
      probe.sendRequests();
      peerProbesByBrokerId.values().forEach(ProcessProbe::sendRequests);
      // An idle link to a failed broker goes down only once a frame is unacknowledged.
      environment.directory().send(request.getBrokerId(), PeerFrame.newBuilder());
      local
          .getLoop()
          .schedule(
              local.getTimeouts().peerTimeoutNanos() + 2 * LocalBroker.TICK_NANOS,
              () ->
                  requests.routeRequest(
                      ControlRequest.newBuilder()
                          .setGetHealth(GetHealth.getDefaultInstance())
                          .build(),
                      response -> finishProbeRound(startNanos, response.getHealth())));
    }

    private void finishProbeRound(long startNanos, Health health) {
      int brokerId = request.getBrokerId();
      BrokerIdentity process = probe.findProcess();
      BrokerIdentity hint = environment.directory().findLikelyProcess(brokerId, startNanos);
      if (!request.getAcceptDataLoss()
          && !LossProof.listUnknownShards(health).isEmpty()
          && peerProbesByBrokerId.isEmpty()) {
        // Gossip proves no process. A shard that only changes its leader answers the next round.
        for (BrokerInfo peer : environment.directory().getBrokers()) {
          peerProbesByBrokerId.put(
              peer.getBrokerId(), environment.directory().createProbe(peer.getBrokerId()));
        }
        startProbeRound();
      } else if (hint == null
          || Objects.equals(hint, process)
          || (process != null && roundCount >= MAX_PROBE_ROUNDS)) {
        declareLost(
            request,
            process,
            health,
            environment.directory().createLossProof(this::findPeer),
            result -> sendResponse(request, health, result, responder));
      } else if (roundCount < MAX_PROBE_ROUNDS) {
        startProbeRound();
      } else {
        responder.accept(
            Failures.createResponse(
                StatusCode.UNAVAILABLE,
                ("nothing is declared lost, because broker %d seems to run, but does not answer"
                        + " broker %d; stop it, or send the command to another broker")
                    .formatted(brokerId, local.getBrokerId())));
      }
    }

    private @Nullable Sender findPeer(int brokerId) {
      ProcessProbe peerProbe = peerProbesByBrokerId.get(brokerId);
      return peerProbe == null ? null : peerProbe.findSender();
    }
  }

  private void sendResponse(
      DeclareBrokerLost request,
      Health earlierHealth,
      ControlResponse response,
      Consumer<ControlResponse> responder) {
    if (request.getAcceptDataLoss() && response.hasBrokerLost()) {
      new AcceptanceWait(
              environment,
              leaders,
              requests,
              request.getBrokerId(),
              earlierHealth,
              response.getBrokerLost(),
              responder)
          .pollHealth();
    } else {
      responder.accept(response);
    }
  }

  private void declareLost(
      DeclareBrokerLost request,
      @Nullable BrokerIdentity process,
      Health health,
      LossProof proof,
      Consumer<ControlResponse> responder) {
    int brokerId = request.getBrokerId();
    Registration registration = getView().findBroker(brokerId);
    if (registration == null) {
      responder.accept(
          Failures.createResponse(
              StatusCode.INVALID_ARGUMENT, "broker %d is not registered".formatted(brokerId)));
      return;
    }
    for (long diskId : request.getDiskIdsList()) {
      if (!isKnownDisk(registration, health, diskId)) {
        responder.accept(
            Failures.createResponse(
                StatusCode.INVALID_ARGUMENT,
                "broker %d has never had the disk %x".formatted(brokerId, diskId)));
        return;
      }
    }
    // Another awaited broker that is only down may return without the data, so it excuses nothing.
    List<Finding> losses =
        health.getFindingsList().stream()
            .filter(finding -> Findings.needsDataLoss(finding.getWait(), brokerId))
            .filter(
                finding ->
                    coversAnyDisk(request, Findings.listDiskIds(finding.getWait(), brokerId)))
            .toList();
    Optional<Finding> dataLoss = losses.stream().findFirst();
    // A silent broker may only be paused, and the command may be meant for its earlier disk.
    boolean keepsPresentDisk =
        process == null
            && (request.getDiskIdsCount() > 0
                ? !request.getDiskIdsList().contains(registration.getDiskId())
                : !registration.getRetiredDiskIdsList().stream()
                    .allMatch(environment.local().getLosses()::isLost));
    Stream<Long> selectedDiskIds =
        request.getDiskIdsCount() > 0
            ? request.getDiskIdsList().stream().distinct()
            : Stream.concat(
                registration.getRetiredDiskIdsList().stream(),
                keepsPresentDisk ? Stream.empty() : Stream.of(registration.getDiskId()));
    // The disk on which the broker runs stays in use, whether or not it is the registered one.
    List<Long> diskIds =
        selectedDiskIds.filter(diskId -> process == null || diskId != process.getDiskId()).toList();
    List<Integer> unknownShards = LossProof.listUnknownShards(health);
    if (dataLoss.isPresent() && !request.getAcceptDataLoss()) {
      responder.accept(
          Failures.createResponse(
              StatusCode.DATA_LOSS_NOT_ACCEPTED, describeLoss(dataLoss.get(), brokerId)));
    } else if (!request.getAcceptDataLoss()
        && !diskIds.stream().allMatch(environment.local().getLosses()::isLost)
        && !unknownShards.isEmpty()
        && !proof.isRedundancyProven(brokerId)) {
      responder.accept(
          Failures.createResponse(
              StatusCode.DATA_LOSS_NOT_ACCEPTED,
              ("declaring broker %d lost may lose acknowledged records of unknown streams, since the shards %s"
                      + " do not report theirs, and %s;"
                      + " bring the missing brokers back, or repeat the command with --accept-data-loss")
                  .formatted(brokerId, unknownShards, describeMissingProof(proof, brokerId))));
    } else if (diskIds.isEmpty() && dataLoss.isEmpty()) {
      responder.accept(createUnchangedResponse(request));
    } else {
      BrokerLost.Builder result =
          BrokerLost.newBuilder()
              .setRunning(process != null)
              .setPresentDiskKept(keepsPresentDisk)
              .addAllDiskIds(diskIds);
      table.addDeclarations(
          createDeclarations(request, diskIds, losses, process),
          () -> {
            getView()
                .getBrokers()
                .forEach(broker -> table.sendDeclarations(broker.getEndpoint().getAddress()));
            awaitSecondCopy(
                () -> responder.accept(ControlResponse.newBuilder().setBrokerLost(result).build()));
          });
    }
  }

  /** A restored registry may have forgotten a disk that a log or a stream still names. */
  private static boolean isKnownDisk(Registration registration, Health health, long diskId) {
    int brokerId = registration.getEndpoint().getBrokerId();
    return diskId == registration.getDiskId()
        || registration.getRetiredDiskIdsList().contains(diskId)
        || health.getFindingsList().stream()
            .anyMatch(
                finding -> Findings.listDiskIds(finding.getWait(), brokerId).contains(diskId));
  }

  private static boolean coversAnyDisk(DeclareBrokerLost request, List<Long> diskIds) {
    return request.getDiskIdsCount() == 0
        || diskIds.stream().anyMatch(request.getDiskIdsList()::contains);
  }

  /**
   * Answers for a running broker that nothing awaits. One acceptance can end the wait for several
   * brokers, so the remaining commands of {@code commandsIfLost}, or a repeated one, must succeed.
   */
  private ControlResponse createUnchangedResponse(DeclareBrokerLost request) {
    if (request.getAcceptDataLoss() && environment.local().getLosses().hasAcceptance()) {
      return ControlResponse.newBuilder()
          .setBrokerLost(BrokerLost.newBuilder().setRunning(true))
          .build();
    }
    return Failures.createResponse(
        StatusCode.INVALID_ARGUMENT,
        "broker %d is running, and has no earlier disk; stop it first, or use 'broker decommission %d'"
            .formatted(request.getBrokerId(), request.getBrokerId()));
  }

  /**
   * Runs {@code onStored} once another broker has the declarations, or none is reachable. The
   * failure of this broker would otherwise let a retired disk serve again.
   */
  private void awaitSecondCopy(Runnable onStored) {
    List<BrokerEndpoint> peers =
        getView().getBrokers().stream()
            .map(Registration::getEndpoint)
            .filter(peer -> peer.getBrokerId() != environment.local().getBrokerId())
            .filter(peer -> environment.directory().isAlive(peer.getBrokerId()))
            .filter(peer -> !environment.links().isDown(peer.getAddress()))
            .toList();
    if (peers.isEmpty()
        || peers.stream().anyMatch(peer -> table.isSharedWith(peer.getBrokerId()))) {
      onStored.run();
    } else {
      peers.forEach(peer -> environment.links().probe(peer.getAddress()));
      environment
          .local()
          .getLoop()
          .schedule(LocalBroker.TICK_NANOS, () -> awaitSecondCopy(onStored));
    }
  }

  /** The acceptance covers the disks and the damage that are known so far, and no later failure. */
  private LossDeclarations createDeclarations(
      DeclareBrokerLost request,
      List<Long> diskIds,
      List<Finding> losses,
      @Nullable BrokerIdentity process) {
    LossDeclarations.Builder declarations =
        environment.local().getLosses().declarations().toBuilder().addAllLostDiskIds(diskIds);
    if (request.getAcceptDataLoss()) {
      declarations.addAllAcceptedDiskIds(
          request.getDiskIdsCount() > 0 ? diskIds : declarations.getLostDiskIdsList());
      losses.forEach(
          finding -> declarations.addAllAcceptedDamageIds(finding.getWait().getDamageIdsList()));
      if (process != null
          && !losses.isEmpty()
          && coversAnyDisk(request, List.of(process.getDiskId()))) {
        declarations.addAcceptedIncarnations(process.getIncarnation());
      }
    }
    return declarations.build();
  }

  private static String describeMissingProof(LossProof proof, int brokerId) {
    List<Integer> suspectIds = proof.listOtherSuspectIds(brokerId);
    return suspectIds.isEmpty()
        ? "broker %d may hold the only copy of records from before the cluster grew"
            .formatted(brokerId)
        : "the brokers %s are down or may once have lost writes, or have damaged blocks"
            .formatted(suspectIds);
  }

  private static String describeLoss(Finding finding, int brokerId) {
    String subject =
        finding.getTopicName().isEmpty()
            ? "committed metadata of shard " + finding.getShard()
            : "acknowledged records of topic '" + finding.getTopicName() + "'";
    return ("declaring broker %d lost may lose %s, since the disks of the brokers %s are missing or damaged;"
            + " bring one of them back, or repeat the command with --accept-data-loss")
        .formatted(brokerId, subject, finding.getWait().getBrokerIdsList());
  }

  private ClusterView getView() {
    return environment.store().getView();
  }
}
