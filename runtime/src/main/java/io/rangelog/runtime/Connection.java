package io.rangelog.runtime;

import com.google.protobuf.MessageLite;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireWriter;
import java.nio.ByteBuffer;

/**
 * An ordered, framed, two-way channel, used only on its own event loop. The peer receives a prefix
 * of the frames sent. No method calls the {@link ConnectionHandler} inline.
 */
public interface Connection {
  /**
   * Copies a frame into the send queue. The frames of one loop pass leave in one write. Frames wait
   * for the handshake, and are dropped once the connection is closed.
   */
  void send(FrameType type, byte[] array, int offset, int length);

  default void send(FrameType type, byte[] payload) {
    send(type, payload, 0, payload.length);
  }

  default void send(FrameType type, WireWriter payload) {
    send(type, payload.getArray(), 0, payload.getSize());
  }

  default void send(FrameType type, MessageLite payload) {
    send(type, payload.toByteArray());
  }

  /**
   * Sends a frame whose payload is {@code header} followed by {@code body}, if possible without a
   * copy of {@code body}. The caller keeps its reference.
   */
  default void sendShared(FrameType type, byte[] header, SharedBuffer body) {
    ByteBuffer payload = ByteBuffer.allocate(header.length + body.getSizeBytes());
    send(type, payload.put(header).put(body.createView()).array());
  }

  /**
   * Returns the negotiated {@link WireVersion}. The connecting side gets the lowest version until
   * {@link ConnectionHandler#onOpen}.
   */
  int getWireVersion();

  /** Returns whether a link carries this connection, and so detects failures and bounds queues. */
  default boolean isChannel() {
    return false;
  }

  /**
   * Returns the bytes that were sent but that the operating system has not accepted yet. Any thread
   * may call this on a socket.
   */
  long getQueuedBytes();

  /**
   * Returns the size at which a sender must stop filling the queue to another broker. That is
   * {@code ownLimitBytes}, or less while the queues to all brokers fill their common budget. Any
   * thread may call this on a socket.
   */
  default long computeQueueLimit(long ownLimitBytes) {
    return ownLimitBytes;
  }

  /**
   * Runs {@code callback} in a later task, once the socket has at most {@code maxQueuedBytes}
   * queued. It replaces an earlier callback, and may never run after a close.
   */
  default void notifyWhenDrained(long maxQueuedBytes, Runnable callback) {
    throw new UnsupportedOperationException(getClass().getName() + " has no socket of its own");
  }

  /**
   * Counts memory that the handler holds for the peer toward a client's limit on buffered bytes.
   */
  default void setRetainedBytes(long sizeBytes) {}

  /**
   * Reports the heap of the handler's state whose size the peer controls, such as subscriptions.
   * Above a limit for all clients, the largest connection of the largest client is closed.
   */
  default void setStateBytes(long sizeBytes) {}

  /**
   * Counts a produce request or a delivery toward the client's quota. Returns the nanoseconds for
   * which the handler must take or send no further records.
   */
  default long chargeQuota(int sizeBytes) {
    return 0;
  }

  /**
   * Reports a frame that a handler on another loop has rejected, as the socket would have done if
   * {@link ConnectionHandler#onFrame} had thrown {@code error}. A call of {@link #close} follows.
   */
  default void reportMalformedFrame(FrameType type, byte[] payload, MalformedDataException error) {}

  /** Stops or resumes reading. Frames that were already read may still arrive after a stop. */
  void setReadEnabled(boolean enabled);

  /** Closes the connection and may drop queued frames. The handler gets no further call. */
  void close();
}
