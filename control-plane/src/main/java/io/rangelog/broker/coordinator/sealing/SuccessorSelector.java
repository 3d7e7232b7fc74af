package io.rangelog.broker.coordinator.sealing;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.sealing.RecoveryRule.Reply;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.NewStream;
import io.rangelog.broker.policy.PlacementView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses the brokers that continue a recovered stream. A majority of them has just replied to the
 * fence, whatever the gossip says about it.
 *
 * @param isRecovering tells the streams that are about to lose their leader
 */
record SuccessorSelector(
    CoordinatorContext services,
    OpenStream stream,
    long endPosition,
    Predicate<OpenStream> isRecovering) {

  /**
   * Returns a change that has only its successors.
   *
   * @param replies at least one
   * @param timedOut whether a missing reply is more than slower than the majority's
   */
  Change.RecoverStream.Builder selectSuccessors(Collection<Reply> replies, boolean timedOut) {
    List<Reply> survivors = rankSurvivors(replies);
    List<Integer> survivorIds = survivors.stream().map(Reply::getBrokerId).toList();
    Set<Integer> avoidedIds = new HashSet<>();
    stream.getBrokerIds().stream()
        .filter(id -> !survivorIds.contains(id) && (timedOut || id == stream.getLeaderId()))
        .forEach(avoidedIds::add);
    if (avoidedIds.contains(stream.getLeaderId())) {
      // The rack spread would give all successors the few brokers there that still seem alive.
      avoidedIds.addAll(services.brokers().listBrokersOfFailingRack(stream.getLeaderId()));
    }
    List<Integer> brokerIds =
        services
            .brokers()
            .createSelector(stream.getTopic())
            .selectReplicas(
                survivorIds.stream().limit(stream.getMajorityCount()).toList(),
                stream.getBrokerIds(),
                avoidedIds);
    Change.RecoverStream.Builder change =
        Change.RecoverStream.newBuilder().setSuccessor(createMembers(brokerIds, survivors.get(0)));
    if (shouldDivide(survivors)) {
      change.setUpperSuccessor(createMembers(brokerIds, survivors.get(1)));
    }
    return change;
  }

  /**
   * One survivor would lead twice its load just when the backlog of the failure arrives, and would
   * then hand off half of it, which pauses those keys again (journal/handoff-scheduler.md).
   */
  private boolean shouldDivide(List<Reply> survivors) {
    PlacementView cluster = services.brokers().getView();
    return stream.getTopic().getSettings().getAutoscale()
        && cluster.leadsBusyStreams(stream.getLeaderId())
        && survivors.size() == 2
        && survivors.stream()
            .allMatch(
                reply ->
                    reply.getBrokerId() != stream.getLeaderId()
                        && cluster.isLeaderCandidate(reply.getBrokerId())
                        && reply.getLastPosition() >= endPosition);
  }

  private NewStream createMembers(List<Integer> brokerIds, Reply leader) {
    List<Integer> orderedIds = new ArrayList<>(brokerIds);
    Collections.swap(orderedIds, 0, orderedIds.indexOf(leader.getBrokerId()));
    return services.brokers().createMembers(orderedIds).toBuilder()
        .setLeaderIncarnation(leader.sender().getIncarnation())
        .build();
  }

  /** Returns the replies, the best leader first. */
  private List<Reply> rankSurvivors(Collection<Reply> replies) {
    PlacementView cluster = services.brokers().getView();
    List<Reply> survivors = new ArrayList<>(replies);
    // Ties are broken at random, so that the streams of one failed leader spread.
    Collections.shuffle(survivors, services.loop().getRandom());
    survivors.sort(
        Comparator.<Reply, Boolean>comparing(reply -> cluster.isDraining(reply.getBrokerId()))
            .thenComparing(reply -> cluster.isSuspected(reply.getBrokerId()))
            .thenComparing(reply -> cluster.isShortOfSpace(reply.getBrokerId()))
            .thenComparing(reply -> cluster.isSlow(reply.getBrokerId()))
            .thenComparing(reply -> reply.getLastPosition() < endPosition)
            .thenComparing(reply -> services.brokers().isStarting(reply.getBrokerId()))
            .thenComparing(reply -> reply.getBrokerId() != stream.getLeaderId())
            .thenComparing(reply -> !isInLeadersSet(reply))
            .thenComparingLong(reply -> countLedStreams(reply.getBrokerId())));
    return survivors;
  }

  private boolean isInLeadersSet(Reply reply) {
    return services
        .brokers()
        .getView()
        .getReplicaSets()
        .areInOneSet(stream.getLeaderId(), reply.getBrokerId());
  }

  private long countLedStreams(int brokerId) {
    return stream.getTopic().getOpenStreamsOfBroker(brokerId).stream()
        .filter(other -> other.getLeaderId() == brokerId && !isRecovering.test(other))
        .count();
  }
}
