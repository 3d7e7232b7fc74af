package io.rangelog.broker.dataplane.leader;

import static io.rangelog.protocol.Invariants.checkInvariant;

import io.rangelog.broker.dataplane.producerstate.transfer.CoverageFetcher;
import io.rangelog.broker.dataplane.replica.CommitWatcher;
import io.rangelog.broker.dataplane.replica.LastRecordTracker;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.ProducerScope;
import io.rangelog.broker.proto.StreamNotice;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.proto.Marker;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the operations of a stream's assignment, each once, and thereby decides which
 * intervals the leader accepts. An operation that leaves the assignment never returns, because
 * assignment versions only increase.
 */
final class LeaderOperations {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderOperations.class);
  private static final long MIN_LOGGED_WAIT_MILLIS = 200;

  private final StreamLeader leader;
  private final LeaderListener listener;
  private final CoverageFetcher coverageFetcher;
  private final RangeLoadMeter loadMeter;
  private final CommitWatcher commitWatcher;
  private final EndSchedule endSchedule;
  private final EventLoop loop;
  private final int localBrokerId;
  private final StateCopies stateCopies;
  private final DeduplicationEpochMap scopes = new DeduplicationEpochMap();
  private final ReplayWaits replayWaits = new ReplayWaits(scopes);
  private final LastRecordTracker lastRecords = new LastRecordTracker();
  private Map<Long, Progress> progressById = new LinkedHashMap<>();
  private long version = -1;
  private long nextWaitLogNanos = Long.MIN_VALUE;

  /** An open marker is in the log, and no end marker. */
  private IntervalSet openIntervals = IntervalSet.EMPTY;

  /** An end marker is in the log, but is not committed. */
  private IntervalSet endingIntervals = IntervalSet.EMPTY;

  /**
   * What an operation waits for. It passes through these in order, and skips those that its kind
   * does not have.
   */
  private enum Stage {
    /** Open: the commit of the previous stream's end marker. End: the time for its own marker. */
    AWAITING_END,
    /** Open: this broker's producer state through the start position (I5). */
    AWAITING_PRODUCER_STATE,
    AWAITING_MARKER_COMMIT,
    /** Prepare and Open: durable producer state on a majority that includes this broker. */
    AWAITING_DURABLE_MAJORITY,
    COMPLETE
  }

  private static final class Progress {
    final Operation operation;
    final Operation coverageRequest;
    final HashInterval interval;
    final Set<Integer> coveredBrokerIds = new HashSet<>(0);
    final LeaderStatus.Completion.Builder completion;
    Stage stage = Stage.AWAITING_END;
    long coverageRequestNanos;
    boolean followsRecovery;

    Progress(Operation operation) {
      this.operation = operation;
      this.coverageRequest = ReplayWaits.createCoverageRequest(operation);
      this.interval = HashInterval.fromProto(operation.getInterval());
      this.completion =
          LeaderStatus.Completion.newBuilder().setOperationId(operation.getOperationId());
    }

    boolean isAwaitingCoverage() {
      return (operation.hasPrepare() || operation.hasOpen())
          && stage != Stage.AWAITING_END
          && stage != Stage.COMPLETE;
    }

    boolean isHoldingRecords() {
      return operation.hasPrepare()
          || (operation.hasOpen()
              && (stage == Stage.AWAITING_END || stage == Stage.AWAITING_PRODUCER_STATE));
    }

    boolean isReported() {
      return stage == Stage.COMPLETE || completion.getMarkerPending();
    }
  }

  LeaderOperations(
      LeaderServices services,
      long topicId,
      StreamLeader leader,
      LeaderListener listener,
      RangeLoadMeter loadMeter,
      EndSchedule endSchedule,
      StateCopies stateCopies) {
    this.stateCopies = stateCopies;
    this.leader = leader;
    this.listener = listener;
    this.coverageFetcher = services.producerStates().openTopic(topicId);
    this.loadMeter = loadMeter;
    this.commitWatcher = services.commitWatcher();
    this.endSchedule = endSchedule;
    this.loop = services.context().loop();
    this.localBrokerId = services.context().getBrokerId();
  }

  long getVersion() {
    return version;
  }

  DeduplicationEpochMap getScopes() {
    return scopes;
  }

  ReplayWaits getReplayWaits() {
    return replayWaits;
  }

  LastRecordTracker getLastRecords() {
    return lastRecords;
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
      if (progress.isHoldingRecords()) {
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
    Map<Long, List<Progress>> endsByDelayNanos = new TreeMap<>();
    for (Operation operation : operations) {
      Progress known = previous.get(operation.getOperationId());
      Progress progress = known == null ? new Progress(operation) : known;
      progressById.put(operation.getOperationId(), progress);
      if (known == null && operation.hasOpen() && !operation.getOpen().getIsReplay()) {
        stateCopies.addOpen(
            progress.coverageRequest, findPreparedBrokerIds(previous, progress.interval));
        if (followsRecovery(progress, previous)) {
          progress.followsRecovery = true;
          listener.onRecovered(progress.interval);
        }
      }
      if (operation.hasPrepare() || (operation.hasOpen() && !operation.getOpen().hasPendingEnd())) {
        requestCoverage(progress);
      }
      if (known != null || progress.stage != Stage.AWAITING_END) {
        continue;
      }
      if (operation.hasOpen()) {
        commitWatcher.awaitEnd(operation.getOpen(), () -> requestCoverage(progress));
      } else if (operation.getEnd().getDelayNanos() > 0) {
        endsByDelayNanos
            .computeIfAbsent(operation.getEnd().getDelayNanos(), _ -> new ArrayList<>())
            .add(progress);
      } else {
        marked.add(progress);
      }
    }
    previous.values().forEach(this::cancelIfAbandoned);
    appendMarkers(marked, endSchedule.getClockPosition());
    endsByDelayNanos.forEach(this::scheduleEnds);
    listener.onIntervalsChanged(leader);
  }

  void sendCoverageRequests(FollowerProgress follower) {
    for (Progress progress : progressById.values()) {
      if (progress.isAwaitingCoverage()) {
        follower.sendNotice(StreamNotice.newBuilder().setCoverageRequest(progress.coverageRequest));
      }
    }
    for (Operation open : stateCopies.listMissingOpens(follower.getBrokerId())) {
      Progress progress = progressById.get(open.getOperationId());
      if (progress == null || progress.stage == Stage.COMPLETE) {
        follower.sendNotice(StreamNotice.newBuilder().setCoverageRequest(open));
      }
    }
  }

  /** The broker has the producer state of a Prepare or an Open durably. */
  void onCovered(long operationId, int brokerId) {
    stateCopies.onCovered(operationId, brokerId);
    leader.reportStateCopies();
    Progress progress = progressById.get(operationId);
    if (progress != null) {
      progress.coveredBrokerIds.add(brokerId);
      completeIfDurable(progress);
    }
  }

  List<LeaderStatus.Completion> getCompletions() {
    return progressById.values().stream()
        .filter(Progress::isReported)
        .map(progress -> progress.completion.build())
        .toList();
  }

  /** Returns whether the coordinator has yet to act on a promised or committed marker. */
  boolean hasUnconfirmedMarker() {
    return progressById.values().stream()
        .anyMatch(progress -> progress.isReported() && !progress.operation.hasPrepare());
  }

  private static boolean followsRecovery(Progress open, Map<Long, Progress> previousById) {
    return open.operation.getOpen().getStartPosition() > 0
        && !open.operation.getOpen().hasPendingEnd()
        && previousById.values().stream().noneMatch(each -> each.interval.overlaps(open.interval));
  }

  private static Set<Integer> findPreparedBrokerIds(
      Map<Long, Progress> progressById, HashInterval interval) {
    return progressById.values().stream()
        .filter(progress -> progress.operation.hasPrepare() && progress.interval.equals(interval))
        .map(progress -> progress.coveredBrokerIds)
        .findFirst()
        .orElse(Set.of());
  }

  private boolean isAssigned(Progress progress) {
    return !leader.isStopped() && progressById.containsKey(progress.operation.getOperationId());
  }

  private void scheduleEnds(long delayNanos, List<Progress> ends) {
    long position = endSchedule.scheduleMarker(delayNanos, end -> appendMarkers(ends, end));
    ends.forEach(end -> end.completion.setPosition(position).setMarkerPending(true));
  }

  private void requestCoverage(Progress progress) {
    if (progress.stage != Stage.AWAITING_END || !isAssigned(progress)) {
      return;
    }
    Operation operation = progress.operation;
    boolean needsMarker = operation.hasOpen() && !operation.getOpen().getIsReplay();
    progress.stage = needsMarker ? Stage.AWAITING_PRODUCER_STATE : Stage.AWAITING_DURABLE_MAJORITY;
    progress.coverageRequestNanos = loop.getMonotonicNanos();
    sendCoverageRequest(progress.coverageRequest);
    if (needsMarker
        && operation.getOpen().getScopesList().stream().anyMatch(ProducerScope::getRebuilding)) {
      startReplay(progress);
    }
    coverageFetcher.fetchLeaderCoverage(
        progress.coverageRequest,
        () -> isAssigned(progress),
        () -> onCoveredInMemory(progress),
        () -> onCovered(operation.getOperationId(), localBrokerId));
  }

  private void sendCoverageRequest(Operation request) {
    for (FollowerProgress follower : leader.getFollowers()) {
      follower.sendNotice(StreamNotice.newBuilder().setCoverageRequest(request));
    }
  }

  /** Followers would otherwise keep asking for the rows of keys that have left the stream. */
  private void cancelIfAbandoned(Progress progress) {
    if (progress.operation.getOpen().getIsReplay()
        && progress.isAwaitingCoverage()
        && !isAssigned(progress)) {
      sendCoverageRequest(progress.coverageRequest.toBuilder().clearKind().build());
    }
  }

  private void onCoveredInMemory(Progress progress) {
    if (progress.operation.hasOpen()
        && !progress.operation.getOpen().getDefersReplay()
        && isAssigned(progress)) {
      replayWaits.finishReplay(progress.interval);
    }
    openInterval(progress);
  }

  /** Opens an interval before its scope is rebuilt, so that reads and new sequences do not wait. */
  private void startReplay(Progress progress) {
    replayWaits.startReplay(progress.interval);
    loop.execute(() -> openInterval(progress));
    Operation.Builder unscopedOpen = progress.operation.toBuilder();
    unscopedOpen.getOpenBuilder().clearScopes();
    coverageFetcher.fetchLeaderCoverage(
        unscopedOpen.build(),
        () -> isAssigned(progress),
        () -> replayWaits.onEarlierRowsCovered(progress.interval),
        () -> {});
  }

  /**
   * Records need not wait for durable state, since its sources are kept while the Open is pending.
   */
  private void openInterval(Progress progress) {
    if (progress.stage == Stage.AWAITING_PRODUCER_STATE && isAssigned(progress)) {
      logOpening(progress);
      long minPosition = progress.operation.getOpen().getStartPosition() + 1;
      listener.onOpening(leader, progress.interval);
      endSchedule.appendMarkersDueAt(minPosition);
      appendMarkers(List.of(progress), Math.max(minPosition, endSchedule.getClockPosition()));
    }
  }

  /** Logs a recovery or a long wait. Intervals that open together are logged once. */
  private void logOpening(Progress progress) {
    long nowNanos = loop.getMonotonicNanos();
    long waitMillis = (nowNanos - progress.coverageRequestNanos) / 1_000_000;
    if ((progress.followsRecovery || waitMillis >= MIN_LOGGED_WAIT_MILLIS)
        && nowNanos >= nextWaitLogNanos) {
      nextWaitLogNanos = nowNanos + MIN_LOGGED_WAIT_MILLIS * 1_000_000;
      LOG.info(
          "The keys {} open after a {}, and waited {} ms for their producer state",
          progress.interval,
          progress.followsRecovery ? "recovery" : "handoff",
          waitMillis);
    }
  }

  private void completeIfDurable(Progress progress) {
    if (progress.stage == Stage.AWAITING_DURABLE_MAJORITY
        && progress.coveredBrokerIds.contains(localBrokerId)
        && progress.coveredBrokerIds.size() >= leader.getMajoritySize()) {
      if (progress.operation.getOpen().getIsReplay()) {
        stateCopies.addOpen(progress.coverageRequest, Set.of());
        progress.coveredBrokerIds.forEach(
            brokerId -> stateCopies.onCovered(progress.operation.getOperationId(), brokerId));
      }
      complete(progress);
    }
  }

  private void appendMarkers(List<Progress> marked, long minPosition) {
    if (marked.isEmpty()) {
      return;
    }
    // Accepted records go first, while their ranges still exist.
    leader.flushRecords();
    List<Marker> markers = new ArrayList<>();
    for (Progress progress : marked) {
      markers.add(applyOperation(progress));
      progress.stage = Stage.AWAITING_MARKER_COMMIT;
    }
    leader.appendMarkers(markers, minPosition, block -> onMarkersCommitted(marked, block));
    // An external fault test waits for this line (scenarios/README.md).
    LOG.debug("Appended {} seal markers, first {}", markers.size(), markers.getFirst().getKind());
    listener.onIntervalsChanged(leader);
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
        checkCoverage(progress.interval, operation.getOpen());
        openIntervals = openIntervals.union(intervals);
        scopes.addScopes(operation.getOpen().getScopesList());
        loadMeter.setRanges(progress.interval, operation.getOpen().getRangeFirstsList());
        lastRecords.openInterval(progress.interval);
        marker.setKind(Marker.Kind.OPEN).setStartPosition(operation.getOpen().getStartPosition());
      }
      case END -> {
        openIntervals = openIntervals.subtract(intervals);
        endingIntervals = endingIntervals.union(intervals);
        loadMeter.setRanges(progress.interval, List.of());
        progress.completion.addAllLastRecords(lastRecords.endInterval(progress.interval));
        marker.setKind(Marker.Kind.END).setSuccessor(operation.getEnd().getSuccessor());
      }
      case SPLIT_OR_MERGE -> {
        List<Long> rangeFirsts = operation.getSplitOrMerge().getRangeFirstsList();
        loadMeter.setRanges(progress.interval, rangeFirsts);
        marker.setKind(rangeFirsts.size() == 1 ? Marker.Kind.MERGE : Marker.Kind.SPLIT);
      }
      case PREPARE, KIND_NOT_SET ->
          throw new IllegalStateException(operation.getKindCase() + " has no marker");
    }
    return marker.build();
  }

  /** After a loss, each record waits for the rows of its scope instead. */
  private void checkCoverage(HashInterval interval, Operation.Open open) {
    long coveredPosition = leader.getProducerState().getCoveredThrough(interval, 0);
    checkInvariant(
        open.getScopesCount() > 0 || coveredPosition >= open.getStartPosition(),
        "I5",
        () ->
            "%s opens after %d, but its producer state ends at %d"
                .formatted(interval, open.getStartPosition(), coveredPosition));
  }

  private void onMarkersCommitted(List<Progress> marked, Block block) {
    boolean anyEnded = false;
    for (Progress progress : marked) {
      long promisedPosition = progress.completion.getPosition();
      checkInvariant(
          promisedPosition == 0 || promisedPosition == block.getLastPosition(),
          "I4",
          () ->
              "marker at %d was promised at %d"
                  .formatted(block.getLastPosition(), promisedPosition));
      progress
          .completion
          .setPosition(block.getLastPosition())
          .setLastRecordPosition(block.getLastRecordPosition())
          .setMarkerPending(false);
      if (progress.operation.hasOpen()) {
        progress.stage = Stage.AWAITING_DURABLE_MAJORITY;
        completeIfDurable(progress);
      } else {
        complete(progress);
      }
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

  private void complete(Progress progress) {
    progress.stage = Stage.COMPLETE;
    leader.requestReport();
  }
}
