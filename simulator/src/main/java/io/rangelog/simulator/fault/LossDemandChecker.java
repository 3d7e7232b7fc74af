package io.rangelog.simulator.fault;

import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.consensus.proto.RaftMembership;
import io.rangelog.simulator.cluster.SimulatedCluster;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Violation;
import io.rangelog.simulator.observation.ClusterModel;
import io.rangelog.simulator.observation.StreamModel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Judges a demand for {@code --accept-data-loss} by the injected faults. The demand is justified
 * only if the brokers cannot tell the state of the named topic or shard from one in which
 * continuing loses acknowledged data. A closed stream justifies it only as the source of producer
 * state, because {@link LossBudget} leaves its blocks a listed copy.
 */
final class LossDemandChecker {
  private final SimulatedCluster cluster;
  private final ClusterModel model;
  private final LossBudget budget;

  LossDemandChecker(SimulatedCluster cluster, ClusterModel model, LossBudget budget) {
    this.cluster = cluster;
    this.model = model;
    this.budget = budget;
  }

  /** Lists the topics and shards that justify a demand now, in the words of the refusal. */
  List<String> listJustifiedSubjects() {
    Stream<String> topics =
        model.getStreams().stream()
            .filter(stream -> !stream.isRemoved())
            .filter(
                stream -> stream.isClosed() ? mayLackProducerState(stream) : mayLackBlocks(stream))
            .map(stream -> "topic '%s',".formatted(model.getTopic(stream.getTopicId()).name()));
    Stream<String> shards =
        IntStream.range(ClusterView.ROOT_GROUP, cluster.getScenario().shardCount())
            .filter(
                shard ->
                    model.isReconciling(shard)
                        || model.getRaftLogs().listMemberships(shard).stream()
                            .anyMatch(this::hasFailedMajority))
            .mapToObj("shard %d,"::formatted);
    return Stream.concat(topics, shards).toList();
  }

  /**
   * Fails unless {@code refusal} is justified now, or by the subjects at the time of the request.
   */
  void checkRefusal(String refusal, List<String> subjectsAtRequest) {
    if (Stream.concat(subjectsAtRequest.stream(), listJustifiedSubjects().stream())
        .noneMatch(refusal::contains)) {
      throw new Violation(
          Property.P5, "only %s may have lost data, but %s", subjectsAtRequest, refusal);
    }
  }

  private boolean hasFailedMajority(RaftMembership membership) {
    long failedCount =
        membership.getVotersList().stream()
            .filter(
                voter ->
                    hasLostData(
                        new ReplicaId(voter.getBrokerId(), voter.getDiskId()),
                        voter.getLineageId()))
            .count();
    return 2 * failedCount > membership.getVotersCount();
  }

  /**
   * Only a majority of a stream is certain to have the producer state that a pending Open needs,
   * and no block can rebuild what that state knows about a removed stream.
   */
  private boolean mayLackProducerState(StreamModel source) {
    long failedCount =
        source.getInitialBrokerIds().stream().filter(id -> hasLostDataSince(source, id)).count();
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
      if (hasLostData(replica, incarnation) || budget.isDamaged(brokerId)) {
        failedIds.add(brokerId);
      } else {
        unverifiedCount += model.isInCurrentLineage(brokerId, incarnation) ? 0 : 1;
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
        || (!model.isInCurrentLineage(brokerId, incarnation)
            && budget.getLastLossEndNanos(brokerId) > model.getStartNanos(incarnation));
  }
}
