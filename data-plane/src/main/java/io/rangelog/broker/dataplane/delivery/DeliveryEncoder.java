package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.CompressedDelivery;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.DeliveryBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HeaderFilter;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.agrona.collections.MutableInteger;

/** Encodes the frames of one delivery loop. The caller must release each frame. */
final class DeliveryEncoder {
  private static final byte[] NO_BYTES = {};

  /** Only a chunk with an unusually large block exceeds this. */
  private static final int MAX_SCRATCH_BYTES = 1 << 20;

  /**
   * A connection copies a heap body behind its other frames. Up to this size, that costs less than
   * a pooled buffer and a further part in the write.
   */
  private static final int MAX_HEAP_BODY_BYTES = 8 << 10;

  /** The records of {@code chunk} in (afterPosition, throughPosition]. */
  record Part(Chunk chunk, long afterPosition, long throughPosition) {}

  private interface SliceVisitor {
    /** The records from {@code fromIndex} up to {@code toIndex} are adjacent in one block. */
    void visitSlice(int fromIndex, int toIndex);
  }

  private final EventLoop loop;
  private final DeliveryBatch batch = new DeliveryBatch();
  private HeaderFilter lastFilter = HeaderFilter.MATCH_ALL;
  private byte[] scratchArray = NO_BYTES;

  DeliveryEncoder(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * As {@link #encodeFrame}, but the chunk keeps the frame for other subscribers.
   *
   * @param sharesCopies false spares the cache's memory a frame that only copies some records,
   *     until a second subscriber requests it
   */
  DeliveryFrame encodeSharedFrame(Selection selection, Part part, boolean sharesCopies) {
    Chunk chunk = part.chunk();
    Chunk.FrameKey key =
        new Chunk.FrameKey(selection, part.afterPosition(), part.throughPosition());
    DeliveryFrame frame = chunk.acquireFrame(key);
    if (frame == null) {
      frame = encodeFrame(selection, List.of(part), part.throughPosition());
      if (sharesCopies
          || selection.codec().compressesAlone(frame.uncompressedBytes())
          || frame.body().equals(chunk.getSlices())
          || chunk.admitCopy(key)) {
        chunk.addFrame(key, frame);
      }
    }
    return frame;
  }

  /** Encodes the selected records of {@code parts}, which are in position order. */
  DeliveryFrame encodeFrame(Selection selection, List<Part> parts, long throughPosition) {
    Map<Chunk, BitSet> recordsByChunk = new HashMap<>();
    for (Part part : parts) {
      recordsByChunk.computeIfAbsent(part.chunk(), chunk -> selectRecords(selection, chunk));
    }
    if (selection.positionsOnly()) {
      return encodeFirstPosition(selection.intervals(), parts, recordsByChunk, throughPosition);
    }
    DeliveryFrame frame = encodeRecords(selection, parts, recordsByChunk, throughPosition);
    if (!selection.codec().compressesAlone(frame.getSizeBytes())) {
      return frame;
    }
    Optional<DeliveryFrame> compressed =
        selection.codec() == DeliveryCodec.LZ4
            ? compressWithLz4(frame)
            : compressBatch(List.of(frame));
    compressed.ifPresent(_ -> frame.release());
    return compressed.orElse(frame);
  }

  /** Returns nothing if compression gains too little. The caller keeps its references. */
  Optional<DeliveryFrame> compressBatch(List<DeliveryFrame> frames) {
    int recordCount = 0;
    int sizeBytes = 0;
    for (DeliveryFrame frame : frames) {
      batch.addDelivery(frame.header(), frame.body().createView());
      recordCount += frame.recordCount();
      sizeBytes += frame.getSizeBytes();
    }
    WireWriter payload = batch.buildPayload();
    if (payload.getSize() > sizeBytes * CompressedDelivery.MAX_COMPRESSED_FRACTION) {
      return Optional.empty();
    }
    // The cache may keep a frame that is compressed alone, and its heap budget is small.
    SharedBuffer body =
        payload.getSize() <= MAX_HEAP_BODY_BYTES
                && !DeliveryCodec.ZSTD.compressesAlone(frames.getFirst().getSizeBytes())
            ? new SharedBuffer(ByteBuffer.wrap(payload.toByteArray()))
            : copyToBuffer(payload);
    return Optional.of(
        new DeliveryFrame(FrameType.DELIVERY_BATCH, NO_BYTES, body, recordCount, sizeBytes));
  }

  /** Returns false only if a frame of {@code chunk} for {@code filter} would have no record. */
  boolean mayHaveMatches(Chunk chunk, HeaderFilter filter) {
    return filter.matchesAll() || !findMatches(chunk, filter).isEmpty();
  }

  private BitSet findMatches(Chunk chunk, HeaderFilter filter) {
    boolean expectsOtherFilters = !lastFilter.matchesAll() && !lastFilter.equals(filter);
    lastFilter = filter;
    return chunk.findMatches(filter, expectsOtherFilters, this::getScratchArray);
  }

  private BitSet selectRecords(Selection selection, Chunk chunk) {
    IntervalSet intervals = selection.intervals();
    if (selection.positionsOnly()) {
      intervals =
          IntervalSet.copyOf(
              intervals.getIntervals().stream().map(Delivery::widenToPrefix).toList());
    }
    ChunkIndex index = chunk.getIndex();
    return selection.filter().matchesAll()
        ? index.findRecords(intervals)
        : index.findRecords(intervals, () -> findMatches(chunk, selection.filter()));
  }

  private DeliveryFrame encodeRecords(
      Selection selection,
      List<Part> parts,
      Map<Chunk, BitSet> recordsByChunk,
      long throughPosition) {
    IntervalSet intervals = selection.intervals();
    if (parts.size() == 1 && isWholeChunk(parts.getFirst(), recordsByChunk, throughPosition)) {
      Chunk chunk = parts.getFirst().chunk();
      chunk.getSlices().retain();
      return createFrame(
          intervals, throughPosition, chunk.getSlices(), chunk.getIndex().getRecordCount());
    }
    // A key slice of a block has few records, so a gathering write would cost more than this copy.
    MutableInteger recordCount = new MutableInteger();
    MutableInteger sizeBytes = new MutableInteger();
    for (Part part : parts) {
      ChunkIndex index = part.chunk().getIndex();
      visitSlices(
          part,
          recordsByChunk,
          (from, to) -> {
            recordCount.addAndGet(to - from);
            sizeBytes.addAndGet(
                Delivery.computeSliceHeaderBytes(
                        throughPosition - index.getPosition(from), to - from)
                    + index.getEndOffset(to - 1)
                    - index.getStartOffset(from));
          });
    }
    // The cache may keep the frame of a compressing subscriber, and its heap budget is small.
    SharedBuffer body =
        sizeBytes.get() <= MAX_HEAP_BODY_BYTES
                && !selection.codec().compressesAlone(sizeBytes.get())
            ? new SharedBuffer(ByteBuffer.allocate(sizeBytes.get()))
            : loop.allocateBuffer(sizeBytes.get());
    ByteBuffer target = body.createView();
    for (Part part : parts) {
      ChunkIndex index = part.chunk().getIndex();
      ByteBuffer source = part.chunk().getSlices().createView();
      visitSlices(
          part,
          recordsByChunk,
          (from, to) -> {
            Delivery.writeSliceHeader(target, throughPosition - index.getPosition(from), to - from);
            int offset = index.getStartOffset(from);
            int length = index.getEndOffset(to - 1) - offset;
            target.put(target.position(), source, offset, length);
            target.position(target.position() + length);
          });
    }
    return createFrame(intervals, throughPosition, body, recordCount.get());
  }

  private static boolean isWholeChunk(
      Part part, Map<Chunk, BitSet> recordsByChunk, long throughPosition) {
    Chunk chunk = part.chunk();
    return part.afterPosition() <= chunk.getAfterPosition()
        && part.throughPosition() == chunk.getThroughPosition()
        && throughPosition == chunk.getThroughPosition()
        && Objects.requireNonNull(recordsByChunk.get(chunk)).cardinality()
            == chunk.getIndex().getRecordCount();
  }

  private static void visitSlices(
      Part part, Map<Chunk, BitSet> recordsByChunk, SliceVisitor visitor) {
    ChunkIndex index = part.chunk().getIndex();
    BitSet records = Objects.requireNonNull(recordsByChunk.get(part.chunk()));
    int endIndex = index.countRecordsThrough(part.throughPosition());
    int from = records.nextSetBit(index.countRecordsThrough(part.afterPosition()));
    while (from >= 0 && from < endIndex) {
      int to = from + 1;
      while (to < endIndex
          && records.get(to)
          && index.getStartOffset(to) == index.getEndOffset(to - 1)) {
        to++;
      }
      visitor.visitSlice(from, to);
      from = records.nextSetBit(to);
    }
  }

  private DeliveryFrame encodeFirstPosition(
      IntervalSet intervals,
      List<Part> parts,
      Map<Chunk, BitSet> recordsByChunk,
      long throughPosition) {
    for (Part part : parts) {
      ChunkIndex index = part.chunk().getIndex();
      int firstIndex =
          Objects.requireNonNull(recordsByChunk.get(part.chunk()))
              .nextSetBit(index.countRecordsThrough(part.afterPosition()));
      if (firstIndex >= 0 && index.getPosition(firstIndex) <= part.throughPosition()) {
        WireWriter slice =
            Delivery.encodeEmptyRecordSlice(throughPosition - index.getPosition(firstIndex));
        return createFrame(intervals, throughPosition, copyToBuffer(slice), 1);
      }
    }
    return createFrame(intervals, throughPosition, loop.allocateBuffer(0), 0);
  }

  private Optional<DeliveryFrame> compressWithLz4(DeliveryFrame frame) {
    byte[] payload = getScratchArray(frame.getSizeBytes());
    ByteBuffer.wrap(payload).put(frame.header()).put(frame.body().createView());
    return Optional.ofNullable(CompressedDelivery.compressPayload(payload, frame.getSizeBytes()))
        .map(
            compressed ->
                new DeliveryFrame(
                    FrameType.COMPRESSED_DELIVERY,
                    NO_BYTES,
                    copyToBuffer(compressed),
                    frame.recordCount(),
                    frame.uncompressedBytes()));
  }

  private static DeliveryFrame createFrame(
      IntervalSet intervals, long throughPosition, SharedBuffer slices, int recordCount) {
    return new DeliveryFrame(
        Delivery.encodeHeader(intervals, throughPosition, recordCount), slices, recordCount);
  }

  private SharedBuffer copyToBuffer(WireWriter writer) {
    SharedBuffer buffer = loop.allocateBuffer(writer.getSize());
    buffer.createView().put(writer.getArray(), 0, writer.getSize());
    return buffer;
  }

  private byte[] getScratchArray(int minLength) {
    if (minLength > MAX_SCRATCH_BYTES) {
      return new byte[minLength];
    }
    if (scratchArray.length < minLength) {
      scratchArray = new byte[Math.min(2 * minLength, MAX_SCRATCH_BYTES)];
    }
    return scratchArray;
  }
}
