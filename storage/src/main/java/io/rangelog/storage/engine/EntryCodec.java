package io.rangelog.storage.engine;

import com.google.protobuf.ByteString;
import io.rangelog.storage.ErrorCorrection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The format of one entry of an {@link EntryFile}. All buffers are little-endian.
 *
 * <pre>
 * 0 int32 CRC32C of the remaining bytes    9 int32 check bytes of the size and the version,
 * 4 int32 size of the bytes from offset 9          masked with the entry's file offset
 * 8 int8  version                         13 the body, and then its check bytes
 * </pre>
 *
 * <p>Version 1 has no {@link ErrorCorrection}: its body starts at offset 9.
 */
final class EntryCodec {
  static final int HEADER_BYTES = 9;
  static final int CHECKED_HEADER_BYTES = HEADER_BYTES + Integer.BYTES;

  private static final int SIZE_OFFSET = 4;
  private static final int VERSION_OFFSET = 8;
  private static final byte VERSION = 2;

  /** A body, and whether its entry needed error correction. */
  record DecodedEntry(ByteString body, boolean corrected) {}

  private EntryCodec() {}

  static int countEntryBytes(int bodyBytes) {
    return CHECKED_HEADER_BYTES + bodyBytes + ErrorCorrection.countCheckBytes(bodyBytes);
  }

  /** Copies the header at the buffer's position, as far as the buffer has it. */
  static ByteBuffer copyHeader(ByteBuffer buffer) {
    int sizeBytes = Math.min(CHECKED_HEADER_BYTES, buffer.remaining());
    return allocateBuffer(sizeBytes).put(0, buffer, buffer.position(), sizeBytes);
  }

  /** Returns the total size that the header at the buffer's position states. */
  static long readEntryBytes(ByteBuffer buffer) {
    return HEADER_BYTES + Integer.toUnsignedLong(buffer.getInt(buffer.position() + SIZE_OFFSET));
  }

  static byte[] encodeEntry(ByteString body, long fileOffset) {
    byte[] bytes = new byte[countEntryBytes(body.size())];
    ByteBuffer entry = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    entry.putInt(0).putInt(entry.limit() - HEADER_BYTES).put(VERSION);
    ErrorCorrection.putCheckBytes(entry, sliceSizeAndVersion(entry));
    toggleMask(entry, fileOffset);
    body.copyTo(entry);
    ErrorCorrection.putCheckBytes(entry, entry.slice(CHECKED_HEADER_BYTES, body.size()));
    entry.putInt(0, computeChecksum(entry));
    return bytes;
  }

  /**
   * Returns whether the buffer's position has a header with check bytes that was written at {@code
   * fileOffset}, and corrects it in place. Bytes of a body that resemble an entry do not pass.
   */
  static boolean correctHeader(ByteBuffer buffer, long fileOffset) {
    if (buffer.remaining() < CHECKED_HEADER_BYTES) {
      return false;
    }
    ByteBuffer header = allocateBuffer(CHECKED_HEADER_BYTES);
    header.put(0, buffer, buffer.position(), CHECKED_HEADER_BYTES);
    toggleMask(header, fileOffset);
    if (!ErrorCorrection.correctErrors(
            sliceSizeAndVersion(header), header.slice(HEADER_BYTES, Integer.BYTES))
        || header.get(VERSION_OFFSET) != VERSION) {
      return false;
    }
    toggleMask(header, fileOffset);
    buffer.put(buffer.position(), header, 0, CHECKED_HEADER_BYTES);
    return true;
  }

  /**
   * Returns the body of a whole entry, or null if its damage cannot be corrected.
   *
   * @throws IOException for an unknown version, which must not be treated as damage
   */
  static @Nullable DecodedEntry decodeEntry(ByteBuffer entry, String fileName, long fileOffset)
      throws IOException {
    boolean intact = entry.getInt(0) == computeChecksum(entry);
    byte version = entry.get(VERSION_OFFSET);
    if (intact && version == 1) {
      return new DecodedEntry(
          ByteString.copyFrom(entry.position(HEADER_BYTES)), /* corrected= */ false);
    }
    if (intact && version != VERSION) {
      throw new IOException(
          "%s has format version %d, but only 1 to %d are supported"
              .formatted(fileName, version, VERSION));
    }
    int bodyBytes = ErrorCorrection.countDataBytes(entry.limit() - CHECKED_HEADER_BYTES);
    if (bodyBytes < 0
        || !(intact || (correctHeader(entry, fileOffset) && correctBody(entry, bodyBytes)))) {
      return null;
    }
    return new DecodedEntry(
        ByteString.copyFrom(entry.slice(CHECKED_HEADER_BYTES, bodyBytes)), !intact);
  }

  /**
   * Changes nothing on failure. No check bytes cover the CRC32C, so one of its bytes may differ.
   */
  private static boolean correctBody(ByteBuffer entry, int bodyBytes) {
    ByteBuffer copy = allocateBuffer(entry.limit()).put(0, entry, 0, entry.limit());
    int bodyEnd = CHECKED_HEADER_BYTES + bodyBytes;
    boolean corrected =
        ErrorCorrection.correctErrors(
            copy.slice(CHECKED_HEADER_BYTES, bodyBytes),
            copy.slice(bodyEnd, copy.limit() - bodyEnd),
            () -> ErrorCorrection.isWithinOneByte(copy.getInt(0) ^ computeChecksum(copy)));
    if (corrected) {
      entry.put(0, copy, 0, copy.limit());
    }
    return corrected;
  }

  private static void toggleMask(ByteBuffer header, long fileOffset) {
    int mask = Long.hashCode(fileOffset * 0x9e3779b97f4a7c15L);
    header.putInt(HEADER_BYTES, header.getInt(HEADER_BYTES) ^ mask);
  }

  private static ByteBuffer sliceSizeAndVersion(ByteBuffer header) {
    return header.slice(SIZE_OFFSET, HEADER_BYTES - SIZE_OFFSET);
  }

  private static ByteBuffer allocateBuffer(int sizeBytes) {
    return ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static int computeChecksum(ByteBuffer entry) {
    CRC32C checksum = new CRC32C();
    checksum.update(entry.slice(SIZE_OFFSET, entry.limit() - SIZE_OFFSET));
    return (int) checksum.getValue();
  }
}
