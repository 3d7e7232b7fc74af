package io.rangelog.runtime.bridge;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.SharedBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The half of a {@link BridgedConnection} that owns the socket. Only the socket's loop uses an
 * instance, except where a method says otherwise.
 */
final class SocketHandler implements ConnectionHandler {
  /** As much as a loop reads from one socket in a pass, so one client cannot delay the others. */
  private static final long MAX_WINDOW_BYTES = 2 << 20;

  /**
   * The window starts at this size, doubles whenever it has stopped the socket, and returns to this
   * size when the handler stops it. A handler with a slow disk or a quota thus gets little input
   * after its stop.
   */
  private static final long MIN_WINDOW_BYTES = 64 << 10;

  /**
   * Handlers measure silence in far longer ticks, so further reports would only wake their loop.
   */
  private static final long PARTIAL_FRAME_INTERVAL_NANOS = 20_000_000;

  private final LoopBridge bridge;
  private final BridgedConnection connection;
  private final FrameParser parser;
  private final InputWindow window;
  private final Runnable windowListener = this::updateReading;
  private volatile @Nullable Connection socket;

  /** The part of the handler's sent bytes that the socket has taken. */
  private volatile long takenBytes;

  private long windowBytes = MIN_WINDOW_BYTES;
  private long retainedBytes;

  /** Input that was already read when the bridge became full, and that exceeds its limit. */
  private long excessBytes;

  private long nextPartialFrameNanos;
  private boolean readEnabled = true;
  private boolean reading = true;

  SocketHandler(LoopBridge bridge, BridgedConnection connection, FrameParser parser) {
    this.bridge = bridge;
    this.connection = connection;
    this.parser = parser;
    this.window =
        new InputWindow(
            () -> windowBytes,
            bridge::startRoundTrip,
            /* heapAccount= */ null,
            this::onWindowChanged);
    this.nextPartialFrameNanos = bridge.getSocketLoop().getMonotonicNanos();
  }

  void attachSocket(Connection newSocket) {
    socket = newSocket;
    bridge.addWindowListener(windowListener);
    updateReading();
  }

  Connection getSocket() {
    return Objects.requireNonNull(socket, "the socket is not attached yet");
  }

  /** Any thread may call this. A frame that is being passed to the socket may count twice. */
  long computeQueuedBytes(long sentBytes) {
    long untakenBytes = sentBytes - takenBytes;
    Connection attachedSocket = socket;
    return untakenBytes + (attachedSocket == null ? 0 : attachedSocket.getQueuedBytes());
  }

  /** Any thread may call this. */
  long computeQueueLimit(long ownLimitBytes) {
    Connection attachedSocket = socket;
    return attachedSocket == null ? ownLimitBytes : attachedSocket.computeQueueLimit(ownLimitBytes);
  }

  void sendFrame(FrameType type, byte[] payload) {
    getSocket().send(type, payload);
    countTakenFrame(payload.length);
  }

  void sendAndRelease(FrameType type, byte[] header, SharedBuffer body) {
    getSocket().sendShared(type, header, body);
    countTakenFrame(header.length + body.getSizeBytes());
    body.release();
  }

  void setRetainedBytes(long sizeBytes) {
    retainedBytes = sizeBytes;
    getSocket().setRetainedBytes(retainedBytes + excessBytes);
  }

  void setReadEnabled(boolean enabled) {
    readEnabled = enabled;
    if (!enabled) {
      windowBytes = MIN_WINDOW_BYTES;
      window.updateLimit();
    }
    updateReading();
  }

  void closeSocket() {
    bridge.removeWindowListener(windowListener);
    getSocket().close();
  }

  @Override
  public void onOpen() {
    int wireVersion = getSocket().getWireVersion();
    bridge.runOnHandlerLoop(() -> connection.dispatchOpen(wireVersion));
    bridge.getWindow().addBytes(LoopBridge.EVENT_OVERHEAD_BYTES);
  }

  @Override
  public void onFrame(FrameType type, byte[] payload) {
    Object parsed = parseFrame(type, payload);
    bridge.runOnHandlerLoop(() -> connection.dispatchFrame(type, payload, parsed));
    int sizeBytes = payload.length + LoopBridge.EVENT_OVERHEAD_BYTES;
    if (bridge.isFull()) {
      // Each of many connections can add a frame after its pause, so their clients pay for those.
      excessBytes += sizeBytes;
      setRetainedBytes(retainedBytes);
    }
    window.addBytes(sizeBytes);
    bridge.getWindow().addBytes(sizeBytes);
  }

  @Override
  public void onPartialFrame() {
    long nowNanos = bridge.getSocketLoop().getMonotonicNanos();
    if (nowNanos - nextPartialFrameNanos >= 0) {
      nextPartialFrameNanos = nowNanos + PARTIAL_FRAME_INTERVAL_NANOS;
      bridge.runOnHandlerLoop(connection::dispatchPartialFrame);
      bridge.getWindow().addBytes(LoopBridge.EVENT_OVERHEAD_BYTES);
    }
  }

  @Override
  public void onClose(Failure failure) {
    bridge.removeWindowListener(windowListener);
    bridge.runOnHandlerLoop(() -> connection.dispatchClose(failure));
  }

  private @Nullable Object parseFrame(FrameType type, byte[] payload) {
    try {
      return parser.parseFrame(type, payload);
    } catch (MalformedDataException e) {
      // The handler finds the same error, after it has processed all earlier frames.
      return null;
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  private void countTakenFrame(int payloadBytes) {
    takenBytes += payloadBytes + LoopBridge.EVENT_OVERHEAD_BYTES;
  }

  private void onWindowChanged() {
    if (readEnabled && !window.isFull()) {
      windowBytes = Math.min(2 * windowBytes, MAX_WINDOW_BYTES);
    }
    updateReading();
  }

  private void updateReading() {
    if (excessBytes > 0 && !bridge.isFull()) {
      excessBytes = 0;
      setRetainedBytes(retainedBytes);
    }
    if (reading != (readEnabled && !window.isFull() && !bridge.isFull())) {
      reading = !reading;
      getSocket().setReadEnabled(reading);
    }
  }
}
