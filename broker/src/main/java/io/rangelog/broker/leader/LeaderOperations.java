package io.rangelog.broker.leader;

import io.rangelog.broker.producerstate.CoverageFetcher;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.StreamNotice;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.Marker;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the operations of a stream's assignment, each once, and thereby decides which
 * intervals the leader accepts. An operation that leaves the assignment never returns, because
 * assignment versions only increase.
 */
final class LeaderOperations {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderOperations.class);

  private final StreamLeader leader;
  private final LeaderListener listener;
  private final CoverageFetcher coverageFetcher;
  private final RangeLoadMeter loadMeter;
  private final int localBrokerId;
  private final ScopeMap scopes = new ScopeMap();
  private Map<Long, Progress> progressById = new LinkedHashMap<>();
  private long version = -1;

  /** An open marker is in the log, and no end marker. */
  private IntervalSet openIntervals = IntervalSet.EMPTY;

  /** An end marker is in the log, but is not committed. */
  private IntervalSet endingIntervals = IntervalSet.EMPTY;

  private static final class Progress {
    final Operation operation;
    final HashInterval interval;
    final Set<Integer> coveredBrokerIds = new HashSet<>(0);
    boolean awaitingCoverage;
    LeaderStatus.@Nullable Completion completion;

    Progress(Operation operation) {
      this.operation = operation;
      this.interval = HashInterval.fromProto(operation.getInterval());
      this.awaitingCoverage = operation.hasPrepare() || operation.hasOpen();
    }
  }

  LeaderOperations(
      StreamLeader leader,
      LeaderListener listener,
      CoverageFetcher coverageFetcher,
      RangeLoadMeter loadMeter,
      int localBrokerId) {
    this.leader = leader;
    this.listener = listener;
    this.coverageFetcher = coverageFetcher;
    this.loadMeter = loadMeter;
    this.localBrokerId = localBrokerId;
  }

  long getVersion() {
    return version;
  }

  ScopeMap getScopes() {
    return scopes;
  }

  IntervalSet getOpenIntervals() {
    return openIntervals;
  }

  /** Returns the intervals that may have uncommitted records on this stream. */
  IntervalSet getClaimedIntervals() {
    return openIntervals.union(endingIntervals);
  }

  /** Returns the intervals whose records wait, because they are about to open or to end. */
  IntervalSet getHeldIntervals() {
    List<HashInterval> held = new ArrayList<>(endingIntervals.getIntervals());
    for (Progress progress : progressById.values()) {
      if (progress.operation.hasPrepare() || progress.awaitingCoverage) {
        held.add(progress.interval);
      }
    }
    return IntervalSet.copyOf(held);
  }

  void onAssignment(long newVersion, List<Operation> operations) {
    if (newVersion <= version) {
      return;
    }
    version = newVersion;
    Map<Long, Progress> previous = progressById;
    progressById = new LinkedHashMap<>();
    List<Progress> marked = new ArrayList<>();
    for (Operation operation : operations) {
      Progress progress = previous.get(operation.getOperationId());
      if (progress == null) {
        progress = new Progress(operation);
        if (progress.awaitingCoverage) {
          requestCoverage(operation);
        } else {
          marked.add(progress);
        }
      }
      progressById.put(operation.getOperationId(), progress);
    }
    appendMarkers(marked);
    listener.onIntervalsChanged(leader);
  }

  void sendCoverageRequests(FollowerProgress follower) {
    for (Progress progress : progressById.values()) {
      if (progress.awaitingCoverage) {
        follower.sendNotice(StreamNotice.newBuilder().setCoverageRequest(progress.operation));
      }
    }
  }

  /** Completes a Prepare or starts an Open once a majority, the leader included, is covered. */
  void onCovered(long operationId, int brokerId) {
    Progress progress = progressById.get(operationId);
    if (progress == null || !progress.awaitingCoverage || leader.isStopped()) {
      return;
    }
    progress.coveredBrokerIds.add(brokerId);
    if (!progress.coveredBrokerIds.contains(localBrokerId)
        || progress.coveredBrokerIds.size() < leader.getMajoritySize()) {
      return;
    }
    if (progress.operation.hasPrepare()) {
      progress.awaitingCoverage = false;
      complete(progress, 0, 0);
    } else {
      listener.onOpening(leader, progress.interval);
      progress.awaitingCoverage = false;
      appendMarkers(List.of(progress));
      listener.onIntervalsChanged(leader);
    }
  }

  List<LeaderStatus.Completion> getCompletions() {
    List<LeaderStatus.Completion> completions = new ArrayList<>();
    for (Progress progress : progressById.values()) {
      if (progress.completion != null) {
        completions.add(progress.completion);
      }
    }
    return completions;
  }

  /** Returns whether the coordinator has yet to act on a committed marker. */
  boolean hasUnconfirmedMarker() {
    return progressById.values().stream()
        .anyMatch(progress -> progress.completion != null && !progress.operation.hasPrepare());
  }

  private void requestCoverage(Operation operation) {
    long operationId = operation.getOperationId();
    for (FollowerProgress follower : leader.getFollowers()) {
      follower.sendNotice(StreamNotice.newBuilder().setCoverageRequest(operation));
    }
    coverageFetcher.fetchCoverage(
        operation,
        () -> !leader.isStopped() && progressById.containsKey(operationId),
        () -> onCovered(operationId, localBrokerId));
  }

  private void appendMarkers(List<Progress> marked) {
    if (marked.isEmpty()) {
      return;
    }
    // Accepted records go first, while their ranges still exist.
    leader.flushRecords();
    List<Marker> markers = new ArrayList<>();
    long minPosition = 0;
    for (Progress progress : marked) {
      markers.add(applyOperation(progress));
      minPosition = Math.max(minPosition, progress.operation.getOpen().getStartPosition() + 1);
    }
    leader.appendMarkers(markers, minPosition, block -> onMarkersCommitted(marked, block));
    // An external fault test waits for this line (docs/benchmarking.md).
    LOG.debug("Appended {} seal markers, first {}", markers.size(), markers.getFirst().getKind());
  }

  private Marker applyOperation(Progress progress) {
    Operation operation = progress.operation;
    IntervalSet intervals = IntervalSet.of(progress.interval);
    boolean isValid =
        operation.hasOpen()
            ? getClaimedIntervals().intersect(intervals).isEmpty()
            : openIntervals.containsAll(intervals);
    if (!isValid) {
      throw new IllegalStateException(
          "%s of %s conflicts with open intervals %s and ending intervals %s"
              .formatted(operation.getKindCase(), intervals, openIntervals, endingIntervals));
    }
    Marker.Builder marker = Marker.newBuilder().setInterval(operation.getInterval());
    switch (operation.getKindCase()) {
      case OPEN -> {
        openIntervals = openIntervals.union(intervals);
        scopes.addScopes(operation.getOpen().getScopesList());
        loadMeter.setRanges(progress.interval, operation.getOpen().getRangeFirstsList());
        marker.setKind(Marker.Kind.OPEN).setStartPosition(operation.getOpen().getStartPosition());
      }
      case END -> {
        openIntervals = openIntervals.subtract(intervals);
        endingIntervals = endingIntervals.union(intervals);
        loadMeter.setRanges(progress.interval, List.of());
        marker.setKind(Marker.Kind.END).setSuccessor(operation.getEnd().getSuccessor());
      }
      case REPARTITION -> {
        List<Long> rangeFirsts = operation.getRepartition().getRangeFirstsList();
        loadMeter.setRanges(progress.interval, rangeFirsts);
        marker.setKind(rangeFirsts.size() == 1 ? Marker.Kind.MERGE : Marker.Kind.SPLIT);
      }
      case PREPARE, KIND_NOT_SET ->
          throw new IllegalStateException(operation.getKindCase() + " has no marker");
    }
    return marker.build();
  }

  private void onMarkersCommitted(List<Progress> marked, Block block) {
    boolean anyEnded = false;
    for (Progress progress : marked) {
      complete(progress, block.getLastPosition(), block.getLastRecordPosition());
      if (progress.operation.hasEnd()) {
        anyEnded = true;
        endingIntervals = endingIntervals.subtract(IntervalSet.of(progress.interval));
        listener.onEnded(progress.interval, progress.operation.getEnd().getSuccessor());
      }
    }
    if (anyEnded) {
      listener.onIntervalsChanged(leader);
    }
  }

  private void complete(Progress progress, long position, long lastRecordPosition) {
    progress.completion =
        LeaderStatus.Completion.newBuilder()
            .setOperationId(progress.operation.getOperationId())
            .setPosition(position)
            .setLastRecordPosition(lastRecordPosition)
            .build();
    leader.requestReport();
  }
}
