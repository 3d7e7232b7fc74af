package io.rangelog.consensus.raft;

import io.rangelog.consensus.proto.LogEntry;
import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.consensus.proto.StoredRecord;
import io.rangelog.consensus.proto.VoteRequest;
import io.rangelog.consensus.proto.VoteResponse;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One round of asking for votes or pre-votes. It can be won in two ways.
 *
 * <p>A <i>majority</i> counts only the voters themselves, which provably remember everything that
 * they acknowledged.
 *
 * <p>A <i>unanimous</i> ballot also counts a voter's successor: the member of a later lineage on
 * the same disk, whose log is only a lower bound. It needs every disk that is not declared lost, so
 * the winner's log includes each committed entry that survives on any of them. Besides the voters,
 * these are the learners and the responders' witnesses, since a restored log can hide their
 * promotion. The winner's first entry makes the responders the voters.
 */
final class Ballot {
  private final VoteRequest request;
  private final MemberId self;
  private final Membership membership;
  private final List<Membership> quorumMemberships;

  /** Another leader may have continued in any of these, if a later one was never committed. */
  private final List<Membership> unsettledMemberships;

  private final DiskRegistry disks;

  // These are keyed by MemberId.withoutLineage().
  private final Map<MemberId, MemberId> recipientsByDisk = new TreeMap<>();
  private final Map<MemberId, MemberId> grantorsByDisk = new TreeMap<>();
  private final Set<MemberId> respondingDisks = new TreeSet<>();

  private final Set<MemberId> rolledBackMembers = new TreeSet<>();
  private final Map<MemberId, List<StoredRecord>> salvagedRecordsByGrantor = new TreeMap<>();
  private long retryIntervalNanos;
  private long nextRequestNanos;

  Ballot(VoteRequest request, MemberId self, RaftLog log, DiskRegistry disks) {
    this.request = request;
    this.self = self;
    this.membership = log.getMembership();
    this.quorumMemberships = log.listQuorumMemberships();
    this.unsettledMemberships = log.listUnsettledMemberships();
    this.disks = disks;
    unsettledMemberships
        .reversed()
        .forEach(members -> members.getMembers().forEach(this::addRecipient));
    if (disks.isRolledBack()) {
      rolledBackMembers.add(self);
    }
    disks.listWitnesses().forEach(this::addRecipient);
    grantorsByDisk.put(self.withoutLineage(), self);
    respondingDisks.add(self.withoutLineage());
  }

  VoteRequest getRequest() {
    return request;
  }

  boolean hasSentRequests() {
    return retryIntervalNanos > 0;
  }

  void onResponse(MemberId responder, VoteResponse response) {
    respondingDisks.add(responder.withoutLineage());
    if (response.getRolledBack()) {
      rolledBackMembers.add(responder);
    }
    if (response.getGranted()) {
      grantorsByDisk.put(responder.withoutLineage(), responder);
      salvagedRecordsByGrantor.put(responder, response.getSalvagedRecordsList());
    }
    response.getWitnessesList().forEach(witness -> addRecipient(MemberId.fromProto(witness)));
  }

  boolean hasMajority() {
    return !request.getNeedsUnanimity()
        && quorumMemberships.stream()
            .allMatch(members -> members.hasMajority(grantorsByDisk::containsValue));
  }

  boolean isUnanimous() {
    return mayNeedUnanimity()
        && listRequiredMembers().allMatch(this::hasGranted)
        && listUnacceptedLosses().findAny().isEmpty();
  }

  List<StoredRecord> listSalvagedRecords() {
    return salvagedRecordsByGrantor.values().stream().flatMap(List::stream).toList();
  }

  /** Returns the winner's first entry, without its term. */
  LogEntry.Builder createFirstEntry(RandomGenerator random) {
    if (hasMajority()) {
      return LogEntry.newBuilder();
    }
    List<MemberId> voters =
        membership.voters().stream()
            .filter(voter -> !disks.isDeclaredLost(voter))
            .map(voter -> Objects.requireNonNull(grantorsByDisk.get(voter.withoutLineage())))
            .toList();
    return LogEntry.newBuilder()
        .setMembership(new Membership(ensureSecondVoter(voters), List.of()).toProto())
        .setEpochId(random.nextLong(1, Long.MAX_VALUE))
        .setEntriesLost(
            listVotersOfFailedQuorums(disks::isDeclaredLost).findAny().isPresent()
                || isGroupRewound());
  }

  /**
   * A sole voter would commit entries that only one disk holds. Both of two voters are needed for a
   * majority, so it still intersects each majority of the earlier voters.
   */
  private List<MemberId> ensureSecondVoter(List<MemberId> voters) {
    return Stream.of(voters, List.of(self), grantorsByDisk.values())
        .flatMap(Collection::stream)
        .filter(member -> !disks.isDeclaredLost(member))
        .distinct()
        .limit(Math.max(voters.size(), 2))
        .toList();
  }

  /**
   * Returns whether every voter has lost writes, while other brokers may remember their effects. A
   * restore of all brokers, which are all witnesses then, is consistent by itself.
   */
  private boolean isGroupRewound() {
    return membership.voters().stream().allMatch(this::isRolledBack)
        && (disks.isDamaged() || rolledBackMembers.size() < respondingDisks.size());
  }

  private boolean isRolledBack(MemberId voter) {
    return rolledBackMembers.stream()
        .anyMatch(member -> member.hasSameDisk(voter) && !member.equals(voter));
  }

  /** Returns null if the ballot lacks no response and no decision of an operator. */
  @Nullable ElectionWait findWait() {
    List<MemberId> silent =
        listAskedMembers()
            .filter(member -> !respondingDisks.contains(member.withoutLineage()))
            .toList();
    List<Integer> brokerIds =
        Stream.concat(silent.stream(), listUnacceptedLosses())
            .map(MemberId::brokerId)
            .distinct()
            .sorted()
            .toList();
    boolean needsDataLoss =
        isGroupRewound()
            || listVotersOfFailedQuorums(
                    voter ->
                        disks.isDeclaredLost(voter)
                            || (!respondingDisks.contains(voter.withoutLineage())
                                && listAskedMembers().anyMatch(voter::hasSameDisk)))
                .findAny()
                .isPresent()
            || silent.stream().anyMatch(disk -> disk.diskId() == DiskRegistry.UNKNOWN_DISK_ID);
    return brokerIds.isEmpty() ? null : new ElectionWait(brokerIds, needsDataLoss);
  }

  /** Repeats the request, with backoff, to the members that have not granted it. */
  void sendDueRequests(MemberContext context) {
    if (context.getNanos() < nextRequestNanos) {
      return;
    }
    retryIntervalNanos =
        Math.clamp(
            2 * retryIntervalNanos,
            context.config().tickIntervalNanos() / 2 + 1,
            context.config().minElectionTimeoutNanos());
    nextRequestNanos = context.getNanos() + retryIntervalNanos;
    listAskedMembers()
        .filter(member -> !hasGranted(member))
        .forEach(member -> context.send(member, RaftMessage.newBuilder().setVoteRequest(request)));
  }

  /**
   * Returns whether some voter will never answer again, or the candidate is a former member, whose
   * log may be the longest. Otherwise the voters can elect a leader by themselves.
   */
  private boolean mayNeedUnanimity() {
    return !membership.contains(self)
        || listQuorumVoters()
            .anyMatch(
                voter ->
                    disks.isDeclaredLost(voter)
                        || !voter.equals(
                            grantorsByDisk.getOrDefault(voter.withoutLineage(), voter)));
  }

  private Stream<MemberId> listAskedMembers() {
    return mayNeedUnanimity() ? listRequiredMembers() : listQuorumVoters();
  }

  private Stream<MemberId> listQuorumVoters() {
    return quorumMemberships.stream().flatMap(members -> members.voters().stream()).distinct();
  }

  private Stream<MemberId> listRequiredMembers() {
    return recipientsByDisk.values().stream().filter(member -> !disks.isDeclaredLost(member));
  }

  private Stream<MemberId> listUnacceptedLosses() {
    if (isGroupRewound() && rolledBackMembers.stream().noneMatch(disks::isDamageAccepted)) {
      return membership.voters().stream();
    }
    return listVotersOfFailedQuorums(disks::isDeclaredLost)
        .filter(voter -> !disks.isLossAccepted(voter));
  }

  /** Returns the missing voters that form a majority together with the rolled-back ones. */
  private Stream<MemberId> listVotersOfFailedQuorums(Predicate<MemberId> isMissing) {
    return unsettledMemberships.stream()
        .filter(members -> members.hasMajority(isMissing.or(this::isRolledBack)))
        .flatMap(members -> members.voters().stream())
        .filter(isMissing);
  }

  private boolean hasGranted(MemberId member) {
    return grantorsByDisk.containsKey(member.withoutLineage());
  }

  private void addRecipient(MemberId member) {
    recipientsByDisk.putIfAbsent(member.withoutLineage(), member);
  }
}
