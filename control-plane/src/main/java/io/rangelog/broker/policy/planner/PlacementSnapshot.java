package io.rangelog.broker.policy.planner;

import io.rangelog.broker.policy.PlacementConfig;
import io.rangelog.broker.policy.PlacementView;
import java.util.List;
import java.util.Map;

/** The whole input of one round of planning. */
public record PlacementSnapshot(
    long nowNanos,
    PlacementConfig config,
    PlacementView cluster,
    List<TopicDemand> topics,
    Map<Integer, BrokerCondition> conditionsByBrokerId,
    PlannerMemory memory) {
  BrokerCondition getCondition(int brokerId) {
    return conditionsByBrokerId.getOrDefault(brokerId, BrokerCondition.IDLE);
  }
}
