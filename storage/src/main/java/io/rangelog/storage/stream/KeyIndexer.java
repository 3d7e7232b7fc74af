package io.rangelog.storage.stream;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskQueue;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.KeyQuery;
import io.rangelog.storage.StorageConfig;
import io.rangelog.storage.keyindex.BlockSpan;
import io.rangelog.storage.keyindex.StreamKeyIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the key indexes of all streams up to date and within their memory, on a disk thread of its
 * own. New blocks come from the tail cache after each flush. Those that have left it are read from
 * the data file, one stream at a time. Thread-safe.
 */
public final class KeyIndexer {
  /** The next table of one stream takes at most this part of the memory. */
  private static final int TABLE_HEAP_DIVISOR = 4;

  /** A restart reads the blocks of an unwritten table again, up to this many tail caches. */
  private static final int TABLE_DATA_FACTOR = 4;

  private static final int MAX_SELECTION_BYTES = 1 << 30;

  private final StorageConfig config;
  private final Disk disk;
  private final TailCache cache;
  private final LongFunction<@Nullable StoredStream> streams;
  private final AtomicLong heapBytes = new AtomicLong();

  // Guarded by this object's lock, which is never held for I/O or for the lock of an index.
  /** By file number. The least recently used comes first. */
  private final Map<Long, StreamKeyIndex> indexes = new LinkedHashMap<>(16, 0.75f, true);

  /** By stream ID, whether its last table is to be written, because no append is expected. */
  private final SequencedMap<Long, Boolean> updates = new LinkedHashMap<>();

  /** The IDs of the streams whose next blocks are only in their data files. */
  private final SequencedSet<Long> backfills = new LinkedHashSet<>();

  private boolean isRunning;

  /** Null until {@link #enable}. */
  private volatile @Nullable Resources resources;

  private record Resources(
      long maxHeapBytes, BooleanSupplier hasSpace, DiskQueue queue, StreamFileReader reader) {}

  KeyIndexer(
      StorageConfig config,
      Disk disk,
      TailCache cache,
      LongFunction<@Nullable StoredStream> streams) {
    this.config = config;
    this.disk = disk;
    this.cache = cache;
    this.streams = streams;
  }

  /** Tables are written only while {@code hasSpace}, which any thread may call. */
  public synchronized void enable(long maxHeapBytes, BooleanSupplier hasSpace) {
    if (resources == null) {
      resources =
          new Resources(
              maxHeapBytes,
              hasSpace,
              disk.createQueue("key-index"),
              new StreamFileReader(config, disk, ReadErrorPolicy.ZERO_FILL));
    }
  }

  /** Has the stream's new blocks indexed. */
  void requestUpdate(StoredStream stream) {
    if (stream.writtenBytes >= config.indexIntervalBytes()) {
      queueUpdate(stream.getStreamId(), /* isFinal= */ false);
    }
  }

  /** Also has the last table written, because no append is expected. On the data loop. */
  void finishStream(StoredStream stream) {
    if (stream.getSizeBytes() >= config.indexIntervalBytes()) {
      queueUpdate(stream.getStreamId(), /* isFinal= */ true);
    }
  }

  private synchronized void queueUpdate(long streamId, boolean isFinal) {
    if (resources != null) {
      updates.merge(streamId, isFinal, Boolean::logicalOr);
      startStep();
    }
  }

  /** Returns the first or last span of the query that may have its hash. On a disk thread. */
  @Nullable BlockSpan findSpan(StoredStream stream, KeyQuery query) {
    if (resources == null) {
      return BlockSpan.createUnindexed(query.afterPosition(), query.throughPosition());
    }
    StreamKeyIndex index = getIndex(stream);
    addCachedBlocks(stream, index, query.throughPosition());
    BlockSpan span = index.findSpan(query);
    if (isOverBudget() || (span != null && !span.isIndexed() && isBehind(stream, index))) {
      queueUpdate(stream.getStreamId(), /* isFinal= */ false);
    }
    return span;
  }

  private synchronized StreamKeyIndex getIndex(StoredStream stream) {
    return indexes.computeIfAbsent(
        stream.getFileNumber(),
        _ ->
            new StreamKeyIndex(
                disk,
                stream.getStreamId(),
                stream.getKeyIndexFileName(),
                new StreamKeyIndex.Sizes(
                    config.indexIntervalBytes(),
                    TABLE_DATA_FACTOR * config.tailCacheBytes() / config.indexIntervalBytes(),
                    getResources().maxHeapBytes() / TABLE_HEAP_DIVISOR),
                heapBytes));
  }

  /** Copies only the start of each block, which has the key hashes. */
  private void addCachedBlocks(StoredStream stream, StreamKeyIndex index, long throughPosition) {
    // Concurrent searches would otherwise copy the same blocks.
    synchronized (index) {
      long position = index.getEnd().position();
      CachedBlocks.Selection selection =
          position < throughPosition
              ? stream.cachedBlocks.select(position, Long.MAX_VALUE, MAX_SELECTION_BYTES)
              : null;
      if (selection == null) {
        return;
      }
      ByteBuffer buffer = ByteBuffer.allocate(Block.HEADER_BYTES);
      for (int i = selection.start(); i < selection.end(); i++) {
        long address = selection.blocks().getAddress(i);
        if (!cache.copy(address, Block.HEADER_BYTES, buffer.clear())) {
          return;
        }
        int length = Block.wrap(buffer.array(), 0).getKeyHashesEndBytes();
        if (length > buffer.capacity()) {
          buffer = ByteBuffer.allocate(2 * length);
        }
        if (!cache.copy(address, length, buffer.clear())
            || !index.tryAddBlock(Block.wrap(buffer.array(), 0))) {
          return;
        }
      }
    }
  }

  /** Fewer blocks than one span need no index, since a search reads them at once. */
  private boolean isBehind(StoredStream stream, StreamKeyIndex index) {
    BlockBoundary end = index.getEnd();
    return index.isFull()
        || (end.position() < stream.writtenPosition
            && stream.writtenBytes - end.offsetBytes() >= config.indexIntervalBytes());
  }

  private boolean isOverBudget() {
    return heapBytes.get() > getResources().maxHeapBytes();
  }

  private synchronized void startStep() {
    if (!isRunning && (!updates.isEmpty() || !backfills.isEmpty() || isOverBudget())) {
      isRunning = true;
      getResources().queue().submit(this::runStep, this::finishStep);
    }
  }

  private synchronized void finishStep() {
    isRunning = false;
    startStep();
  }

  private void runStep() throws IOException {
    if (isOverBudget()) {
      freeMemory();
      return;
    }
    Map.Entry<Long, Boolean> update;
    Long backfillId;
    synchronized (this) {
      update = updates.pollFirstEntry();
      backfillId = update != null || backfills.isEmpty() ? null : backfills.removeFirst();
    }
    if (update != null) {
      updateIndex(update.getKey(), update.getValue());
    } else if (backfillId != null && backfillIndex(backfillId)) {
      synchronized (this) {
        backfills.addFirst(backfillId);
      }
    }
  }

  private void updateIndex(long streamId, boolean isFinal) throws IOException {
    StoredStream stream = streams.apply(streamId);
    if (stream == null || !getResources().hasSpace().getAsBoolean()) {
      return;
    }
    StreamKeyIndex index = getIndex(stream);
    addCachedBlocks(stream, index, Long.MAX_VALUE);
    if (index.isFull()) {
      if (tryWriteTable(index)) {
        queueUpdate(streamId, isFinal);
      }
    } else if (isBehind(stream, index)) {
      synchronized (this) {
        backfills.add(streamId);
      }
    } else if (isFinal) {
      tryWriteTable(index);
    }
  }

  /** Indexes one read of the data file. Returns whether another one should follow. */
  private boolean backfillIndex(long streamId) throws IOException {
    StoredStream stream = streams.apply(streamId);
    if (stream == null || !getResources().hasSpace().getAsBoolean()) {
      return false;
    }
    StreamKeyIndex index = getIndex(stream);
    addCachedBlocks(stream, index, Long.MAX_VALUE);
    if (index.isFull()) {
      return tryWriteTable(index);
    }
    BlockBoundary end = index.getEnd();
    List<Block> blocks = List.of();
    if (end.position() < stream.writtenPosition) {
      BlockSpan span =
          new BlockSpan(
              end.position(), stream.writtenPosition, end.offsetBytes(), config.writeBufferBytes());
      // The scrub and the readers report a damaged block, and the next request continues here.
      blocks = getResources().reader().readSpan(stream, span, _ -> {});
    }
    if (blocks.isEmpty()) {
      tryWriteTable(index);
      return false;
    }
    blocks.forEach(index::tryAddBlock);
    return true;
  }

  /** Writes the largest table if unwritten ones dominate, and else forgets the coldest stream. */
  private void freeMemory() throws IOException {
    List<Map.Entry<Long, StreamKeyIndex>> entries;
    synchronized (this) {
      entries = indexes.entrySet().stream().map(Map.Entry::copyOf).toList();
    }
    List<StreamKeyIndex> candidates = entries.stream().map(Map.Entry::getValue).toList();
    if (candidates.stream().mapToLong(StreamKeyIndex::getBuilderHeapBytes).sum()
        > getResources().maxHeapBytes() / TABLE_HEAP_DIVISOR * (TABLE_HEAP_DIVISOR - 1)) {
      tryWriteTable(
          Collections.max(
              candidates, Comparator.comparingLong(StreamKeyIndex::getBuilderHeapBytes)));
      return;
    }
    // One pass frees a sixteenth of the memory, so its cost is shared by many streams.
    long targetBytes = getResources().maxHeapBytes() / 16 * 15;
    for (int i = 0; i < entries.size() && heapBytes.get() > targetBytes; i++) {
      tryWriteTable(candidates.get(i));
      synchronized (this) {
        indexes.remove(entries.get(i).getKey());
      }
      candidates.get(i).discard();
    }
  }

  /** Frees the next table in any case. Returns false if it is not stored for lack of a file. */
  private boolean tryWriteTable(StreamKeyIndex index) throws IOException {
    if (!hasStream(index) || !getResources().hasSpace().getAsBoolean()) {
      index.dropBuilder();
      return false;
    }
    boolean isWritten = index.writeTable();
    // A write that raced with the stream's deletion may have created the file again.
    if (!hasStream(index)) {
      disk.delete(index.getFileName());
    }
    return isWritten;
  }

  private boolean hasStream(StreamKeyIndex index) {
    StoredStream stream = streams.apply(index.getStreamId());
    return stream != null && stream.getKeyIndexFileName().equals(index.getFileName());
  }

  private Resources getResources() {
    return Objects.requireNonNull(resources);
  }
}
