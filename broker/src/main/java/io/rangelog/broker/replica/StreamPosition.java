package io.rangelog.broker.replica;

import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;

/**
 * The payload of STREAM_ACKNOWLEDGEMENT (durable through the position) and of STREAM_COMMIT.
 *
 * @param syncCounter the sender's, so that the receiver can later detect a rollback of its disk
 */
public record StreamPosition(long streamId, long position, long syncCounter) {
  private static final int SIZE_BYTES = 3 * Long.BYTES;

  public static StreamPosition decode(byte[] payload) {
    WireReader reader = new WireReader(payload);
    return new StreamPosition(reader.readLong(), reader.readLong(), reader.readLong());
  }

  public WireWriter encode() {
    return new WireWriter(SIZE_BYTES)
        .writeLong(streamId)
        .writeLong(position)
        .writeLong(syncCounter);
  }
}
