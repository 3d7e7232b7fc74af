package io.rangelog.protocol;

/**
 * The payload of STREAM_ACKNOWLEDGEMENT (durable through each position) and of STREAM_COMMIT.
 *
 * <p>Layout: pairs of int64 stream ID and int64 position.
 *
 * <p>An instance iterates over the pairs of a received payload.
 */
public final class StreamPositions {
  private final WireReader reader;
  private long streamId;
  private long position;

  public StreamPositions(byte[] payload) {
    reader = new WireReader(payload);
  }

  public static void writeEntry(WireWriter writer, long streamId, long position) {
    writer.writeLong(streamId).writeLong(position);
  }

  /** Advances to the next pair, or returns false at the end of the payload. */
  public boolean readEntry() {
    if (!reader.hasRemaining()) {
      return false;
    }
    streamId = reader.readLong();
    position = reader.readLong();
    return true;
  }

  public long getStreamId() {
    return streamId;
  }

  public long getPosition() {
    return position;
  }
}
