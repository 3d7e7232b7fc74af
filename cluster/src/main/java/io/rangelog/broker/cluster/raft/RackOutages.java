package io.rangelog.broker.cluster.raft;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.Health.Finding;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Reports racks that are down. Repair restores three copies without them, but in fewer racks. */
public final class RackOutages {
  /** With fewer racks, one of them holds a majority of each stream's replicas. */
  private static final int MIN_SAFE_RACK_COUNT = 3;

  private RackOutages() {}

  /** {@code isAlive} must be the liveness from which the rest of the health report follows. */
  public static Optional<Finding> findAdvisory(
      List<BrokerInfo> brokers, Predicate<BrokerInfo> isAlive) {
    List<BrokerInfo> members =
        brokers.stream().filter(broker -> broker.mode() != BrokerMode.DECOMMISSIONED).toList();
    List<String> liveRacks = listRacks(members.stream().filter(isAlive).toList());
    List<BrokerInfo> missing =
        members.stream()
            .filter(broker -> !liveRacks.contains(broker.endpoint().getRack()))
            .toList();
    if (missing.isEmpty() || liveRacks.size() >= MIN_SAFE_RACK_COUNT) {
      return Optional.empty();
    }
    return Optional.of(
        Finding.newBuilder()
            .setKind(Finding.Kind.RACK_DOWN)
            .setShard(ClusterView.ROOT_GROUP)
            .addAllMissingBrokerIds(missing.stream().map(BrokerInfo::getBrokerId).toList())
            .setError(
                "the racks %s have no live broker, so the loss of another rack can stop keys"
                    .formatted(listRacks(missing)))
            .build());
  }

  private static List<String> listRacks(List<BrokerInfo> brokers) {
    return brokers.stream().map(broker -> broker.endpoint().getRack()).distinct().sorted().toList();
  }
}
