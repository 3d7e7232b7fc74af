package io.rangelog.protocol;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.util.Arrays;

/**
 * The CHANNEL_BATCH payload: a {@link Header}, then frames of the channels that share a link. Each
 * has a channel ID, a frame number, a type, a length and a payload. The frame number counts the
 * channel's earlier frames in the same direction, without those that open, close or reopen it.
 *
 * <p>An instance iterates over the frames of a received payload.
 */
public final class ChannelBatch {
  public static final int HEADER_BYTES = 6 * Integer.BYTES;

  /**
   * The link's own fields. Timestamps wrap around, and 0 means none.
   *
   * @param timestampMicros the sender's clock, which the receiver must echo soon
   * @param echoMicros the latest timestamp that the sender has received and not echoed before
   * @param echoDelayMicros the time since the sender received {@code echoMicros}
   * @param flushIntervalMicros the time that a client should leave between its batches
   * @param clientCount the clients that have a channel to the sender as a leader
   * @param peerIntervalMicros the time between the sender's batches to other brokers
   */
  public record Header(
      int timestampMicros,
      int echoMicros,
      int echoDelayMicros,
      int flushIntervalMicros,
      int clientCount,
      int peerIntervalMicros) {
    /** Fills in the space that {@link #startBatch} has reserved. */
    public void write(WireWriter writer) {
      writer.setInt(0, timestampMicros);
      writer.setInt(Integer.BYTES, echoMicros);
      writer.setInt(2 * Integer.BYTES, echoDelayMicros);
      writer.setInt(3 * Integer.BYTES, flushIntervalMicros);
      writer.setInt(4 * Integer.BYTES, clientCount);
      writer.setInt(5 * Integer.BYTES, peerIntervalMicros);
    }
  }

  private final WireReader reader;
  private final Header header;
  private long channelId;
  private long frameNumber;
  private FrameType type = FrameType.HEARTBEAT;
  private int offset;
  private int length;

  public ChannelBatch(byte[] payload) {
    reader = new WireReader(payload);
    header =
        new Header(
            reader.readInt(),
            reader.readInt(),
            reader.readInt(),
            reader.readInt(),
            reader.readInt(),
            reader.readInt());
  }

  /** Empties {@code writer}, and reserves space for the header. */
  public static void startBatch(WireWriter writer) {
    writer.clear();
    writer.writeLong(0).writeLong(0).writeLong(0);
  }

  /** The caller then writes the {@code length} bytes of the frame's payload. */
  public static WireWriter startFrame(
      WireWriter writer, long channelId, long frameNumber, FrameType type, int length) {
    return writer
        .writeVarint(channelId)
        .writeVarint(frameNumber)
        .writeByte(type.getCode())
        .writeVarint(length);
  }

  public Header getHeader() {
    return header;
  }

  /** Advances to the next frame, or returns false at the batch's end. */
  public boolean readFrame() {
    if (!reader.hasRemaining()) {
      return false;
    }
    channelId = reader.readVarint();
    frameNumber = reader.readVarint();
    type = FrameType.fromCode(reader.readByte());
    length = reader.readCount();
    offset = reader.skip(length);
    return true;
  }

  public long getChannelId() {
    return channelId;
  }

  public long getFrameNumber() {
    return frameNumber;
  }

  public FrameType getType() {
    return type;
  }

  public byte[] getArray() {
    return reader.getArray();
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  public byte[] copyPayload() {
    return Arrays.copyOfRange(getArray(), offset, offset + length);
  }

  public <T extends Message> T parsePayload(Parser<T> parser) {
    return Messages.parse(parser, getArray(), offset, length);
  }
}
