package io.rangelog.fuzz;

import io.rangelog.protocol.Block;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * Corrects checksums in place, so that mutated data reaches the checks behind them. The layouts are
 * those of docs/reference/disk-format.md, Block and CursorCodec.
 */
final class Checksums {
  private static final int ENTRY_HEADER_BYTES = 9;
  private static final int INDEX_ENTRY_BYTES = 21;
  private static final int FRAME_HEADER_BYTES = 48;

  private Checksums() {}

  static void correctCursor(byte[] bytes) {
    int contentBytes = bytes.length - Integer.BYTES;
    if (contentBytes > 0) {
      putChecksum(bytes, contentBytes, 0, contentBytes);
    }
  }

  static void correctBlocks(byte[] bytes) {
    for (int offset = 0; bytes.length - offset >= Block.HEADER_BYTES; ) {
      int sizeBytes = wrapBytes(bytes).getInt(offset);
      if (sizeBytes < Block.HEADER_BYTES || sizeBytes > bytes.length - offset) {
        return;
      }
      putChecksum(bytes, offset + 4, offset + 8, sizeBytes - 8);
      offset += sizeBytes;
    }
  }

  static void correctFile(String name, byte[] bytes, int alignmentBytes) {
    if (name.endsWith(".data")) {
      correctBlocks(bytes);
    } else if (name.endsWith(".index")) {
      for (int end = INDEX_ENTRY_BYTES; end <= bytes.length; end += INDEX_ENTRY_BYTES) {
        putChecksum(bytes, end - 4, end - INDEX_ENTRY_BYTES, INDEX_ENTRY_BYTES - 4);
      }
    } else if (name.startsWith("wal-")) {
      correctLogFrames(bytes, alignmentBytes);
    } else {
      correctEntries(bytes);
    }
  }

  private static void correctEntries(byte[] bytes) {
    for (int offset = 0; bytes.length - offset >= ENTRY_HEADER_BYTES; ) {
      int bodyBytes = wrapBytes(bytes).getInt(offset + 4);
      if (bodyBytes < 0 || bodyBytes > bytes.length - offset - ENTRY_HEADER_BYTES) {
        return;
      }
      putChecksum(bytes, offset, offset + 4, ENTRY_HEADER_BYTES - 4 + bodyBytes);
      offset += ENTRY_HEADER_BYTES + bodyBytes;
    }
  }

  /** A frame starts with the directory's salt, as does the first frame of the file. */
  private static void correctLogFrames(byte[] bytes, int alignmentBytes) {
    ByteBuffer buffer = wrapBytes(bytes);
    for (int offset = 0; bytes.length - offset >= FRAME_HEADER_BYTES; offset += alignmentBytes) {
      if (buffer.getLong(offset) == buffer.getLong(0)) {
        int payloadBytes = buffer.getInt(offset + 36);
        if (payloadBytes >= 0 && payloadBytes <= bytes.length - offset - FRAME_HEADER_BYTES) {
          putChecksum(bytes, offset + 40, offset + FRAME_HEADER_BYTES, payloadBytes);
        }
        putChecksum(bytes, offset + 44, offset, 44);
      }
    }
  }

  private static void putChecksum(byte[] bytes, int checksumOffset, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    wrapBytes(bytes).putInt(checksumOffset, (int) checksum.getValue());
  }

  private static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
