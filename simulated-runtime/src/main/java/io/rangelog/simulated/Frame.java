package io.rangelog.simulated;

import io.rangelog.protocol.FrameType;

/**
 * A frame in transit. The receiver takes ownership of {@code payload}, so an observer that keeps it
 * must copy it.
 *
 * @param fromClient whether the side that opened the connection sent the frame
 */
@SuppressWarnings("ArrayRecordComponent") // Frames are never compared, and a copy costs time.
public record Frame(ConnectionInfo connection, boolean fromClient, FrameType type, byte[] payload) {
  public String getSourceHost() {
    return fromClient ? connection.clientHost() : connection.serverHost();
  }

  public String getDestinationHost() {
    return fromClient ? connection.serverHost() : connection.clientHost();
  }
}
