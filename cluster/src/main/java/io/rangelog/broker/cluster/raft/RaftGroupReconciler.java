package io.rangelog.broker.cluster.raft;

import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.liveness.BrokerDirectory;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.registry.MembershipStore;
import io.rangelog.consensus.raft.FollowerStatus;
import io.rangelog.consensus.raft.MemberId;
import io.rangelog.consensus.raft.Membership;
import io.rangelog.consensus.raft.RaftNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Moves a group that this broker leads toward its placement, one Raft change at a time. A voter is
 * removed only after its replacement votes, unless its disk is gone for good.
 */
final class RaftGroupReconciler {
  /** A transfer restarts the coordinator, so it waits until the target has proved stable. */
  private static final long PREFERRED_LEADER_DELAY_NANOS = 5_000_000_000L;

  private final int group;
  private final LocalBroker local;
  private final MembershipStore store;
  private final BrokerDirectory directory;
  private final RaftNode<?> node;
  private final Map<Integer, Long> stateVersionsByBrokerId = new HashMap<>();
  private long nextTransferNanos;

  RaftGroupReconciler(int group, GroupEnvironment environment, RaftNode<?> node) {
    this.group = group;
    this.local = environment.local();
    this.store = environment.store();
    this.directory = environment.directory();
    this.node = node;
    this.nextTransferNanos = local.getUptimeNanos() + PREFERRED_LEADER_DELAY_NANOS;
  }

  void onStateVersion(int brokerId, long durableVersion) {
    stateVersionsByBrokerId.put(brokerId, durableVersion);
  }

  void reconcile() {
    onStateVersion(local.getBrokerId(), store.getDurableVersion());
    ClusterView view = store.getView();
    Membership membership = node.getStatus().membership();
    // Raft itself finds the current disk generation of a disk.
    List<MemberId> targets =
        view.getPlacement(group).stream()
            .map(id -> new MemberId(id, view.getDiskId(id)))
            .map(disk -> membership.findMemberOnDisk(disk).orElse(disk))
            .toList();
    if (!changeMembership(view, membership, targets)) {
      transferToPreferredLeader(targets.getFirst());
    }
  }

  /** Starts a transfer to the best other voter, and returns false if there is none. */
  boolean handOverLeadership() {
    List<Integer> placement = store.getView().getPlacement(group);
    List<MemberId> candidates =
        node.getFollowerStatuses().stream()
            .filter(follower -> follower.voter() && directory.canLead(getBrokerId(follower), 0))
            .sorted(
                Comparator.comparingLong(FollowerStatus::matchIndex)
                    .thenComparingInt(follower -> placement.indexOf(getBrokerId(follower)))
                    .reversed())
            .map(FollowerStatus::member)
            .toList();
    for (MemberId candidate : candidates) {
      if (node.transferLeadership(candidate)) {
        break;
      }
    }
    return !candidates.isEmpty();
  }

  private boolean changeMembership(
      ClusterView view, Membership membership, List<MemberId> targets) {
    for (MemberId member : membership.getMembers()) {
      boolean useless =
          view.isRetired(member.brokerId(), member.diskId())
              || (!membership.isVoter(member) && !targets.contains(member));
      // A sole voter would commit entries that only one disk holds.
      boolean leavesSoleVoter = membership.isVoter(member) && membership.voters().size() == 2;
      if (useless && !leavesSoleVoter && node.removeMember(member)) {
        return true;
      }
    }
    // With two disks of one broker as voters, the loss of the newer one could end the majority.
    if (membership.getMembers().stream()
        .anyMatch(member -> view.isRetired(member.brokerId(), member.diskId()))) {
      return true;
    }
    // A learner receives committed entries, so each later ballot must know to ask its broker.
    if (!membership.hasMajority(
        voter -> stateVersionsByBrokerId.getOrDefault(voter.brokerId(), 0L) >= view.getVersion())) {
      return true;
    }
    for (MemberId target : targets) {
      if (directory.isAlive(target.brokerId()) && node.addLearner(target)) {
        return true;
      }
    }
    return membership.voters().size() > targets.size() && removeSurplusVoter(membership, targets);
  }

  /**
   * Voters that are down go first, and this leader goes last. The longest downtime goes first: that
   * voter is the least likely to return and restore the majority after one more failure.
   */
  private boolean removeSurplusVoter(Membership membership, List<MemberId> targets) {
    return membership.voters().stream()
        .filter(voter -> !targets.contains(voter))
        .min(
            Comparator.comparing((MemberId voter) -> voter.brokerId() == local.getBrokerId())
                .thenComparing(voter -> directory.isAlive(voter.brokerId()))
                .thenComparingLong(voter -> -directory.getDowntimeNanos(voter.brokerId())))
        .map(node::removeMember)
        .orElse(false);
  }

  /** A new coordinator runs uncompiled code, which stalls a busy broker until it is failed over. */
  private void transferToPreferredLeader(MemberId preferred) {
    if (preferred.brokerId() != local.getBrokerId()
        && local.getUptimeNanos() >= nextTransferNanos
        && directory.canLead(preferred.brokerId(), PREFERRED_LEADER_DELAY_NANOS)
        && isTransferAffordable(preferred.brokerId())
        && node.transferLeadership(preferred)) {
      nextTransferNanos = local.getUptimeNanos() + PREFERRED_LEADER_DELAY_NANOS;
    }
  }

  /** An idle target may be unable to carry what keeps this broker busy. */
  private boolean isTransferAffordable(int targetId) {
    return !directory.canLead(local.getBrokerId(), 0)
        || (directory.hasSpareCapacity(targetId) && !directory.isBusy(local.getBrokerId()));
  }

  private static int getBrokerId(FollowerStatus follower) {
    return follower.member().brokerId();
  }
}
