package io.rangelog.broker.coordinator.sealing;

import io.rangelog.broker.coordinator.BrokerTracker;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.protocol.proto.DiskWait;
import java.util.List;
import java.util.function.Predicate;

/** Keeps a delay from becoming advice to declare a disk lost. */
public final class DiskWaits {
  private DiskWaits() {}

  /**
   * Removes the replicas that run on their listed disks and have not replied yet. Those may hold
   * every block, so the result needs a data loss only if the other awaited replicas are a majority.
   */
  public static DiskWait removeLateReplicas(
      DiskWait wait,
      BrokerTracker brokers,
      List<ReplicaId> replicas,
      Predicate<ReplicaId> hasReplied) {
    List<Integer> lateIds =
        replicas.stream()
            .filter(replica -> brokers.getView().isAlive(replica.brokerId()))
            .filter(replica -> brokers.getCurrentReplica(replica).equals(replica))
            .filter(hasReplied.negate())
            .map(ReplicaId::brokerId)
            .filter(wait.getBrokerIdsList()::contains)
            .toList();
    if (lateIds.isEmpty()) {
      return addDisks(wait, replicas);
    }
    // A running replica that lacks blocks may still fetch them from a late one.
    List<Integer> absentIds =
        replicas.stream()
            .filter(hasReplied.negate())
            .map(ReplicaId::brokerId)
            .filter(id -> wait.getBrokerIdsList().contains(id) && !lateIds.contains(id))
            .toList();
    return addDisks(
        DiskWait.newBuilder()
            .addAllBrokerIds(absentIds)
            .setNeedsDataLoss(wait.getNeedsDataLoss() && 2 * absentIds.size() > replicas.size())
            .build(),
        replicas);
  }

  /** Names the disks of those {@code replicas} whose brokers are awaited. */
  public static DiskWait addDisks(DiskWait wait, List<ReplicaId> replicas) {
    DiskWait.Builder result = wait.toBuilder();
    for (ReplicaId replica : replicas) {
      if (wait.getBrokerIdsList().contains(replica.brokerId())) {
        result.addDisksBuilder().setBrokerId(replica.brokerId()).setDiskId(replica.diskId());
      }
    }
    return result.build();
  }
}
