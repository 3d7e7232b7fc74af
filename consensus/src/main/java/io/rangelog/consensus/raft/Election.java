package io.rangelog.consensus.raft;

import io.rangelog.consensus.proto.LogEntry;
import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.consensus.proto.StoredRecord;
import io.rangelog.consensus.proto.VoteRequest;
import io.rangelog.consensus.proto.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The election timer, this member's own candidacy, and its answers to other candidates. */
final class Election {
  /** Elections by a majority count in the bits of the term below this one. */
  static final int TERM_JUMP_SHIFT = 24;

  private static final long MIN_TERM_JUMP = 1 << 12;
  private static final long MAX_TERM_JUMP = 1 << 16;

  /** An epoch ID is the sum of all term jumps, followed by this many random bits. */
  private static final int EPOCH_RANDOM_BIT_COUNT = 20;

  private final MemberContext context;
  private final RaftLog log;
  private final PersistentRaftState durableState;
  private final RandomGenerator random;

  private long deadlineNanos;

  /** Whether the deadline was shortened by a hint that the leader is down. */
  private boolean expedited;

  private @Nullable Ballot preVoteBallot;

  /** Outlives a timeout, so that votes delayed by slow disks still count in their term. */
  private @Nullable Ballot voteBallot;

  /** Whether the vote of this term is to be sent as soon as it is durable. */
  private boolean grantPending;

  /** Whether {@code voteBallot} has a term that is safe for a unanimous win. */
  private boolean termJumped;

  /** The term whose first entry declares a restore if this member wins it, or 0. */
  private long restoreTerm;

  /** Kept only to tell what the group waits for. It still receives responses. */
  private @Nullable Ballot timedOutBallot;

  Election(MemberContext context, RandomGenerator random) {
    this.context = context;
    this.log = context.log();
    this.durableState = context.durableState();
    this.random = random;
    resetTimer();
  }

  void resetTimer() {
    RaftConfig config = context.config();
    deadlineNanos =
        context.getNanos()
            + random.nextLong(config.minElectionTimeoutNanos(), config.maxElectionTimeoutNanos());
    expedited = false;
  }

  /** Staggers the voters, in ID order after the failed leader, so that they split no vote. */
  void expediteTimer(MemberId failedLeader) {
    List<MemberId> voters = log.getMembership().voters();
    int distance = voters.indexOf(context.self()) - voters.indexOf(failedLeader) - 1;
    int rank = Math.floorMod(distance, Math.max(1, voters.size()));
    deadlineNanos = context.getNanos() + rank * 2L * context.config().tickIntervalNanos();
    expedited = true;
  }

  boolean isTimedOut() {
    // The timer of an election starts when its messages leave, however long the write takes.
    if (grantPending || (voteBallot != null && !voteBallot.hasSentRequests())) {
      return false;
    }
    boolean soleVoter =
        log.listQuorumMemberships().stream()
            .allMatch(membership -> membership.voters().equals(List.of(context.self())));
    long extensionNanos = expedited ? 0 : context.host().getTimeoutExtensionNanos();
    return context.getNanos() >= deadlineNanos + extensionNanos
        || (soleVoter && voteBallot == null);
  }

  /** Any member with a log may campaign, since it may hold the only one that can win. */
  boolean isEligible() {
    return log.getLastIndex() > 0 && durableState.isVoteDurable() && !durableState.isWriteStalled();
  }

  /**
   * Returns whether a majority may elect this member. One whose own removal is uncommitted may hold
   * the only log that can win, so it qualifies too, without counting its own vote.
   */
  boolean isVoter() {
    return log.getMembership().isVoter(context.self())
        || (log.isChangeInProgress()
            && log.getMembershipAt(log.getMembershipIndex() - 1).isVoter(context.self()));
  }

  /** Returns what the last pre-vote that timed out still lacks. */
  @Nullable ElectionWait getLastWait() {
    return timedOutBallot == null ? null : timedOutBallot.findWait();
  }

  void cancelCandidacy() {
    preVoteBallot = null;
    voteBallot = null;
    timedOutBallot = null;
  }

  void onTermChanged() {
    cancelCandidacy();
    grantPending = false;
  }

  void startPreVote() {
    if (preVoteBallot != null) {
      timedOutBallot = preVoteBallot;
    }
    preVoteBallot = createBallot(VoteRequest.newBuilder().setPreVote(true));
  }

  /**
   * Returns the term in which to ask for votes. Restored logs may all have forgotten a term that
   * had a leader, so a unanimous ballot skips a random count of terms instead of reusing that one.
   */
  long selectNextTerm() {
    termJumped =
        preVoteBallot != null && !preVoteBallot.hasMajority() && preVoteBallot.isUnanimous();
    if (preVoteBallot == null || !termJumped) {
      return context.getTerm() + 1;
    }
    return jumpTerm(Math.max(context.getTerm(), preVoteBallot.getCommittedTerm()));
  }

  /** Returns the term in which to ask for votes for {@link RaftNode#declareRestore}. */
  long selectRestoreTerm() {
    termJumped = true;
    restoreTerm = jumpTerm(context.getTerm());
    return restoreTerm;
  }

  private long jumpTerm(long term) {
    return term + 1 + (random.nextLong(MIN_TERM_JUMP, MAX_TERM_JUMP) << TERM_JUMP_SHIFT);
  }

  /**
   * Extends the log with the {@link SalvagedRecords} of all disks once a pre-vote is unanimous. The
   * pre-vote then starts again, because the new entries may change whose votes it needs.
   */
  void adoptSalvagedRecords() {
    if (preVoteBallot != null && !preVoteBallot.hasMajority() && preVoteBallot.isUnanimous()) {
      List<StoredRecord> records = new ArrayList<>(preVoteBallot.listSalvagedRecords());
      records.addAll(durableState.getSalvagedRecords().listRecordsAfter(log));
      if (SalvagedRecords.extendLog(log, records)) {
        cancelCandidacy();
        startPreVote();
      }
    }
  }

  /** Starts collecting votes. This member has just entered a new term and voted for itself. */
  void startVote(boolean transfer) {
    voteBallot = createBallot(VoteRequest.newBuilder().setTransfer(transfer));
  }

  boolean hasWonPreVote() {
    return preVoteBallot != null && (preVoteBallot.hasMajority() || preVoteBallot.isUnanimous());
  }

  boolean hasWonVote() {
    return durableState.isVoteDurable()
        && voteBallot != null
        && (voteBallot.hasMajority() || (termJumped && voteBallot.isUnanimous()));
  }

  /** Returns the first entry of the term that this member has won. */
  LogEntry.Builder createFirstEntry() {
    Ballot ballot = Objects.requireNonNull(voteBallot);
    return context.getTerm() == restoreTerm
        ? ballot.createRestoreEntry(createEpochId())
        : ballot.createFirstEntry(this::createEpochId);
  }

  private long createEpochId() {
    return ((context.getTerm() >> TERM_JUMP_SHIFT) << EPOCH_RANDOM_BIT_COUNT)
        + random.nextLong(1L << EPOCH_RANDOM_BIT_COUNT);
  }

  void onPreVoteRequest(MemberId candidate, long term, VoteRequest request, boolean leaderAlive) {
    int logOrder = compareWithOwnLog(request);
    // A vote that is still being written belongs to an election that has not had its chance yet.
    boolean granted =
        !leaderAlive && term >= context.getTerm() && logOrder >= 0 && durableState.isVoteDurable();
    // A candidate that needs every vote may never win, so a voter does not defer to it.
    boolean defers = granted && !(request.getNeedsUnanimity() && isVoter());
    if (defers && expedited) {
      resetTimer();
    }
    if (defers && (logOrder > 0 || candidate.compareTo(context.self()) < 0)) {
      // Of two simultaneous pre-candidates only one proceeds.
      preVoteBallot = null;
    }
    VoteResponse.Builder response = VoteResponse.newBuilder().setPreVote(true).setGranted(granted);
    if (granted) {
      response.addAllSalvagedRecords(
          durableState
              .getSalvagedRecords()
              .listRecordsAfter(
                  request.getLastIndex(), request.getLastTerm(), RaftConfig.MAX_COMMAND_BYTES));
    }
    sendResponse(candidate, response);
  }

  /** Handles a request of this member's current term. */
  void onVoteRequest(MemberId candidate, VoteRequest request) {
    if (durableState.getVote() == null && compareWithOwnLog(request) >= 0) {
      durableState.setVote(context.getTerm(), candidate);
      preVoteBallot = null;
    }
    grantPending |= candidate.equals(durableState.getVote());
  }

  void onVoteResponse(MemberId voter, long term, VoteResponse response) {
    // Once a change is known to be committed, the next ballot needs no previous voter.
    if (preVoteBallot != null
        && log.isChangeInProgress()
        && log.matches(response.getCommitIndex(), response.getCommitTerm())) {
      log.commit(response.getCommitIndex());
    }
    if (timedOutBallot != null) {
      timedOutBallot.onResponse(voter, response);
    }
    Ballot ballot = response.getPreVote() ? preVoteBallot : voteBallot;
    boolean current = response.getPreVote() || term == context.getTerm();
    if (ballot != null && current) {
      ballot.onResponse(voter, response);
    }
  }

  /** Sends the vote and the requests that are due. */
  void sendMessages() {
    // A crash must not undo a vote, or shorten the log that a request has advertised.
    if (!durableState.isVoteDurable()) {
      return;
    }
    MemberId vote = durableState.getVote();
    if (grantPending && vote != null) {
      grantPending = false;
      resetTimer();
      sendResponse(vote, VoteResponse.newBuilder().setGranted(true));
    }
    sendRequests(preVoteBallot != null ? preVoteBallot : voteBallot);
  }

  private void sendRequests(@Nullable Ballot ballot) {
    if (ballot == null) {
      return;
    }
    if (!ballot.hasSentRequests() && !ballot.getRequest().getPreVote()) {
      resetTimer();
      // Rivals hear of a candidate only after its write. Unless their timeouts are spread over
      // several such writes, every term ends in a split vote.
      deadlineNanos += random.nextLong(4 * durableState.getLastWriteNanos() + 1);
    }
    ballot.sendDueRequests(context);
  }

  private Ballot createBallot(VoteRequest.Builder request) {
    request
        .setLastIndex(log.getLastIndex())
        .setLastTerm(log.getLastTerm())
        .setNeedsUnanimity(!isVoter());
    resetTimer();
    Ballot ballot = new Ballot(request.build(), context.self(), log, context.host());
    ballot.onResponse(context.self(), describeDisk(VoteResponse.newBuilder().setGranted(true)));
    return ballot;
  }

  /** Returns a positive value if the candidate's log is more up to date than this member's. */
  int compareWithOwnLog(VoteRequest request) {
    return request.getLastTerm() != log.getLastTerm()
        ? Long.compare(request.getLastTerm(), log.getLastTerm())
        : Long.compare(request.getLastIndex(), log.getLastIndex());
  }

  private void sendResponse(MemberId candidate, VoteResponse.Builder response) {
    context.send(candidate, RaftMessage.newBuilder().setVoteResponse(describeDisk(response)));
  }

  /**
   * A loss counts until a committed membership names a later disk generation, which has caught up.
   */
  private VoteResponse describeDisk(VoteResponse.Builder response) {
    long diskGenerationId = context.getCommittedDiskGenerationId();
    DiskRegistry disks = context.host();
    disks.listWitnesses().forEach(witness -> response.addWitnesses(witness.toProto()));
    // It has known no leader, like the emptied disk of a broker that is newer than a backup.
    boolean isIntactFounder =
        log.getLastTerm() == 0
            && diskGenerationId != 0
            && !disks.mayHaveBeenRestoredSince(diskGenerationId);
    return response
        .setRolledBack(disks.isRolledBackSince(diskGenerationId))
        .setPossiblyRestored(disks.mayHaveBeenRestoredSince(diskGenerationId))
        .setExcludedFromRestore(disks.isExcludedFromRestore() || isIntactFounder)
        .setIdleSinceStop(disks.isIdleSinceStop())
        .setWatermarks(disks.getWatermarks())
        .setAnnouncedTerm(disks.getAnnouncedTerm())
        .setLastIndex(log.getLastIndex())
        .setLastTerm(log.getLastTerm())
        .setCommitIndex(log.getCommitIndex())
        .setCommitTerm(log.getTerm(log.getCommitIndex()))
        .build();
  }
}
