package io.rangelog.broker.dataplane.delivery;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.HeaderFilter;
import io.rangelog.protocol.HeaderIndex;
import io.rangelog.protocol.PagedDelivery;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.WireReader;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.MemoryBudgets;
import io.rangelog.runtime.ReferenceCounted;
import io.rangelog.runtime.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The records of one stream in (afterPosition, throughPosition], encoded as the slices of a {@link
 * Delivery} through that position. A subscriber that takes all of them is sent this buffer itself.
 * The chunk also keeps what subscribers derive from it. Thread-safe.
 */
final class Chunk extends ReferenceCounted {
  /** A heap byte weighs this many direct bytes, so one limit on the weight bounds both. */
  private static final int HEAP_WEIGHT = MemoryBudgets.CHUNK_HEAP_WEIGHT;

  /** The objects around a buffer or a frame, and their entries in maps. */
  private static final int OBJECT_HEAP_BYTES = 400;

  private static final int INTERVAL_HEAP_BYTES = 48;
  private static final int MATCHES_HEAP_BYTES = 128;

  private static final int HASH_HEAP_BYTES = 16;

  /** Room for the chunk itself, and for about three divisions of its keys. */
  private static final int MAX_COPY_WEIGHT_FACTOR = 5;

  record FrameKey(Selection selection, long afterPosition, long throughPosition) {}

  private final long afterPosition;
  private final long throughPosition;
  private final SharedBuffer slices;

  /** The same slices as a {@link PagedDelivery}, or null if the blocks are not stored that way. */
  private final @Nullable SharedBuffer pagedSlices;

  private final ChunkIndex index;

  /** By encoded filter, which is far smaller than a parsed one. */
  private final Map<ByteString, BitSet> matchesByFilter = new HashMap<>();

  private final Map<FrameKey, DeliveryFrame> frames = new HashMap<>();
  private final AtomicBoolean isReadAheadClaimed = new AtomicBoolean();

  /** Null while a scan has served the only filter, which is the cheapest way to do that. */
  private @Nullable HeaderIndex headerIndex;

  /** The hash codes of the keys of the frames that were encoded, but not kept. */
  private @Nullable IntHashSet copyKeyHashes;

  private long directBytes;
  private long heapBytes;
  private volatile long weightBytes;

  Chunk(List<Block> blocks, long afterPosition, long throughPosition, EventLoop loop) {
    this(blocks, blocks, afterPosition, throughPosition, loop);
  }

  /** {@code blocks} are the plain forms of {@code storedBlocks}. */
  Chunk(
      List<Block> storedBlocks,
      List<Block> blocks,
      long afterPosition,
      long throughPosition,
      EventLoop loop) {
    this.afterPosition = afterPosition;
    this.throughPosition = throughPosition;
    int recordCount = 0;
    int sizeBytes = 0;
    for (Block block : blocks) {
      int from = block.countRecordsThrough(afterPosition);
      int to = block.countRecordsThrough(throughPosition);
      if (from < to) {
        recordCount += to - from;
        sizeBytes +=
            Delivery.computeSliceHeaderBytes(
                    throughPosition - block.getRecordPosition(from), to - from)
                + block.getRecordOffset(to)
                - block.getRecordOffset(from);
      }
    }
    this.slices = loop.allocateBuffer(sizeBytes);
    ByteBuffer target = slices.createView();
    ChunkIndex.Builder indexBuilder = new ChunkIndex.Builder(recordCount);
    for (Block block : blocks) {
      writeSlice(block, target, indexBuilder);
    }
    this.index = indexBuilder.build(loop);
    addWeight(slices);
    addWeight(index.getBuffer());
    this.pagedSlices =
        PagedDelivery.listSlicePieces(
                storedBlocks, blocks, afterPosition, throughPosition, sizeBytes)
            .map(pieces -> joinPieces(pieces, loop))
            .orElse(null);
    if (pagedSlices != null) {
      addWeight(pagedSlices);
    }
  }

  long getAfterPosition() {
    return afterPosition;
  }

  long getThroughPosition() {
    return throughPosition;
  }

  SharedBuffer getSlices() {
    return slices;
  }

  @Nullable SharedBuffer getPagedSlices() {
    return pagedSlices;
  }

  ChunkIndex getIndex() {
    requireReferenced();
    return index;
  }

  /** Returns what the chunk counts toward the cache's capacity. It grows with derived data. */
  long getWeightBytes() {
    return weightBytes;
  }

  /**
   * Returns the indexes of the records that match {@code filter}, which the caller must not change.
   *
   * @param expectsOtherFilters builds the header index even for the first filter
   * @param scratchArrays returns an array of at least the given length
   */
  synchronized BitSet findMatches(
      HeaderFilter filter, boolean expectsOtherFilters, IntFunction<byte[]> scratchArrays) {
    ByteString key = filter.getEncoded();
    BitSet matches = matchesByFilter.get(key);
    if (matches == null) {
      matches =
          evaluateFilter(filter, expectsOtherFilters, scratchArrays.apply(slices.getSizeBytes()));
      matchesByFilter.put(key, matches);
      addWeight(0, (long) MATCHES_HEAP_BYTES + matches.size() / Byte.SIZE + key.size());
    }
    return matches;
  }

  /** The caller must release the frame. */
  synchronized @Nullable DeliveryFrame acquireFrame(FrameKey key) {
    DeliveryFrame frame = frames.get(key);
    if (frame != null) {
      frame.body().retain();
    }
    return frame;
  }

  /**
   * Returns whether to keep a frame that copies some records: it was requested before, and there is
   * room. After a handoff, all consumers read the same parts of a stream.
   */
  synchronized boolean admitCopy(FrameKey key) {
    if (weightBytes >= (long) MAX_COPY_WEIGHT_FACTOR * slices.getSizeBytes()) {
      return false;
    }
    if (copyKeyHashes == null) {
      copyKeyHashes = new IntHashSet();
    }
    boolean isFirstRequest = copyKeyHashes.add(key.hashCode());
    addWeight(0, isFirstRequest ? HASH_HEAP_BYTES : 0);
    return !isFirstRequest;
  }

  /** The caller keeps its reference to {@code frame}. */
  synchronized void addFrame(FrameKey key, DeliveryFrame frame) {
    if (frames.putIfAbsent(key, frame) != null) {
      return;
    }
    frame.body().retain();
    long intervalCount = key.selection().intervals().getIntervals().size();
    long filterBytes = Selection.estimateHeapBytes(key.selection().filter());
    addWeight(0, OBJECT_HEAP_BYTES + intervalCount * INTERVAL_HEAP_BYTES + filterBytes);
    if (!frame.body().equals(slices) && !frame.body().equals(pagedSlices)) {
      addWeight(frame.body());
    }
  }

  /** Returns true once, so that only one of the chunk's readers looks for a chunk to read ahead. */
  boolean claimReadAhead() {
    return !isReadAheadClaimed.getAndSet(true);
  }

  @Override
  protected synchronized void deallocate() {
    slices.release();
    if (pagedSlices != null) {
      pagedSlices.release();
    }
    index.getBuffer().release();
    frames.values().forEach(DeliveryFrame::release);
  }

  private static SharedBuffer joinPieces(List<ByteBuffer> pieces, EventLoop loop) {
    SharedBuffer buffer =
        loop.allocateBuffer(pieces.stream().mapToInt(ByteBuffer::remaining).sum());
    pieces.forEach(buffer.createView()::put);
    return buffer;
  }

  private void writeSlice(Block block, ByteBuffer target, ChunkIndex.Builder indexBuilder) {
    int from = block.countRecordsThrough(afterPosition);
    int to = block.countRecordsThrough(throughPosition);
    if (from >= to) {
      return;
    }
    long firstPosition = block.getRecordPosition(from);
    Delivery.writeSliceHeader(target, throughPosition - firstPosition, to - from);
    int sourceOffset = block.getRecordOffset(from);
    int startOffset = target.position();
    for (int i = from; i < to; i++) {
      int endOffset = target.position() + block.getRecordOffset(i + 1) - sourceOffset;
      indexBuilder.addRecord(firstPosition + i - from, block.getKeyHash(i), startOffset, endOffset);
      startOffset = endOffset;
    }
    target.put(block.getArray(), sourceOffset, block.getRecordOffset(to) - sourceOffset);
  }

  private BitSet evaluateFilter(HeaderFilter filter, boolean expectsOtherFilters, byte[] array) {
    ByteBuffer source = slices.createView();
    RecordView record = new RecordView();
    IntFunction<RecordView> records = recordIndex -> readRecord(source, recordIndex, array, record);
    if (matchesByFilter.isEmpty() && !expectsOtherFilters) {
      BitSet matches = new BitSet(index.getRecordCount());
      for (int i = 0; i < index.getRecordCount(); i++) {
        if (filter.matchesRecord(records.apply(i))) {
          matches.set(i);
        }
      }
      return matches;
    }
    if (headerIndex == null) {
      headerIndex = new HeaderIndex(index.getRecordCount());
    }
    long previousBytes = headerIndex.getHeapBytes();
    BitSet matches = headerIndex.findMatches(filter, records);
    addWeight(0, headerIndex.getHeapBytes() - previousBytes);
    return matches;
  }

  private RecordView readRecord(
      ByteBuffer source, int recordIndex, byte[] array, RecordView record) {
    int offset = index.getStartOffset(recordIndex);
    int length = index.getEndOffset(recordIndex) - offset;
    source.get(offset, array, 0, length);
    record.read(new WireReader(array, 0, length));
    return record;
  }

  private void addWeight(SharedBuffer buffer) {
    int bufferHeapBytes = buffer.getDirectBytes() == 0 ? buffer.getSizeBytes() : 0;
    addWeight(buffer.getDirectBytes(), OBJECT_HEAP_BYTES + bufferHeapBytes);
  }

  private void addWeight(long addedDirectBytes, long addedHeapBytes) {
    directBytes += addedDirectBytes;
    heapBytes += addedHeapBytes;
    weightBytes = Math.max(directBytes, HEAP_WEIGHT * heapBytes);
  }
}
