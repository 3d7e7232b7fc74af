package io.rangelog.consensus.raft;

import io.rangelog.consensus.proto.AppendRequest;
import io.rangelog.consensus.proto.AppendResponse;
import io.rangelog.consensus.proto.DivergenceNotice;
import io.rangelog.consensus.proto.LogEntry;
import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.consensus.proto.SnapshotProgress;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's replication to one follower. It pipelines entries within a window until one is
 * rejected, then probes with empty requests for the matching prefix. A heartbeat names the last
 * entry sent, so its rejection reveals any loss and no entry needs a retransmission timer.
 */
final class Replicator {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replicator.class);

  private final MemberContext context;
  private final RaftLog log;
  private final MemberId follower;
  private final Supplier<SnapshotTransfer> transferFactory;

  private long matchIndex;
  private long sentIndex;

  /** The entries in (windowStartIndex, sentIndex] count as in flight. */
  private long windowStartIndex;

  private boolean probing;
  private @Nullable SnapshotTransfer transfer;

  private long sentCommitIndex;
  private long sentReadRound;
  private long acknowledgedReadRound;
  private long nextHeartbeatNanos;
  private long lastContactNanos;
  private boolean hasResponded;

  /** The follower has committed other entries than the leader, so its responses never count. */
  private boolean diverged;

  Replicator(MemberContext context, MemberId follower, Supplier<SnapshotTransfer> transferFactory) {
    this.context = context;
    this.log = context.log();
    this.follower = follower;
    this.transferFactory = transferFactory;
    this.sentIndex = log.getLastIndex() - 1;
    this.windowStartIndex = sentIndex;
    this.lastContactNanos = context.getNanos();
  }

  long getMatchIndex() {
    return matchIndex;
  }

  long getAcknowledgedReadRound() {
    return acknowledgedReadRound;
  }

  long getSilenceNanos() {
    return context.getNanos() - lastContactNanos;
  }

  boolean isTimedOut() {
    return getSilenceNanos()
        > context.config().maxElectionTimeoutNanos() + context.host().getTimeoutExtensionNanos();
  }

  boolean isResponsive() {
    return hasResponded && !isTimedOut();
  }

  /** Returns whether the follower has the latest membership and lags by at most one message. */
  boolean isCaughtUp() {
    return isResponsive()
        && matchIndex >= Math.max(log.getMembershipIndex(), log.getBaseIndex())
        && log.getBytesBetween(matchIndex, log.getCommitIndex())
            <= context.config().maxMessageBytes();
  }

  void onAppendResponse(AppendResponse response) {
    boolean rejectsCommittedIndex =
        response.getRejectedIndex() > 0 && response.getRetryIndex() >= response.getRejectedIndex();
    if (!diverged && (rejectsCommittedIndex || response.getAcceptedIndex() > log.getLastIndex())) {
      onDivergence(response);
    }
    if (diverged) {
      context.send(
          follower,
          RaftMessage.newBuilder().setDivergenceNotice(DivergenceNotice.getDefaultInstance()));
      return;
    }
    recordContact();
    acknowledgedReadRound = Math.max(acknowledgedReadRound, response.getReadRound());
    matchIndex = Math.max(matchIndex, response.getDurableIndex());
    long acceptedIndex = Math.max(matchIndex, response.getAcceptedIndex());
    long rejectedIndex = response.getRejectedIndex();
    if (rejectedIndex == 0) {
      if (probing || acceptedIndex > sentIndex) {
        probing = false;
        rewind(acceptedIndex);
      }
    } else if (rejectedIndex > matchIndex && (!probing || rejectedIndex == sentIndex)) {
      probing = true;
      rewind(Math.max(acceptedIndex, response.getRetryIndex()));
      nextHeartbeatNanos = 0;
    }
    if (transfer != null && acceptedIndex >= transfer.getIndex()) {
      transfer = null;
    }
  }

  void onSnapshotProgress(SnapshotProgress progress) {
    recordContact();
    if (transfer != null) {
      transfer.onProgress(progress);
    }
  }

  /** Sends whatever the follower lacks and the window allows, or a heartbeat if one is due. */
  void replicate(long readRound) {
    boolean needsSnapshot = sentIndex < log.getBaseIndex();
    if (needsSnapshot && isResponsive()) {
      if (transfer == null) {
        transfer = transferFactory.get();
      }
      transfer.sendChunkIfDue(follower);
    } else {
      // Releases the snapshot, which is large, while the follower is down.
      transfer = null;
    }
    boolean pipelining = !needsSnapshot && !probing;
    while (pipelining && sentIndex < log.getLastIndex() && hasWindowSpace()) {
      List<LogEntry> batch = log.getEntries(sentIndex + 1, context.config().maxMessageBytes());
      sendAppend(batch, readRound);
      sentIndex += batch.size();
    }
    if (context.getNanos() >= nextHeartbeatNanos
        || sentReadRound < readRound
        || (pipelining && sentCommitIndex < log.getCommitIndex())) {
      sendAppend(List.of(), readRound);
    }
  }

  /**
   * Of two diverged members, the one with the stronger evidence of a restore has forked. If that is
   * equal, it is the one whose log has the later restore of the whole cluster. Restored brokers
   * continue alone only if they know none of the others, so a leader that knew the follower's
   * earlier disk generation is not one of them either.
   */
  private void onDivergence(AppendResponse response) {
    int evidenceOrder = response.getRestoreEvidence().compareTo(context.getRestoreEvidence());
    boolean winsTie =
        response.getRestoreTerm() > log.getRestoreTerm()
            || context.history().hasPredecessor(follower);
    IllegalStateException error = context.createDivergenceError(follower);
    if (evidenceOrder < 0 || (evidenceOrder == 0 && !winsTie)) {
      throw error;
    }
    diverged = true;
    LOGGER.error("Ignoring the restored broker {}: {}", follower.brokerId(), error.getMessage());
  }

  private boolean hasWindowSpace() {
    long inFlightBytes = log.getBytesBetween(Math.max(windowStartIndex, matchIndex), sentIndex);
    return inFlightBytes < context.config().maxInFlightBytes();
  }

  private void rewind(long index) {
    sentIndex = index;
    windowStartIndex = index;
  }

  private void recordContact() {
    lastContactNanos = context.getNanos();
    hasResponded = true;
  }

  private void sendAppend(List<LogEntry> entries, long readRound) {
    long previousIndex = Math.max(sentIndex, log.getBaseIndex());
    sentCommitIndex = log.getCommitIndex();
    sentReadRound = readRound;
    nextHeartbeatNanos = context.getNanos() + context.config().heartbeatIntervalNanos();
    AppendRequest.Builder request =
        AppendRequest.newBuilder()
            .setPreviousIndex(previousIndex)
            .setPreviousTerm(log.getTerm(previousIndex))
            .addAllEntries(entries)
            .setCommitIndex(sentCommitIndex)
            .setReadRound(readRound);
    context.send(follower, RaftMessage.newBuilder().setAppendRequest(request));
  }
}
