package io.rangelog.protocol;

import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * The COMPRESSED_DELIVERY payload: the varint size of a {@link Delivery} payload, then that payload
 * as one LZ4 block. Frames do not depend on each other, so any subscribers can share one.
 * Connections from wire version 6 use {@link DeliveryBatch} instead.
 */
public final class CompressedDelivery {
  /** A smaller payload holds too few records to gain much. */
  public static final int MIN_PAYLOAD_BYTES = 512;

  /** Every subscriber pays for decompression, so a smaller gain is not worth sending. */
  public static final double MAX_COMPRESSED_FRACTION = 0.8;

  /** The limit of the LZ4 format. It bounds what a malformed size can allocate. */
  private static final int MAX_COMPRESSION_RATIO = 255;

  /** Native where that loads, otherwise Java. A process without compression never loads it. */
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  private CompressedDelivery() {}

  /** Returns the compressed form of {@code payload}, or null if it would gain too little. */
  public static @Nullable WireWriter compressPayload(byte[] payload, int sizeBytes) {
    if (sizeBytes < MIN_PAYLOAD_BYTES) {
      return null;
    }
    byte[] block = LZ4.fastCompressor().compress(payload, 0, sizeBytes);
    if (block.length > sizeBytes * MAX_COMPRESSED_FRACTION) {
      return null;
    }
    return new WireWriter().writeVarint(sizeBytes).writeBytes(block);
  }

  /** Returns the DELIVERY payload in {@code compressed}. */
  public static byte[] decompressPayload(byte[] compressed) {
    WireReader reader = new WireReader(compressed);
    long sizeBytes = reader.readVarint();
    int blockBytes = reader.getRemaining();
    long maxSizeBytes = Math.min(Limits.MAX_FRAME_BYTES, (long) blockBytes * MAX_COMPRESSION_RATIO);
    if (sizeBytes < 1 || sizeBytes > maxSizeBytes) {
      throw new MalformedDataException(
          "compressed delivery declares %d bytes, expected 1 to %d"
              .formatted(sizeBytes, maxSizeBytes));
    }
    byte[] payload = new byte[(int) sizeBytes];
    int decompressedBytes;
    try {
      decompressedBytes =
          LZ4.safeDecompressor().decompress(compressed, reader.getOffset(), blockBytes, payload, 0);
    } catch (LZ4Exception e) {
      throw new MalformedDataException("invalid LZ4 block of " + blockBytes + " bytes", e);
    }
    if (decompressedBytes != sizeBytes) {
      throw new MalformedDataException(
          "compressed delivery declares %d bytes, but holds %d"
              .formatted(sizeBytes, decompressedBytes));
    }
    return payload;
  }
}
