package io.rangelog.broker.policy.planner;

import java.util.List;
import java.util.Map;

/**
 * The result of one round of planning.
 *
 * @param moves those of one topic are disjoint
 * @param weightsByBrokerId the share of each leader candidate, which is 1 for most. It is higher
 *     for those that take over from a slow member of their set
 * @param rackLossPercent the load without the largest rack, in percent of the other racks'
 *     estimated capacity; 0 with fewer than three racks
 */
public record Assignment(
    List<Move> moves,
    Map<Integer, Double> weightsByBrokerId,
    int rackLossPercent,
    PlannerMemory memory) {}
