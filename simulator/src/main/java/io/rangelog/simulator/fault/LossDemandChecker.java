package io.rangelog.simulator.fault;

import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.consensus.proto.RaftMembership;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.Hosts;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.scenario.FaultKind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Judges a demand for {@code --accept-data-loss} by the injected faults. The demand is justified
 * only if the brokers cannot tell the state of the named topic or shard from one in which
 * continuing loses acknowledged data. {@link LossBudget} leaves the blocks of a closed stream a
 * listed copy, so that stream justifies it only while every copy is silent, or as the source of
 * producer state.
 */
final class LossDemandChecker {
  /** By this time after a fault, every running broker is known to be alive and has replied. */
  static final long SETTLE_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** These make only their own hosts silent. After other faults, any broker may seem to be. */
  private static final Set<FaultKind> LOCAL_FAULTS =
      EnumSet.of(
          FaultKind.CRASH,
          FaultKind.POWER_LOSS,
          FaultKind.RACK_POWER_LOSS,
          FaultKind.LONG_OUTAGE,
          FaultKind.REPEATED_RESTART,
          FaultKind.GRACEFUL_STOP,
          FaultKind.EMPTY_DISK,
          FaultKind.OLD_DISK,
          FaultKind.BIT_FLIP,
          FaultKind.TRUNCATED_FILE,
          FaultKind.BROKER_LOSS,
          FaultKind.CLIENT_CRASH,
          FaultKind.CLIENT_PAUSE);

  private final SimulatedCluster cluster;
  private final ClusterModel model;
  private final LossBudget budget;
  private long settledNanos = History.NEVER;

  LossDemandChecker(SimulatedCluster cluster, ClusterModel model, LossBudget budget) {
    this.cluster = cluster;
    this.model = model;
    this.budget = budget;
  }

  /** Takes the start of a period of faults, which all end by {@code endNanos}. */
  void onFaultsStarted(long endNanos) {
    settledNanos = endNanos + SETTLE_NANOS;
  }

  /** Returns whether the last period of faults has ended, and every running broker has replied. */
  boolean isSettled() {
    return model.getNowNanos() >= settledNanos;
  }

  /**
   * Lists the topics and shards that justify a demand for {@code brokerId} now, in the words of the
   * refusal. A topic does so only through a stream of that broker.
   */
  List<String> listJustifiedSubjects(int brokerId) {
    Stream<String> topics =
        model.getStreams().stream()
            .filter(stream -> !stream.isRemoved())
            .filter(
                stream ->
                    stream.getInitialBrokerIds().contains(brokerId)
                        || stream.getMetadata().brokerIds().contains(brokerId))
            .filter(
                stream ->
                    stream.isClosed()
                        ? mayLackCompleteCopy(stream) || mayLackProducerState(stream)
                        : mayLackBlocks(stream))
            .map(stream -> "topic '%s',".formatted(model.getTopic(stream.getTopicId()).name()));
    Stream<String> shards =
        IntStream.range(ClusterView.ROOT_GROUP, cluster.getScenario().shardCount())
            .filter(
                shard ->
                    model.isReconciling(shard)
                        || model.getRaftLogs().listMemberships(shard).stream()
                            .anyMatch(this::hasFailedMajority))
            .mapToObj("shard %d,"::formatted);
    Stream<String> unknownStreams =
        Stream.of("unknown streams,")
            .filter(_ -> mayAnyShardBeSilent())
            .filter(_ -> mayOtherBrokerLackWrites(brokerId) || isSoleFounder(brokerId));
    return Stream.of(topics, shards, unknownStreams).flatMap(subjects -> subjects).toList();
  }

  /** A shard reports its streams while a majority of its voters run on their verified disks. */
  private boolean mayAnyShardBeSilent() {
    return !isSettled()
        || IntStream.range(0, cluster.getScenario().shardCount())
            .anyMatch(
                shard ->
                    model.isReconciling(shard)
                        || model.getRaftLogs().listMemberships(shard).stream()
                            .anyMatch(this::lacksVerifiedMajority));
  }

  private boolean lacksVerifiedMajority(RaftMembership membership) {
    long verifiedCount =
        membership.getVotersList().stream()
            .filter(voter -> cluster.getBroker(voter.getBrokerId()).getProcess() != null)
            .filter(
                voter ->
                    model.isInCurrentDiskGeneration(
                        voter.getBrokerId(), voter.getDiskGenerationId()))
            .count();
    return 2 * verifiedCount <= membership.getVotersCount();
  }

  /** Without its shard, no broker can tell whether a stream with one replica has been copied. */
  private boolean isSoleFounder(int brokerId) {
    return brokerId == 0 && cluster.getScenario().founderCount() == 1;
  }

  /** Without its shard, no broker can tell which streams such a second failure has affected. */
  private boolean mayOtherBrokerLackWrites(int brokerId) {
    return cluster.getBrokers().stream()
        .filter(other -> other.getBrokerId() != brokerId)
        .anyMatch(
            other ->
                other.getProcess() == null
                    || budget.hasEverLostData(other)
                    || mayBeSilent(other.getBrokerId()));
  }

  /**
   * Fails unless {@code refusal} is justified now, or by the subjects at the time of the request.
   */
  void checkRefusal(int brokerId, String refusal, List<String> subjectsAtRequest) {
    if (Stream.concat(subjectsAtRequest.stream(), listJustifiedSubjects(brokerId).stream())
        .noneMatch(refusal::contains)) {
      throw new Violation(
          Property.P5, "only %s may have lost data, but %s", subjectsAtRequest, refusal);
    }
  }

  /** Returns whether a recent fault may have kept the broker's reply from a coordinator. */
  private boolean mayBeSilent(int brokerId) {
    long nowNanos = model.getNowNanos();
    return !isSettled()
        && model.getHistory().getImpairments().stream()
            .filter(impairment -> impairment.overlaps(nowNanos - SETTLE_NANOS, nowNanos))
            .anyMatch(
                impairment ->
                    !LOCAL_FAULTS.contains(FaultKind.valueOf(impairment.description()))
                        || impairment.hosts().contains(Hosts.formatBrokerHost(brokerId)));
  }

  private boolean hasFailedMajority(RaftMembership membership) {
    long failedCount =
        membership.getVotersList().stream()
            .filter(
                voter ->
                    mayBeSilent(voter.getBrokerId())
                        || hasLostData(
                            new ReplicaId(voter.getBrokerId(), voter.getDiskId()),
                            voter.getDiskGenerationId()))
            .count();
    return 2 * failedCount > membership.getVotersCount();
  }

  /** Returns whether all holders may be silent, which no broker can tell from their destruction. */
  private boolean mayLackCompleteCopy(StreamModel stream) {
    List<Integer> brokerIds = stream.getMetadata().brokerIds();
    List<Integer> holderIds =
        brokerIds.stream()
            .filter(id -> !cluster.getBroker(id).isDestroyed())
            .filter(id -> stream.getDurablePosition(id) >= stream.getEndPosition())
            .toList();
    return !holderIds.isEmpty() && holderIds.stream().allMatch(this::mayBeSilent);
  }

  /**
   * Only a majority of a stream is certain to have the producer state that a pending Open needs,
   * and no block can rebuild what that state knows about a removed stream.
   */
  private boolean mayLackProducerState(StreamModel source) {
    long failedCount =
        source.getInitialBrokerIds().stream()
            .filter(id -> mayBeSilent(id) || hasLostDataSince(source, id))
            .count();
    return failedCount >= source.getMajoritySize()
        && model.getTopic(source.getTopicId()).pendingOperationCount() > 0
        && model.findStreams(source.getTopicId()).stream().anyMatch(StreamModel::isRemoved);
  }

  private boolean hasLostDataSince(StreamModel stream, int brokerId) {
    long incarnation = stream.getIncarnation(brokerId);
    return cluster.getBroker(brokerId).isDestroyed()
        || (incarnation != OpenStream.NO_INCARNATION
            && budget.getLastLossEndNanos(brokerId) > model.getStartNanos(incarnation));
  }

  private boolean mayLackBlocks(StreamModel stream) {
    List<Integer> failedIds = new ArrayList<>();
    int unverifiedCount = 0;
    long intactPosition = 0;
    for (ReplicaId replica : stream.getMetadata().replicas()) {
      int brokerId = replica.brokerId();
      long incarnation = stream.getIncarnation(brokerId);
      if (incarnation == OpenStream.NO_INCARNATION) {
        continue;
      }
      if (hasLostData(replica, incarnation)
          || budget.isDamaged(brokerId)
          || mayBeSilent(brokerId)) {
        failedIds.add(brokerId);
      } else {
        unverifiedCount += model.isInCurrentDiskGeneration(brokerId, incarnation) ? 0 : 1;
        intactPosition = Math.max(intactPosition, stream.getDurablePosition(brokerId));
      }
    }
    // A damaged copy may have blocks behind an unreadable one. Only verified copies can prove that
    // those were never acknowledged, since a reboot looks like a restore.
    long damagedPosition = failedIds.stream().mapToLong(stream::getDurablePosition).max().orElse(0);
    return failedIds.size() + (damagedPosition > intactPosition ? unverifiedCount : 0)
        >= stream.getMajoritySize();
  }

  /** Returns whether a fault may have destroyed writes of the process {@code incarnation}. */
  private boolean hasLostData(ReplicaId replica, long incarnation) {
    int brokerId = replica.brokerId();
    return cluster.getBroker(brokerId).isDestroyed()
        || replica.diskId() != model.getDiskId(brokerId)
        || (!model.isInCurrentDiskGeneration(brokerId, incarnation)
            && budget.getLastLossEndNanos(brokerId) > model.getStartNanos(incarnation));
  }
}
