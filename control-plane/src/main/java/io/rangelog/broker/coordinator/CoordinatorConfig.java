package io.rangelog.broker.coordinator;

import io.rangelog.broker.policy.PlacementConfig;
import io.rangelog.broker.policy.ScalingConfig;

/** The settings of a shard's coordinator. None of them affects the replicated state machine. */
public record CoordinatorConfig(
    SealConfig seal,
    MaintenanceConfig maintenance,
    ScalingConfig scaling,
    PlacementConfig placement) {
  public static CoordinatorConfig createDefault() {
    return new CoordinatorConfig(
        SealConfig.createDefault(),
        MaintenanceConfig.createDefault(),
        ScalingConfig.createDefault(),
        PlacementConfig.createDefault());
  }
}
