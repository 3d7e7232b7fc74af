package io.rangelog.broker.coordinator;

import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.SealedRun;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Recognizes an Open whose sources do not provide the producer state, and describes its repair. */
public final class StalledOpens {
  /** Exceeds the copy of a large table. It decides only when the search for the state widens. */
  private static final long STALL_TIMEOUT_NANOS = 5_000_000_000L;

  private StalledOpens() {}

  public static boolean isStalled(PendingOperation operation, long elapsedNanos) {
    return operation.getOpen().getSourceBrokerIdsCount() > 0
        && elapsedNanos - operation.getStartElapsedNanos() >= STALL_TIMEOUT_NANOS;
  }

  /** Returns the brokers that must reply before any producer state is given up. */
  public static List<Integer> listRequiredBrokerIds(
      PendingOperation operation, BrokerTracker brokers) {
    return operation.getOpen().getSourceBrokerIdsList().stream()
        .filter(
            id ->
                !brokers.areRegistered(List.of(id))
                    || !brokers.isDeclaredLost(brokers.getReplicaId(id)))
        .toList();
  }

  static Operation.Open.Repair describeRepair(
      OpenStream stream, PendingOperation operation, BrokerTracker brokers) {
    List<Integer> requiredIds = listRequiredBrokerIds(operation, brokers);
    List<Integer> queriedIds =
        Stream.concat(
                requiredIds.stream(),
                brokers.getView().getBrokerIds().stream().filter(brokers.getView()::isAlive))
            .distinct()
            .filter(id -> id != stream.getLeaderId())
            .toList();
    // A reply from a new disk says nothing about the old one, which may only be unmounted.
    boolean awaitsDisk =
        operation.getOpen().getSourceBrokerIdsList().stream()
            .anyMatch(brokers::hasUndeclaredRetiredDisk);
    return Operation.Open.Repair.newBuilder()
        .addAllBrokers(brokers.getEndpoints(queriedIds))
        .addAllRequiredBrokerIds(requiredIds)
        .setLossAccepted(
            operation.getOpen().getSourceBrokerIdsList().stream()
                .anyMatch(id -> isLossAccepted(id, brokers)))
        .setExpiredPosition(
            ScopeDescriber.getExpiredPosition(
                stream.getTopic(), HashInterval.fromProto(operation.getInterval())))
        .addAllDeletedRuns(
            awaitsDisk ? List.of() : listDeletedRuns(stream.getTopic().getSealedRuns(), operation))
        .build();
  }

  /** An acceptance for a broker's earlier disk or process does not cover a later loss. */
  private static boolean isLossAccepted(int brokerId, BrokerTracker brokers) {
    return brokers.areRegistered(List.of(brokerId))
        && (brokers.isLossAccepted(brokers.getReplicaId(brokerId))
            || brokers.getLosses().isDamageAccepted(brokers.getIncarnation(brokerId)));
  }

  /** Returns the gaps that retention has left in the history before an Open. */
  public static List<SealedRun> listDeletedRuns(
      List<Run> retainedRuns, PendingOperation operation) {
    HashInterval interval = HashInterval.fromProto(operation.getInterval());
    IntervalMap<Long> endPositions = new IntervalMap<>();
    endPositions.put(interval, 0L);
    List<SealedRun> gaps = new ArrayList<>();
    List<Run> runs =
        retainedRuns.stream()
            .filter(run -> run.interval().overlaps(interval))
            .sorted(
                Comparator.comparingLong(Run::endPosition).thenComparingLong(Run::startPosition))
            .toList();
    for (Run run : runs) {
      addGaps(endPositions.getEntries(run.interval()), run.startPosition(), gaps);
      endPositions.put(run.interval().intersect(interval), run.endPosition());
    }
    addGaps(endPositions.getEntries(), operation.getOpen().getStartPosition(), gaps);
    return gaps;
  }

  private static void addGaps(
      List<IntervalMap.Entry<Long>> endPositions, long nextStartPosition, List<SealedRun> gaps) {
    for (IntervalMap.Entry<Long> end : endPositions) {
      if (end.value() < nextStartPosition) {
        gaps.add(
            SealedRun.newBuilder()
                .setInterval(end.interval().toProto())
                .setStartPosition(end.value())
                .setEndPosition(nextStartPosition)
                .build());
      }
    }
  }
}
