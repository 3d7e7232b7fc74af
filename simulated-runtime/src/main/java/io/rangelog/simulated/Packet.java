package io.rangelog.simulated;

import io.rangelog.protocol.proto.Failure;

/** One unit in the ordered flow from a {@link SimulatedSocket} to its peer. */
sealed interface Packet {
  /** The client's half of the handshake. */
  record Connect(String address) implements Packet {}

  /** The server's half of the handshake. */
  record Accepted() implements Packet {}

  record Data(Frame frame) implements Packet {}

  /** Bytes of a frame whose end is still to be transmitted. */
  record Fragment(long transmittedBytes) implements Packet {}

  record Close(Failure failure) implements Packet {}

  /** Returns the bytes that the packet occupies in buffers: a frame has a 5-byte header. */
  default long getSizeBytes() {
    return this instanceof Data data ? data.frame().payload().length + 5L : 0;
  }
}
