package io.rangelog.broker.dataplane.replica;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.StreamNotice;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.DiskSpaces;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.proto.DiskSpace;
import io.rangelog.runtime.TickDeadline;
import java.util.HashSet;
import java.util.Set;

/** Appends and acknowledges a leader's blocks, and reports the leader when it falls silent. */
final class StreamFollower implements ReplicaRole {
  private static final long SUSPICION_INTERVAL_NANOS = 200_000_000;

  private final StreamReplica replica;
  private final ReplicaServices services;

  private final Set<Long> fetchingOperationIds = new HashSet<>();
  private InboundReplicationConnection connection;
  private long leaderCommittedPosition;
  private final TickDeadline suspicionDeadline = new TickDeadline(DataPlaneConfig.TICK_NANOS, 0);
  private boolean stopped;
  private boolean reportedDiskFull;
  private boolean lagging;

  /** Set once a block found no disk space. No later block can follow the copy's last one. */
  private boolean droppingBlocks;

  StreamFollower(
      StreamReplica replica, ReplicaServices services, InboundReplicationConnection connection) {
    this.replica = replica;
    this.services = services;

    this.connection = connection;
  }

  /** The leader has started the stream on {@code newConnection}, and may have missed anything. */
  void onStart(InboundReplicationConnection newConnection, long retentionMillis) {
    InboundReplicationConnection previousConnection = connection;
    connection = newConnection;
    // A delayed start may come from a connection that the leader has given up. Closing the other
    // one makes the leader dial and start again, instead of waiting there for replies forever.
    if (!previousConnection.equals(newConnection)) {
      lagging = false;
      previousConnection.close();
    }
    replica.getProducerState().extendRetention(retentionMillis);
    sendDiskState();
    onDurable(replica.getDurablePosition());
  }

  void onBlock(Block block) {
    if (block.getLastPosition() <= replica.getLastPosition()) {
      return;
    }
    reportDiskChange();
    droppingBlocks |= block.getRecordCount() > 0 && getDiskSpace() == DiskSpace.EXHAUSTED;
    if (droppingBlocks) {
      replica.setAdvancing(false);
      return;
    }
    if (block.getPreviousPosition() != replica.getLastPosition()) {
      throw new MalformedDataException(
          "block after position %d does not follow last position %d"
              .formatted(block.getPreviousPosition(), replica.getLastPosition()));
    }
    replica.append(block);
    replica.commit(leaderCommittedPosition);
  }

  void onCommit(long position) {
    leaderCommittedPosition = Math.max(leaderCommittedPosition, position);
    replica.commit(leaderCommittedPosition);
  }

  void onCoverageRequest(Operation operation) {
    long operationId = operation.getOperationId();
    if (operation.getKindCase() == Operation.KindCase.KIND_NOT_SET) {
      // The leader has abandoned a replay.
      fetchingOperationIds.remove(operationId);
      return;
    }
    if (!fetchingOperationIds.add(operationId)) {
      return;
    }
    services
        .producerStates()
        .openTopic(replica.getTopicId())
        .fetchCoverage(
            operation,
            () -> !stopped && fetchingOperationIds.contains(operationId),
            () -> {
              fetchingOperationIds.remove(operationId);
              sendNotice(StreamNotice.newBuilder().setCoveredOperationId(operationId));
            });
  }

  /** While the copy is lagging, its subscribers move to another replica. */
  void setLagging(boolean value) {
    lagging = value;
  }

  void onLeaderStopped() {
    replica.fence();
  }

  /** Reports a leader that is silent or whose connection was reset. */
  void checkLeader() {
    boolean suspected = connection.isSilent();
    replica.setAdvancing(!suspected && !droppingBlocks && !lagging);
    if (!suspected) {
      suspicionDeadline.restart(0);
    } else if (suspicionDeadline.hasExpired()) {
      suspicionDeadline.restart(SUSPICION_INTERVAL_NANOS);
      services
          .reportSender()
          .send(replica.createStatus(ReplicaStatus.State.LEADER_SUSPECTED).build());
    }
  }

  @Override
  public void onDurable(long durablePosition) {
    connection.sendAcknowledgement(replica.getStreamId(), durablePosition);
  }

  @Override
  public void onStopped() {
    stopped = true;
    connection.refuseStream(replica.getStreamId());
  }

  @Override
  public void onTick() {
    suspicionDeadline.onTick();
    checkLeader();
    if (droppingBlocks && !DiskSpaces.isFull(getDiskSpace())) {
      // The recovery opens a stream in which this broker takes part, and repair fills this copy.
      replica.fence();
    } else {
      reportDiskChange();
    }
  }

  boolean isStopped() {
    return stopped;
  }

  private DiskSpace getDiskSpace() {
    return services.context().storage().getDiskSpace();
  }

  private void reportDiskChange() {
    if (reportedDiskFull != DiskSpaces.isFull(getDiskSpace())) {
      sendDiskState();
    }
  }

  private void sendDiskState() {
    reportedDiskFull = DiskSpaces.isFull(getDiskSpace());
    sendNotice(StreamNotice.newBuilder().setDiskFull(reportedDiskFull));
  }

  private void sendNotice(StreamNotice.Builder notice) {
    connection.sendNotice(notice.setStreamId(replica.getStreamId()).build());
  }
}
