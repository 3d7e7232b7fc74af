package io.rangelog.broker.policy.planner;

import java.util.Comparator;
import java.util.List;

/**
 * Balances the leaders of all topics. It estimates each key's demand, divides the total by the
 * brokers' capacities, lays out each topic by those shares, and then evens out the topics' sum.
 */
public final class PlacementPlanner {
  /** Bounds the error from a leader whose keys have almost no reported load yet. */
  private static final double MAX_DEMAND_FACTOR = 50;

  private PlacementPlanner() {}

  /** A pure function: equal snapshots give equal assignments. */
  public static Assignment computeAssignment(PlacementSnapshot snapshot) {
    BrokerLoads carried = new BrokerLoads(snapshot.topics());
    List<TopicDemand> topics = estimateDemands(snapshot, carried);
    BrokerLoads demanded = new BrokerLoads(topics);
    LeaderShares shares = new LeaderShares(snapshot, carried, demanded);
    PlanningRound round = new PlanningRound(snapshot, demanded, shares);
    topics.stream()
        .filter(topic -> !topic.slices().isEmpty())
        .sorted(Comparator.comparingDouble(topic -> -topic.peakLoad()))
        .forEach(topic -> new TopicLayout(round, topic).planMoves());
    new RunBalancer(round, topics).planMoves();
    return new Assignment(
        round.moves, shares.getWeights(), shares.computeRackLossPercent(), round.nextMemory);
  }

  /**
   * The loads of the keys are moving averages of what was appended. While any broker is saturated,
   * they only say how each leader's load is distributed, and its own report gives the sum.
   */
  private static List<TopicDemand> estimateDemands(
      PlacementSnapshot snapshot, BrokerLoads carried) {
    if (snapshot.conditionsByBrokerId().values().stream().noneMatch(BrokerCondition::isSaturated)) {
      return snapshot.topics();
    }
    return snapshot.topics().stream()
        .map(topic -> topic.mapSlices(slice -> estimateDemand(slice, snapshot, carried)))
        .toList();
  }

  private static Slice estimateDemand(
      Slice slice, PlacementSnapshot snapshot, BrokerLoads carried) {
    BrokerCondition leader = snapshot.getCondition(slice.getLeaderId());
    if (leader.ledLoad() == 0 || slice.load() == 0) {
      return slice;
    }
    double factor =
        leader.ledLoad() * leader.demandFactor() / carried.getLedLoad(slice.getLeaderId());
    // A low sample of one second must not make a leader receive more than it has room for.
    double minFactor = leader.wasSaturated() ? 0 : 1;
    return new Slice(
        slice.interval(),
        slice.streamId(),
        slice.brokerIds(),
        slice.load() * Math.clamp(factor, minFactor, MAX_DEMAND_FACTOR));
  }
}
