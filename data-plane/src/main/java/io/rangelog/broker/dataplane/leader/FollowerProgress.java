package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.producerstate.table.ProducerAdmission;
import io.rangelog.broker.dataplane.replica.StreamReplica;
import io.rangelog.broker.proto.Replica;
import io.rangelog.broker.proto.StreamNotice;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.SharedBuffer;
import java.util.List;

/** Replicates one stream to one follower: directly while it keeps up, else from storage. */
final class FollowerProgress implements DiskAdmission.Follower {
  private static final byte[] EMPTY_HEADER = {};

  private final DataContext context;
  private final StreamLeader leader;
  private final StreamReplica replica;
  private final OutboundReplicationConnection link;
  private final int brokerId;
  private long sentPosition;
  private long acknowledgedPosition;
  private boolean reading;
  private boolean detached;
  private boolean diskFull;
  private boolean reportedLagging;

  /** A ring of the stream's last position at each tick of the lag timeout. */
  private final long[] tickPositions;

  private int oldestTickIndex;

  /** The stream's last position at the latest tick at which the follower was silent or lagging. */
  private long catchUpPosition;

  FollowerProgress(
      DataContext context,
      StreamLeader leader,
      StreamReplica replica,
      Replica follower,
      OutboundReplicationConnection link) {
    this.context = context;
    long tickCount =
        Math.ceilDiv(context.config().followerLagTimeoutNanos(), DataPlaneConfig.TICK_NANOS);
    this.tickPositions = new long[Math.toIntExact(tickCount)];
    this.leader = leader;
    this.replica = replica;
    this.link = link;
    this.brokerId = follower.getEndpoint().getBrokerId();
  }

  void attach() {
    link.addStream(replica.getStreamId(), this);
  }

  /** Tells the follower that the leader has stopped, and sends nothing more. */
  void detach() {
    sendNotice(StreamNotice.newBuilder().setStopped(StreamNotice.Stopped.getDefaultInstance()));
    detached = true;
    link.removeStream(replica.getStreamId());
  }

  int getBrokerId() {
    return brokerId;
  }

  long getAcknowledgedPosition() {
    return acknowledgedPosition;
  }

  @Override
  public boolean isDetached() {
    return detached;
  }

  ProducerAdmission getAdmission() {
    return link.getAdmission();
  }

  @Override
  public boolean isReachable() {
    return !detached && !link.isSilent();
  }

  @Override
  public boolean isDiskFull() {
    return diskFull;
  }

  /** A follower that was silent or lagging stays failed until it has every block of that time. */
  boolean isFailed() {
    return !isReachable() || acknowledgedPosition < catchUpPosition;
  }

  /** Repeats everything that the previous connection may have lost, the last commit included. */
  void onConnected() {
    sentPosition = acknowledgedPosition;
    sendStart();
    sendCommit();
    reportedLagging = false;
    leader.getOperations().sendCoverageRequests(this);
  }

  void sendStart() {
    Connection connection = link.getConnection();
    if (connection != null && !detached) {
      connection.send(FrameType.STREAM_START, leader.createStart());
    }
  }

  /** Sends {@code block} to those of {@code followers} that can take it now, from one buffer. */
  static void sendBlock(EventLoop loop, Block block, List<FollowerProgress> followers) {
    SharedBuffer buffer = loop.wrapArray(block.getArray(), block.getOffset(), block.getSizeBytes());
    for (FollowerProgress follower : followers) {
      follower.sendBlock(block, buffer);
    }
    buffer.release();
  }

  private void sendBlock(Block block, SharedBuffer buffer) {
    Connection connection = link.getConnection();
    if (connection != null
        && !detached
        && block.getPreviousPosition() == sentPosition
        && link.hasWindow()) {
      connection.sendShared(FrameType.STREAM_APPEND, EMPTY_HEADER, buffer);
      sentPosition = block.getLastPosition();
    }
  }

  void sendCommit() {
    if (!detached) {
      link.sendCommit(replica.getStreamId(), replica.getCommittedPosition());
    }
  }

  void sendNotice(StreamNotice.Builder notice) {
    if (!detached) {
      link.sendNotice(notice.setStreamId(replica.getStreamId()).build());
    }
  }

  void sendMissingBlocks() {
    if (reading
        || detached
        || sentPosition == replica.getLastPosition()
        || !link.isOpen()
        || !link.hasWindow()) {
      return;
    }
    reading = true;
    context
        .storage()
        .read(
            replica.getStreamId(),
            sentPosition,
            replica.getLastPosition(),
            context.config().maxReadBytes(),
            context.loop(),
            this::onRead);
  }

  void onAcknowledgement(long position) {
    if (position > replica.getLastPosition()) {
      throw new MalformedDataException("acknowledged position " + position + " was never appended");
    }
    acknowledgedPosition = Math.max(acknowledgedPosition, position);
    sentPosition = Math.max(sentPosition, acknowledgedPosition);
    sendMissingBlocks();
    leader.advanceCommit();
  }

  void onNotice(StreamNotice notice) {
    switch (notice.getKindCase()) {
      case REFUSED -> {
        detach();
        leader.onFollowerRefused();
      }
      case DISK_FULL -> diskFull = notice.getDiskFull();
      case COVERED_OPERATION_ID ->
          leader.getOperations().onCovered(notice.getCoveredOperationId(), getBrokerId());
      default ->
          throw new MalformedDataException(
              "unexpected " + notice.getKindCase() + " from a follower");
    }
  }

  void onTick() {
    sendMissingBlocks();
    if (!isReachable() || acknowledgedPosition < tickPositions[oldestTickIndex]) {
      catchUpPosition = replica.getLastPosition();
    }
    tickPositions[oldestTickIndex] = replica.getLastPosition();
    oldestTickIndex = (oldestTickIndex + 1) % tickPositions.length;
    // The follower cannot tell by itself, because commits queue behind the blocks that it lacks.
    if (isReachable() && reportedLagging != isFailed()) {
      reportedLagging = !reportedLagging;
      sendNotice(StreamNotice.newBuilder().setLagging(reportedLagging));
    }
  }

  private void onRead(List<Block> blocks) {
    reading = false;
    if (blocks.isEmpty() && !detached) {
      // The leader's own copy is unreadable, so the follower can never catch up from it.
      detach();
      leader.onFollowerRefused();
    }
    blocks.forEach(block -> sendBlock(context.loop(), block, List.of(this)));
    sendMissingBlocks();
  }
}
