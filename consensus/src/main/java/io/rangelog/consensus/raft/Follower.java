package io.rangelog.consensus.raft;

import com.google.protobuf.ByteString;
import io.rangelog.consensus.proto.AppendRequest;
import io.rangelog.consensus.proto.AppendResponse;
import io.rangelog.consensus.proto.LogEntry;
import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.consensus.proto.RestoreEvidence;
import io.rangelog.consensus.proto.SnapshotChunk;
import io.rangelog.consensus.proto.SnapshotHeader;
import io.rangelog.consensus.proto.SnapshotProgress;
import org.jspecify.annotations.Nullable;

/** The role of a member that receives the log from the leader of its current term. */
final class Follower {
  private final MemberContext context;
  private final RaftLog log;
  private final MemberId leader;

  private long lastContactNanos;

  /** The log matches the leader's through this index. */
  private long acceptedIndex;

  private long reportedDurableIndex;
  private long readRound;
  private long transferId;
  private ByteString receivedSnapshot = ByteString.EMPTY;

  Follower(MemberContext context, MemberId leader) {
    this.context = context;
    this.log = context.log();
    this.leader = leader;
    this.acceptedIndex = log.getCommitIndex();
  }

  MemberId getLeader() {
    return leader;
  }

  boolean isLeaderAlive() {
    return context.getNanos() - lastContactNanos < context.config().minElectionTimeoutNanos();
  }

  void onAppendRequest(AppendRequest request) {
    lastContactNanos = context.getNanos();
    readRound = Math.max(readRound, request.getReadRound());
    long index = request.getPreviousIndex();
    if (!log.matches(index, request.getPreviousTerm())) {
      // If the tail conflicts, the commit index is a point that certainly matches.
      long retryIndex = index > log.getLastIndex() ? log.getLastIndex() : log.getCommitIndex();
      sendResponse(AppendResponse.newBuilder().setRejectedIndex(index).setRetryIndex(retryIndex));
      return;
    }
    for (LogEntry entry : request.getEntriesList()) {
      index++;
      // Only a conflict truncates: a delayed request must not remove later entries.
      if (!log.matches(index, entry.getTerm())) {
        if (index <= log.getCommitIndex()) {
          reportDivergence();
          return;
        }
        log.truncate(index);
        log.append(entry);
      }
    }
    acceptedIndex = Math.max(acceptedIndex, index);
    log.commit(Math.min(request.getCommitIndex(), acceptedIndex));
    sendResponse(AppendResponse.newBuilder());
  }

  /** Returns the snapshot if this chunk completed it, and the log has been reset to it. */
  byte @Nullable [] onSnapshotChunk(SnapshotChunk chunk) {
    lastContactNanos = context.getNanos();
    SnapshotHeader header = chunk.getHeader();
    if (log.isDivergent(header)) {
      reportDivergence();
      return null;
    }
    byte[] installed = null;
    // A log that contains the snapshot's entry is kept: later entries may have been acknowledged.
    if (!log.matches(header.getIndex(), header.getTerm())) {
      if (!addChunk(chunk)) {
        return null;
      }
      installed = receivedSnapshot.toByteArray();
      log.reset(header);
    }
    if (chunk.getTransferId() >= transferId) {
      receivedSnapshot = ByteString.EMPTY;
    }
    acceptedIndex = Math.max(acceptedIndex, header.getIndex());
    log.commit(header.getIndex());
    sendResponse(AppendResponse.newBuilder());
    return installed;
  }

  /** Acknowledges the entries that have become durable since the latest response. */
  void acknowledgeDurableEntries() {
    if (getDurableIndex() > reportedDurableIndex) {
      sendResponse(AppendResponse.newBuilder());
    }
  }

  /** Returns whether the snapshot is complete, and otherwise asks for the next chunk. */
  private boolean addChunk(SnapshotChunk chunk) {
    // Two snapshots of one index may differ in their bytes, so chunks never mix between transfers.
    if (chunk.getTransferId() < transferId) {
      return false;
    }
    if (chunk.getTransferId() > transferId) {
      transferId = chunk.getTransferId();
      receivedSnapshot = ByteString.EMPTY;
    }
    if (chunk.getOffset() == receivedSnapshot.size()) {
      receivedSnapshot = receivedSnapshot.concat(chunk.getData());
    }
    if (receivedSnapshot.size() == chunk.getTotalBytes()) {
      return true;
    }
    SnapshotProgress.Builder progress =
        SnapshotProgress.newBuilder()
            .setTransferId(transferId)
            .setReceivedBytes(receivedSnapshot.size());
    context.send(leader, RaftMessage.newBuilder().setSnapshotProgress(progress));
    return false;
  }

  /** Rejects a committed index, which tells the leader that one of the two logs was restored. */
  private void reportDivergence() {
    long index = log.getCommitIndex();
    sendResponse(AppendResponse.newBuilder().setRejectedIndex(index).setRetryIndex(index));
  }

  private long getDurableIndex() {
    // Until the term is durable, a crash would let an earlier leader overwrite the entries.
    boolean termDurable = context.durableState().isVoteDurable();
    return termDurable ? Math.min(acceptedIndex, log.getDurableIndex()) : 0;
  }

  /** Never waits for the disk, so that a slow write does not look like a lost follower. */
  private void sendResponse(AppendResponse.Builder response) {
    reportedDurableIndex = getDurableIndex();
    response
        .setAcceptedIndex(acceptedIndex)
        .setDurableIndex(reportedDurableIndex)
        .setReadRound(readRound)
        .setRestoreTerm(log.getRestoreTerm())
        .setRestoreEvidence(
            context.host().isHistoryConfirmed()
                ? context.getRestoreEvidence()
                : RestoreEvidence.UNCONFIRMED);
    context.send(leader, RaftMessage.newBuilder().setAppendResponse(response));
  }
}
