package io.rangelog.runtime.bridge;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.runtime.Connection;
import io.rangelog.runtime.ConnectionHandler;
import io.rangelog.runtime.SharedBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The half of a connection that its handler uses. Only the handler's loop uses an instance. */
final class BridgedConnection implements Connection {
  private final LoopBridge bridge;
  private final SocketHandler socketHandler;

  /** Null once the connection is closed. */
  private @Nullable ConnectionHandler handler;

  private int wireVersion;
  private long sentBytes;
  private long retainedBytes;
  private long stateBytes;
  private boolean readEnabled = true;
  private boolean closed;

  BridgedConnection(LoopBridge bridge, FrameParser parser, int wireVersion) {
    this.bridge = bridge;
    this.wireVersion = wireVersion;
    this.socketHandler = new SocketHandler(bridge, this, parser);
  }

  SocketHandler getSocketHandler() {
    return socketHandler;
  }

  void setHandler(ConnectionHandler newHandler) {
    handler = closed ? null : newHandler;
  }

  @Override
  public void send(FrameType type, byte[] array, int offset, int length) {
    if (!closed) {
      byte[] payload = Arrays.copyOfRange(array, offset, offset + length);
      sentBytes += length + LoopBridge.EVENT_OVERHEAD_BYTES;
      bridge.runOnSocketLoop(() -> socketHandler.sendFrame(type, payload));
    }
  }

  @Override
  public void sendShared(FrameType type, byte[] header, SharedBuffer body) {
    if (!closed) {
      byte[] headerCopy = header.clone();
      body.retain();
      sentBytes += header.length + body.getSizeBytes() + LoopBridge.EVENT_OVERHEAD_BYTES;
      bridge.runOnSocketLoop(() -> socketHandler.sendAndRelease(type, headerCopy, body));
    }
  }

  @Override
  public boolean isChannel() {
    return socketHandler.getSocket().isChannel();
  }

  @Override
  public int getWireVersion() {
    return wireVersion;
  }

  @Override
  public long getQueuedBytes() {
    return socketHandler.computeQueuedBytes(sentBytes);
  }

  @Override
  public long computeQueueLimit(long ownLimitBytes) {
    return socketHandler.computeQueueLimit(ownLimitBytes);
  }

  @Override
  public void notifyWhenDrained(long maxQueuedBytes, Runnable callback) {
    bridge.runOnSocketLoop(
        () ->
            socketHandler
                .getSocket()
                .notifyWhenDrained(maxQueuedBytes, () -> bridge.runOnHandlerLoop(callback)));
  }

  @Override
  public void setRetainedBytes(long sizeBytes) {
    if (sizeBytes != retainedBytes) {
      retainedBytes = sizeBytes;
      bridge.runOnSocketLoop(() -> socketHandler.setRetainedBytes(sizeBytes));
    }
  }

  @Override
  public void setStateBytes(long sizeBytes) {
    if (sizeBytes != stateBytes) {
      stateBytes = sizeBytes;
      bridge.runOnSocketLoop(() -> socketHandler.getSocket().setStateBytes(sizeBytes));
    }
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    if (enabled != readEnabled) {
      readEnabled = enabled;
      bridge.runOnSocketLoop(() -> socketHandler.setReadEnabled(enabled));
    }
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      handler = null;
      bridge.runOnSocketLoop(socketHandler::closeSocket);
    }
  }

  void dispatchOpen(int negotiatedWireVersion) {
    wireVersion = negotiatedWireVersion;
    if (handler != null) {
      handler.onOpen();
    }
  }

  void dispatchFrame(FrameType type, byte[] payload, @Nullable Object parsed) {
    if (handler == null) {
      return;
    }
    try {
      if (parsed == null) {
        handler.onFrame(type, payload);
      } else {
        handler.onParsedFrame(type, payload, parsed);
      }
    } catch (MalformedDataException e) {
      bridge.runOnSocketLoop(
          () -> socketHandler.getSocket().reportMalformedFrame(type, payload, e));
      dispatchClose(
          Failure.newBuilder()
              .setCode(StatusCode.UNAVAILABLE)
              .setMessage("malformed frame: " + e.getMessage())
              .build());
    }
  }

  void dispatchPartialFrame() {
    if (handler != null) {
      handler.onPartialFrame();
    }
  }

  void dispatchClose(Failure failure) {
    ConnectionHandler closedHandler = handler;
    close();
    if (closedHandler != null) {
      closedHandler.onClose(failure);
    }
  }
}
