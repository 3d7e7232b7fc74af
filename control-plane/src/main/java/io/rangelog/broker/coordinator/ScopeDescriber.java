package io.rangelog.broker.coordinator;

import static java.util.Objects.requireNonNull;

import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.ExpiryBounds;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.ScopeChange;
import io.rangelog.broker.proto.ProducerScope;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Tells a leader the {@link io.rangelog.broker.metadata.ProducerIdRemapping} of an Open. */
record ScopeDescriber(ShardMetadata metadata, BrokerTracker brokers, Topic topic) {
  List<ProducerScope> describeScopes(HashInterval interval) {
    // A leader compares each scope's expired position with its coverage of the whole scope.
    return ExpiryBounds.computeExpiredPositions(topic).getEntries(interval).stream()
        .flatMap(part -> topic.getProducerScopes().getChanges(part.interval()).stream())
        .map(entry -> describeScope(entry.interval(), entry.value()))
        .toList();
  }

  /**
   * Returns the position up to which retention may have deleted records of {@code interval}, or 0.
   */
  static long getExpiredPosition(Topic topic, HashInterval interval) {
    return Stream.concat(
            topic.getFloors().stream(),
            ExpiryBounds.computeExpiredPositions(topic).getEntries().stream())
        .filter(floor -> floor.interval().overlaps(interval))
        .mapToLong(IntervalMap.Entry::value)
        .max()
        .orElse(0);
  }

  private ProducerScope describeScope(HashInterval interval, List<ScopeChange> changes) {
    ProducerScope.Builder scope =
        ProducerScope.newBuilder()
            .setInterval(interval.toProto())
            .setIdMask(combineMasks(changes))
            .setLossEpoch(changes.stream().mapToLong(ScopeChange::getLossEpoch).max().orElseThrow())
            .setRebuilding(
                changes.stream()
                    .anyMatch(change -> change.getState() == ScopeChange.State.REBUILDING));
    scope.setExpiredPosition(getExpiredPosition(topic, interval));
    changes.stream()
        .mapToLong(ScopeChange::getStartPosition)
        .distinct()
        .mapToObj(
            start -> changes.stream().filter(each -> each.getStartPosition() < start).toList())
        .forEach(earlier -> scope.addEarlierIdMasks(combineMasks(earlier)));
    if (scope.getRebuilding()) {
      Set<Long> sharedMasks = topic.getProducerScopes().listMasksOfAllKeys();
      topic.getSealedRuns().stream()
          .filter(run -> !run.lost() && run.interval().overlaps(interval))
          .map(run -> describeRun(run, changes, sharedMasks))
          .filter(source -> source.getStartPosition() < source.getEndPosition())
          .forEach(scope::addSources);
      for (Run run : topic.getLostRuns()) {
        if (run.interval().overlaps(interval)) {
          scope
              .addLostRunsBuilder()
              .setInterval(run.interval().intersect(interval).toProto())
              .setStartPosition(run.startPosition())
              .setEndPosition(run.endPosition());
        }
      }
    }
    return scope.build();
  }

  /**
   * {@code sharedMasks} combine the losses of several streams. Positions do not order the events of
   * different streams, so any block that precedes such a change may be newer than a lost record.
   */
  private ProducerScope.Source describeRun(
      Run run, List<ScopeChange> changes, Set<Long> sharedMasks) {
    // The run's blocks already have the masks that were in force while it was written.
    List<ScopeChange> later =
        changes.stream().filter(change -> change.getStartPosition() >= run.endPosition()).toList();
    ClosedStream closed = metadata.findClosedStream(run.streamId());
    List<ReplicaId> replicas =
        closed != null
            ? closed.replicas()
            : requireNonNull(metadata.findOpenStream(run.streamId())).getReplicas();
    // The leader tries the replicas in turn, and each silent one costs it a timeout.
    List<Integer> brokerIds =
        replicas.stream()
            .filter(replica -> !brokers.isDeclaredLost(brokers.getCurrentReplica(replica)))
            .map(ReplicaId::brokerId)
            .toList();
    long endPosition = Math.min(run.endPosition(), run.lastRecordPosition());
    return ProducerScope.Source.newBuilder()
        .setStreamId(run.streamId())
        .addAllReplicas(
            closed != null && awaitsSecondCopy(closed)
                ? List.of()
                : brokers.getEndpoints(brokerIds))
        .setStartPosition(run.startPosition())
        .setEndPosition(closed == null ? endPosition : Math.min(endPosition, closed.endPosition()))
        .setArchiveId(
            closed != null && brokers.listHolderIds(closed).isEmpty() ? closed.archiveId() : 0)
        .setIdMask(combineMasks(later))
        .setAfterLoss(
            later.stream()
                    .anyMatch(
                        change ->
                            sharedMasks.contains(change.getIdMask())
                                || change.getLossPosition() < run.endPosition())
                || metadata.getArchiveLedger().getGenerations().isInherited(run.streamId()))
        .build();
  }

  /**
   * Returns whether a loss may have left the stream's blocks on one disk, while a second replica
   * can copy them. The rebuilt rows acknowledge their retries, so the leader must not read them
   * yet.
   */
  private boolean awaitsSecondCopy(ClosedStream stream) {
    return stream.completeReplicas().size() < 2
        && stream.runs().stream().anyMatch(Run::lost)
        && stream.replicas().stream().filter(this::canStoreCopy).count() >= 2;
  }

  private boolean canStoreCopy(ReplicaId replica) {
    return brokers.getView().isAlive(replica.brokerId())
        && !brokers.getView().isShortOfSpace(replica.brokerId())
        && brokers.getCurrentReplica(replica).equals(replica);
  }

  private static long combineMasks(List<ScopeChange> changes) {
    return changes.stream()
        .mapToLong(ScopeChange::getIdMask)
        .reduce(0, (first, second) -> first ^ second);
  }
}
