package io.rangelog.consensus.raft;

import com.google.protobuf.ByteString;
import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.consensus.proto.SnapshotChunk;
import io.rangelog.consensus.proto.SnapshotHeader;
import io.rangelog.consensus.proto.SnapshotProgress;

/**
 * Sends one snapshot to one follower. One chunk is in flight at a time, so that heartbeats on the
 * same connection wait behind at most one.
 */
final class SnapshotTransfer {
  private final MemberContext context;
  private final long transferId;
  private final SnapshotHeader header;
  private final byte[] snapshot;

  private int offset;
  private long nextSendNanos;

  SnapshotTransfer(MemberContext context, long transferId, SnapshotHeader header, byte[] snapshot) {
    this.context = context;
    this.transferId = transferId;
    this.header = header;
    this.snapshot = snapshot;
  }

  long getIndex() {
    return header.getIndex();
  }

  void onProgress(SnapshotProgress progress) {
    // The offset also moves backwards, because a restarted follower has lost its chunks.
    if (progress.getTransferId() == transferId && progress.getReceivedBytes() != offset) {
      offset = progress.getReceivedBytes();
      nextSendNanos = 0;
    }
  }

  void sendChunkIfDue(MemberId follower) {
    if (context.getNanos() < nextSendNanos) {
      return;
    }
    nextSendNanos = context.getNanos() + context.config().minElectionTimeoutNanos();
    int length = Math.min(context.config().maxMessageBytes(), snapshot.length - offset);
    SnapshotChunk.Builder chunk =
        SnapshotChunk.newBuilder()
            .setTransferId(transferId)
            .setHeader(header)
            .setTotalBytes(snapshot.length)
            .setOffset(offset)
            .setData(ByteString.copyFrom(snapshot, offset, length));
    context.send(follower, RaftMessage.newBuilder().setSnapshotChunk(chunk));
  }
}
