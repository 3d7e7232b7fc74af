package io.rangelog.storage.wal;

import io.rangelog.protocol.MalformedDataException;
import io.rangelog.storage.ErrorCorrection;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header of a frame, which is one aligned write that holds part of a group's records. The
 * {@link ErrorCorrection} check bytes of the header and the payload follow the payload.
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
  private static final int PAYLOAD_SIZE_OFFSET = 36;
  private static final int CHECKSUM_OFFSET = SIZE_BYTES - Integer.BYTES;

  /**
   * Returns the header at {@code offset} of a little-endian buffer, or null if it is invalid.
   *
   * @throws MalformedDataException for an unknown version, which must not be treated as damage
   */
  static @Nullable FrameHeader read(ByteBuffer buffer, int offset, long salt) {
    if (buffer.limit() - offset < SIZE_BYTES
        || buffer.getLong(offset) != salt
        || buffer.getInt(offset + CHECKSUM_OFFSET)
            != computeChecksum(buffer, offset, CHECKSUM_OFFSET)) {
      return null;
    }
    if (buffer.getShort(offset + 8) != VERSION) {
      throw new MalformedDataException(
          "a frame of the write-ahead log has format version %d, but only %d is supported"
              .formatted(buffer.getShort(offset + 8), VERSION));
    }
    return new FrameHeader(
        buffer.getLong(offset + 12),
        buffer.getLong(offset + 20),
        buffer.getInt(offset + 28),
        buffer.getInt(offset + 32),
        buffer.getShort(offset + 10) != 0,
        buffer.getInt(offset + PAYLOAD_SIZE_OFFSET),
        buffer.getInt(offset + 40));
  }

  /**
   * Returns the payload size of a header that may have one damaged byte. That size locates the
   * check bytes, so the header's own checksum has to correct it.
   */
  static int inferPayloadBytes(ByteBuffer buffer, int offset) {
    ByteBuffer header = ByteBuffer.allocate(SIZE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    int storedSize = header.put(0, buffer, offset, SIZE_BYTES).getInt(PAYLOAD_SIZE_OFFSET);
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      for (int flippedBits = 0; flippedBits <= 0xff; flippedBits++) {
        header.putInt(PAYLOAD_SIZE_OFFSET, storedSize ^ (flippedBits << shift));
        if (header.getInt(CHECKSUM_OFFSET) == computeChecksum(header, 0, CHECKSUM_OFFSET)) {
          return header.getInt(PAYLOAD_SIZE_OFFSET);
        }
      }
    }
    return storedSize;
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
    buffer
        .putInt(32, frameIndex)
        .putInt(PAYLOAD_SIZE_OFFSET, payloadBytes)
        .putInt(40, payloadChecksum);
    buffer.putInt(CHECKSUM_OFFSET, computeChecksum(buffer, 0, CHECKSUM_OFFSET));
  }

  /** Returns whether the frame at {@code offset}, which has this header, has an intact payload. */
  boolean matchesPayload(ByteBuffer buffer, int offset) {
    return payloadBytes >= 0
        && payloadBytes <= buffer.limit() - offset - SIZE_BYTES
        && computeChecksum(buffer, offset + SIZE_BYTES, payloadBytes) == payloadChecksum;
  }
}
