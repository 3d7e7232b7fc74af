package io.rangelog.simulated;

import io.rangelog.protocol.MalformedDataException;

/** Watches all frames after the handshake. Methods run inside the sender's or receiver's task. */
public interface FrameObserver {
  default void onSend(Frame frame) {}

  /** Is called just before the receiver's handler. */
  default void onDeliver(Frame frame) {}

  /** The receiver's handler rejected the frame, which closes the connection. */
  default void onMalformedFrame(Frame frame, MalformedDataException exception) {}
}
