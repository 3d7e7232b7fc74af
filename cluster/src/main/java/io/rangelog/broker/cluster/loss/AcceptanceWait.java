package io.rangelog.broker.cluster.loss;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.raft.GroupEnvironment;
import io.rangelog.broker.cluster.routing.Failures;
import io.rangelog.broker.cluster.routing.LeaderTable;
import io.rangelog.broker.cluster.routing.RequestRouter;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.BrokerLost;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.protocol.proto.StatusCode;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Delays the response to an acceptance until every shard has applied it, or awaits another disk
 * that an operator knows of. Until then, a leader may answer the retry of a lost record from
 * producer rows that list it.
 */
final class AcceptanceWait {
  static final long POLL_INTERVAL_NANOS = 100_000_000;

  /** Below the default request timeout of a client, which then receives the reason. */
  static final long TIMEOUT_SECONDS = 20;

  private final GroupEnvironment environment;
  private final LocalBroker local;
  private final LeaderTable leaders;
  private final RequestRouter requests;
  private final int declaredBrokerId;
  private final boolean declaresNonReplica;
  private final BrokerLost result;
  private final Consumer<ControlResponse> responder;

  /** A broker that has sent a frame since then probably runs. */
  private final long sinceNanos;

  private final long deadlineNanos;

  /** The awaited brokers that were down at any poll. */
  private final Set<Integer> absentBrokerIds = new HashSet<>();

  AcceptanceWait(
      GroupEnvironment environment,
      LeaderTable leaders,
      RequestRouter requests,
      int declaredBrokerId,
      Health earlierHealth,
      BrokerLost result,
      Consumer<ControlResponse> responder) {
    this.environment = environment;
    this.local = environment.local();
    this.leaders = leaders;
    this.requests = requests;
    this.declaredBrokerId = declaredBrokerId;
    this.declaresNonReplica =
        listAwaitedBrokerIds(earlierHealth).contains(declaredBrokerId)
            && !isAwaitedAsReplica(earlierHealth, declaredBrokerId);
    this.result = result;
    this.responder = responder;
    this.sinceNanos = local.getUptimeNanos() - local.getTimeouts().peerTimeoutNanos();
    this.deadlineNanos = local.getUptimeNanos() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
  }

  void pollHealth() {
    requests.routeRequest(
        ControlRequest.newBuilder().setGetHealth(GetHealth.getDefaultInstance()).build(),
        report -> onHealth(report.getHealth()));
  }

  private void onHealth(Health health) {
    List<Integer> pendingShards = listPendingShards(health);
    boolean isWaitEnding =
        (awaitsReturnedBroker(health) || areWaitsOutdated(health))
            && local.getUptimeNanos() < deadlineNanos;
    Optional<Finding> choice = findChoiceOfHistory(health);
    if (choice.isPresent()) {
      responder.accept(
          Failures.createResponse(
              StatusCode.ACCEPTANCE_TIMEOUT,
              "%s, but shard %d cannot apply it: %s"
                  .formatted(describeResult(), choice.get().getShard(), choice.get().getError())));
    } else if (pendingShards.isEmpty() && !isWaitEnding) {
      responder.accept(
          ControlResponse.newBuilder()
              .setBrokerLost(
                  result.toBuilder().addAllAwaitedBrokerIds(listAwaitedBrokerIds(health)))
              .build());
    } else if (local.getUptimeNanos() < deadlineNanos) {
      local.getLoop().schedule(POLL_INTERVAL_NANOS, this::pollHealth);
    } else {
      responder.accept(
          Failures.createResponse(
              StatusCode.ACCEPTANCE_TIMEOUT,
              ("%s, but the shards %s have not applied it within %d s;%s"
                      + " do not resend lost records while 'cluster status' reports unavailable data")
                  .formatted(
                      describeResult(),
                      pendingShards,
                      TIMEOUT_SECONDS,
                      describeAwaitedBrokers(health))));
    }
  }

  /**
   * Returns the finding of a shard that has a coordinator, and waits for the operator to choose
   * between its disks' topics and the archive's. Neither time nor an acceptance ends that wait.
   */
  private static Optional<Finding> findChoiceOfHistory(Health health) {
    return health.getFindingsList().stream()
        .filter(finding -> finding.getWait().getNeedsRestore())
        .filter(
            finding ->
                health.getShardsList().stream()
                    .anyMatch(shard -> shard.getShard() == finding.getShard()))
        .findFirst();
  }

  private String describeResult() {
    return result.getRunning() || result.getPresentDiskKept()
        ? "broker %d %s its current disk; a loss on other disks, or of damaged data, is accepted"
            .formatted(declaredBrokerId, result.getRunning() ? "runs on" : "keeps")
        : "the loss of broker %d is accepted".formatted(declaredBrokerId);
  }

  /** The registry names a broker that has just returned until its next election. */
  private boolean awaitsReturnedBroker(Health health) {
    boolean hasReturned = false;
    for (int brokerId : listAwaitedBrokerIds(health)) {
      if (environment.directory().isAlive(brokerId)) {
        hasReturned |= absentBrokerIds.contains(brokerId);
      } else {
        absentBrokerIds.add(brokerId);
      }
    }
    return hasReturned;
  }

  /**
   * Returns whether the cluster awaits only brokers that have had their acceptance. Such a wait is
   * mostly an old report, or names a copy that has yet to apply its truncation.
   */
  private boolean areWaitsOutdated(Health health) {
    List<Integer> brokerIds = listAwaitedBrokerIds(health);
    return !brokerIds.isEmpty()
        && environment.directory().getBrokers().stream()
            .filter(broker -> brokerIds.contains(broker.getBrokerId()))
            .allMatch(this::isLossAccepted);
  }

  /** A broker that has just registered a new disk sends frames before it counts as alive. */
  private boolean isLossAccepted(BrokerInfo broker) {
    DeclaredLosses losses = broker.losses();
    BrokerIdentity process =
        environment.directory().findLikelyProcess(broker.getBrokerId(), sinceNanos);
    boolean runsAfterLoss =
        process != null
            && (!broker.retiredDiskIds().isEmpty()
                || losses.isDamageAccepted(process.getIncarnation()));
    return broker.retiredDiskIds().stream().allMatch(losses::isLossAccepted)
        && (runsAfterLoss || losses.isLossAccepted(broker.diskId()));
  }

  private static String describeAwaitedBrokers(Health health) {
    if (health.getFindingsList().stream().anyMatch(each -> each.getWait().getNeedsRestore())) {
      return " all remaining disks are rolled back, so run '%s';"
          .formatted(Findings.RESTORE_COMMAND);
    }
    List<Integer> brokerIds = listAwaitedBrokerIds(health);
    return brokerIds.isEmpty()
        ? ""
        : " start the awaited brokers %s, or declare them lost if their disks are gone;"
            .formatted(brokerIds);
  }

  private static List<Integer> listAwaitedBrokerIds(Health health) {
    return health.getFindingsList().stream()
        .flatMap(finding -> finding.getWait().getBrokerIdsList().stream())
        .distinct()
        .sorted()
        .toList();
  }

  private List<Integer> listPendingShards(Health health) {
    long declarationsHash = local.getLosses().computeHash();
    Stream<Integer> applyingShards =
        health.getShardsList().stream()
            .filter(Health.Shard::hasLossProgress)
            .filter(
                shard ->
                    shard.getLossProgress().getPending()
                        || shard.getLossProgress().getDeclarationsHash() != declarationsHash
                        || !shard.getLossProgress().getUnsearchedBrokerIdsList().stream()
                            .allMatch(id -> isKnownToOperator(health, id)))
            .map(Health.Shard::getShard);
    List<Finding> outages =
        health.getFindingsList().stream()
            .filter(finding -> finding.getKind() == Finding.Kind.METADATA_UNAVAILABLE)
            .toList();
    // A shard may depend on the registry, so the wait of any group can explain its outage.
    Stream<Integer> recoveringShards =
        outages.stream().anyMatch(this::needsFurtherDeclaration)
            ? Stream.empty()
            : outages.stream().map(Finding::getShard).filter(shard -> shard >= 0);
    // History that is unreadable for an unknown reason may yet turn out to be lost.
    Stream<Integer> undecidedShards =
        listAwaitedBrokerIds(health).isEmpty()
            ? health.getFindingsList().stream()
                .filter(finding -> finding.getKind() == Finding.Kind.HISTORY_UNAVAILABLE)
                .map(Finding::getShard)
            : Stream.empty();
    return Stream.of(applyingShards, recoveringShards, undecidedShards)
        .flatMap(shards -> shards)
        .distinct()
        .sorted()
        .toList();
  }

  /** A wait that names a broker without an undeclared disk predates the declaration. */
  private boolean needsFurtherDeclaration(Finding finding) {
    List<Integer> awaitedIds = finding.getWait().getBrokerIdsList();
    return !awaitedIds.isEmpty()
        && (result.getPresentDiskKept() || !awaitedIds.contains(declaredBrokerId));
  }

  /**
   * {@code commandsIfLost} lists an awaited broker without a replica only after the declarations of
   * others. The command for the last replica may thus be the last one that the operator has seen.
   */
  private boolean isKnownToOperator(Health health, int brokerId) {
    return declaresNonReplica || isAwaitedAsReplica(health, brokerId);
  }

  /** Returns false for a broker that is down, and awaited only because every broker is searched. */
  private boolean isAwaitedAsReplica(Health health, int brokerId) {
    return environment.directory().isAlive(brokerId)
        || health.getFindingsList().stream()
            .filter(finding -> finding.getWait().getBrokerIdsList().contains(brokerId))
            .anyMatch(finding -> listReplicaIds(finding).contains(brokerId));
  }

  private List<Integer> listReplicaIds(Finding finding) {
    return switch (finding.getKind()) {
      case HISTORY_UNAVAILABLE -> finding.getMissingBrokerIdsList();
      case METADATA_UNAVAILABLE -> leaders.getVoterIds(finding.getShard());
      default -> finding.getWait().getBrokerIdsList();
    };
  }
}
