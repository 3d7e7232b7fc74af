package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.cluster.replicaset.ReplicaSets;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.MaintenanceConfig;
import io.rangelog.broker.coordinator.placement.ProposedHandoff.Priority;
import io.rangelog.broker.coordinator.sealing.AssignmentDriver;
import io.rangelog.broker.coordinator.sealing.ChangeFactory;
import io.rangelog.broker.coordinator.sealing.RecoveryDriver;
import io.rangelog.broker.coordinator.sealing.StreamHealthUpdater;
import io.rangelog.broker.metadata.HandoffStep;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.policy.MoveCost;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.broker.policy.Plan;
import io.rangelog.broker.policy.ReplicaReplacementPolicy;
import io.rangelog.broker.policy.ReplicaSelector;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.protocol.proto.ForceOperations;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Proposes to replace whole streams: to heal them, to return them to their set, or at the size or
 * age limit.
 */
public final class StreamReplacer {
  private static final int ROLLS_PER_RETENTION = 4;

  /** A stream lives for more intervals than this, so that rolls leave time for splits and moves. */
  private static final int MIN_AGE_INTERVALS = 2;

  /** A stream without records rolls only with this many bytes of barriers, so an idle one never. */
  private static final long MIN_MARKER_ROLL_SIZE_BYTES = 64 << 10;

  /** Barriers roll a stream with records only while its topic has fewer closed streams. */
  private static final int MAX_MARKER_ROLL_STREAM_COUNT = 168;

  /** A follower that failed on a live broker is tried again after this many replacement delays. */
  private static final int RETRY_DELAY_FACTOR = 3;

  /** Rack spread waits this many replacement delays for the set's member in a returning rack. */
  private static final int RACK_RETURN_DELAY_FACTOR = 6;

  /** Streams return to a running broker that they left after this many replacement delays. */
  private static final int RETURN_DELAY_FACTOR = 2;

  private final CoordinatorContext services;
  private final MaintenanceConfig config;
  private final AssignmentDriver assignments;
  private final RecoveryDriver recoveries;
  private final StreamHealthUpdater detector;
  private final PlanSubmitter planner;
  private final HandoffScheduler scheduler;

  /** Since when each stream has had better replicas available. */
  private final Map<Long, Long> improvableNanosByStreamId = new HashMap<>();

  /** Since when each stream's leader has been draining. */
  private final Map<Long, Long> drainNanosByStreamId = new HashMap<>();

  private final Set<Long> preemptedStreamIds = new HashSet<>();
  private final ReturnBackoff returnBackoff;
  private final SlowDiskMeter slowDisks;

  public StreamReplacer(
      CoordinatorContext services,
      AssignmentDriver assignments,
      RecoveryDriver recoveries,
      StreamHealthUpdater detector,
      PlanSubmitter planner,
      HandoffScheduler scheduler) {
    this.services = services;
    this.config = services.config().maintenance();
    this.assignments = assignments;
    this.recoveries = recoveries;
    this.detector = detector;
    this.planner = planner;
    this.scheduler = scheduler;
    this.returnBackoff = new ReturnBackoff(RETURN_DELAY_FACTOR * config.replacementDelayNanos());
    this.slowDisks =
        new SlowDiskMeter(
            services.config().placement().slowWriteDelayNanos(), services.getElapsedNanos());
  }

  /** Call this once per evaluation, before {@link #proposeReplacements}. */
  public void measureDisks() {
    slowDisks.addSample(services.brokers().getView(), services.getElapsedNanos());
  }

  public void onStreamEnded(long streamId) {
    improvableNanosByStreamId.remove(streamId);
    drainNanosByStreamId.remove(streamId);
    preemptedStreamIds.remove(streamId);
  }

  /** Moves the topic's streams off draining brokers, without delay or pacing. */
  public void drainStreams(Topic topic) {
    PlacementView cluster = services.brokers().getView();
    for (OpenStream stream : topic.listOpenStreamsOfBrokers(services.brokers().getDrainedIds())) {
      if (cluster.isDraining(stream.getLeaderId())
          && preemptedStreamIds.add(stream.getStreamId())) {
        dropPreparingHandoffs(stream);
      }
      if (isDrainOverdue(stream)) {
        recoveries.startRecovery(stream, RecoveryDriver.Cause.LEADER_DRAINING);
      } else if (assignments.isAvailable(stream) && StreamReplacement.isReady(stream)) {
        findBetterReplicas(stream, services.brokers().createSelector(topic))
            .map(brokerIds -> new StreamReplacement(stream, brokerIds).createMoves(planner))
            .ifPresent(moves -> planner.submitPlan(topic, Plan.ofMoves(moves), 0));
      }
    }
  }

  /** A copy of producer state can take seconds, for which the stream could not be replaced. */
  private void dropPreparingHandoffs(OpenStream stream) {
    for (OpenStream target : stream.getTopic().getOpenStreams()) {
      for (PendingOperation operation : target.getOperations()) {
        if (HandoffStep.findStep(operation) instanceof HandoffStep.Prepare(long sourceStreamId)
            && (target.equals(stream) || sourceStreamId == stream.getStreamId())) {
          services.proposer().propose(ChangeFactory.createDropHandoff(target, operation));
        }
      }
    }
  }

  public void proposeReplacements(Topic topic) {
    ReplicaSelector selector = services.brokers().createSelector(topic);
    List<StreamReplacement> healings = new ArrayList<>();
    List<StreamReplacement> rolls = new ArrayList<>();
    List<StreamReplacement> returns = new ArrayList<>();
    for (OpenStream stream : topic.getOpenStreams()) {
      selector.addMemberships(stream.getBrokerIds(), -1);
      List<Integer> brokerIds =
          addReplacement(healings, stream, planReplacement(stream, selector))
              .or(() -> addReplacement(rolls, stream, planRoll(stream, selector)))
              .or(() -> addReplacement(returns, stream, planReturn(stream, selector)))
              .orElse(stream.getBrokerIds());
      selector.addMemberships(brokerIds, 1);
    }
    scheduler.proposeHandoffs(topic, Priority.HEALING, healings);
    scheduler.proposeHandoffs(topic, Priority.ROLL, rolls);
    scheduler.proposeHandoffs(topic, Priority.FOLLOWER_BALANCE, returns);
  }

  private static Optional<List<Integer>> addReplacement(
      List<StreamReplacement> replacements, OpenStream stream, Optional<List<Integer>> brokerIds) {
    brokerIds.ifPresent(ids -> replacements.add(new StreamReplacement(stream, ids)));
    return brokerIds;
  }

  private Optional<List<Integer>> planReplacement(OpenStream stream, ReplicaSelector selector) {
    Optional<List<Integer>> better = findBetterReplicas(stream, selector);
    if (better.isEmpty()) {
      improvableNanosByStreamId.remove(stream.getStreamId());
      return better;
    }
    long nowNanos = services.getElapsedNanos();
    long sinceNanos =
        improvableNanosByStreamId.computeIfAbsent(stream.getStreamId(), id -> nowNanos);
    if (nowNanos - sinceNanos < getReplacementDelayNanos(stream)
        || toleratesSlowDisks(stream)
        || !assignments.isAvailable(stream)
        || isAwaitingRack(stream, better.get(), nowNanos - sinceNanos)) {
      return Optional.empty();
    }
    recordEvictions(stream, better.get());
    return better;
  }

  private void recordEvictions(OpenStream stream, List<Integer> brokerIds) {
    PlacementView cluster = services.brokers().getView();
    List<Integer> failedIds = detector.getFailedFollowerIds(stream);
    stream.getBrokerIds().stream()
        .filter(id -> !brokerIds.contains(id) && cluster.isAlive(id) && !cluster.isDraining(id))
        .filter(id -> failedIds.contains(id) || !cluster.isUsable(id))
        .forEach(id -> returnBackoff.recordEviction(id, services.getElapsedNanos()));
  }

  /** The first brokers of a returning rack would otherwise get the streams of all the others. */
  private boolean isAwaitingRack(OpenStream stream, List<Integer> brokerIds, long waitedNanos) {
    ReplicaSets sets = services.brokers().getView().getReplicaSets();
    return waitedNanos < RACK_RETURN_DELAY_FACTOR * config.replacementDelayNanos()
        && areAllReplicasWorking(stream)
        && brokerIds.stream()
            .filter(id -> !stream.getBrokerIds().contains(id))
            .anyMatch(
                id ->
                    !sets.areInOneSet(brokerIds.getFirst(), id)
                        && hasDownMember(brokerIds.getFirst()));
  }

  private boolean hasDownMember(int leaderId) {
    PlacementView cluster = services.brokers().getView();
    return cluster.getReplicaSets().getSetsOfBroker(leaderId).stream()
        .anyMatch(set -> cluster.countAlive(set.brokerIds()) < set.brokerIds().size());
  }

  /** Replaces temporary followers, and those of an earlier release or of a set that has changed. */
  private Optional<List<Integer>> planReturn(OpenStream stream, ReplicaSelector selector) {
    PlacementView cluster = services.brokers().getView();
    List<Integer> currentIds = stream.getBrokerIds();
    int memberCount = countSetMembers(currentIds);
    if (memberCount == currentIds.size()
        || !services.proposer().getFeatureVersion().isAtLeast(FeatureVersion.V0_5)
        || keepsFollowers(stream.getTopic())
        || !areAllReplicasWorking(stream)) {
      return Optional.empty();
    }
    return Optional.of(selector.restoreSet(currentIds, this::mayReturnTo))
        .filter(ids -> countSetMembers(ids) > memberCount)
        .filter(ids -> ids.stream().allMatch(id -> currentIds.contains(id) || mayReturnTo(id)))
        .filter(ids -> cluster.countRacks(ids) >= cluster.countRacks(currentIds));
  }

  private int countSetMembers(List<Integer> brokerIds) {
    return services
        .brokers()
        .getView()
        .getReplicaSets()
        .findSetOfStream(brokerIds)
        .map(set -> set.countMembers(brokerIds))
        .orElse(0);
  }

  private boolean mayReturnTo(int brokerId) {
    PlacementView cluster = services.brokers().getView();
    return cluster.isUsable(brokerId)
        && !cluster.isSuspected(brokerId)
        && returnBackoff.mayReturn(brokerId, services.getElapsedNanos());
  }

  private boolean areAllReplicasWorking(OpenStream stream) {
    return stream.getBrokerIds().stream().allMatch(services.brokers().getView()::isUsable)
        && detector.getFailedFollowerIds(stream).isEmpty();
  }

  /**
   * A dead broker may return. A slow disk makes each commit wait for both other replicas, so it is
   * replaced as soon as a second evaluation confirms it. If all replicas work, waiting gains
   * nothing, and leaves the quorum in one rack.
   */
  private long getReplacementDelayNanos(OpenStream stream) {
    PlacementView cluster = services.brokers().getView();
    if (areAllReplicasWorking(stream)) {
      return 0;
    }
    return stream.getBrokerIds().stream().anyMatch(cluster::isSlow)
        ? config.intervalNanos() / 2
        : config.replacementDelayNanos();
  }

  /** Returns whether the stream's only fault is a slow disk that is not worth the handoffs yet. */
  private boolean toleratesSlowDisks(OpenStream stream) {
    PlacementView cluster = services.brokers().getView();
    List<Integer> unusableIds =
        stream.getBrokerIds().stream().filter(id -> !cluster.isUsable(id)).toList();
    return !unusableIds.isEmpty()
        && detector.getFailedFollowerIds(stream).isEmpty()
        && unusableIds.stream()
            .allMatch(id -> cluster.isHealthyExceptForDisk(id) && !isWorthEvicting(id));
  }

  /** An eviction moves the streams that the broker follows too. */
  private boolean isWorthEvicting(int brokerId) {
    PlacementView cluster = services.brokers().getView();
    long peerCount = returnBackoff.countEvictedPeers(brokerId, services.getElapsedNanos());
    return slowDisks.getExcess(brokerId)
        >= cluster.getReplicationFactor()
            * MoveCost.computeRequiredExcess(cluster.getBrokerIds().size(), peerCount);
  }

  private Optional<List<Integer>> planRoll(OpenStream stream, ReplicaSelector selector) {
    long ageNanos = getAgeNanos(stream);
    long maxAgeNanos = stream.getTopic().getRetentionNanos() / ROLLS_PER_RETENTION;
    if (stream.getTopic().getSettings().hasLocalRetentionMillis()
        && !planner.isHistoryFull(stream.getTopic())) {
      maxAgeNanos = Math.min(maxAgeNanos, stream.getTopic().getLocalRetentionNanos());
    }
    if (ageNanos < config.rollAgeNanos() || !planner.isHistoryFull(stream.getTopic())) {
      maxAgeNanos = Math.min(maxAgeNanos, config.rollAgeNanos());
    }
    LeaderStatus status = assignments.getStatus(stream);
    boolean hasRecords = status.getLastRecordPosition() > 0;
    long markerBytes = status.getMarkerSizeBytes();
    // Barriers stay as long as their stream's records, so a roll moves the later ones to a stream
    // that may get none. Under a trickle of records, that only multiplies the closed streams.
    boolean countsMarkers =
        markerBytes >= MIN_MARKER_ROLL_SIZE_BYTES
            && stream.getTopic().getClosedStreams().size() < MAX_MARKER_ROLL_STREAM_COUNT;
    long sizeBytes =
        hasRecords ? Math.max(status.getSizeBytes(), countsMarkers ? markerBytes : 0) : markerBytes;
    if (ageNanos <= MIN_AGE_INTERVALS * config.intervalNanos()
        || (ageNanos < maxAgeNanos
            && status.getSizeBytes() + status.getMarkerSizeBytes() < config.rollSizeBytes()
            && sizeBytes < getRetentionRollSizeBytes(stream.getTopic()))) {
      return Optional.empty();
    }
    if (!hasRecords && sizeBytes < MIN_MARKER_ROLL_SIZE_BYTES) {
      // The only report of a short burst may have been lost.
      assignments.refreshStatus(stream, maxAgeNanos);
      return Optional.empty();
    }
    List<Integer> currentIds = stream.getBrokerIds();
    List<Integer> failedIds = detector.getFailedFollowerIds(stream);
    return Optional.of(
        keepsFollowers(stream.getTopic())
            ? selector.selectReplicas(currentIds.subList(0, 1), currentIds, failedIds)
            : selector.reselectSet(currentIds, failedIds));
  }

  /** Only closed streams are deleted, so the open ones hold a fraction of the retention size. */
  private static long getRetentionRollSizeBytes(Topic topic) {
    long retentionBytes = topic.getSettings().getRetentionBytes();
    return retentionBytes == 0
        ? Long.MAX_VALUE
        : retentionBytes / ROLLS_PER_RETENTION / topic.getOpenStreams().size();
  }

  private Optional<List<Integer>> findBetterReplicas(OpenStream stream, ReplicaSelector selector) {
    PlacementView cluster = services.brokers().getView();
    List<Integer> failedIds = detector.getFailedFollowerIds(stream);
    // An operator may have chosen a set with a poor rack spread.
    if (failedIds.isEmpty()
        && stream.getBrokerIds().stream().allMatch(cluster::isUsable)
        && ForcedRequestDriver.isChosenByOperator(services, stream)) {
      return Optional.empty();
    }
    boolean mayRetryFailed =
        getAgeNanos(stream) >= RETRY_DELAY_FACTOR * config.replacementDelayNanos();
    return new ReplicaReplacementPolicy(cluster, selector, services.loop().getRandom())
        .findBetterReplicas(stream.getBrokerIds(), failedIds, mayRetryFailed)
        // A set that needs brokers which are declared lost would be created without them.
        .filter(ids -> services.brokers().createMembers(ids).getReplicasCount() == ids.size());
  }

  /**
   * A handoff pauses nothing, but a broker that is about to stop cannot wait long for one. A broker
   * that an operator drains keeps running, so it can.
   */
  private boolean isDrainOverdue(OpenStream stream) {
    PlacementView cluster = services.brokers().getView();
    if (!cluster.getLoad(stream.getLeaderId()).draining()
        || stream.getBrokerIds().stream().noneMatch(cluster::isLeaderCandidate)) {
      return false;
    }
    long nowNanos = services.getElapsedNanos();
    return nowNanos - drainNanosByStreamId.computeIfAbsent(stream.getStreamId(), id -> nowNanos)
        >= services.config().seal().quorumTimeoutNanos();
  }

  private boolean keepsFollowers(Topic topic) {
    return !topic.getSettings().getAutoscale()
        || ForcedRequestDriver.isHeld(services, topic, ForceOperations.Kind.HANDOFF);
  }

  private long getAgeNanos(OpenStream stream) {
    return services.getElapsedNanos() - stream.getOpenElapsedNanos();
  }
}
