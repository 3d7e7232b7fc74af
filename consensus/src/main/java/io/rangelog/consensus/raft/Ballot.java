package io.rangelog.consensus.raft;

import io.rangelog.consensus.proto.LogEntry;
import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.consensus.proto.StoredRecord;
import io.rangelog.consensus.proto.VoteRequest;
import io.rangelog.consensus.proto.VoteResponse;
import io.rangelog.consensus.proto.Watermarks;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One round of asking for votes or pre-votes. It can be won in two ways.
 *
 * <p>A <i>majority</i> counts only the voters themselves, which provably remember everything that
 * they acknowledged.
 *
 * <p>A <i>unanimous</i> ballot also counts a voter's successor: the member of a later disk
 * generation on the same disk, whose log is only a lower bound. It needs every disk that is not
 * declared lost, so the winner's log includes each committed entry that survives on any of them.
 * Besides the voters, these are the learners and the responders' witnesses, since a restored log
 * can hide their promotion. The winner's first entry makes the responders the voters.
 */
final class Ballot {
  private final VoteRequest request;
  private final MemberId self;
  private final Membership membership;
  private final List<Membership> quorumMemberships;

  /** Another leader may have continued in any of these, if a later one was never committed. */
  private final List<Membership> unsettledMemberships;

  private final DiskRegistry disks;

  // These are keyed by MemberId.withoutDiskGeneration().
  private final Map<MemberId, MemberId> recipientsByDisk = new TreeMap<>();
  private final Map<MemberId, MemberId> grantorsByDisk = new TreeMap<>();
  private final Set<MemberId> respondingDisks = new TreeSet<>();

  private final LossEvidence evidence = new LossEvidence();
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
  }

  VoteRequest getRequest() {
    return request;
  }

  boolean hasSentRequests() {
    return retryIntervalNanos > 0;
  }

  long getCommittedTerm() {
    return evidence.getCommittedTerm();
  }

  /** The candidate's own response must be the first. */
  void onResponse(MemberId responder, VoteResponse response) {
    respondingDisks.add(responder.withoutDiskGeneration());
    evidence.addResponse(responder, response);
    if (response.getGranted()) {
      grantorsByDisk.put(responder.withoutDiskGeneration(), responder);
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
        && listUnacceptedLosses().isEmpty();
  }

  List<StoredRecord> listSalvagedRecords() {
    return salvagedRecordsByGrantor.values().stream().flatMap(List::stream).toList();
  }

  /** Returns the winner's first entry, without its term. */
  LogEntry.Builder createFirstEntry(LongSupplier epochIds) {
    if (hasMajority()) {
      return LogEntry.newBuilder();
    }
    List<MemberId> voters =
        membership.voters().stream()
            .filter(voter -> !disks.isDeclaredLost(voter))
            .map(voter -> Objects.requireNonNull(grantorsByDisk.get(voter.withoutDiskGeneration())))
            .toList();
    LogEntry.Builder entry =
        LogEntry.newBuilder().setEntriesLost(mayLackEntries(disks::isDeclaredLost));
    boolean areAllRestored = evidence.areAllRespondersRestored();
    if (entry.getEntriesLost()
        && (areAllRestored
            || evidence.listRestoredResponders().anyMatch(disks::isRestoreDeclared))) {
      Watermarks watermarks = evidence.computeWatermarks();
      entry
          .setClusterRestored(true)
          // A responder that has detected no restore may be committing blocks above the watermarks.
          .setWatermarks(
              watermarks.toBuilder()
                  .setCoversAllBrokers(areAllRestored && watermarks.getCoversAllBrokers()))
          .setRestoredTerm(getCommittedTerm());
    }
    return entry
        .setMembership(new Membership(ensureSecondVoter(voters), List.of()).toProto())
        .setEpochId(epochIds.getAsLong());
  }

  /**
   * Returns the first entry for a restore that no disk has detected. Streams may be committing
   * blocks above the watermarks, so these are no upper bound of the surviving positions.
   */
  LogEntry.Builder createRestoreEntry(long epochId) {
    return createFirstEntry(() -> epochId)
        .setEpochId(epochId)
        .setEntriesLost(true)
        .setClusterRestored(true)
        .setWatermarks(evidence.computeWatermarks().toBuilder().clearCoversAllBrokers());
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

  /** Returns whether committed entries may be missing from the logs of all the other disks. */
  private boolean mayLackEntries(Predicate<MemberId> isMissing) {
    return evidence.isCommittedEntryMissing(self) || !listFailedQuorums(isMissing).isEmpty();
  }

  /** Returns null if the ballot lacks no response and no decision of an operator. */
  @Nullable ElectionWait findWait() {
    List<MemberId> silent =
        listAskedMembers()
            .filter(member -> !respondingDisks.contains(member.withoutDiskGeneration()))
            .toList();
    // A response that is only late is no evidence against its disk.
    List<MemberId> absent = silent.stream().filter(member -> !disks.isRunning(member)).toList();
    List<MemberId> awaited =
        // A silent disk may hold the entry that the others lack.
        (silent.isEmpty() || !listFailedQuorums(disks::isDeclaredLost).isEmpty()
                ? Stream.concat(absent.stream(), listUnacceptedLosses().stream())
                : absent.stream())
            .map(MemberId::withoutDiskGeneration)
            .distinct()
            .sorted()
            .toList();
    Predicate<MemberId> isMissing =
        voter -> disks.isDeclaredLost(voter) || absent.stream().anyMatch(voter::hasSameDisk);
    boolean needsDataLoss =
        (absent.equals(silent)
                ? mayLackEntries(isMissing)
                : !listFailedQuorums(isMissing).isEmpty())
            || absent.stream().anyMatch(disk -> disk.diskId() == DiskRegistry.UNKNOWN_DISK_ID);
    boolean needsRestore =
        evidence.areAllRespondersRestored()
            && (!listFailedQuorums(_ -> false).isEmpty() || (silent.isEmpty() && awaitsRestore()));
    return awaited.isEmpty() ? null : new ElectionWait(awaited, needsDataLoss, needsRestore);
  }

  /**
   * The first entry would return the group to the time of its backups, which gives up more than an
   * accepted loss does.
   */
  private boolean awaitsRestore() {
    return evidence.isClusterRolledBack()
        && mayLackEntries(disks::isDeclaredLost)
        && evidence.getResponders().stream().noneMatch(disks::isRestoreDeclared);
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
                            grantorsByDisk.getOrDefault(voter.withoutDiskGeneration(), voter)));
  }

  private Stream<MemberId> listAskedMembers() {
    return mayNeedUnanimity() ? listRequiredMembers() : listQuorumVoters();
  }

  private Stream<MemberId> listQuorumVoters() {
    return quorumMemberships.stream().flatMap(members -> members.voters().stream()).distinct();
  }

  private Stream<MemberId> listRequiredMembers() {
    // The members that committed a missing entry may be in no surviving log.
    Stream<MemberId> replacedDisks =
        evidence.isCommittedEntryMissing(self)
            ? disks.listReplacedDisks().stream().filter(disk -> !recipientsByDisk.containsKey(disk))
            : Stream.empty();
    return Stream.concat(recipientsByDisk.values().stream(), replacedDisks)
        .filter(member -> !disks.isDeclaredLost(member));
  }

  /**
   * Each lost disk needs an acceptance, which also covers the rolled-back ones. Without a lost
   * disk, the acceptance for any one of the listed running brokers suffices. If all remaining disks
   * are rolled back, only the declaration of a restore does.
   */
  private List<MemberId> listUnacceptedLosses() {
    if (!mayLackEntries(disks::isDeclaredLost)) {
      return List.of();
    }
    if (awaitsRestore()) {
      return List.copyOf(evidence.getResponders());
    }
    List<Membership> failedQuorums = listFailedQuorums(disks::isDeclaredLost);
    List<MemberId> voters =
        (failedQuorums.isEmpty() ? unsettledMemberships : failedQuorums)
            .stream().flatMap(members -> members.voters().stream()).toList();
    if (voters.stream().anyMatch(disks::isDeclaredLost)) {
      return voters.stream()
          .filter(voter -> disks.isDeclaredLost(voter) && !disks.isLossAccepted(voter))
          .toList();
    }
    List<MemberId> suspects =
        voters.stream()
            .filter(voter -> failedQuorums.isEmpty() || evidence.isRolledBack(voter))
            .toList();
    // The acceptance for a disk generation that is a voter already was given for an earlier loss.
    boolean isAccepted =
        evidence.getResponders().stream()
            .filter(
                responder ->
                    !membership.isVoter(responder) || !evidence.isCommittedEntryMissing(self))
            .filter(responder -> suspects.stream().anyMatch(responder::hasSameDisk))
            .anyMatch(disks::isDamageAccepted);
    return isAccepted ? List.of() : suspects;
  }

  private List<Membership> listFailedQuorums(Predicate<MemberId> isMissing) {
    return unsettledMemberships.stream()
        .filter(members -> evidence.hasLostQuorum(members, isMissing))
        .toList();
  }

  private boolean hasGranted(MemberId member) {
    return grantorsByDisk.containsKey(member.withoutDiskGeneration());
  }

  private void addRecipient(MemberId member) {
    recipientsByDisk.putIfAbsent(member.withoutDiskGeneration(), member);
  }
}
