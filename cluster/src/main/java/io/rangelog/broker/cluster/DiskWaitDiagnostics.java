package io.rangelog.broker.cluster;

import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.DiskWait;
import io.rangelog.protocol.proto.Health;
import java.util.List;
import java.util.function.Predicate;

/**
 * Adds what makes the advice for a {@link DiskWait} safe: the disks to which a command must be
 * limited, and whether this broker may be cut off from a majority that still serves.
 */
public final class DiskWaitDiagnostics {
  private final List<BrokerInfo> brokers;
  private final int brokerCount;
  private final int reachableCount;

  /** {@code brokers} are all registered brokers. */
  public DiskWaitDiagnostics(List<BrokerInfo> brokers, Predicate<BrokerInfo> isReachable) {
    this.brokers = brokers;
    List<BrokerInfo> members =
        brokers.stream()
            .filter(broker -> broker.mode() != BrokerMode.DECOMMISSIONED)
            .filter(broker -> !broker.losses().isLost(broker.diskId()))
            .toList();
    this.brokerCount = members.size();
    this.reachableCount = (int) members.stream().filter(isReachable).count();
  }

  public void completeWaits(Health.Builder health) {
    health.getFindingsBuilderList().stream()
        .filter(finding -> finding.getWait().getBrokerIdsCount() > 0)
        .forEach(finding -> finding.setWait(completeWait(finding.getWait())));
  }

  public DiskWait completeWait(DiskWait wait) {
    DiskWait.Builder completed = wait.toBuilder().clearDisks();
    for (BrokerInfo broker : brokers) {
      if (wait.getBrokerIdsList().contains(broker.getBrokerId())) {
        for (long diskId : listAwaitedDiskIds(wait, broker)) {
          completed.addDisksBuilder().setBrokerId(broker.getBrokerId()).setDiskId(diskId);
        }
      }
    }
    if (2 * reachableCount <= brokerCount) {
      completed
          .getMinorityBuilder()
          .setReachableBrokerCount(reachableCount)
          .setBrokerCount(brokerCount);
    }
    return completed.build();
  }

  /**
   * A wait that names no disk of the broker concerns all of them. The present one then comes last,
   * because its broker may only be paused.
   */
  private static List<Long> listAwaitedDiskIds(DiskWait wait, BrokerInfo broker) {
    Predicate<Long> isDeclared =
        Findings.needsDataLoss(wait, broker.getBrokerId())
            ? broker.losses()::isLossAccepted
            : broker.losses()::isLost;
    for (List<Long> diskIds :
        List.of(Findings.listDiskIds(wait, broker.getBrokerId()), broker.retiredDiskIds())) {
      if (!diskIds.stream().allMatch(isDeclared)) {
        return diskIds.stream().filter(isDeclared.negate()).toList();
      }
    }
    return List.of(broker.diskId());
  }
}
