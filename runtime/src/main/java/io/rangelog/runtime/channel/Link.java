package io.rangelog.runtime.channel;

import com.google.protobuf.MessageLite;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.ChannelOpen;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.Hello;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.LatencyStage;
import io.rangelog.runtime.Network;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One side of a connection that carries channels. It collects their frames in a batch. A subclass
 * decides when the batch is flushed, which channels the peer may open, and when the link times out.
 */
public abstract class Link implements ConnectionHandler {
  /** A batch of this size is worth a packet of its own, and is flushed at once. */
  private static final int FULL_BATCH_BYTES = 32 << 10;

  /** Longer than a commit, so that nearly every echo travels with an acknowledgement. */
  private static final long ECHO_DELAY_NANOS = 75_000_000;

  /** A batch without a timestamp, an echo or frames says that more of a batch has arrived. */
  private static final byte[] PROGRESS_REPORT = new byte[ChannelBatch.HEADER_BYTES];

  private final EventLoop loop;
  private final @Nullable LatencyStage stage;
  private final CoalescedTask handshakeFlushTask;
  private final EchoTracker echoes;
  private final LongObjectMap<ChannelHandler> channels = new LongObjectHashMap<>();
  private @Nullable Connection connection;
  private WireWriter batch = new WireWriter();

  // The side that has connected uses even channel IDs, and the other side odd ones.
  private long nextChannelId;
  private long lastPeerChannelId = -1;

  private long batchStartNanos;

  /** When a batch last arrived, or the arrival of a part of one was last reported. */
  private long lastInputNanos;

  private long progressCount;
  private boolean flushScheduled;
  private boolean open;
  private boolean closed;

  /** {@code stage} is the metric that receives the time for which each batch has waited, if any. */
  protected Link(EventLoop loop, @Nullable LatencyStage stage) {
    this.stage = stage;
    this.loop = loop;
    this.handshakeFlushTask = new CoalescedTask(loop, this::flushFrames);
    this.lastInputNanos = loop.getMonotonicNanos();
    this.echoes = new EchoTracker(loop.getMonotonicNanos());
    ChannelBatch.startBatch(batch);
  }

  public static Failure createFailure(String message) {
    return Failure.newBuilder().setCode(StatusCode.UNAVAILABLE).setMessage(message).build();
  }

  /** Arranges one later call of {@link #flushScheduledBatch}. */
  protected abstract void scheduleFlush();

  /** Must call {@link #addChannel} or {@link #refuseChannel}. */
  protected abstract void onChannelOpen(long channelId, ChannelOpen request);

  /** The peer has echoed a timestamp in a batch with {@code header}. */
  protected abstract void onEcho(ChannelBatch.Header header);

  /** A batch is slowly crossing the link in either direction, and any echo waits behind it. */
  protected void onProgress() {}

  /** Precedes the calls of {@link ChannelHandler#onChannelClose}. */
  protected abstract void onLinkClose(Failure failure);

  /** Returns the flush interval that this side asks of a client. */
  protected long getPeerFlushIntervalNanos() {
    return 0;
  }

  /** Returns the count of its clients that this side reports to a client. */
  protected int getClientCount() {
    return 0;
  }

  /** Returns the flush interval of this side's links to brokers, which it reports to a client. */
  protected long getNextHopIntervalNanos() {
    return 0;
  }

  /** Makes this the connecting side. */
  public final void connect(Network network, String address, Hello hello) {
    connection = network.connect(loop, address, hello, this);
  }

  /** Makes this the listening side. */
  public final void attachConnection(Connection acceptedConnection) {
    connection = acceptedConnection;
    nextChannelId = 1;
    open = true;
  }

  public final boolean isOpen() {
    return open;
  }

  public final boolean isClosed() {
    return closed;
  }

  public final EchoTracker getEchoes() {
    return echoes;
  }

  /** Returns the count of {@link #onProgress} calls. */
  public final long getProgressCount() {
    return progressCount;
  }

  public final int getChannelCount() {
    return channels.size();
  }

  public final int getWireVersion() {
    return getConnection().getWireVersion();
  }

  public final long getQueuedBytes() {
    return getConnection().getQueuedBytes();
  }

  /** See {@link Connection#computeQueueLimit}. */
  public final long computeQueueLimit(long ownLimitBytes) {
    return getConnection().computeQueueLimit(ownLimitBytes);
  }

  /** See {@link Connection#notifyWhenDrained}. */
  public final void notifyWhenDrained(long maxQueuedBytes, Runnable callback) {
    getConnection().notifyWhenDrained(maxQueuedBytes, callback);
  }

  /** Stops or resumes reading, for all channels. */
  public final void setReadEnabled(boolean enabled) {
    getConnection().setReadEnabled(enabled);
  }

  /** Returns an ID for {@link #openChannel}, which must be called before the next allocation. */
  public final long allocateChannelId() {
    nextChannelId += 2;
    return nextChannelId;
  }

  public final void openChannel(long channelId, ChannelOpen request, ChannelHandler handler) {
    addChannel(channelId, handler);
    appendMessage(channelId, FrameType.CHANNEL_OPEN, request);
  }

  public final void addChannel(long channelId, ChannelHandler handler) {
    if (closed || channels.put(channelId, handler) != null) {
      throw new IllegalStateException("channel " + channelId + " exists, or its link is closed");
    }
  }

  public final void refuseChannel(long channelId, Failure failure) {
    appendMessage(channelId, FrameType.CHANNEL_CLOSE, failure);
  }

  /** Passes {@code failure} to the peer, unless the channel is closed already. */
  public final void closeChannel(long channelId, Failure failure) {
    if (channels.remove(channelId) != null) {
      appendMessage(channelId, FrameType.CHANNEL_CLOSE, failure);
    }
  }

  /** Copies a frame into the batch, or drops it if the channel is closed. */
  public final void sendFrame(
      long channelId, long frameNumber, FrameType type, byte[] array, int offset, int length) {
    if (channels.containsKey(channelId)) {
      appendFrame(channelId, frameNumber, type, array, offset, length);
    }
  }

  /** Sends the current frame of {@code received} with its number. */
  public final void copyFrame(long channelId, ChannelBatch received) {
    sendFrame(
        channelId,
        received.getFrameNumber(),
        received.getType(),
        received.getArray(),
        received.getOffset(),
        received.getLength());
  }

  /** Returns whether there was anything to send. */
  public final boolean flushScheduledBatch() {
    flushScheduled = false;
    return flushFrames();
  }

  /** Asks for an echo, unless one is awaited or has arrived within {@code minIdleNanos}. */
  public final void sendProbeIfIdle(long minIdleNanos) {
    if (!echoes.isAwaitingEcho()
        && loop.getMonotonicNanos() - echoes.getLastEchoNanos() >= minIdleNanos) {
      sendBatch(/* requestsEcho= */ true);
    }
  }

  /** Schedules a flush if an echo has waited too long for a batch to carry it. */
  public final void scheduleEchoIfDue() {
    if (isEchoDue()) {
      requestFlush();
    }
  }

  /** Closes the link, and reports {@code reason} to the handlers of its channels inline. */
  public final void fail(String reason) {
    onClose(createFailure(reason));
  }

  @Override
  public final void onOpen() {
    open = true;
  }

  @Override
  public final void onFrame(FrameType type, byte[] payload) {
    if (type != FrameType.CHANNEL_BATCH) {
      throw new MalformedDataException("unexpected " + type + " on a forwarding link");
    }
    ChannelBatch received = new ChannelBatch(payload);
    lastInputNanos = loop.getMonotonicNanos();
    if (Arrays.equals(payload, PROGRESS_REPORT)) {
      countProgress();
    } else if (echoes.applyHeader(received.getHeader(), lastInputNanos)) {
      onEcho(received.getHeader());
    }
    boolean isProbe =
        payload.length == ChannelBatch.HEADER_BYTES && received.getHeader().timestampMicros() != 0;
    if (isProbe) {
      sendBatch(/* requestsEcho= */ hasFrames());
    }
    while (!closed && received.readFrame()) {
      dispatchFrame(received);
    }
  }

  /** The peer awaits an echo, which an incomplete batch cannot get. */
  @Override
  public final void onPartialFrame() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - lastInputNanos >= ECHO_DELAY_NANOS) {
      lastInputNanos = nowNanos;
      countProgress();
      if (getQueuedBytes() == 0) {
        getConnection().send(FrameType.CHANNEL_BATCH, PROGRESS_REPORT);
      }
    }
  }

  @Override
  public final void onClose(Failure failure) {
    if (closed) {
      return;
    }
    closed = true;
    open = false;
    getConnection().close();
    onLinkClose(failure);
    for (long channelId : List.copyOf(channels.keySet())) {
      removeChannel(channelId, failure);
    }
  }

  private void countProgress() {
    progressCount++;
    echoes.restartWait(lastInputNanos);
    onProgress();
  }

  private void dispatchFrame(ChannelBatch received) {
    long channelId = received.getChannelId();
    switch (received.getType()) {
      case CHANNEL_OPEN -> {
        // Late frames of a closed channel would otherwise become frames of the new one.
        if (channelId <= lastPeerChannelId || (channelId - nextChannelId) % 2 == 0) {
          throw new MalformedDataException(
              "the peer may not open channel " + channelId + " after " + lastPeerChannelId);
        }
        lastPeerChannelId = channelId;
        onChannelOpen(channelId, received.parsePayload(ChannelOpen.parser()));
      }
      case CHANNEL_CLOSE -> removeChannel(channelId, received.parsePayload(Failure.parser()));
      case CHANNEL_REOPEN -> {
        ChannelHandler handler = channels.get(channelId);
        if (handler != null) {
          handler.onReopenRequest();
        }
      }
      default -> deliverFrame(channelId, received);
    }
  }

  private void deliverFrame(long channelId, ChannelBatch received) {
    ChannelHandler handler = channels.get(channelId);
    if (handler == null) {
      return;
    }
    try {
      handler.onChannelFrame(received);
    } catch (MalformedDataException e) {
      if (channels.containsKey(channelId)) {
        Failure failure = createFailure("malformed frame: " + e.getMessage());
        closeChannel(channelId, failure);
        handler.onChannelClose(failure);
      }
    }
  }

  private void removeChannel(long channelId, Failure failure) {
    ChannelHandler handler = channels.remove(channelId);
    if (handler != null) {
      handler.onChannelClose(failure);
    }
  }

  private void appendMessage(long channelId, FrameType type, MessageLite message) {
    byte[] payload = message.toByteArray();
    appendFrame(channelId, 0, type, payload, 0, payload.length);
  }

  private void appendFrame(
      long channelId, long frameNumber, FrameType type, byte[] array, int offset, int length) {
    if (!hasFrames()) {
      batchStartNanos = loop.getMonotonicNanos();
    }
    ChannelBatch.startFrame(batch, channelId, frameNumber, type, length)
        .writeBytes(array, offset, length);
    if (batch.getSize() >= FULL_BATCH_BYTES) {
      sendBatch(/* requestsEcho= */ true);
    } else if (type == FrameType.CHANNEL_OPEN || (type == FrameType.CREDIT && frameNumber == 0)) {
      // Records wait for this handshake, and it is too rare to need pacing.
      handshakeFlushTask.request();
    } else {
      requestFlush();
    }
  }

  private void requestFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      scheduleFlush();
    }
  }

  private boolean flushFrames() {
    if (!hasFrames() && !isEchoDue()) {
      return false;
    }
    sendBatch(/* requestsEcho= */ hasFrames());
    return true;
  }

  private boolean isEchoDue() {
    return echoes.getEchoOwedNanos(loop.getMonotonicNanos()) >= ECHO_DELAY_NANOS;
  }

  private boolean hasFrames() {
    return batch.getSize() > ChannelBatch.HEADER_BYTES;
  }

  private void sendBatch(boolean requestsEcho) {
    long nowNanos = loop.getMonotonicNanos();
    if (stage != null && hasFrames()) {
      loop.recordLatency(stage, nowNanos - batchStartNanos, 1);
    }
    echoes
        .createHeader(
            requestsEcho,
            getPeerFlushIntervalNanos(),
            getClientCount(),
            getNextHopIntervalNanos(),
            nowNanos)
        .write(batch);
    getConnection().send(FrameType.CHANNEL_BATCH, batch);
    if (batch.getSize() > 2 * FULL_BATCH_BYTES) {
      // One large request must not occupy memory for the life of the link.
      batch = new WireWriter();
    }
    ChannelBatch.startBatch(batch);
  }

  private Connection getConnection() {
    return Objects.requireNonNull(connection, "the link has no connection yet");
  }
}
