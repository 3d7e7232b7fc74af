package io.rangelog.broker.cluster.raft;

import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.registry.RegistryWatermark;
import io.rangelog.consensus.raft.DiskRegistry;
import io.rangelog.consensus.raft.MemberId;
import io.rangelog.consensus.raft.Membership;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.storage.DiskGeneration;
import io.rangelog.storage.proto.WriteLoss;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Selects the disks that may have joined a Raft group without the local log showing it. */
final class PotentialVoters {
  private PotentialVoters() {}

  /**
   * Returns the brokers of the group's placement, from which a leader takes new members. A log that
   * may have been restored says nothing about the placement either, so any broker may be a member,
   * or know that the log is outdated.
   */
  static List<MemberId> listWitnesses(
      GroupEnvironment environment, int group, Membership membership) {
    LocalBroker local = environment.local();
    ClusterView view = environment.store().getView();
    DeclaredLosses losses = local.getLosses();
    DiskGeneration diskGeneration = local.getStorage().getDiskGeneration();
    List<MemberId> witnesses = new ArrayList<>();
    Set<Integer> brokerIds = new TreeSet<>(view.getPlacement(group));
    // The ballot after an accepted loss may make any broker a voter, and a restore can hide that.
    if (membership.voters().stream().anyMatch(voter -> losses.isLossAccepted(voter.diskId()))) {
      brokerIds.addAll(listRegisteredIds(view));
    }
    RegistryWatermark watermark = environment.store().getWatermark();
    long diskGenerationId =
        membership.findMemberOnDisk(local.getMemberId()).map(MemberId::diskGenerationId).orElse(0L);
    if ((diskGeneration.getLossSince(diskGenerationId) != WriteLoss.NO_KNOWN_LOSS
            || watermark.isNewerThan(view))
        && !membership.contains(local.getMemberId())) {
      brokerIds.addAll(listRegisteredIds(view));
      if (watermark.hasMoreDisksThan(view)
          && !losses.isDamageAccepted(diskGeneration.getIncarnation())
          && !losses.isRestoreDeclared(diskGeneration.getId())) {
        witnesses.add(new MemberId(local.getBrokerId(), DiskRegistry.UNKNOWN_DISK_ID));
      }
    }
    brokerIds.forEach(brokerId -> witnesses.add(new MemberId(brokerId, view.getDiskId(brokerId))));
    return witnesses;
  }

  /** Returns whether {@code witnesses} has every broker that may hold a stream. */
  static boolean containsAllBrokers(ClusterView view, List<MemberId> witnesses) {
    return witnesses.stream()
        .map(MemberId::brokerId)
        .collect(Collectors.toSet())
        .containsAll(listRegisteredIds(view));
  }

  /** Returns the earlier disks of the brokers {@code voterIds}. */
  static List<MemberId> listReplacedDisks(ClusterView view, List<Integer> voterIds) {
    return view.getBrokers().stream()
        .filter(broker -> voterIds.contains(broker.getEndpoint().getBrokerId()))
        .flatMap(
            broker ->
                broker.getRetiredDiskIdsList().stream()
                    .map(diskId -> new MemberId(broker.getEndpoint().getBrokerId(), diskId)))
        .toList();
  }

  private static List<Integer> listRegisteredIds(ClusterView view) {
    return view.getBrokers().stream()
        .filter(broker -> broker.getMode() != BrokerMode.DECOMMISSIONED)
        .map(broker -> broker.getEndpoint().getBrokerId())
        .toList();
  }
}
