package io.rangelog.broker.cluster.raft;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.consensus.raft.FollowerStatus;
import io.rangelog.consensus.raft.MemberId;
import io.rangelog.consensus.raft.Membership;
import io.rangelog.consensus.raft.RaftNode;
import io.rangelog.consensus.raft.RaftStatus;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The part of a health report that describes a Raft group's members. */
final class RaftHealth {
  /** A healthy follower trails the commit index by the entries that are in flight. */
  private static final int MAX_LAG_ENTRY_COUNT = 256;

  private RaftHealth() {}

  /** Completes {@code health}, whose one shard is the group that {@code leader} leads. */
  static void addMembers(
      Health.Builder health, GetHealth request, GroupEnvironment environment, RaftNode<?> leader) {
    List<Integer> stoppedIds = request.getBrokerIdsList();
    if (stoppedIds.isEmpty()) {
      List<BrokerInfo> brokers = environment.directory().getBrokers();
      environment.directory().createWaitAdvice().completeWaits(health);
      RackOutages.findAdvisory(brokers, BrokerInfo::alive).ifPresent(health::addAdvisories);
    }
    RaftStatus status = leader.getStatus();
    int leaderId = environment.local().getBrokerId();
    List<MemberId> workingVoters = findWorkingFollowers(environment, leader);
    boolean hasOtherLeader =
        workingVoters.stream()
            .anyMatch(voter -> environment.directory().canLead(voter.brokerId(), 0));
    boolean isMember =
        status.membership().getMembers().stream()
            .map(MemberId::brokerId)
            .anyMatch(stoppedIds::contains);
    Health.Shard.Builder shard = health.getShardsBuilder(0);
    shard
        .getRolesBuilder()
        .setRaftMember(isMember || status.changeInProgress())
        .setMovableRaftLeader(stoppedIds.contains(leaderId) && hasOtherLeader);

    workingVoters.add(environment.local().getMemberId());
    Predicate<MemberId> isStopped = voter -> stoppedIds.contains(voter.brokerId());
    Predicate<MemberId> isAvailable = isStopped.negate().and(workingVoters::contains);
    // An uncommitted change of the membership also needs a majority of the previous voters.
    Optional<Membership> blockedMembership =
        leader.listQuorumMemberships().stream()
            .filter(membership -> membership.voters().stream().anyMatch(isStopped))
            .filter(membership -> !membership.hasMajority(isAvailable))
            .findFirst();
    List<MemberId> voters = blockedMembership.orElse(status.membership()).voters();
    List<Integer> missingIds =
        voters.stream().filter(isAvailable.negate()).map(MemberId::brokerId).toList();
    // A replaced disk leaves the group before the new one votes.
    List<Integer> placement = environment.store().getView().getPlacement(shard.getShard());
    boolean hasMajority = 2 * missingIds.size() < voters.size();
    boolean isComplete = hasMajority && voters.size() - missingIds.size() >= placement.size();
    List<Integer> joiningIds =
        stoppedIds.isEmpty() ? listJoiningBrokerIds(leader, placement, isComplete) : List.of();
    if (!joiningIds.isEmpty()
        || (!isComplete && (stoppedIds.isEmpty() || isMember || blockedMembership.isPresent()))) {
      health
          .addFindingsBuilder()
          .setKind(
              hasMajority
                  ? Finding.Kind.METADATA_UNDER_REPLICATED
                  : Finding.Kind.METADATA_UNAVAILABLE)
          .setShard(shard.getShard())
          .addAllMissingBrokerIds(
              Stream.concat(missingIds.stream(), joiningIds.stream()).distinct().toList());
    } else if (stoppedIds.isEmpty()
        && hasAvoidableRackMajority(
            environment.directory().getBrokers(), workingVoters, placement.size())) {
      health
          .addFindingsBuilder()
          .setKind(Finding.Kind.METADATA_UNDER_REPLICATED)
          .setShard(shard.getShard())
          .setError("the loss of one rack would leave no majority of members");
    }
  }

  /** Returns the brokers of {@code placement} that the group lacks as committed voters. */
  private static List<Integer> listJoiningBrokerIds(
      RaftNode<?> leader, List<Integer> placement, boolean isComplete) {
    return leader.listQuorumMemberships().stream()
        .map(membership -> membership.voters().stream().map(MemberId::brokerId).toList())
        .filter(voterIds -> !isComplete || voterIds.size() < placement.size())
        .flatMap(voterIds -> placement.stream().filter(id -> !voterIds.contains(id)))
        .toList();
  }

  /** Returns whether the group needs one rack, although the active brokers allow a safe spread. */
  private static boolean hasAvoidableRackMajority(
      List<BrokerInfo> brokers, List<MemberId> voters, int groupSize) {
    List<Integer> voterIds = voters.stream().map(MemberId::brokerId).toList();
    long safeMemberCount =
        countBrokersPerRack(brokers, broker -> broker.alive() && broker.mode() == BrokerMode.ACTIVE)
            .stream()
            .mapToLong(count -> Math.min(count, (groupSize - 1) / 2))
            .sum();
    return safeMemberCount >= groupSize
        && countBrokersPerRack(brokers, broker -> voterIds.contains(broker.getBrokerId())).stream()
            .anyMatch(count -> 2 * count >= voters.size());
  }

  private static Collection<Long> countBrokersPerRack(
      List<BrokerInfo> brokers, Predicate<BrokerInfo> filter) {
    return brokers.stream()
        .filter(filter)
        .collect(
            Collectors.groupingBy(broker -> broker.endpoint().getRack(), Collectors.counting()))
        .values();
  }

  private static List<MemberId> findWorkingFollowers(
      GroupEnvironment environment, RaftNode<?> leader) {
    ClusterView view = environment.store().getView();
    long minMatchIndex = Math.max(1, leader.getStatus().commitIndex() - MAX_LAG_ENTRY_COUNT);
    return leader.getFollowerStatuses().stream()
        .filter(follower -> follower.voter() && follower.matchIndex() >= minMatchIndex)
        // A rebooted broker is another member, so only a response of its present process counts.
        .filter(
            follower ->
                environment
                    .directory()
                    .isAliveFor(follower.member().brokerId(), follower.silenceNanos()))
        .map(FollowerStatus::member)
        .filter(member -> view.getDiskId(member.brokerId()) == member.diskId())
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
