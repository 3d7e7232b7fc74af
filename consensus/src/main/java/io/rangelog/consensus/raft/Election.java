package io.rangelog.consensus.raft;

import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.consensus.proto.VoteRequest;
import io.rangelog.consensus.proto.VoteResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The election timer, this member's own candidacy, and its answers to other candidates. */
final class Election {
  /** One round of asking for votes or pre-votes. Requests are repeated with backoff. */
  private static final class Ballot {
    final VoteRequest request;
    final Set<MemberId> grantors = new HashSet<>();
    long retryIntervalNanos;
    long nextRequestNanos;

    Ballot(VoteRequest request) {
      this.request = request;
    }

    boolean hasSentRequests() {
      return retryIntervalNanos > 0;
    }
  }

  private final MemberContext context;
  private final RaftLog log;
  private final DurableState durableState;
  private final RandomGenerator random;

  private long deadlineNanos;

  /** Whether the deadline was shortened by a hint that the leader is down. */
  private boolean expedited;

  private @Nullable Ballot preVoteBallot;

  /** Outlives a timeout, so that votes delayed by slow disks still count in their term. */
  private @Nullable Ballot voteBallot;

  /** Whether the vote of this term is to be sent as soon as it is durable. */
  private boolean grantPending;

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
    boolean soleVoter = log.getMembership().voters().equals(List.of(context.self()));
    return context.getNanos() >= deadlineNanos || (soleVoter && voteBallot == null);
  }

  /**
   * Returns whether this member may campaign. One whose own removal is uncommitted may hold the
   * only log that can win, so it campaigns too, without counting its own vote.
   */
  boolean isEligible() {
    boolean voter =
        log.getMembership().isVoter(context.self())
            || (log.isChangeInProgress()
                && log.getMembershipAt(log.getMembershipIndex() - 1).isVoter(context.self()));
    return voter && durableState.isVoteDurable() && !durableState.isWriteStalled();
  }

  void cancelCandidacy() {
    preVoteBallot = null;
    voteBallot = null;
  }

  void onTermChanged() {
    cancelCandidacy();
    grantPending = false;
  }

  void startPreVote() {
    preVoteBallot = createBallot(VoteRequest.newBuilder().setPreVote(true));
  }

  /** Starts collecting votes. This member has just entered a new term and voted for itself. */
  void startVote(boolean transfer) {
    voteBallot = createBallot(VoteRequest.newBuilder().setTransfer(transfer));
  }

  boolean hasWonPreVote() {
    return hasWon(preVoteBallot);
  }

  boolean hasWonVote() {
    return durableState.isVoteDurable() && hasWon(voteBallot);
  }

  void onPreVoteRequest(MemberId candidate, long term, VoteRequest request, boolean leaderAlive) {
    int logOrder = compareWithOwnLog(request);
    // A vote that is still being written belongs to an election that has not had its chance yet.
    boolean granted =
        !leaderAlive && term >= context.getTerm() && logOrder >= 0 && durableState.isVoteDurable();
    if (granted && expedited) {
      resetTimer();
    }
    if (granted && (logOrder > 0 || candidate.compareTo(context.self()) < 0)) {
      // Of two simultaneous pre-candidates only one proceeds.
      preVoteBallot = null;
    }
    sendResponse(candidate, true, granted);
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
    Ballot ballot = response.getPreVote() ? preVoteBallot : voteBallot;
    boolean current = response.getPreVote() || term == context.getTerm();
    if (ballot != null && current && response.getGranted()) {
      ballot.grantors.add(voter);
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
      sendResponse(vote, false, true);
    }
    sendRequests(preVoteBallot != null ? preVoteBallot : voteBallot);
  }

  private void sendRequests(@Nullable Ballot ballot) {
    if (ballot == null || context.getNanos() < ballot.nextRequestNanos) {
      return;
    }
    if (!ballot.hasSentRequests() && !ballot.request.getPreVote()) {
      resetTimer();
      // Rivals hear of a candidate only after its write. Unless their timeouts are spread over
      // several such writes, every term ends in a split vote.
      deadlineNanos += random.nextLong(4 * durableState.getLastWriteNanos() + 1);
    }
    ballot.retryIntervalNanos =
        Math.clamp(
            2 * ballot.retryIntervalNanos,
            context.config().tickIntervalNanos() / 2 + 1,
            context.config().minElectionTimeoutNanos());
    ballot.nextRequestNanos = context.getNanos() + ballot.retryIntervalNanos;
    for (MemberId voter : log.getMembership().voters()) {
      if (!ballot.grantors.contains(voter)) {
        context.send(voter, RaftMessage.newBuilder().setVoteRequest(ballot.request));
      }
    }
  }

  private Ballot createBallot(VoteRequest.Builder request) {
    Ballot ballot =
        new Ballot(request.setLastIndex(log.getLastIndex()).setLastTerm(log.getLastTerm()).build());
    ballot.grantors.add(context.self());
    resetTimer();
    return ballot;
  }

  private boolean hasWon(@Nullable Ballot ballot) {
    return ballot != null && log.getMembership().hasMajority(ballot.grantors::contains);
  }

  /** Returns a positive value if the candidate's log is more up to date than this member's. */
  private int compareWithOwnLog(VoteRequest request) {
    return request.getLastTerm() != log.getLastTerm()
        ? Long.compare(request.getLastTerm(), log.getLastTerm())
        : Long.compare(request.getLastIndex(), log.getLastIndex());
  }

  private void sendResponse(MemberId candidate, boolean preVote, boolean granted) {
    context.send(
        candidate,
        RaftMessage.newBuilder()
            .setVoteResponse(VoteResponse.newBuilder().setPreVote(preVote).setGranted(granted)));
  }
}
