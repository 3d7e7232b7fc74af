package io.rangelog.storage.keyindex;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.SortedLists;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskFile;
import io.rangelog.runtime.DiskFullException;
import io.rangelog.runtime.UnreadableFileException;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.KeyQuery;
import io.rangelog.storage.Sectors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored tables of one stream, and the next one. Any disk thread may search it and add blocks,
 * but only one writes its file.
 */
public final class StreamKeyIndex {
  private static final Logger LOGGER = LoggerFactory.getLogger(StreamKeyIndex.class);
  private static final int FIXED_HEAP_BYTES = 512;
  private static final int MAX_WRITE_BYTES = 256 << 10;

  /** When a span and a table end. Each limit may be exceeded by one block. */
  public record Sizes(int spanBytes, long tableSpanCount, long tableHeapBytes) {}

  private final Disk disk;
  private final long streamId;
  private final String fileName;
  private final Sizes sizes;
  private final int maxEntryCount;
  private final AtomicLong totalHeapBytes;

  /** Immutable, so that a search reads the file without the lock. Null until the file is read. */
  private @Nullable List<KeyTable> tables;

  private @Nullable KeyTableBuilder builder;

  /** The builder takes no further block, so it may be encoded without the lock. */
  private boolean isSealed;

  private boolean isDiscarded;
  private long tablesHeapBytes;
  private long heapBytes;
  private volatile long builderHeapBytes;

  /** Keeps its heap counted in {@code totalHeapBytes} until {@link #discard}. */
  public StreamKeyIndex(
      Disk disk, long streamId, String fileName, Sizes sizes, AtomicLong totalHeapBytes) {
    this.disk = disk;
    this.streamId = streamId;
    this.fileName = fileName;
    this.sizes = sizes;
    this.totalHeapBytes = totalHeapBytes;
    this.maxEntryCount =
        Integer.highestOneBit(
            Math.clamp(
                sizes.tableHeapBytes() / KeyTableBuilder.HEAP_BYTES_PER_ENTRY,
                1,
                KeyTable.MAX_ENTRY_COUNT));
  }

  public long getStreamId() {
    return streamId;
  }

  public String getFileName() {
    return fileName;
  }

  /** Returns the heap that writing the next table would free. */
  public long getBuilderHeapBytes() {
    return builderHeapBytes;
  }

  /** Returns the boundary after the last indexed block. The first call reads the file. */
  public synchronized BlockBoundary getEnd() {
    List<KeyTable> stored = loadTables();
    if (builder != null) {
      return builder.getEnd();
    }
    return stored.isEmpty() ? BlockBoundary.START : stored.getLast().getEnd();
  }

  /** Returns whether {@link #writeTable} must precede the next block. */
  public synchronized boolean isFull() {
    return isSealed;
  }

  /**
   * Adds {@code block} if it follows the end and the table has room. Only its header and its key
   * hashes are read.
   */
  public synchronized boolean tryAddBlock(Block block) {
    BlockBoundary end = getEnd();
    if (isSealed
        || isDiscarded
        || block.getPreviousPosition() > end.position()
        || block.getLastPosition() <= end.position()) {
      return false;
    }
    if (builder == null) {
      builder = new KeyTableBuilder(end, sizes.spanBytes(), 0);
    }
    if (!builder.getSpans().isEmpty()
        && (builder.getEntryCount() + block.getRecordCount() > maxEntryCount
            || builder.getSpans().size()
                >= Math.min(sizes.tableSpanCount(), KeyTable.MAX_SPAN_COUNT))) {
      isSealed = true;
      return false;
    }
    builder.addBlock(block);
    updateHeapBytes();
    return true;
  }

  /** Returns the first or last span of the query that may have its hash, or null if none can. */
  public @Nullable BlockSpan findSpan(KeyQuery query) {
    List<KeyTable> stored;
    BlockSpan unstoredSpan;
    synchronized (this) {
      stored = loadTables();
      unstoredSpan = findUnstoredSpan(query);
    }
    if (query.isBackward() && unstoredSpan != null) {
      return unstoredSpan;
    }
    int startIndex =
        SortedLists.countAtMost(stored, table -> table.getEnd().position(), query.afterPosition());
    int endIndex =
        SortedLists.countAtMost(stored, KeyTable::getAfterPosition, query.throughPosition() - 1);
    BlockSpan storedSpan =
        startIndex < endIndex ? searchTables(stored.subList(startIndex, endIndex), query) : null;
    return storedSpan != null ? storedSpan : unstoredSpan;
  }

  /**
   * Stores the next table and frees its memory. It is dropped if it is smaller than a span, which a
   * search reads anyway.
   *
   * @return false if the disk has refused the table, which is then dropped too
   */
  public boolean writeTable() throws IOException {
    KeyTableBuilder sealed;
    long fileOffset;
    boolean wasFull;
    synchronized (this) {
      sealed = builder;
      wasFull = isSealed;
      if (sealed == null || (!wasFull && countBytes(sealed) < sizes.spanBytes())) {
        dropBuilder();
        return true;
      }
      isSealed = true;
      fileOffset = loadTables().isEmpty() ? 0 : loadTables().getLast().getEndFileOffset();
    }
    byte[] bytes = KeyTable.encodeTable(streamId, sealed);
    boolean isWritten = tryWriteBytes(bytes, fileOffset);
    synchronized (this) {
      // Otherwise a search has found an earlier table damaged.
      if (sealed == builder) {
        dropBuilder();
        if (isWritten) {
          setTables(
              Stream.concat(loadTables().stream(), Stream.of(new KeyTable(bytes, fileOffset)))
                  .toList());
        }
        if (isWritten && wasFull) {
          // The next table will probably be as large, and growing it costs as much as filling it.
          builder = new KeyTableBuilder(getEnd(), sizes.spanBytes(), sealed.getHashes().length);
          updateHeapBytes();
        }
      }
    }
    return isWritten;
  }

  /** Frees the next table without storing it. */
  public synchronized void dropBuilder() {
    builder = null;
    isSealed = false;
    updateHeapBytes();
  }

  /** Stops counting the heap. A running search still gets a right answer. */
  public synchronized void discard() {
    isDiscarded = true;
    dropBuilder();
  }

  private @Nullable BlockSpan findUnstoredSpan(KeyQuery query) {
    long endPosition = getEnd().position();
    BlockSpan unindexed =
        query.overlaps(endPosition, Long.MAX_VALUE)
            ? BlockSpan.createUnindexed(endPosition, query.throughPosition())
            : null;
    if (builder == null || (query.isBackward() && unindexed != null)) {
      return unindexed;
    }
    BlockSpan span = builder.findSpan(query);
    return span != null ? span : unindexed;
  }

  private @Nullable BlockSpan searchTables(List<KeyTable> candidates, KeyQuery query) {
    List<KeyTable> ordered = query.isBackward() ? candidates.reversed() : candidates;
    KeyTable current = ordered.getFirst();
    try (DiskFile file = disk.open(fileName, Disk.OpenMode.EXISTING)) {
      for (KeyTable table : ordered) {
        current = table;
        BlockSpan span = table.findSpan(file, query);
        if (span != null) {
          return span;
        }
      }
      return null;
    } catch (IOException | MalformedDataException e) {
      dropTablesFrom(current, e);
      return BlockSpan.createUnindexed(current.getAfterPosition(), current.getEnd().position());
    }
  }

  /** The next tables overwrite these. */
  private synchronized void dropTablesFrom(KeyTable damaged, Exception cause) {
    int index = loadTables().indexOf(damaged);
    if (index >= 0 && !isDiscarded) {
      LOGGER.warn("Rebuilding a part of {}: {}", fileName, cause.toString());
      setTables(List.copyOf(loadTables().subList(0, index)));
      dropBuilder();
    }
  }

  private boolean tryWriteBytes(byte[] bytes, long fileOffset) throws IOException {
    try (DiskFile file = disk.open(fileName, Disk.OpenMode.CREATE)) {
      for (int offset = 0; offset < bytes.length; offset += MAX_WRITE_BYTES) {
        int length = Math.min(MAX_WRITE_BYTES, bytes.length - offset);
        Sectors.writeOrZeroFill(
            disk, file, ByteBuffer.wrap(bytes, offset, length), fileOffset + offset);
      }
      // No answer depends on this, but an unsynced file keeps a descriptor.
      disk.syncFiles(List.of(file));
      return true;
    } catch (DiskFullException | UnreadableFileException e) {
      LOGGER.warn("Cannot extend {}: {}", fileName, e.toString());
      return false;
    }
  }

  private List<KeyTable> loadTables() {
    if (tables == null) {
      setTables(readHeaders());
    }
    return Objects.requireNonNull(tables);
  }

  /** Stops at the first header that is damaged or does not continue the others. */
  private List<KeyTable> readHeaders() {
    List<KeyTable> headers = new ArrayList<>();
    try (DiskFile file = disk.open(fileName, Disk.OpenMode.EXISTING)) {
      long sizeBytes = file.getSizeBytes();
      long position = 0;
      for (long offset = 0; offset < sizeBytes; offset = headers.getLast().getEndFileOffset()) {
        KeyTable table = KeyTable.readHeader(file, offset);
        if (table.getStreamId() != streamId
            || table.getAfterPosition() != position
            || table.getEndFileOffset() > sizeBytes) {
          break;
        }
        headers.add(table);
        position = table.getEnd().position();
      }
    } catch (IOException | MalformedDataException e) {
      LOGGER.debug("Keeping {} tables of {}: {}", headers.size(), fileName, e.toString());
    }
    return List.copyOf(headers);
  }

  private void setTables(List<KeyTable> newTables) {
    tables = newTables;
    tablesHeapBytes = newTables.stream().mapToLong(KeyTable::getHeapBytes).sum();
    updateHeapBytes();
  }

  private void updateHeapBytes() {
    long newBuilderBytes = builder == null ? 0 : builder.getHeapBytes();
    long newHeapBytes = isDiscarded ? 0 : FIXED_HEAP_BYTES + tablesHeapBytes + newBuilderBytes;
    if (newHeapBytes != heapBytes) {
      totalHeapBytes.addAndGet(newHeapBytes - heapBytes);
      heapBytes = newHeapBytes;
      builderHeapBytes = newBuilderBytes;
    }
  }

  private static long countBytes(KeyTableBuilder table) {
    return table.getEnd().offsetBytes() - table.getStart().offsetBytes();
  }
}
