package io.rangelog.broker.dataplane.replica;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.proto.FollowerHeartbeat;
import io.rangelog.broker.proto.StreamNotice;
import io.rangelog.broker.proto.StreamStart;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.StreamPositions;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.SilenceDetector;
import io.rangelog.runtime.bridge.FrameParser;
import io.rangelog.runtime.bridge.IoLoops;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A follower's end of the connection that carries all streams of one leader. Liveness is judged
 * here, once per broker pair.
 */
public final class InboundReplicationConnection implements ConnectionHandler {
  private static final long ABANDON_TIMEOUT_NANOS = 30_000_000_000L;

  /** With the default timeout, the failover from an overloaded leader stays below 1.5 s. */
  private static final double MAX_TIMEOUT_FACTOR = 1.8;

  /** This multiple of the backlog that admission allows is written within a leader timeout. */
  private static final int MAX_BACKLOG_FACTOR = 8;

  /**
   * Parts of a frame count as input, so that one large block on a slow link causes no recovery. The
   * limit lets a leader whose outbound link stays too slow still lose its streams.
   */
  private static final long MAX_PARTIAL_INPUT_NANOS = 2_000_000_000L;

  private final ReplicaStore store;
  private final DataContext context;
  private final IoLoops ioLoops;
  private final BrokerIdentity leader;
  private final Connection connection;
  private final PositionBatch acknowledgements;
  private final Long2ObjectHashMap<StreamFollower> followersByStreamId = new Long2ObjectHashMap<>();
  private final SilenceDetector silence;
  private EventLoop.Timer tickTimer;

  /** Rises in each tick that has only parts of a frame, and falls in all other ticks. */
  private long partialInputNanos;

  private boolean hasPartialFrame;
  private boolean hasWholeFrame;
  private boolean readPaused;
  private boolean closed;

  public InboundReplicationConnection(
      ReplicaStore store, BrokerIdentity leader, Connection connection, IoLoops ioLoops) {
    this.ioLoops = ioLoops;
    this.store = store;
    this.context = store.getServices().context();
    this.leader = leader;
    this.connection = connection;
    this.acknowledgements =
        new PositionBatch(context, connection, FrameType.STREAM_ACKNOWLEDGEMENT);
    long timeoutNanos = context.config().leaderTimeoutNanos();
    this.silence = new SilenceDetector(timeoutNanos, (long) (timeoutNanos * MAX_TIMEOUT_FACTOR));
    this.tickTimer = context.loop().schedule(DataPlaneConfig.TICK_NANOS, this::onTick);
  }

  /** Verifies a block's checksum and structure. This is a {@link FrameParser}. */
  public static @Nullable Block parseFrame(FrameType type, byte[] payload) {
    return type == FrameType.STREAM_APPEND ? Block.read(new WireReader(payload)) : null;
  }

  @Override
  public void onParsedFrame(FrameType type, byte[] payload, Object parsed) {
    recordWholeFrame();
    onAppend((Block) parsed);
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    recordWholeFrame();
    switch (type) {
      case STREAM_APPEND -> onAppend(Block.read(new WireReader(payload)));
      case STREAM_COMMIT -> onCommits(new StreamPositions(payload));
      case STREAM_START -> onStart(Messages.parse(StreamStart.parser(), payload));
      case STREAM_NOTICE -> onNotice(Messages.parse(StreamNotice.parser(), payload));
      case HEARTBEAT -> {}
      default -> throw new MalformedDataException("unexpected " + type + " from a leader");
    }
  }

  @Override
  public void onPartialFrame() {
    hasPartialFrame = true;
    if (partialInputNanos < MAX_PARTIAL_INPUT_NANOS) {
      silence.onFrame();
    }
  }

  @Override
  public void onClose(Failure failure) {
    closed = true;
    tickTimer.cancel();
    followersByStreamId.keySet().stream()
        .sorted()
        .map(followersByStreamId::get)
        .filter(follower -> !follower.isStopped())
        .toList()
        .forEach(StreamFollower::checkLeader);
  }

  void close() {
    if (!closed) {
      connection.close();
      onClose(Failure.getDefaultInstance());
    }
  }

  void sendAcknowledgement(long streamId, long durablePosition) {
    acknowledgements.addPosition(streamId, durablePosition);
  }

  void sendNotice(StreamNotice notice) {
    acknowledgements.flushPositions();
    connection.send(FrameType.STREAM_NOTICE, notice);
  }

  boolean isSilent() {
    return closed
        || silence.getSilentNanos()
            >= silence.getTimeoutNanos() + context.loop().getTimeoutExtensionNanos();
  }

  void refuseStream(long streamId) {
    followersByStreamId.remove(streamId);
    sendNotice(
        StreamNotice.newBuilder()
            .setStreamId(streamId)
            .setRefused(StreamNotice.Refused.getDefaultInstance())
            .build());
  }

  private void recordWholeFrame() {
    hasWholeFrame = true;
    silence.onFrame();
  }

  private void onStart(StreamStart start) {
    if (!DataContext.isLeaderOf(start.getStream(), leader)) {
      throw new MalformedDataException(
          "broker " + leader.getBrokerId() + " started a stream that it does not lead");
    }
    StreamReplica replica =
        store.findOrCreateActive(
            start.getStream(), created -> new StreamFollower(created, store.getServices(), this));
    if (replica.getRole() instanceof StreamFollower follower) {
      followersByStreamId.put(replica.getStreamId(), follower);
      replica.updateTopic(start.getStream().getTopic());
      follower.onStart(this, start.getRetentionMillis());
    } else {
      refuseStream(replica.getStreamId());
    }
  }

  private void onAppend(Block block) {
    StreamFollower follower = findFollower(block.getStreamId());
    if (follower != null) {
      follower.onBlock(block);
    }
    if (!readPaused && hasDiskBacklog()) {
      setReadPaused(true);
      store.getServices().catchUpMonitor().recordSaturation();
      context.storage().sync(() -> setReadPaused(false));
    }
  }

  /** The blocks that a follower has missed arrive all at once, without a leader's admission. */
  private boolean hasDiskBacklog() {
    long unsyncedBytes = context.storage().getUnsyncedBytes();
    long admissibleBytes = unsyncedBytes + context.storage().getWriteHeadroomBytes();
    return unsyncedBytes
        > Math.min(context.config().maxBufferedBytes(), MAX_BACKLOG_FACTOR * admissibleBytes);
  }

  private void onCommits(StreamPositions commits) {
    while (commits.readEntry()) {
      StreamFollower follower = findFollower(commits.getStreamId());
      if (follower != null) {
        follower.onCommit(commits.getPosition());
      }
    }
  }

  private void onNotice(StreamNotice notice) {
    StreamFollower follower = findFollower(notice.getStreamId());
    if (follower == null) {
      return;
    }
    switch (notice.getKindCase()) {
      case LAGGING -> follower.setLagging(notice.getLagging());
      case STOPPED -> follower.onLeaderStopped();
      case COVERAGE_REQUEST -> follower.onCoverageRequest(notice.getCoverageRequest());
      default ->
          throw new MalformedDataException("unexpected " + notice.getKindCase() + " from a leader");
    }
  }

  /** A follower that moved to a newer connection and stopped there is still in this map. */
  private @Nullable StreamFollower findFollower(long streamId) {
    StreamFollower follower = followersByStreamId.get(streamId);
    return follower == null || follower.isStopped() ? null : follower;
  }

  private void setReadPaused(boolean paused) {
    readPaused = paused;
    connection.setReadEnabled(!paused);
  }

  private void updatePartialInput() {
    long deltaNanos =
        hasPartialFrame && !hasWholeFrame
            ? DataPlaneConfig.TICK_NANOS
            : -DataPlaneConfig.TICK_NANOS;
    partialInputNanos = Math.clamp(partialInputNanos + deltaNanos, 0, 2 * MAX_PARTIAL_INPUT_NANOS);
    hasPartialFrame = false;
    hasWholeFrame = false;
  }

  private void onTick() {
    tickTimer = context.loop().schedule(DataPlaneConfig.TICK_NANOS, this::onTick);
    if (ioLoops.isStalled()) {
      return;
    }
    updatePartialInput();
    // A follower whose own disk keeps it from reading is cut off from commits just the same.
    silence.onTick(DataPlaneConfig.TICK_NANOS);
    if (silence.getSilentNanos() > ABANDON_TIMEOUT_NANOS) {
      close();
    } else if (connection.getQueuedBytes() == 0 && (readPaused || !isSilent())) {
      // Heartbeats on a connection that delivers nothing would keep the leader from replacing it.
      ReplicaServices services = store.getServices();
      connection.send(
          FrameType.HEARTBEAT,
          FollowerHeartbeat.newBuilder()
              .setProducerLimits(services.producerStates().getBudget().getAdmission().toProto())
              .setCatchUpBytesPerSecond(services.catchUpMonitor().getCatchUpBytesPerSecond())
              .setDiskCommitNanos(context.storage().getLastCommitNanos())
              .build());
    }
  }
}
