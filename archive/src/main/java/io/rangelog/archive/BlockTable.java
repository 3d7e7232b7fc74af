package io.rangelog.archive;

import io.rangelog.archive.proto.RowGroupEntry;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Everything of a row group's blocks except their records.
 *
 * <p>Layout, per block: int8 block version, varint distance from the previous last position, int64
 * distance from the last record position, varint record count, varint trailer size, and the
 * trailer, which holds the producer summaries or the markers.
 */
final class BlockTable {
  private BlockTable() {}

  static byte[] encodeTable(List<Block> blocks) {
    WireWriter writer = new WireWriter();
    for (Block block : blocks) {
      int trailerOffset = block.getRecordOffset(block.getRecordCount());
      int trailerBytes = block.getOffset() + block.getSizeBytes() - trailerOffset;
      writer
          .writeByte(block.getVersion())
          .writeVarint(block.getLastPosition() - block.getPreviousPosition())
          .writeLong(block.getLastPosition() - block.getLastRecordPosition())
          .writeVarint(block.getRecordCount())
          .writeVarint(trailerBytes)
          .writeBytes(block.getArray(), trailerOffset, trailerBytes);
    }
    return writer.toByteArray();
  }

  /** Returns the original blocks. {@code rows} must be all rows of {@code entry}. */
  static List<Block> restoreBlocks(long streamId, RowGroupEntry entry, byte[] table, Rows rows) {
    List<Block> blocks = new ArrayList<>();
    BlockBuilder builder = new BlockBuilder(streamId);
    WireReader reader = new WireReader(table);
    int[] order = rows.sortByPosition();
    int rank = 0;
    long previousPosition = entry.getAfterPosition();
    while (reader.hasRemaining()) {
      int version = reader.readByte();
      long lastPosition = previousPosition + reader.readVarint();
      long lastRecordPosition = lastPosition - reader.readLong();
      long recordCount = reader.readVarint();
      FormatChecks.checkFormat(
          recordCount <= Math.min(order.length - rank, BlockBuilder.MAX_RECORD_COUNT),
          "block table has more records than its row group");
      for (long i = 0; i < recordCount; i++) {
        FormatChecks.checkFormat(
            rows.getPosition(order[rank]) == lastPosition - (recordCount - 1 - i),
            "record position differs from that of its block");
        rows.addToBlock(order[rank++], builder);
      }
      int trailerOffset = reader.skip(reader.readCount());
      byte[] trailer = Arrays.copyOfRange(table, trailerOffset, reader.getOffset());
      builder.setPositions(previousPosition, lastRecordPosition);
      blocks.add(builder.restoreBlock(version, lastPosition, trailer));
      previousPosition = lastPosition;
    }
    FormatChecks.checkFormat(
        previousPosition == entry.getLastPosition()
            && FormatChecks.computeChecksum(blocks) == entry.getBlockChecksum(),
        "restored blocks differ from the original ones");
    return blocks;
  }
}
