package io.rangelog.protocol;

/**
 * The payload of STREAM_ACKNOWLEDGEMENT (durable through each position) and of STREAM_COMMIT.
 *
 * <p>Layout: the sender's int64 sync counter, so that the receiver can later detect a rollback of
 * its disk, then pairs of int64 stream ID and int64 position.
 *
 * <p>An instance iterates over the pairs of a received payload.
 */
public final class StreamPositions {
  private final WireReader reader;
  private final long syncCounter;
  private long streamId;
  private long position;

  public StreamPositions(byte[] payload) {
    reader = new WireReader(payload);
    syncCounter = reader.readLong();
  }

  /** Starts a payload. */
  public static void writeHeader(WireWriter writer, long syncCounter) {
    writer.writeLong(syncCounter);
  }

  public static void writeEntry(WireWriter writer, long streamId, long position) {
    writer.writeLong(streamId).writeLong(position);
  }

  public long getSyncCounter() {
    return syncCounter;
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
