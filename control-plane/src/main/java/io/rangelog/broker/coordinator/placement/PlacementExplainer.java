package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.policy.planner.Assignment;
import io.rangelog.broker.policy.planner.BrokerCondition;
import io.rangelog.broker.policy.planner.Move;
import io.rangelog.broker.proto.ShardReport;
import io.rangelog.protocol.Placements;
import io.rangelog.protocol.proto.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the reasons for the planner's decisions, for {@code cluster status} and the log. */
final class PlacementExplainer {
  private static final Logger LOG = LoggerFactory.getLogger(PlacementExplainer.class);
  private static final int MAX_MOVE_COUNT = 10;
  private static final long MAX_MOVE_AGE_NANOS = TimeUnit.HOURS.toNanos(1);

  /** A broker with a higher weight is not reported as slow, unless it is saturated. */
  private static final double MAX_SLOW_WEIGHT = 0.75;

  private record PastMove(Placement.Move move, long timeNanos) {}

  /** The latest first. */
  private final Deque<PastMove> pastMoves = new ArrayDeque<>();

  private Placement warnings = Placement.getDefaultInstance();

  Placement describePlacement(long nowNanos) {
    Placement.Builder placement = warnings.toBuilder();
    for (PastMove past : pastMoves) {
      if (nowNanos - past.timeNanos <= MAX_MOVE_AGE_NANOS) {
        placement.addMoves(
            past.move.toBuilder()
                .setAgeMillis(TimeUnit.NANOSECONDS.toMillis(nowNanos - past.timeNanos)));
      }
    }
    return placement.build();
  }

  void recordRound(
      List<ShardReport> reports,
      Map<Integer, BrokerCondition> conditions,
      Assignment assignment,
      long nowNanos) {
    Placement.Builder placement =
        Placement.newBuilder().setRackLossPercent(assignment.rackLossPercent());
    assignment
        .weightsByBrokerId()
        .forEach(
            (brokerId, weight) -> {
              BrokerCondition condition = conditions.getOrDefault(brokerId, BrokerCondition.IDLE);
              if (condition.isSaturated()
                  || (condition.isMeasured() && weight <= MAX_SLOW_WEIGHT)) {
                placement
                    .addSlowBrokersBuilder()
                    .setBrokerId(brokerId)
                    .setBottleneck(condition.bottleneck())
                    .setWeightPercent((int) Math.ceil(100 * Math.min(1, weight)))
                    .setDelayMillis(
                        condition.isSaturated()
                            ? Math.ceilDiv(condition.delayNanos(), 1_000_000)
                            : 0);
              }
            });
    Map<Long, String> namesByTopicId = new HashMap<>();
    for (ShardReport report : reports) {
      for (ShardReport.Topic topic : report.getTopicsList()) {
        namesByTopicId.put(topic.getTopicId(), topic.getName());
        topic.getRunsList().forEach(run -> addHotKey(placement, topic, run, conditions));
      }
    }
    warnings = placement.build();
    Map<Long, List<Move>> movesByTopicId = new LinkedHashMap<>();
    for (Move move : assignment.moves()) {
      movesByTopicId.computeIfAbsent(move.topicId(), _ -> new ArrayList<>()).add(move);
    }
    movesByTopicId.forEach(
        (topicId, moves) -> recordMoves(namesByTopicId.getOrDefault(topicId, ""), moves, nowNanos));
  }

  /** A key is the limit if it is most of the load of a saturated leader. */
  private static void addHotKey(
      Placement.Builder placement,
      ShardReport.Topic topic,
      ShardReport.Run run,
      Map<Integer, BrokerCondition> conditions) {
    BrokerCondition leader = conditions.getOrDefault(run.getBrokerIds(0), BrokerCondition.IDLE);
    if (leader.isSaturated() && 2 * run.getHottestKeyLoad() > leader.ledLoad()) {
      placement.addHotKeysBuilder().setTopicName(topic.getName()).setBrokerId(run.getBrokerIds(0));
    }
  }

  private void recordMoves(String topicName, List<Move> moves, long nowNanos) {
    Placement.Move summary =
        Placement.Move.newBuilder()
            .setTopicName(topicName)
            .setReason(moves.getFirst().reason())
            .setKeyFraction(
                moves.stream().mapToDouble(move -> move.slice().interval().getKeyFraction()).sum())
            .addAllSourceBrokerIds(
                listDistinct(moves.stream().map(move -> move.slice().getLeaderId()).toList()))
            .addAllTargetBrokerIds(
                listDistinct(moves.stream().map(move -> move.target().leaderId()).toList()))
            .build();
    LOG.info("Moving {}", Placements.describeMove(summary));
    pastMoves.addFirst(new PastMove(summary, nowNanos));
    if (pastMoves.size() > MAX_MOVE_COUNT) {
      pastMoves.removeLast();
    }
  }

  private static List<Integer> listDistinct(List<Integer> brokerIds) {
    return brokerIds.stream().distinct().sorted().toList();
  }
}
