package io.rangelog.runtime;

import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.proto.Failure;

/** Receives the events of one connection on its event loop. */
public interface ConnectionHandler {
  /** The handshake has succeeded. */
  default void onOpen() {}

  /**
   * Handles a frame and takes ownership of {@code payload}. A {@link
   * io.rangelog.protocol.MalformedDataException} closes only this connection, with a call to {@link
   * #onClose}; any other exception is fatal.
   */
  void onFrame(FrameType type, byte[] payload);

  /**
   * Like {@link #onFrame}, for a frame on which an I/O loop has done the work of a {@link
   * io.rangelog.runtime.bridge.FrameParser}.
   */
  default void onParsedFrame(FrameType type, byte[] payload, Object parsed) {
    onFrame(type, payload);
  }

  /**
   * Bytes have arrived after the handshake, but complete no frame. On a slow network, a frame can
   * take longer than any timeout, so a handler that measures silence must count this as input.
   */
  default void onPartialFrame() {}

  /** Like {@link #onPartialFrame}, with the size of the read. Only a socket calls this. */
  default void onPartialRead(long sizeBytes) {
    onPartialFrame();
  }

  /** A check of the client's rights has answered a frame, which this handler does not get. */
  default void onRefusedFrame() {}

  /**
   * The connection failed, was refused, or was closed by the peer. Called at most once, and never
   * after {@link Connection#close}. Network errors have the code UNAVAILABLE.
   */
  void onClose(Failure failure);
}
