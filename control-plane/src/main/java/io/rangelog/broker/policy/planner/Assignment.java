package io.rangelog.broker.policy.planner;

import java.util.List;
import java.util.Map;

/**
 * The result of one round of planning.
 *
 * @param moves those of one topic are disjoint
 * @param weightsByBrokerId the share of each leader candidate, from above 0 to 1
 * @param rackLossPercent the load without the largest rack, in percent of the other racks'
 *     estimated capacity; 0 with fewer than three racks
 */
public record Assignment(
    List<Move> moves,
    Map<Integer, Double> weightsByBrokerId,
    int rackLossPercent,
    PlannerMemory memory) {}
