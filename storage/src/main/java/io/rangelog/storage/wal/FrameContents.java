package io.rangelog.storage.wal;

import io.rangelog.storage.ErrorCorrection;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A frame whose header and payload match their checksums.
 *
 * @param corrected whether they did so only after error correction
 */
record FrameContents(FrameHeader header, ByteBuffer payload, boolean corrected) {
  /** Returns null if no frame starts at {@code offset}, or its damage cannot be corrected. */
  static @Nullable FrameContents read(ByteBuffer segment, int offset, long salt) {
    if (segment.limit() - offset < FrameHeader.SIZE_BYTES
        || !ErrorCorrection.isWithinOneByte(segment.getLong(offset) ^ salt)) {
      return null;
    }
    FrameContents frame = verifyChecksums(segment, offset, salt, /* corrected= */ false);
    return frame != null ? frame : correctErrors(segment, offset, salt);
  }

  /** Works on a copy, because a wrong size would otherwise change the frames that follow. */
  private static @Nullable FrameContents correctErrors(ByteBuffer segment, int offset, long salt) {
    int payloadBytes = FrameHeader.inferPayloadBytes(segment, offset);
    int maxDataBytes = ErrorCorrection.countDataBytes(segment.limit() - offset);
    if (payloadBytes < 0 || payloadBytes > maxDataBytes - FrameHeader.SIZE_BYTES) {
      return null;
    }
    int dataBytes = FrameHeader.SIZE_BYTES + payloadBytes;
    int checkBytes = ErrorCorrection.countCheckBytes(dataBytes);
    ByteBuffer copy = ByteBuffer.allocate(dataBytes + checkBytes).order(ByteOrder.LITTLE_ENDIAN);
    copy.put(0, segment, offset, copy.limit());
    return ErrorCorrection.correctErrors(
            copy.slice(0, dataBytes),
            copy.slice(dataBytes, checkBytes),
            () -> verifyChecksums(copy, 0, salt, /* corrected= */ true) != null)
        ? verifyChecksums(copy, 0, salt, /* corrected= */ true)
        : null;
  }

  private static @Nullable FrameContents verifyChecksums(
      ByteBuffer buffer, int offset, long salt, boolean corrected) {
    FrameHeader header = FrameHeader.read(buffer, offset, salt);
    return header != null && header.matchesPayload(buffer, offset)
        ? new FrameContents(
            header, buffer.slice(offset + FrameHeader.SIZE_BYTES, header.payloadBytes()), corrected)
        : null;
  }
}
