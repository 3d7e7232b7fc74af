package io.rangelog.storage.wal;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header of a frame, which is one aligned write that holds part of a group's records.
 *
 * @param durableGroupNumber the last group that was durable before this one was written
 * @param frameIndex within the group
 * @param last whether this frame completes the group
 */
record FrameHeader(
    long groupNumber,
    long durableGroupNumber,
    int epoch,
    int frameIndex,
    boolean last,
    int payloadBytes,
    int payloadChecksum) {
  static final int SIZE_BYTES = 48;
  private static final short VERSION = 1;
  private static final int CHECKSUM_OFFSET = SIZE_BYTES - Integer.BYTES;

  /** Returns the header at {@code offset} of a little-endian buffer, or null if it is invalid. */
  static @Nullable FrameHeader read(ByteBuffer buffer, int offset, long salt) {
    if (buffer.limit() - offset < SIZE_BYTES
        || buffer.getLong(offset) != salt
        || buffer.getShort(offset + 8) != VERSION
        || buffer.getInt(offset + CHECKSUM_OFFSET)
            != computeChecksum(buffer, offset, CHECKSUM_OFFSET)) {
      return null;
    }
    return new FrameHeader(
        buffer.getLong(offset + 12),
        buffer.getLong(offset + 20),
        buffer.getInt(offset + 28),
        buffer.getInt(offset + 32),
        buffer.getShort(offset + 10) != 0,
        buffer.getInt(offset + 36),
        buffer.getInt(offset + 40));
  }

  static int computeChecksum(ByteBuffer buffer, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(offset, length));
    return (int) checksum.getValue();
  }

  /** Writes this header at the start of a little-endian buffer. */
  void write(ByteBuffer buffer, long salt) {
    buffer.putLong(0, salt).putShort(8, VERSION).putShort(10, (short) (last ? 1 : 0));
    buffer.putLong(12, groupNumber).putLong(20, durableGroupNumber).putInt(28, epoch);
    buffer.putInt(32, frameIndex).putInt(36, payloadBytes).putInt(40, payloadChecksum);
    buffer.putInt(CHECKSUM_OFFSET, computeChecksum(buffer, 0, CHECKSUM_OFFSET));
  }

  /** Returns whether the frame at {@code offset}, which has this header, has an intact payload. */
  boolean matchesPayload(ByteBuffer buffer, int offset) {
    return payloadBytes >= 0
        && payloadBytes <= buffer.limit() - offset - SIZE_BYTES
        && computeChecksum(buffer, offset + SIZE_BYTES, payloadBytes) == payloadChecksum;
  }

  int getFrameBytes(int alignmentBytes) {
    return Math.ceilDiv(SIZE_BYTES + payloadBytes, alignmentBytes) * alignmentBytes;
  }
}
