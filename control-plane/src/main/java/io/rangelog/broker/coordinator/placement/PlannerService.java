package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.PollTimer;
import io.rangelog.broker.policy.Handoff;
import io.rangelog.broker.policy.planner.Assignment;
import io.rangelog.broker.policy.planner.BrokerCondition;
import io.rangelog.broker.policy.planner.BrokerLoads;
import io.rangelog.broker.policy.planner.CapacityEstimator;
import io.rangelog.broker.policy.planner.Move;
import io.rangelog.broker.policy.planner.PlacementPlanner;
import io.rangelog.broker.policy.planner.PlacementSnapshot;
import io.rangelog.broker.policy.planner.PlannerMemory;
import io.rangelog.broker.policy.planner.TopicDemand;
import io.rangelog.broker.proto.BrokerReport;
import io.rangelog.broker.proto.BrokerShare;
import io.rangelog.broker.proto.ShardAssignment;
import io.rangelog.broker.proto.ShardReport;
import io.rangelog.broker.proto.StreamCommands;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Runs {@link PlacementPlanner} for the whole cluster, on the coordinator of {@link #SHARD}. It
 * stores nothing: a successor has all reports within a second, and the brokers repeat their shares.
 */
public final class PlannerService {
  public static final int SHARD = 0;

  private static final long INTERVAL_NANOS = 500_000_000;

  /** A shard's report counts for this many of its intervals, and until the next plan. */
  private static final int REPORT_LIFETIME_INTERVALS = 3;

  /** Each change of a weight is urgent gossip, so smaller ones are not published. */
  private static final int MIN_WEIGHT_CHANGE_PERCENT = 8;

  private static final double MIN_CAPACITY_CHANGE = 0.1;

  private record ShardState(ShardReport report, List<TopicDemand> topics, long timeNanos) {}

  private final CoordinatorContext services;
  private final ShardContext<?> context;
  private final PollTimer pollTimer;
  private final CapacityEstimator estimator = new CapacityEstimator();
  private final PlacementExplainer explainer = new PlacementExplainer();
  private final Map<Integer, ShardState> statesByShard = new TreeMap<>();

  /** The share that each broker has stated in a report since the last plan. */
  private final Map<Integer, BrokerShare> reportedSharesByBrokerId = new TreeMap<>();

  private final long startNanos;
  private PlannerMemory memory = PlannerMemory.EMPTY;

  public PlannerService(CoordinatorContext services, ShardContext<?> context) {
    this.services = services;
    this.context = context;
    this.pollTimer = new PollTimer(services.loop(), INTERVAL_NANOS, this::planPlacement);
    this.startNanos = services.getElapsedNanos();
  }

  public void onBrokerReport(BrokerIdentity sender, BrokerReport report) {
    estimator.addReport(
        sender.getBrokerId(), sender.getIncarnation(), report, services.getElapsedNanos());
    reportedSharesByBrokerId.put(sender.getBrokerId(), report.getShare());
    pollTimer.ensureScheduled();
  }

  public void onShardReport(ShardReport report) {
    List<TopicDemand> topics = report.getTopicsList().stream().map(TopicDemand::fromProto).toList();
    statesByShard.put(
        report.getShard(), new ShardState(report, topics, services.getElapsedNanos()));
    pollTimer.ensureScheduled();
  }

  /** Returns the warnings and the latest moves, for operators. */
  public Placement describePlacement() {
    return explainer.describePlacement(services.getElapsedNanos());
  }

  /** Returns whether any report was left to plan with. */
  private boolean planPlacement() {
    long nowNanos = services.getElapsedNanos();
    long lifetimeNanos =
        REPORT_LIFETIME_INTERVALS * services.config().maintenance().intervalNanos()
            + INTERVAL_NANOS;
    statesByShard.values().removeIf(state -> nowNanos - state.timeNanos > lifetimeNanos);
    List<TopicDemand> topics =
        statesByShard.values().stream().flatMap(state -> state.topics.stream()).toList();
    Map<Integer, BrokerCondition> conditions =
        estimator.updateConditions(new BrokerLoads(topics), nowNanos);
    Assignment assignment =
        PlacementPlanner.computeAssignment(
            new PlacementSnapshot(
                nowNanos,
                services.config().placement(),
                services.brokers().getView(),
                topics,
                conditions,
                memory));
    memory = assignment.memory();
    explainer.recordRound(
        statesByShard.values().stream().map(ShardState::report).toList(),
        conditions,
        assignment,
        nowNanos);
    assignment.moves().stream()
        .collect(
            Collectors.groupingBy(
                move -> ShardIds.getShard(move.topicId()), TreeMap::new, Collectors.toList()))
        .forEach(this::sendMoves);
    boolean hasReports = !statesByShard.isEmpty() || !reportedSharesByBrokerId.isEmpty();
    // Before all shards have reported, every weight would be 100%.
    if (nowNanos - startNanos >= lifetimeNanos) {
      sendShares(conditions, assignment);
    }
    reportedSharesByBrokerId.clear();
    return hasReports;
  }

  private void sendMoves(int shard, List<Move> moves) {
    ShardState state = statesByShard.get(shard);
    if (state == null) {
      return;
    }
    ShardAssignment assignment =
        ShardAssignment.newBuilder()
            .setPlannerTerm(context.getElectionCount())
            .setReportId(state.report.getReportId())
            .addAllMoves(encodeMoves(moves))
            .build();
    context.sendReports(shard, StreamReports.newBuilder().setAssignment(assignment).build());
    // The shard would refuse further moves that are based on the same report.
    List<TopicDemand> topics = state.topics.stream().map(TopicDemand::markMoving).toList();
    statesByShard.put(shard, new ShardState(state.report, topics, state.timeNanos));
  }

  private static List<ShardAssignment.Move> encodeMoves(List<Move> moves) {
    List<ShardAssignment.Move> encoded = new ArrayList<>();
    for (Move move : moves) {
      encoded.add(
          ShardAssignment.Move.newBuilder()
              .setTopicId(move.topicId())
              .setInterval(move.slice().interval().toProto())
              .setSourceStreamId(move.slice().streamId())
              .setTargetBrokerId(move.target().leaderId())
              .setTargetStreamId(move.target() instanceof Handoff.ToStream to ? to.streamId() : 0)
              .setReason(move.reason())
              .build());
    }
    return encoded;
  }

  private void sendShares(Map<Integer, BrokerCondition> conditions, Assignment assignment) {
    reportedSharesByBrokerId.forEach(
        (brokerId, reported) -> {
          BrokerCondition condition = conditions.getOrDefault(brokerId, BrokerCondition.IDLE);
          Double weight = assignment.weightsByBrokerId().get(brokerId);
          // A broker that is no leader candidate has not become faster by that.
          int reductionPercent =
              weight == null
                  ? reported.getWeightReductionPercent()
                  : 100 - (int) Math.ceil(100 * Math.min(1, weight));
          BrokerShare share =
              BrokerShare.newBuilder()
                  .setWeightReductionPercent(
                      reductionPercent < MIN_WEIGHT_CHANGE_PERCENT ? 0 : reductionPercent)
                  .setCapacity(condition.isMeasured() ? condition.capacity() : 0)
                  .setBottleneck(condition.bottleneck())
                  .build();
          if (isClearlyDifferent(reported, share)) {
            context.sendCommands(brokerId, StreamCommands.newBuilder().setShare(share).build());
          }
        });
  }

  private static boolean isClearlyDifferent(BrokerShare reported, BrokerShare share) {
    return Math.abs(reported.getWeightReductionPercent() - share.getWeightReductionPercent())
            >= MIN_WEIGHT_CHANGE_PERCENT
        || Math.abs(reported.getCapacity() - share.getCapacity())
            > MIN_CAPACITY_CHANGE * share.getCapacity();
  }
}
