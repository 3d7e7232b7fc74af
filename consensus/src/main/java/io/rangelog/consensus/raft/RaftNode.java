package io.rangelog.consensus.raft;

import io.rangelog.consensus.PauseTolerantClock;
import io.rangelog.consensus.proto.AppendResponse;
import io.rangelog.consensus.proto.LogEntry;
import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.consensus.proto.RemovalNotice;
import io.rangelog.consensus.proto.SuccessionNotice;
import io.rangelog.consensus.proto.VoteRequest;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of one Raft group, used on one thread. The host calls {@link #tick} periodically,
 * {@link #receive} for each message, and {@link #flush} on request. Commands apply and callbacks
 * run only inside flush, so everything that arrives between two flushes forms one batch.
 *
 * <p>A founder calls {@link #bootstrap}. A member that is added later starts with an empty store,
 * and learns the membership from the leader. A removed member is idle, and can be added again.
 *
 * @param <R> the result of applying a command
 */
public final class RaftNode<R> {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftNode.class);

  private final String groupName;
  private final MemberId self;
  private final PauseTolerantClock clock;
  private final RaftLog log = new RaftLog();
  private final PersistentRaftState durableState;
  private final RaftStateMachine<R> stateMachine;
  private final RaftHost host;
  private final MemberContext context;
  private final Election election;

  /** At most one of the two roles is set, and it belongs to the current term. */
  private @Nullable Leader<R> leader;

  private @Nullable Follower follower;

  /** The role whose start the host has been told of, and whose end it has not. */
  private @Nullable Leader<R> announcedLeader;

  private RaftStatus announcedStatus;
  private long appliedIndex;

  /** The snapshot at the log's base index, until the next flush restores it. */
  private byte @Nullable [] installedSnapshot;

  /** The highest committed index at which this member is known not to be a member, or 0. */
  private long removalIndex;

  /** The highest commit index of a leader that still replicated to this member. */
  private long leaderCommitIndex;

  /**
   * Restores the stored snapshot, and applies the stored commands that are known to be committed.
   * Nothing is written or sent, and {@code host} is not called, until another method is called.
   *
   * @param groupName names the group in log messages
   * @throws IllegalStateException if the store's entries are malformed or of an unknown version
   */
  public RaftNode(
      RaftConfig config,
      String groupName,
      MemberId self,
      LongSupplier monotonicNanos,
      RandomGenerator random,
      RaftStore store,
      RaftStateMachine<R> stateMachine,
      RaftHost host) {
    this.groupName = groupName;
    this.self = self;
    this.stateMachine = stateMachine;
    this.host = host;
    clock = new PauseTolerantClock(monotonicNanos, config.heartbeatIntervalNanos());
    durableState =
        new PersistentRaftState(config, clock, log, store, stateMachine, host::requestFlush);
    context = new MemberContext(config, self, clock, log, durableState, new MemberHistory(), host);
    election = new Election(context, random);
    durableState.recover();
    appliedIndex = log.getBaseIndex();
    applyCommittedEntries();
    announcedStatus = getStatus().withoutIndexes();
    context.history().addMembers(log.getMembership());
  }

  /**
   * Founds the group. Every founder must pass the same voters, and nobody may ever pass others. It
   * does nothing if the log has an entry, so it may be repeated after each restart.
   */
  public void bootstrap(List<MemberId> voters) {
    if (voters.isEmpty()) {
      throw new IllegalArgumentException("voters of " + groupName + " is empty");
    }
    if (log.getLastIndex() == 0) {
      // No leader has term 0, so this entry is identical in all logs.
      Membership membership = new Membership(voters, List.of());
      log.commit(log.append(LogEntry.newBuilder().setMembership(membership.toProto()).build()));
      clock.updateTime();
      election.resetTimer();
      host.requestFlush();
    }
  }

  /** Drives all timeouts. A gap between calls counts as at most one heartbeat interval. */
  public void tick() {
    clock.updateTime();
    boolean leaderAlive = follower != null && follower.isLeaderAlive();
    if (!leaderAlive || durableState.isCommitWriteDue()) {
      host.requestFlush();
    }
  }

  /**
   * Starts an election now, which lets the host choose a new group's first leader. It does nothing
   * if a leader is known, and it never deposes one that a majority still hears from.
   */
  public void campaign() {
    clock.updateTime();
    if (leader == null && follower == null && canCampaign()) {
      election.startPreVote();
      host.requestFlush();
    }
  }

  /**
   * Hints that a broker has failed. If it led this group, the followers that get the hint elect a
   * successor without waiting for the election timeout. A wrong hint at a minority has no effect.
   */
  public void onPeerDown(int brokerId) {
    clock.updateTime();
    if (follower != null && follower.getLeader().brokerId() == brokerId) {
      election.expediteTimer(follower.getLeader());
      follower = null;
      host.requestFlush();
    }
  }

  /**
   * Reports that some leader of this group has announced {@code term}. A higher term deposes this
   * member as it would in a message, so that the next leader's term exceeds it.
   */
  public void onTermAnnounced(long term) {
    if (term > durableState.getTerm()) {
      clock.updateTime();
      enterTerm(term, null);
      host.requestFlush();
    }
  }

  /**
   * Replicates {@code command}. The commands of one leadership apply in call order, and only a
   * suffix of them can be lost. If leadership ends first, {@code onApplied} never runs and the
   * command may or may not apply.
   *
   * @return false, without effect, before {@link RaftHost#onLeadershipStarted} or once leadership
   *     is lost, which can be shortly before {@link RaftHost#onLeadershipEnded}
   * @throws IllegalArgumentException if command exceeds {@link RaftConfig#MAX_COMMAND_BYTES}
   */
  public boolean propose(byte[] command, Consumer<R> onApplied) {
    if (command.length > RaftConfig.MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException(
          "command of " + command.length + " bytes exceeds " + RaftConfig.MAX_COMMAND_BYTES);
    }
    return runIfAnnounced(role -> role.propose(command, onApplied));
  }

  /**
   * Runs {@code callback} once the state machine includes every command that was committed before
   * this call (a read index), or never if leadership ends first. Returns as {@link #propose} does.
   */
  public boolean confirmLeadership(Runnable callback) {
    return runIfAnnounced(role -> role.addRead(callback));
  }

  /**
   * Adds a learner, which becomes a voter by itself once it has caught up. Like any uncommitted
   * entry, the change can be lost with the leadership, so the host compares {@link #getStatus} with
   * its goal and repeats.
   *
   * @return false if this member does not lead, another change or a transfer is in progress, or
   *     {@code member} already is a member
   */
  public boolean addLearner(MemberId member) {
    return askLeader(role -> role.addLearner(member));
  }

  /**
   * Removes a voter or a learner. A leader that removes itself hands over once that has committed.
   *
   * @return false if this member does not lead, another change or a transfer is in progress, {@code
   *     member} is no member, or no majority of the remaining voters responds
   */
  public boolean removeMember(MemberId member) {
    return askLeader(role -> role.removeMember(member));
  }

  /**
   * Makes {@code target} the leader once it has the whole log. Later proposals are held back, and
   * continue if the transfer has not succeeded within the maximum election timeout.
   *
   * @return false if this member does not lead, a transfer is in progress, or {@code target} is not
   *     another voter that responds
   */
  public boolean transferLeadership(MemberId target) {
    return askLeader(role -> role.startTransfer(target));
  }

  /**
   * Makes a group that has detected no rollback continue as after a restore: the leader campaigns
   * again, with a first entry that reports lost entries. Another member may win, so the host
   * repeats the call on each leader until it returns true.
   *
   * @param hasResumed whether this process has resumed from a snapshot since the restore of {@link
   *     #getRestoreTerm}. Nothing else restores a disk under a running process.
   * @return whether this member leads, and the group has committed a restore since the start or
   *     resumption of this process. The call then has no effect.
   */
  public boolean declareRestore(boolean hasResumed) {
    if (leader == null || !leader.equals(announcedLeader)) {
      return false;
    }
    if (!hasResumed && log.getRestoreTerm() >= durableState.getFirstVoteTerm()) {
      return true;
    }
    clock.updateTime();
    enterTerm(election.selectRestoreTerm(), self);
    election.startVote(/* transfer= */ true);
    host.requestFlush();
    return false;
  }

  /** Returns the term that the last committed restore of the whole cluster started, or 0. */
  public long getRestoreTerm() {
    return log.getRestoreTerm();
  }

  /** Lets a removed member campaign until it is told of its removal again, as after a restart. */
  public void clearRemoval() {
    removalIndex = 0;
  }

  public RaftStatus getStatus() {
    MemberId followedLeader = follower == null ? null : follower.getLeader();
    return new RaftStatus(
        durableState.getTerm(),
        leader != null ? self : followedLeader,
        log.getMembership(),
        log.isChangeInProgress(),
        isRemoved(),
        log.getCommitIndex(),
        log.getLastIndex());
  }

  /** Returns null unless this member's last pre-vote timed out for lack of a disk's answer. */
  public @Nullable ElectionWait findElectionWait() {
    return election.getLastWait();
  }

  /**
   * Returns whether the entries that a leader committed in {@code term} belong to a history that a
   * restore has abandoned. The answer is valid only in a callback of {@link #confirmLeadership}.
   */
  public boolean isTermAbandoned(long term) {
    return term > log.getLastTerm() || log.isTermSkipped(term);
  }

  /** Returns how many elections a group has held on the way to {@code term}. */
  public static long countElections(long term) {
    return term % (1L << Election.TERM_JUMP_SHIFT);
  }

  /** Returns the memberships in each of which a commit needs a majority, the latest first. */
  public List<Membership> listQuorumMemberships() {
    return log.listQuorumMemberships();
  }

  /** Returns the other members in ID order, or an empty list if this member does not lead. */
  public List<FollowerStatus> getFollowerStatuses() {
    return leader == null ? List.of() : leader.getFollowerStatuses();
  }

  /** Handles a message of this group. One that is addressed to another disk ID is ignored. */
  public void receive(RaftMessage message) {
    MemberId recipient = MemberId.fromProto(message.getRecipient());
    MemberId sender = MemberId.fromProto(message.getSender());
    if (!recipient.hasSameDisk(self)) {
      return;
    }
    // A vote is cast in this member's own name, so it cannot count as its predecessor's.
    if (!recipient.equals(self) && !message.hasVoteRequest()) {
      if (message.hasAppendRequest()) {
        SuccessionNotice.Builder notice =
            SuccessionNotice.newBuilder().setPredecessor(message.getRecipient());
        context.send(sender, RaftMessage.newBuilder().setSuccessionNotice(notice));
      }
      return;
    }
    clock.updateTime();
    host.requestFlush();
    long term = message.getTerm();
    switch (message.getBodyCase()) {
      case VOTE_REQUEST -> onVoteRequest(sender, term, message.getVoteRequest());
      case VOTE_RESPONSE -> {
        observeTerm(term);
        election.onVoteResponse(sender, term, message.getVoteResponse());
      }
      case APPEND_REQUEST, SNAPSHOT_CHUNK -> onReplication(sender, message);
      case APPEND_RESPONSE, SNAPSHOT_PROGRESS -> {
        if (observeTerm(term) && leader != null) {
          leader.onResponse(sender, message);
        }
      }
      case TIMEOUT_NOW -> {
        if (observeTerm(term) && canCampaign() && election.isVoter()) {
          startVote(true);
        }
      }
      case REMOVAL_NOTICE ->
          removalIndex = Math.max(removalIndex, message.getRemovalNotice().getCommitIndex());
      case SUCCESSION_NOTICE -> {
        if (leader != null) {
          leader.replaceMember(
              MemberId.fromProto(message.getSuccessionNotice().getPredecessor()), sender);
        }
      }
      case DIVERGENCE_NOTICE -> {
        // Its broker would otherwise serve the streams and producer state of another history.
        if (host.mayHaveBeenRestoredSince(0)) {
          throw context.createDivergenceError(sender);
        }
      }
      case BODY_NOT_SET -> LOGGER.debug("{}: unknown message type from {}", groupName, sender);
    }
  }

  /** Applies committed commands, runs callbacks, sends, and starts a write. */
  public void flush() {
    clock.updateTime();
    if (leader == null) {
      advanceElection();
    }
    Leader<R> role = leader;
    if (announcedLeader != null && !announcedLeader.equals(role)) {
      announcedLeader = null;
      host.onLeadershipEnded();
    }
    if (role != null) {
      role.advanceCommitIndex();
    }
    applyCommittedEntries();
    if (role != null) {
      advanceLeadership(role);
    } else if (follower != null) {
      follower.acknowledgeDurableEntries();
    }
    durableState.startWrite();
    RaftStatus status = getStatus();
    if (!status.withoutIndexes().equals(announcedStatus)) {
      announcedStatus = status.withoutIndexes();
      context.history().addMembers(status.membership());
      host.onStatusChanged(status);
    }
  }

  private void advanceElection() {
    if (isRemoved()) {
      election.cancelCandidacy();
    }
    if (election.isTimedOut() && !election.hasWonVote()) {
      follower = null;
      if (canCampaign()) {
        election.startPreVote();
      }
    }
    election.adoptSalvagedRecords();
    if (election.hasWonPreVote() && !election.hasWonVote()) {
      startVote(false);
    }
    if (election.hasWonVote()) {
      LOGGER.info("{}: {} leads in term {}", groupName, self, durableState.getTerm());
      leader = new Leader<>(context, stateMachine, election.createFirstEntry());
      election.cancelCandidacy();
    }
    election.sendMessages();
  }

  private void advanceLeadership(Leader<R> role) {
    if (announcedLeader == null && role.hasCommittedOwnTerm() && !role.isRemoved()) {
      announcedLeader = role;
      host.onLeadershipStarted(durableState.getTerm());
    }
    role.completeReads();
    role.replicate();
    String reason = role.findStepDownReason();
    if (reason != null) {
      LOGGER.info("{}: {} steps down because {}", groupName, self, reason);
      if (role.isRemoved()) {
        removalIndex = log.getCommitIndex();
      }
      role.nominateSuccessor();
      leader = null;
      election.resetTimer();
      host.requestFlush();
    }
  }

  private void applyCommittedEntries() {
    if (installedSnapshot != null) {
      LOGGER.info("{}: {} installs a snapshot at index {}", groupName, self, log.getBaseIndex());
      stateMachine.loadSnapshot(installedSnapshot);
      installedSnapshot = null;
      appliedIndex = log.getBaseIndex();
    }
    while (appliedIndex < log.getCommitIndex()) {
      LogEntry entry = log.getEntry(++appliedIndex);
      if (entry.getEpochId() != 0) {
        stateMachine.onEpochStarted(entry.getEpochId());
      }
      if (entry.getClusterRestored()) {
        stateMachine.onClusterRestored(
            entry.getWatermarks().toBuilder()
                .setRestoreUndetected(!entry.hasRestoredTerm())
                .build());
      }
      if (entry.getEntriesLost()) {
        LOGGER.warn(
            "{}: entries before index {} may be lost, as accepted", groupName, appliedIndex);
        stateMachine.onEntriesLost(entry.getTerm());
      } else if (entry.hasCommand()) {
        R result = stateMachine.apply(entry.getCommand().toByteArray());
        if (leader != null) {
          leader.onCommandApplied(appliedIndex, result);
        }
      }
    }
  }

  private void onVoteRequest(MemberId candidate, long term, VoteRequest request) {
    long commitIndex = log.getCommitIndex();
    boolean leaderAlive = leader != null || (follower != null && follower.isLeaderAlive());
    // A leader that removed itself may hold the only log that can win a unanimous ballot.
    int logOrder = election.compareWithOwnLog(request);
    if (logOrder < 0 && log.getMembership().findMemberOnDisk(candidate).isPresent()) {
      removalIndex = 0;
    }
    // Without its voters, a group needs a former member to lead, so equal ones remove no other.
    boolean needsFormerMember = log.getMembership().hasMajority(host::isDeclaredLost);
    // It also needs one if its voters are rolled back, so of two equal ones, the lower stays.
    boolean yieldsToCandidate =
        log.getMembership().findMemberOnDisk(self).isEmpty() && candidate.compareTo(self) < 0;
    if ((leaderAlive || logOrder < 0 || (logOrder == 0 && !needsFormerMember && !yieldsToCandidate))
        && commitIndex > 0
        && log.getMembershipAt(commitIndex).findMemberOnDisk(candidate).isEmpty()) {
      RemovalNotice.Builder notice = RemovalNotice.newBuilder().setCommitIndex(commitIndex);
      context.send(candidate, RaftMessage.newBuilder().setRemovalNotice(notice));
    }
    // Membership does not limit voting: this member's view of it may be the outdated one.
    if (request.getPreVote()) {
      election.onPreVoteRequest(candidate, term, request, leaderAlive);
    } else if ((!leaderAlive || request.getTransfer()) && observeTerm(term)) {
      election.onVoteRequest(candidate, request);
    }
  }

  private void onReplication(MemberId sender, RaftMessage message) {
    if (!observeTerm(message.getTerm())) {
      // The response's term deposes the sender.
      context.send(
          sender, RaftMessage.newBuilder().setAppendResponse(AppendResponse.getDefaultInstance()));
      return;
    }
    if (leader != null || (follower != null && !follower.getLeader().equals(sender))) {
      throw new IllegalStateException(
          "%s has two leaders in term %d: %s and %s"
              .formatted(groupName, message.getTerm(), sender, getStatus().leader()));
    }
    election.cancelCandidacy();
    election.resetTimer();
    if (follower == null) {
      follower = new Follower(context, sender);
    }
    if (message.hasAppendRequest()) {
      leaderCommitIndex = Math.max(leaderCommitIndex, message.getAppendRequest().getCommitIndex());
      follower.onAppendRequest(message.getAppendRequest());
    } else {
      byte[] snapshot = follower.onSnapshotChunk(message.getSnapshotChunk());
      if (snapshot != null) {
        installedSnapshot = snapshot;
      }
    }
  }

  /** Enters term if it is new, and returns whether it is the current one. */
  private boolean observeTerm(long term) {
    if (term > durableState.getTerm()) {
      enterTerm(term, null);
    }
    return term == durableState.getTerm();
  }

  private void enterTerm(long term, @Nullable MemberId vote) {
    if (leader != null) {
      election.resetTimer();
    }
    leader = null;
    follower = null;
    election.onTermChanged();
    durableState.setVote(term, vote);
  }

  private void startVote(boolean transfer) {
    enterTerm(election.selectNextTerm(), self);
    election.startVote(transfer);
  }

  private boolean canCampaign() {
    return election.isEligible() && !isRemoved();
  }

  /** Any later evidence of membership overrides a notice, which may be delayed or outdated. */
  private boolean isRemoved() {
    return removalIndex > 0
        && removalIndex >= log.getMembershipIndex()
        && removalIndex >= Math.max(leaderCommitIndex, log.getCommitIndex());
  }

  private boolean runIfAnnounced(Consumer<Leader<R>> action) {
    if (leader == null || !leader.equals(announcedLeader)) {
      return false;
    }
    action.accept(leader);
    host.requestFlush();
    return true;
  }

  private boolean askLeader(Predicate<Leader<R>> request) {
    clock.updateTime();
    if (leader == null || !request.test(leader)) {
      return false;
    }
    host.requestFlush();
    return true;
  }
}
