package io.rangelog.archive;

import com.github.luben.zstd.ZstdCompressCtx;
import io.rangelog.archive.ParquetBuilder.CompressedPage;
import io.rangelog.archive.proto.PageIndex;
import io.rangelog.archive.proto.RowGroupEntry;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** Sorts the records of consecutive blocks by key hash, and cuts them into compressed pages. */
final class RowGroupEncoder {
  /** Level 3 was slower, and no smaller (journal/archive-format.md). */
  private static final int COMPRESSION_LEVEL = 1;

  private final ZstdCompressCtx compressor;
  private final PageIndex.Builder index = PageIndex.newBuilder();
  private final List<WireWriter> buffers = new ArrayList<>();
  private final List<List<CompressedPage>> columns = new ArrayList<>();

  private RowGroupEncoder(ZstdCompressCtx compressor) {
    this.compressor = compressor.setLevel(COMPRESSION_LEVEL);
    for (int column = 0; column < ParquetBuilder.COLUMN_NAMES.size(); column++) {
      buffers.add(new WireWriter());
      columns.add(new ArrayList<>());
    }
  }

  /**
   * Appends a row group of plain blocks to {@code file}, and returns its entry without an object
   * index and block bytes.
   */
  static RowGroupEntry.Builder encodeBlocks(
      List<Block> blocks, int pageBytes, ParquetBuilder file) {
    int recordCount = blocks.stream().mapToInt(Block::getRecordCount).sum();
    try (ZstdCompressCtx compressor = new ZstdCompressCtx()) {
      RowGroupEncoder encoder = new RowGroupEncoder(compressor);
      if (recordCount > 0) {
        Rows rows = collectRows(blocks, recordCount);
        encoder.encodePages(rows, pageBytes);
        file.addRowGroup(
            encoder.columns, encoder.index, rows.getPosition(0), rows.getPosition(recordCount - 1));
      }
      return RowGroupEntry.newBuilder()
          .setAfterPosition(blocks.getFirst().getPreviousPosition())
          .setLastPosition(blocks.getLast().getLastPosition())
          .setRecordCount(recordCount)
          .setBlockChecksum(FormatChecks.computeChecksum(blocks))
          .setPageIndex(file.addExtent(encoder.compressBytes(encoder.index.build().toByteArray())))
          .setBlockTable(file.addExtent(encoder.compressBytes(BlockTable.encodeTable(blocks))));
    }
  }

  private static Rows collectRows(List<Block> blocks, int recordCount) {
    Rows rows = new Rows(recordCount);
    for (Block block : blocks) {
      for (int i = 0; i < block.getRecordCount(); i++) {
        int offset = block.getRecordOffset(i);
        int length = block.getRecordOffset(i + 1) - offset;
        rows.addRow(
            block.getKeyHash(i), block.getRecordPosition(i), block.getArray(), offset, length);
      }
    }
    return rows;
  }

  private void encodePages(Rows rows, int pageBytes) {
    RecordView record = new RecordView();
    int[] order = rows.sortByHash();
    int startRank = 0;
    int sizeBytes = 0;
    for (int rank = 0; rank < order.length; rank++) {
      rows.readRecord(order[rank], record);
      buffers.getFirst().writeLong(rows.getPosition(order[rank]));
      writeValue(1, record.getArray(), record.getKeyOffset(), record.getKeyLength());
      writeValue(2, record.getArray(), record.getValueOffset(), record.getValueLength());
      writeValue(3, record.getArray(), record.getHeadersOffset(), record.getHeadersLength());
      sizeBytes += record.getLength();
      if (sizeBytes >= pageBytes || rank == order.length - 1) {
        index
            .addPagesBuilder()
            .setFirstHash(rows.getHash(order[startRank]))
            .setLastHash(rows.getHash(order[rank]))
            .setRowCount(rank + 1 - startRank);
        compressBuffers();
        startRank = rank + 1;
        sizeBytes = 0;
      }
    }
  }

  private void writeValue(int column, byte[] array, int offset, int length) {
    buffers.get(column).writeInt(length).writeBytes(array, offset, length);
  }

  private void compressBuffers() {
    for (int column = 0; column < buffers.size(); column++) {
      WireWriter buffer = buffers.get(column);
      columns.get(column).add(new CompressedPage(compressor, buffer.getArray(), buffer.getSize()));
      buffer.clear();
    }
  }

  private CompressedPage compressBytes(byte[] bytes) {
    return new CompressedPage(compressor, bytes, bytes.length);
  }
}
