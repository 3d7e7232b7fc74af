package io.rangelog.broker.cluster;

import io.rangelog.broker.cluster.proto.Sender;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.Health;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the disks of a broker may be retired while a shard does not report its streams.
 * Once a cluster has two brokers, each new acknowledged record is on two, so that loses nothing if
 * no other broker can have lost a write. Only the shard would know that an earlier failure has been
 * repaired, or that the records of a one-broker cluster have been copied.
 */
public final class LossProof {
  private final List<Integer> suspectIds;
  private final List<Integer> founderIds;

  /** {@code findSender} gives the running process of a broker ID, or null if none is known. */
  public LossProof(
      List<BrokerInfo> brokers,
      List<Integer> founderIds,
      IntFunction<@Nullable Sender> findSender) {
    this.founderIds = founderIds;
    this.suspectIds =
        brokers.stream()
            .filter(broker -> !hasAllWrites(broker, findSender.apply(broker.getBrokerId())))
            .map(BrokerInfo::getBrokerId)
            .toList();
  }

  /** Returns the topic shards whose streams {@code health} does not describe. */
  public static List<Integer> listUnknownShards(Health health) {
    return health.getFindingsList().stream()
        .filter(finding -> finding.getKind() == Health.Finding.Kind.METADATA_UNAVAILABLE)
        .map(Health.Finding::getShard)
        .filter(shard -> shard >= 0)
        .distinct()
        .toList();
  }

  /** Returns the other brokers that may lack a record which {@code brokerId} has acknowledged. */
  public List<Integer> listOtherSuspectIds(int brokerId) {
    return suspectIds.stream().filter(id -> id != brokerId).toList();
  }

  /** Returns whether {@code brokerId} may have been the cluster's only broker. */
  public boolean mayBeSoleFounder(int brokerId) {
    return founderIds.stream().allMatch(id -> id == brokerId);
  }

  /** Returns whether another broker has each record that {@code brokerId} has acknowledged. */
  public boolean isRedundancyProven(int brokerId) {
    return listOtherSuspectIds(brokerId).isEmpty() && !mayBeSoleFounder(brokerId);
  }

  /** Takes a wait that a client or a log gets while the streams of any shard are unknown. */
  public DiskWait addUnprovenBrokers(DiskWait wait) {
    return wait.toBuilder()
        .addAllUnprovenBrokerIds(
            wait.getBrokerIdsList().stream()
                .filter(brokerId -> !isRedundancyProven(brokerId))
                .toList())
        .build();
  }

  private static boolean hasAllWrites(BrokerInfo broker, @Nullable Sender sender) {
    return sender != null
        && sender.getDiskIntact()
        && sender.getIdentity().getDiskId() == broker.diskId()
        && !broker.losses().isLost(broker.diskId())
        && broker.retiredDiskIds().isEmpty();
  }
}
