package io.rangelog.storage;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;

/**
 * An error-correcting code that restores one damaged byte in each 1 KiB chunk of data. The <i>check
 * bytes</i> are one little-endian CRC-32 per chunk.
 *
 * <p>One in 16,000 chunks with more damage is changed wrongly, so the caller must verify the result
 * against its CRC32C, whose polynomial is independent of this one.
 */
public final class ErrorCorrection {
  static final int CHUNK_BYTES = 1024;
  private static final int REFLECTED_POLYNOMIAL = 0xedb88320;

  private ErrorCorrection() {}

  public static int countCheckBytes(int dataBytes) {
    return Math.ceilDiv(dataBytes, CHUNK_BYTES) * Integer.BYTES;
  }

  /** Returns the most data that fits in {@code totalBytes} together with its check bytes. */
  public static int countDataBytes(int totalBytes) {
    return totalBytes - Math.ceilDiv(totalBytes, CHUNK_BYTES + Integer.BYTES) * Integer.BYTES;
  }

  /**
   * Consumes {@code parts}, and puts their concatenation's check bytes in a little-endian buffer.
   */
  public static void putCheckBytes(ByteBuffer target, ByteBuffer... parts) {
    CRC32 checksum = new CRC32();
    int chunkBytes = 0;
    for (ByteBuffer part : parts) {
      for (int end = part.limit(); part.position() < end; ) {
        int length = Math.min(end - part.position(), CHUNK_BYTES - chunkBytes);
        checksum.update(part.limit(part.position() + length));
        chunkBytes = (chunkBytes + length) % CHUNK_BYTES;
        if (chunkBytes == 0) {
          target.putInt((int) checksum.getValue());
          checksum.reset();
        }
      }
    }
    if (chunkBytes > 0) {
      target.putInt((int) checksum.getValue());
    }
  }

  /**
   * Corrects both buffers in place, from index 0 to their limits.
   *
   * @return false if a chunk has more than one damaged byte
   */
  public static boolean correctErrors(ByteBuffer data, ByteBuffer checkBytes) {
    if (checkBytes.limit() != countCheckBytes(data.limit())) {
      return false;
    }
    checkBytes.order(ByteOrder.LITTLE_ENDIAN);
    for (int offset = 0; offset < data.limit(); offset += CHUNK_BYTES) {
      ByteBuffer chunk = data.slice(offset, Math.min(CHUNK_BYTES, data.limit() - offset));
      CRC32 checksum = new CRC32();
      checksum.update(chunk);
      int checkOffset = countCheckBytes(offset);
      int syndrome = (int) checksum.getValue() ^ checkBytes.getInt(checkOffset);
      if (isWithinOneByte(syndrome)) {
        checkBytes.putInt(checkOffset, (int) checksum.getValue());
      } else if (!correctByte(chunk, syndrome)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether at most one of the four bytes of {@code difference} is not zero. */
  static boolean isWithinOneByte(int difference) {
    return isWithinOneByte(Integer.toUnsignedLong(difference));
  }

  public static boolean isWithinOneByte(long difference) {
    int shift = Long.numberOfTrailingZeros(difference) / Byte.SIZE * Byte.SIZE;
    return difference >>> shift >>> Byte.SIZE == 0;
  }

  /** Runs the CRC backward from the syndrome. At the damaged byte, it holds the flipped bits. */
  private static boolean correctByte(ByteBuffer chunk, int syndrome) {
    int register = syndrome;
    for (int index = chunk.limit() - 1; index >= 0; index--) {
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        register = register < 0 ? ((register ^ REFLECTED_POLYNOMIAL) << 1) | 1 : register << 1;
      }
      if (register >>> Byte.SIZE == 0) {
        chunk.put(index, (byte) (chunk.get(index) ^ register));
        return true;
      }
    }
    return false;
  }
}
