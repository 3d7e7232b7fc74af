package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.MaintenanceConfig;
import io.rangelog.broker.coordinator.PollTimer;
import io.rangelog.broker.coordinator.placement.ProposedHandoff.Priority;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.policy.Handoff;
import io.rangelog.broker.policy.Plan;
import io.rangelog.protocol.proto.Health.MoveTotal;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the handoffs that the policies propose start, and when a repair does. It is the only
 * pacing of a shard's background work (journal/handoff-scheduler.md). Work starts in order of
 * priority, within two limits:
 *
 * <ul>
 *   <li>Each broker receives work at a rate that is proportional to its reported headroom.
 *   <li>Only a fraction of the shard's streams is in a handoff, and a smaller one on a busy
 *       cluster, where each handoff delays the other keys of its brokers.
 * </ul>
 *
 * <p>Recoveries, drains and forced handoffs do not pass through it, since someone waits for them.
 */
public final class HandoffScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(HandoffScheduler.class);
  private static final long POLL_INTERVAL_NANOS = 25_000_000;

  /** Up to this many streams, an idle shard runs 12 handoffs at a time and a busy one 3. */
  private static final int MIN_COUNTED_STREAM_COUNT = 96;

  private static final int STREAMS_PER_RUNNING_HANDOFF = 8;

  /** Still replaces all streams within about 30 s. */
  private static final double MIN_RUNNING_FRACTION = 0.25;

  private record Proposal(List<ProposedHandoff> handoffs, Enum<?> reason, long expiryNanos) {}

  private record RunningHandoff(
      Topic topic, Priority priority, List<Handoff> moves, long expiryNanos) {}

  private final CoordinatorContext services;
  private final MaintenanceConfig config;
  private final PlanSubmitter planner;
  private final PollTimer pollTimer;

  /** For each priority, the proposals by topic ID, the longest waiting first. */
  private final Map<Priority, Map<Long, Proposal>> proposals = new EnumMap<>(Priority.class);

  private final List<RunningHandoff> runningHandoffs = new ArrayList<>();
  private final Map<Integer, Long> nextStartNanosByBrokerId = new HashMap<>();
  private final Map<String, MoveTotal.Builder> totalsByReason = new TreeMap<>();

  public HandoffScheduler(CoordinatorContext services, PlanSubmitter planner) {
    this.services = services;
    this.config = services.config().maintenance();
    this.planner = planner;
    this.pollTimer =
        new PollTimer(services.loop(), POLL_INTERVAL_NANOS, () -> admitHandoffs(Priority.values()));
  }

  /** Replaces the topic's waiting handoffs of {@code priority}. */
  void proposeHandoffs(Topic topic, Priority priority, List<? extends ProposedHandoff> handoffs) {
    proposeHandoffs(topic, priority, priority, handoffs);
  }

  /** Like the other overload, but {@link #listMoveTotals} counts them under {@code reason}. */
  void proposeHandoffs(
      Topic topic, Priority priority, Enum<?> reason, List<? extends ProposedHandoff> handoffs) {
    if (handoffs.isEmpty()) {
      getProposals(priority).remove(topic.getTopicId());
      return;
    }
    Proposal proposal = new Proposal(new ArrayList<>(handoffs), reason, computeExpiryNanos());
    getProposals(priority).put(topic.getTopicId(), proposal);
    pollTimer.ensureScheduled();
  }

  /** Returns the handoffs that have started in this term, by reason. */
  public List<MoveTotal> listMoveTotals() {
    return totalsByReason.values().stream().map(MoveTotal.Builder::build).toList();
  }

  boolean hasWaitingHandoffs(Topic topic, Priority priority) {
    return getProposals(priority).containsKey(topic.getTopicId());
  }

  /** Starts relief, healing and layout handoffs at once, before splits can occupy their ranges. */
  public void admitUrgentHandoffs() {
    admitHandoffs(Priority.HEALING, Priority.LAYOUT);
  }

  /** Starts the handoffs that the limits allow, and returns whether others still wait. */
  private boolean admitHandoffs(Priority... priorities) {
    runningHandoffs.removeIf(this::hasEnded);
    // Records already wait for these, so they start at the pace of an idle cluster.
    admitProposals(Priority.RELIEF, countRunningExcept(Priority.RELIEF) + computeRunningLimit(1));
    int runningLimit = computeRunningLimit(computeMedianHeadroom());
    // The healing after the loss of a rack takes too long for an overloaded survivor to wait.
    long otherCount = countRunningExcept(Priority.LAYOUT);
    admitProposals(
        Priority.LAYOUT, Math.min(runningLimit, otherCount + Math.ceilDiv(runningLimit, 2)));
    for (Priority priority : priorities) {
      admitProposals(priority, runningLimit);
    }
    return !proposals.values().stream().allMatch(Map::isEmpty);
  }

  private long countRunningExcept(Priority priority) {
    return runningHandoffs.stream().filter(each -> each.priority() != priority).count();
  }

  /**
   * Returns whether a broker that is copying {@code copyCount} closed streams may start another.
   * Repair has the lowest priority, but one copy always runs, so that handoffs cannot starve it.
   */
  public boolean admitsRepair(int brokerId, long copyCount) {
    return copyCount == 0
        || (canReceive(brokerId)
            && copyCount < config.maxConcurrentRepairs() * getHeadroom(brokerId));
  }

  private void admitProposals(Priority priority, long runningLimit) {
    getProposals(priority)
        .entrySet()
        .removeIf(entry -> admitProposal(entry.getKey(), priority, entry.getValue(), runningLimit));
  }

  /** Returns whether nothing of {@code proposal} remains to be started. */
  private boolean admitProposal(
      long topicId, Priority priority, Proposal proposal, long runningLimit) {
    Topic topic = services.metadata().findTopic(topicId);
    if (topic == null || services.getElapsedNanos() >= proposal.expiryNanos()) {
      return true;
    }
    // The handoffs of one proposal are disjoint, but may overlap a plan that is not applied yet.
    if (planner.hasUnappliedPlan(topic)) {
      return false;
    }
    Iterator<ProposedHandoff> handoffs = proposal.handoffs().iterator();
    while (handoffs.hasNext() && runningHandoffs.size() < runningLimit) {
      ProposedHandoff handoff = handoffs.next();
      if (handoff.isObsolete(planner)) {
        handoffs.remove();
      } else if (handoff.listReceiverIds().stream().allMatch(this::canReceive)
          && handoff.isReady(planner)) {
        handoffs.remove();
        countMove(proposal.reason(), startHandoff(topic, priority, handoff));
      }
    }
    return proposal.handoffs().isEmpty();
  }

  private List<Handoff> startHandoff(Topic topic, Priority priority, ProposedHandoff handoff) {
    for (int brokerId : handoff.listReceiverIds()) {
      double countPerInterval = config.maxReplacementsPerInterval() * getHeadroom(brokerId);
      nextStartNanosByBrokerId.put(
          brokerId,
          services.getElapsedNanos() + (long) (config.intervalNanos() / countPerInterval));
    }
    if (priority != Priority.ROLL
        && handoff instanceof StreamReplacement(OpenStream stream, List<Integer> brokerIds)) {
      LOG.info(
          "Replacing stream {} of topic {} on brokers {} with one on {}: {}",
          Long.toHexString(stream.getStreamId()),
          topic.getName(),
          stream.getBrokerIds(),
          brokerIds,
          priority);
    }
    List<Handoff> moves = handoff.createMoves(planner);
    runningHandoffs.add(new RunningHandoff(topic, priority, moves, computeExpiryNanos()));
    planner.submitPlan(topic, Plan.ofMoves(moves), 0);
    return moves;
  }

  private void countMove(Enum<?> reason, List<Handoff> moves) {
    MoveTotal.Builder total =
        totalsByReason.computeIfAbsent(
            reason.name().toLowerCase(Locale.ROOT), name -> MoveTotal.newBuilder().setReason(name));
    double keyFraction = moves.stream().mapToDouble(move -> move.interval().getKeyFraction()).sum();
    total
        .setMoveCount(total.getMoveCount() + 1)
        .setKeyFraction(total.getKeyFraction() + keyFraction);
  }

  private boolean canReceive(int brokerId) {
    return services.getElapsedNanos() >= nextStartNanosByBrokerId.getOrDefault(brokerId, 0L);
  }

  private double getHeadroom(int brokerId) {
    return services.brokers().getView().getLoad(brokerId).utilization().getHeadroom();
  }

  /** A handoff whose stream waits for a broker must not block the others. */
  private boolean hasEnded(RunningHandoff handoff) {
    Topic topic = handoff.topic();
    return services.getElapsedNanos() >= handoff.expiryNanos()
        || services.metadata().findTopic(topic.getTopicId()) == null
        || (!planner.hasUnappliedPlan(topic)
            && handoff.moves().stream()
                .map(Handoff::interval)
                .noneMatch(
                    interval ->
                        topic.hasPendingOperation(interval)
                            && planner.isAvailable(topic.getOwner(interval.first()))));
  }

  private double computeMedianHeadroom() {
    double[] headrooms =
        services.brokers().getView().getLeaderCandidateIds().stream()
            .mapToDouble(this::getHeadroom)
            .sorted()
            .toArray();
    return headrooms.length == 0 ? 1 : headrooms[headrooms.length / 2];
  }

  private int computeRunningLimit(double headroom) {
    int streamCount =
        services.metadata().getTopics().stream()
            .mapToInt(topic -> topic.getOpenStreams().size())
            .sum();
    // A handoff needs headroom on its source and on its target.
    double fraction = Math.max(MIN_RUNNING_FRACTION, headroom * headroom);
    return (int)
        (fraction * Math.max(MIN_COUNTED_STREAM_COUNT, streamCount) / STREAMS_PER_RUNNING_HANDOFF);
  }

  private long computeExpiryNanos() {
    return services.getElapsedNanos() + services.config().seal().prepareTimeoutNanos();
  }

  private Map<Long, Proposal> getProposals(Priority priority) {
    return proposals.computeIfAbsent(priority, _ -> new LinkedHashMap<>());
  }
}
