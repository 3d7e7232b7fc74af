package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.dataplane.common.DataContext;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.producerstate.table.ProducerAdmission;
import io.rangelog.broker.dataplane.replica.PositionBatch;
import io.rangelog.broker.proto.FollowerHeartbeat;
import io.rangelog.broker.proto.StreamNotice;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.StreamPositions;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.TickDeadline;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A leader's connection to one follower broker, shared by all their streams. */
final class OutboundReplicationConnection implements ConnectionHandler {
  private static final byte[] EMPTY_PAYLOAD = {};

  /** Above this, blocks are sent later from storage instead of being queued. */
  private static final long MAX_QUEUED_BYTES = MemoryBudgets.REPLICATION_QUEUE_BYTES_PER_PEER;

  private static final long REDIAL_TIMEOUT_NANOS = 2_000_000_000;
  private static final long UNUSED_TIMEOUT_NANOS = 5_000_000_000L;

  private final DataContext context;
  private final BrokerEndpoint endpoint;
  private final Long2ObjectHashMap<FollowerProgress> progressByStreamId =
      new Long2ObjectHashMap<>();
  private String registeredAddress;
  private String dialedAddress = "";
  private @Nullable Connection connection;
  private @Nullable PositionBatch commits;
  private ProducerAdmission admission = ProducerAdmission.ALL;
  private long catchUpBytesPerSecond;
  private long diskCommitNanos;
  private boolean open;
  private final TickDeadline silenceDeadline;
  private final TickDeadline redialDeadline =
      new TickDeadline(DataPlaneConfig.TICK_NANOS, REDIAL_TIMEOUT_NANOS);
  private long unusedNanos;

  OutboundReplicationConnection(DataContext context, BrokerEndpoint endpoint) {
    this.context = context;
    this.silenceDeadline =
        new TickDeadline(DataPlaneConfig.TICK_NANOS, context.config().stallTimeoutNanos());
    this.endpoint = endpoint;
    this.registeredAddress = endpoint.getAddress();
  }

  void setRegisteredAddress(String address) {
    registeredAddress = address;
  }

  void addStream(long streamId, FollowerProgress progress) {
    if (progressByStreamId.isEmpty()) {
      silenceDeadline.restart();
    }
    progressByStreamId.put(streamId, progress);
    if (connection == null) {
      connect();
    } else {
      progress.onConnected();
    }
  }

  void removeStream(long streamId) {
    progressByStreamId.remove(streamId);
  }

  @Nullable Connection getConnection() {
    return connection;
  }

  void sendCommit(long streamId, long position) {
    if (connection != null && commits != null) {
      commits.addPosition(streamId, position);
    }
  }

  void sendNotice(StreamNotice notice) {
    if (connection != null && commits != null) {
      commits.flushPositions();
      connection.send(FrameType.STREAM_NOTICE, notice);
    }
  }

  ProducerAdmission getAdmission() {
    return admission;
  }

  long getCatchUpBytesPerSecond() {
    return isSilent() ? 0 : catchUpBytesPerSecond;
  }

  long getDiskCommitNanos() {
    return isSilent() ? 0 : diskCommitNanos;
  }

  boolean isOpen() {
    return connection != null && open;
  }

  boolean hasWindow() {
    return connection != null
        && connection.getQueuedBytes() < connection.computeQueueLimit(MAX_QUEUED_BYTES);
  }

  boolean isSilent() {
    return silenceDeadline.hasExpired(context.loop().getTimeoutExtensionNanos());
  }

  void onTick() {
    silenceDeadline.onTick();
    redialDeadline.onTick();
    unusedNanos = progressByStreamId.isEmpty() ? unusedNanos + DataPlaneConfig.TICK_NANOS : 0;
    if (redialDeadline.hasExpired(context.loop().getTimeoutExtensionNanos())) {
      // TCP backs off during a partition, so a new connection recovers sooner than the old one.
      disconnect();
    }
    if (connection != null) {
      connection.send(FrameType.HEARTBEAT, EMPTY_PAYLOAD);
    } else if (!progressByStreamId.isEmpty()) {
      connect();
    }
  }

  boolean closeIfUnused() {
    boolean unused = unusedNanos >= UNUSED_TIMEOUT_NANOS && progressByStreamId.isEmpty();
    if (unused) {
      disconnect();
    }
    return unused;
  }

  private void disconnect() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  @Override
  public void onOpen() {
    open = true;
    listStreams().forEach(FollowerProgress::sendMissingBlocks);
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    silenceDeadline.restart();
    redialDeadline.restart();
    switch (type) {
      case STREAM_ACKNOWLEDGEMENT -> onAcknowledgements(new StreamPositions(payload));
      case STREAM_NOTICE -> {
        StreamNotice notice = Messages.parse(StreamNotice.parser(), payload);
        FollowerProgress progress = progressByStreamId.get(notice.getStreamId());
        if (progress != null) {
          progress.onNotice(notice);
        }
      }
      case HEARTBEAT -> onHeartbeat(Messages.parse(FollowerHeartbeat.parser(), payload));
      default -> throw new MalformedDataException("unexpected " + type + " from a follower");
    }
  }

  @Override
  public void onClose(Failure failure) {
    connection = null;
  }

  private void onHeartbeat(FollowerHeartbeat heartbeat) {
    admission = ProducerAdmission.fromProto(heartbeat.getProducerLimits());
    catchUpBytesPerSecond = heartbeat.getCatchUpBytesPerSecond();
    diskCommitNanos = heartbeat.getDiskCommitNanos();
  }

  private void onAcknowledgements(StreamPositions acknowledgements) {
    while (acknowledgements.readEntry()) {
      FollowerProgress progress = progressByStreamId.get(acknowledgements.getStreamId());
      if (progress != null) {
        progress.onAcknowledgement(acknowledgements.getPosition());
      }
    }
  }

  private List<FollowerProgress> listStreams() {
    return progressByStreamId.keySet().stream().sorted().map(progressByStreamId::get).toList();
  }

  private void connect() {
    // The descriptor or this broker's registry may be outdated, so attempts alternate.
    dialedAddress =
        dialedAddress.equals(endpoint.getAddress()) ? registeredAddress : endpoint.getAddress();
    open = false;
    redialDeadline.restart();
    connection =
        context
            .network()
            .connect(
                context.loop(),
                dialedAddress,
                context.createHello(ConnectionKind.PEER_REPLICATION, endpoint.getBrokerId()),
                this);
    commits = new PositionBatch(context, connection, FrameType.STREAM_COMMIT);
    listStreams().forEach(FollowerProgress::onConnected);
  }
}
