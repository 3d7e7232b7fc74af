package io.rangelog.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.rangelog.archive.proto.Extent;
import io.rangelog.archive.proto.PageIndex;
import io.rangelog.protocol.WireWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/**
 * Lays out one Parquet file in memory. Other sections may lie between its row groups, where Parquet
 * readers ignore them.
 */
final class ParquetBuilder {
  /** The first column is an INT64, and the others are byte arrays. None is nullable. */
  static final List<String> COLUMN_NAMES = List.of("append_time_nanos", "key", "value", "headers");

  private static final byte[] MAGIC = "PAR1".getBytes(UTF_8);

  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final List<RowGroup> rowGroups = new ArrayList<>();

  /** The compressed PLAIN values of one column and page. */
  static final class CompressedPage {
    private final byte[] bytes;
    private final int uncompressedBytes;

    CompressedPage(ZstdCompressCtx compressor, byte[] array, int sizeBytes) {
      byte[] buffer = new byte[(int) Zstd.compressBound(sizeBytes)];
      bytes =
          Arrays.copyOf(
              buffer, compressor.compressByteArray(buffer, 0, buffer.length, array, 0, sizeBytes));
      uncompressedBytes = sizeBytes;
    }

    Extent appendTo(ByteArrayOutputStream output) {
      Extent extent =
          Extent.newBuilder()
              .setOffsetBytes(output.size())
              .setSizeBytes(bytes.length)
              .setChecksum(FormatChecks.computeChecksum(bytes, 0, bytes.length))
              .setUncompressedBytes(uncompressedBytes)
              .build();
      output.writeBytes(bytes);
      return extent;
    }
  }

  ParquetBuilder() {
    output.writeBytes(MAGIC);
  }

  int getSizeBytes() {
    return output.size();
  }

  void addBytes(byte[] bytes) {
    output.writeBytes(bytes);
  }

  Extent addExtent(CompressedPage page) {
    return page.appendTo(output);
  }

  /** Writes the pages of each column, and adds their extents to {@code index}. */
  void addRowGroup(
      List<List<CompressedPage>> columns,
      PageIndex.Builder index,
      long minPosition,
      long maxPosition) {
    int rowCount = index.getPagesList().stream().mapToInt(PageIndex.Page::getRowCount).sum();
    List<ColumnChunk> chunks = new ArrayList<>();
    long totalBytes = 0;
    for (int column = 0; column < columns.size(); column++) {
      ColumnMetaData metadata = addColumn(column, columns.get(column), index, rowCount);
      totalBytes += metadata.getTotal_uncompressed_size();
      chunks.add(new ColumnChunk(0).setMeta_data(metadata));
    }
    chunks
        .getFirst()
        .getMeta_data()
        .setStatistics(
            new Statistics()
                .setNull_count(0)
                .setMin_value(new WireWriter().writeLong(minPosition).toByteArray())
                .setMax_value(new WireWriter().writeLong(maxPosition).toByteArray()));
    rowGroups.add(new RowGroup(chunks, totalBytes, rowCount));
  }

  /** Appends the footer, and returns the file. */
  byte[] finishFile() {
    List<SchemaElement> schema = new ArrayList<>();
    schema.add(new SchemaElement("record").setNum_children(COLUMN_NAMES.size()));
    for (int column = 0; column < COLUMN_NAMES.size(); column++) {
      schema.add(
          new SchemaElement(COLUMN_NAMES.get(column))
              .setType(getType(column))
              .setRepetition_type(FieldRepetitionType.REQUIRED));
    }
    long rowCount = rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum();
    FileMetaData footer =
        new FileMetaData(1, schema, rowCount, rowGroups)
            .setCreated_by("rangelog")
            .setColumn_orders(
                Collections.nCopies(
                    COLUMN_NAMES.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
    int footerOffset = output.size();
    try {
      Util.writeFileMetaData(footer, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    addBytes(
        new WireWriter().writeInt(output.size() - footerOffset).writeBytes(MAGIC).toByteArray());
    return output.toByteArray();
  }

  private ColumnMetaData addColumn(
      int column, List<CompressedPage> pages, PageIndex.Builder index, int rowCount) {
    int startOffset = output.size();
    long savedBytes = 0;
    for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
      CompressedPage page = pages.get(pageIndex);
      PageIndex.Page.Builder entry = index.getPagesBuilder(pageIndex);
      PageHeader header =
          new PageHeader(PageType.DATA_PAGE, page.uncompressedBytes, page.bytes.length)
              .setData_page_header(
                  new DataPageHeader(
                      entry.getRowCount(), Encoding.PLAIN, Encoding.RLE, Encoding.RLE));
      try {
        Util.writePageHeader(header, output);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      entry.addColumns(addExtent(page));
      savedBytes += page.uncompressedBytes - page.bytes.length;
    }
    int sizeBytes = output.size() - startOffset;
    return new ColumnMetaData(
        getType(column),
        List.of(Encoding.PLAIN),
        List.of(COLUMN_NAMES.get(column)),
        CompressionCodec.ZSTD,
        rowCount,
        sizeBytes + savedBytes,
        sizeBytes,
        startOffset);
  }

  private static Type getType(int column) {
    return column == 0 ? Type.INT64 : Type.BYTE_ARRAY;
  }
}
