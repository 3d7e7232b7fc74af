package io.rangelog.archive;

import io.rangelog.archive.proto.Extent;
import io.rangelog.archive.proto.PageIndex;
import io.rangelog.archive.proto.RowGroupEntry;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads one row group, or the part of it that holds some key hashes. */
final class RowGroupReader {
  /** Bounds a block that {@link #assembleBlocks} returns, except for its last record. */
  private static final int TARGET_BLOCK_BYTES = 64 << 10;

  private static final int PREFETCHED_ROW_COUNT = 128;
  private static final byte[] EMPTY = {};

  private final ObjectReader object;
  private final long streamId;
  private final RowGroupEntry entry;

  RowGroupReader(ObjectReader object, long streamId, RowGroupEntry entry) {
    this.object = object;
    this.streamId = streamId;
    this.entry = entry;
  }

  final class Selection implements PageSelection {
    private final List<PageIndex.Page> pages;
    private final IntervalSet intervals;

    private Selection(List<PageIndex.Page> allPages, IntervalSet intervals) {
      this.pages =
          allPages.stream().filter(page -> !intersectPage(page, intervals).isEmpty()).toList();
      this.intervals = intervals;
    }

    @Override
    public long getSizeBytes() {
      return listExtents().stream().mapToLong(Extent::getUncompressedBytes).sum();
    }

    @Override
    public CompletableFuture<List<Block>> readRecords() {
      return readRows().thenApply(RowGroupReader.this::assembleBlocks);
    }

    private CompletableFuture<Rows> readRows() {
      return object
          .fetchExtents(listExtents())
          .thenApply(fetched -> decodePages(pages, fetched, intervals));
    }

    private List<Extent> listExtents() {
      return pages.stream().flatMap(page -> page.getColumnsList().stream()).toList();
    }
  }

  CompletableFuture<Selection> selectPages(IntervalSet intervals) {
    return object
        .readExtent(entry.getPageIndex())
        .thenApply(bytes -> new Selection(parsePages(bytes), intervals));
  }

  CompletableFuture<List<Block>> readBlocks() {
    return selectPages(IntervalSet.ALL)
        .thenCompose(Selection::readRows)
        .thenCombine(
            object.readExtent(entry.getBlockTable()),
            (rows, table) -> BlockTable.restoreBlocks(streamId, entry, table, rows));
  }

  private List<PageIndex.Page> parsePages(byte[] indexBytes) {
    List<PageIndex.Page> pages = Messages.parse(PageIndex.parser(), indexBytes).getPagesList();
    long rowCount = 0;
    long sizeBytes = 0;
    for (PageIndex.Page page : pages) {
      FormatChecks.checkFormat(
          page.getColumnsCount() == ParquetBuilder.COLUMN_NAMES.size()
              && page.getColumns(0).getUncompressedBytes()
                  == (long) page.getRowCount() * Long.BYTES,
          "page has an invalid count of columns or rows");
      rowCount += page.getRowCount();
      for (Extent column : page.getColumnsList()) {
        sizeBytes += FormatChecks.checkSize(column.getUncompressedBytes(), "page");
      }
    }
    FormatChecks.checkSize(sizeBytes, "row group");
    FormatChecks.checkFormat(
        rowCount == entry.getRecordCount(), "page index and manifest differ in the record count");
    return pages;
  }

  private static IntervalSet intersectPage(PageIndex.Page page, IntervalSet intervals) {
    return intervals.intersect(IntervalSet.of(getInterval(page)));
  }

  private static HashInterval getInterval(PageIndex.Page page) {
    return new HashInterval(page.getFirstHash(), page.getLastHash());
  }

  private static Rows decodePages(
      List<PageIndex.Page> pages, ObjectReader.FetchedExtents fetched, IntervalSet intervals) {
    Rows rows = new Rows(pages.stream().mapToInt(PageIndex.Page::getRowCount).sum());
    WireReader[] columns = new WireReader[ParquetBuilder.COLUMN_NAMES.size()];
    Arrays.fill(columns, new WireReader(EMPTY));
    for (PageIndex.Page page : pages) {
      Arrays.setAll(
          columns,
          column -> fetched.decompressExtent(page.getColumns(column), columns[column].getArray()));
      decodePage(page, columns, intersectPage(page, intervals), rows);
    }
    return rows;
  }

  private static void decodePage(
      PageIndex.Page page, WireReader[] columns, IntervalSet intervals, Rows rows) {
    WireReader positions = columns[0];
    WireReader keys = columns[1];
    WireReader values = columns[2];
    WireReader headers = columns[3];
    WireWriter records =
        new WireWriter(keys.getRemaining() + values.getRemaining() + headers.getRemaining());
    HashInterval pageInterval = getInterval(page);
    for (int row = 0; row < page.getRowCount(); row++) {
      long position = positions.readLong();
      int keyLength = keys.readInt();
      int keyOffset = keys.skip(keyLength);
      int valueLength = values.readInt();
      int valueOffset = values.skip(valueLength);
      int headersLength = headers.readInt();
      int headersOffset = headers.skip(headersLength);
      long hash = Hashes.hashKey(keys.getArray(), keyOffset, keyLength);
      FormatChecks.checkFormat(
          pageInterval.contains(hash), "key hash is outside of its page's interval");
      if (intervals.contains(hash)) {
        int offset = records.getSize();
        records
            .writeVarint(keyLength)
            .writeVarint(valueLength)
            .writeVarint(headersLength)
            .writeBytes(keys.getArray(), keyOffset, keyLength)
            .writeBytes(values.getArray(), valueOffset, valueLength)
            .writeBytes(headers.getArray(), headersOffset, headersLength);
        rows.addRow(hash, position, records.getArray(), offset, records.getSize() - offset);
      }
    }
  }

  /** Joins records into one block while their positions are consecutive and their hashes sorted. */
  private List<Block> assembleBlocks(Rows rows) {
    List<Block> blocks = new ArrayList<>();
    BlockBuilder builder = new BlockBuilder(streamId);
    int[] order = rows.sortByPosition();
    long blockStartPosition = entry.getAfterPosition();
    long previousPosition = blockStartPosition;
    for (int rank = 0; rank < order.length; rank++) {
      if (rank % PREFETCHED_ROW_COUNT == 0) {
        rows.prefetchRecords(order, rank, PREFETCHED_ROW_COUNT);
      }
      long position = rows.getPosition(order[rank]);
      FormatChecks.checkFormat(
          previousPosition < position && position <= entry.getLastPosition(),
          "record position is repeated, or outside of its row group");
      previousPosition = position;
      rows.addToBlock(order[rank], builder);
      if (rank == order.length - 1
          || builder.getRecordBytes() >= TARGET_BLOCK_BYTES
          || rows.getPosition(order[rank + 1]) != position + 1
          || Long.compareUnsigned(rows.getHash(order[rank + 1]), rows.getHash(order[rank])) < 0) {
        builder.setPositions(blockStartPosition, position);
        blocks.add(builder.restoreBlock(Block.VERSION, position, EMPTY));
        blockStartPosition = position;
      }
    }
    return blocks;
  }
}
