package io.rangelog.broker;

import io.rangelog.broker.cluster.ClusterConfig;
import io.rangelog.broker.coordinator.CoordinatorConfig;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.storage.StorageConfig;

/** All settings of one broker. */
public record BrokerConfig(
    ClusterConfig cluster,
    CoordinatorConfig coordinator,
    StorageConfig storage,
    DataPlaneConfig dataPlane) {
  public static BrokerConfig createDefault(ClusterConfig cluster) {
    return new BrokerConfig(
        cluster,
        CoordinatorConfig.createDefault(),
        StorageConfig.createDefault(),
        DataPlaneConfig.createDefault());
  }
}
