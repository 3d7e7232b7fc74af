package io.rangelog.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Builds the {@link DeliveryBatch} payload for all records of some blocks from their stored pages,
 * without compressing anything. Zstd decodes consecutive frames as one, so the pages alternate with
 * uncompressed frames that hold what a {@link Delivery} has between its records.
 */
public final class PagedDelivery {
  /** Smaller blocks take a third more bytes than their records would if compressed together. */
  private static final int MIN_PAGED_BLOCK_BYTES = 4 << 10;

  /** The other blocks are sent plain, so they may hold only this share of the bytes. */
  private static final int PLAIN_SHARE_DIVISOR = 16;

  private PagedDelivery() {}

  /**
   * Returns the compressed slices of a delivery of (afterPosition, throughPosition] in pieces, or
   * nothing if compressing its records again would give far fewer bytes.
   *
   * @param storedBlocks of either kind
   * @param plainBlocks the same blocks after their decompression, which has verified the pages
   * @param sliceBytes the size of the delivery's slices
   */
  public static Optional<List<ByteBuffer>> listSlicePieces(
      List<Block> storedBlocks,
      List<Block> plainBlocks,
      long afterPosition,
      long throughPosition,
      int sliceBytes) {
    List<ByteBuffer> pieces = new ArrayList<>();
    int plainBytes = 0;
    for (int index = 0; index < storedBlocks.size(); index++) {
      Block block = plainBlocks.get(index);
      int from = block.countRecordsThrough(afterPosition);
      int to = block.countRecordsThrough(throughPosition);
      if (from >= to) {
        continue;
      }
      int offset = block.getRecordOffset(from);
      int length = block.getRecordOffset(to) - offset;
      boolean usesPages =
          storedBlocks.get(index).isCompressed()
              && to - from == block.getRecordCount()
              && length >= MIN_PAGED_BLOCK_BYTES;
      plainBytes += usesPages ? 0 : length;
      if (plainBytes
          > Math.min(sliceBytes, DeliveryBatch.MAX_CONTENT_BYTES) / PLAIN_SHARE_DIVISOR) {
        return Optional.empty();
      }
      WireWriter plain = new WireWriter(2 * WireWriter.MAX_VARINT_BYTES);
      plain.writeVarint(throughPosition - block.getRecordPosition(from)).writeVarint(to - from);
      plain.writeBytes(block.getArray(), offset, usesPages ? 0 : length);
      WireWriter frame = new WireWriter(plain.getSize() + WireWriter.MAX_VARINT_BYTES);
      ZstdCodec.writeUncompressed(plain, frame);
      pieces.add(ByteBuffer.wrap(frame.getArray(), 0, frame.getSize()));
      if (usesPages) {
        BlockPages.addFrames(storedBlocks.get(index), pieces);
      }
    }
    return pieces.isEmpty() ? Optional.empty() : Optional.of(pieces);
  }

  /**
   * Returns what precedes the pieces in the payload, or nothing if no batch may have their ratio or
   * size.
   *
   * @param header the result of {@link Delivery#encodeHeader}
   */
  public static Optional<byte[]> encodePrefix(byte[] header, int sliceBytes, int pieceBytes) {
    WireWriter plain = new WireWriter().writeVarint(header.length + sliceBytes).writeBytes(header);
    int contentBytes = plain.getSize() + sliceBytes;
    if (contentBytes > DeliveryBatch.computeMaxContentBytes(pieceBytes)
        || plain.getSize() > ZstdCodec.MAX_UNCOMPRESSED_FRAME_BYTES) {
      return Optional.empty();
    }
    WireWriter prefix = new WireWriter().writeVarint(contentBytes);
    ZstdCodec.writeUncompressed(plain, prefix);
    return Optional.of(prefix.toByteArray());
  }
}
