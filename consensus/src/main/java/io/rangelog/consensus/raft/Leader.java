package io.rangelog.consensus.raft;

import com.google.protobuf.ByteString;
import io.rangelog.consensus.proto.LogEntry;
import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.consensus.proto.RemovalNotice;
import io.rangelog.consensus.proto.TimeoutNow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The role of a member that leads, for one term. */
final class Leader<R> {
  private record Proposal<R>(ByteString command, Consumer<R> onApplied) {}

  private record Read(long round, Runnable callback) {}

  private final MemberContext context;
  private final RaftLog log;
  private final RaftStateMachine<R> stateMachine;
  private final long term;
  private final long termStartIndex;

  /** One for each other member of the latest membership, and for a voter that is being removed. */
  private final TreeMap<MemberId, Replicator> replicators = new TreeMap<>();

  /** One for each unapplied command of this term, in log order. */
  private final ArrayDeque<Proposal<R>> appendedProposals = new ArrayDeque<>();

  /** Held back during a leadership transfer, so that the target can catch up. */
  private final ArrayDeque<Proposal<R>> deferredProposals = new ArrayDeque<>();

  private final ArrayDeque<Read> reads = new ArrayDeque<>();
  private long pendingBytes;
  private long readRound;
  private long snapshotTransferCount;

  /** Has been removed by the latest membership, and is told when that commits. */
  private @Nullable MemberId removedMember;

  private @Nullable MemberId transferTarget;
  private long transferDeadlineNanos;
  private long nextTimeoutNowNanos;

  Leader(MemberContext context, RaftStateMachine<R> stateMachine, LogEntry.Builder firstEntry) {
    this.context = context;
    this.log = context.log();
    this.stateMachine = stateMachine;
    this.term = context.getTerm();
    this.termStartIndex = log.append(firstEntry.setTerm(term).build());
    updateReplicators();
  }

  boolean hasCommittedOwnTerm() {
    return log.getCommitIndex() >= termStartIndex;
  }

  void propose(byte[] command, Consumer<R> onApplied) {
    pendingBytes += command.length;
    deferredProposals.add(new Proposal<>(ByteString.copyFrom(command), onApplied));
    appendDeferredProposals();
  }

  void onCommandApplied(long index, R result) {
    if (index > termStartIndex) {
      Proposal<R> proposal = appendedProposals.remove();
      pendingBytes -= proposal.command().size();
      proposal.onApplied().accept(result);
    }
  }

  void addRead(Runnable callback) {
    reads.add(new Read(++readRound, callback));
  }

  /** Runs the reads that a majority has confirmed. All committed entries have been applied. */
  void completeReads() {
    if (reads.isEmpty()) {
      return;
    }
    long confirmedRound =
        log.getMembership()
            .getMajorityValue(
                voter ->
                    isSelf(voter) ? readRound : getReplicator(voter).getAcknowledgedReadRound());
    while (!reads.isEmpty() && reads.element().round() <= confirmedRound) {
      reads.remove().callback().run();
    }
  }

  boolean addLearner(MemberId member) {
    return !log.getMembership().contains(member)
        && changeMembership(log.getMembership().withLearner(member));
  }

  boolean removeMember(MemberId member) {
    Membership remaining = log.getMembership().withoutMember(member);
    // Without a responsive majority the change could neither commit nor be undone.
    boolean accepted =
        log.getMembership().contains(member)
            && hasMajority(remaining, Replicator::isResponsive)
            && changeMembership(remaining);
    if (accepted && !isSelf(member)) {
      removedMember = member;
    }
    return accepted;
  }

  /** The successor starts as a learner, because its log may lack what the predecessor held. */
  void replaceMember(MemberId predecessor, MemberId successor) {
    Membership remaining = log.getMembership().withoutMember(predecessor);
    if (log.getMembership().contains(predecessor)
        && !remaining.contains(successor)
        && hasMajority(
            log.getMembership(),
            replicator ->
                replicator.isResponsive() && !replicator.equals(replicators.get(predecessor)))) {
      changeMembership(remaining.withLearner(successor));
    }
  }

  boolean startTransfer(MemberId target) {
    if (transferTarget != null
        || isSelf(target)
        || !log.getMembership().isVoter(target)
        || !getReplicator(target).isResponsive()) {
      return false;
    }
    transferTarget = target;
    transferDeadlineNanos = context.getNanos() + context.config().maxElectionTimeoutNanos();
    return true;
  }

  void onResponse(MemberId sender, RaftMessage message) {
    Replicator replicator = replicators.get(sender);
    if (replicator == null) {
      return;
    }
    if (message.hasAppendResponse()) {
      replicator.onAppendResponse(message.getAppendResponse());
    } else {
      replicator.onSnapshotProgress(message.getSnapshotProgress());
    }
  }

  void advanceCommitIndex() {
    boolean wasChangeInProgress = log.isChangeInProgress();
    long majorityIndex =
        log.listQuorumMemberships().stream()
            .mapToLong(membership -> membership.getMajorityValue(this::getMatchIndex))
            .min()
            .orElseThrow();
    // An entry of an earlier term can still be overwritten although a majority holds it.
    if (majorityIndex >= termStartIndex) {
      log.commit(majorityIndex);
    }
    if (wasChangeInProgress && !log.isChangeInProgress()) {
      updateReplicators();
      advanceCommitIndex();
    }
    if (removedMember != null && !log.isChangeInProgress()) {
      RemovalNotice.Builder notice =
          RemovalNotice.newBuilder().setCommitIndex(log.getCommitIndex());
      context.send(removedMember, RaftMessage.newBuilder().setRemovalNotice(notice));
      removedMember = null;
    }
  }

  /** Appends the entries that are due, and sends. All committed entries have been applied. */
  void replicate() {
    advanceTransfer();
    for (MemberId learner : log.getMembership().learners()) {
      if (getReplicator(learner).isCaughtUp()) {
        changeMembership(log.getMembership().withVoter(learner));
      }
    }
    replicators.values().forEach(replicator -> replicator.replicate(readRound));
  }

  boolean isRemoved() {
    return !log.isChangeInProgress() && !log.getMembership().isVoter(context.self());
  }

  /** Returns why this member must stop leading, or null. */
  @Nullable String findStepDownReason() {
    if (isRemoved()) {
      return "it was removed";
    }
    if (!log.listQuorumMemberships().stream()
        .allMatch(membership -> hasMajority(membership, replicator -> !replicator.isTimedOut()))) {
      return "no majority responds";
    }
    if (context.durableState().isWriteStalled()) {
      return "a write exceeded writeTimeoutNanos";
    }
    // Refusing one proposal would let later ones apply without it; ending the term cannot.
    return pendingBytes > context.config().maxPendingBytes()
        ? "pending proposals exceed maxPendingBytes"
        : null;
  }

  /** Spares the group an election timeout when this leader steps down of its own accord. */
  void nominateSuccessor() {
    log.getMembership().voters().stream()
        .filter(voter -> !isSelf(voter) && getReplicator(voter).isResponsive())
        .max(Comparator.comparingLong(voter -> getReplicator(voter).getMatchIndex()))
        .ifPresent(this::sendTimeoutNow);
  }

  List<FollowerStatus> getFollowerStatuses() {
    List<FollowerStatus> statuses = new ArrayList<>();
    replicators.forEach(
        (member, replicator) ->
            statuses.add(
                new FollowerStatus(
                    member,
                    log.getMembership().isVoter(member),
                    replicator.getMatchIndex(),
                    replicator.getSilenceNanos())));
    return statuses;
  }

  private boolean changeMembership(Membership membership) {
    // Until an entry of this term commits, an earlier leader's uncommitted change may still win,
    // and two changes of the same membership need not have overlapping majorities.
    if (!hasCommittedOwnTerm() || log.isChangeInProgress() || transferTarget != null) {
      return false;
    }
    log.append(LogEntry.newBuilder().setTerm(term).setMembership(membership.toProto()).build());
    updateReplicators();
    return true;
  }

  private void updateReplicators() {
    List<MemberId> members = new ArrayList<>(log.getMembership().getMembers());
    members.addAll(log.listQuorumMemberships().getLast().voters());
    replicators.keySet().retainAll(members);
    for (MemberId member : members) {
      if (!isSelf(member) && !replicators.containsKey(member)) {
        replicators.put(member, new Replicator(context, member, this::createSnapshotTransfer));
      }
    }
  }

  private SnapshotTransfer createSnapshotTransfer() {
    return new SnapshotTransfer(
        context,
        ++snapshotTransferCount,
        log.createSnapshotHeader(log.getCommitIndex()),
        stateMachine.createSnapshot());
  }

  private void advanceTransfer() {
    if (transferTarget == null) {
      return;
    }
    if (context.getNanos() >= transferDeadlineNanos) {
      transferTarget = null;
      appendDeferredProposals();
    } else if (context.getNanos() >= nextTimeoutNowNanos
        && log.getCommitIndex() == log.getLastIndex()
        && getReplicator(transferTarget).getMatchIndex() == log.getLastIndex()) {
      nextTimeoutNowNanos = context.getNanos() + context.config().heartbeatIntervalNanos();
      sendTimeoutNow(transferTarget);
    }
  }

  private void appendDeferredProposals() {
    while (transferTarget == null && !deferredProposals.isEmpty()) {
      Proposal<R> proposal = deferredProposals.remove();
      log.append(LogEntry.newBuilder().setTerm(term).setCommand(proposal.command()).build());
      appendedProposals.add(proposal);
    }
  }

  private void sendTimeoutNow(MemberId target) {
    context.send(target, RaftMessage.newBuilder().setTimeoutNow(TimeoutNow.getDefaultInstance()));
  }

  private boolean hasMajority(Membership membership, Predicate<Replicator> condition) {
    return membership.hasMajority(voter -> isSelf(voter) || condition.test(getReplicator(voter)));
  }

  private long getMatchIndex(MemberId member) {
    return isSelf(member) ? log.getDurableIndex() : getReplicator(member).getMatchIndex();
  }

  private Replicator getReplicator(MemberId member) {
    return Objects.requireNonNull(replicators.get(member));
  }

  private boolean isSelf(MemberId member) {
    return member.equals(context.self());
  }
}
