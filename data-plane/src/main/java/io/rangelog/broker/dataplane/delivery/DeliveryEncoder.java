package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.CompressedDelivery;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.DeliveryBatch;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.HeaderFilter;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.PagedDelivery;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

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

  private final EventLoop loop;
  private final DeliveryBatch batch = new DeliveryBatch();
  private HeaderFilter lastFilter = HeaderFilter.MATCH_ALL;
  private byte[] scratchArray = NO_BYTES;

  DeliveryEncoder(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Returns the selected records of {@code part} unencoded if their session will compress them in a
   * batch, and else a frame that the chunk keeps for other subscribers.
   *
   * @param sharesCopies false spares the cache's memory a frame that only copies some records,
   *     until a second subscriber requests it
   * @param hasManyReaders whether to compress the records again, which takes fewer bytes than their
   *     stored pages
   */
  OutgoingDelivery prepareDelivery(
      Selection selection, Part part, boolean sharesCopies, boolean hasManyReaders) {
    Chunk chunk = part.chunk();
    Chunk.FrameKey key =
        new Chunk.FrameKey(selection, part.afterPosition(), part.throughPosition());
    DeliveryFrame frame = chunk.acquireFrame(key);
    if (frame != null) {
      return frame;
    }
    SelectedRecords records = selectRecords(selection, part, part.throughPosition());
    if (selection.codec().compressesInBatch(records.uncompressedBytes())) {
      return records;
    }
    frame =
        selection.codec() == DeliveryCodec.ZSTD && records.isWholeChunk() && !hasManyReaders
            ? encodeStoredPages(selection.intervals(), chunk)
            : null;
    if (frame == null) {
      frame = encodeSelected(selection, List.of(records), part.throughPosition());
    }
    if (sharesCopies
        || selection.codec().compressesAlone(frame.uncompressedBytes())
        || frame.body().equals(chunk.getSlices())
        || chunk.admitCopy(key)) {
      chunk.addFrame(key, frame);
    }
    return frame;
  }

  /** Encodes the selected records of {@code parts}, which are in position order. */
  DeliveryFrame encodeFrame(Selection selection, List<Part> parts, long throughPosition) {
    Map<Chunk, BitSet> recordsByChunk = new HashMap<>();
    List<SelectedRecords> selected = new ArrayList<>();
    for (Part part : parts) {
      BitSet records =
          recordsByChunk.computeIfAbsent(part.chunk(), chunk -> findRecords(selection, chunk));
      selected.add(new SelectedRecords(selection, part, records, throughPosition));
    }
    return encodeSelected(selection, selected, throughPosition);
  }

  /**
   * Returns nothing if compression gains too little. The caller keeps its references.
   *
   * @param isFiltered few sessions share such a frame, so its time counts more than its size
   */
  Optional<DeliveryFrame> compressBatch(
      List<? extends OutgoingDelivery> deliveries, boolean isFiltered) {
    int recordCount = 0;
    int sizeBytes = 0;
    for (OutgoingDelivery delivery : deliveries) {
      delivery.writePayload(batch.reserveDelivery(delivery.uncompressedBytes()));
      recordCount += delivery.recordCount();
      sizeBytes += delivery.uncompressedBytes();
    }
    WireWriter payload = batch.buildPayload(/* prefersSpeed= */ isFiltered);
    if (payload.getSize() > sizeBytes * CompressedDelivery.MAX_COMPRESSED_FRACTION) {
      return Optional.empty();
    }
    // The cache may keep a frame that is compressed alone, and its heap budget is small.
    SharedBuffer body =
        payload.getSize() <= MAX_HEAP_BODY_BYTES
                && !DeliveryCodec.ZSTD.compressesAlone(deliveries.getFirst().uncompressedBytes())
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

  private SelectedRecords selectRecords(Selection selection, Part part, long throughPosition) {
    return new SelectedRecords(
        selection, part, findRecords(selection, part.chunk()), throughPosition);
  }

  private BitSet findRecords(Selection selection, Chunk chunk) {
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

  private static @Nullable DeliveryFrame encodeStoredPages(IntervalSet intervals, Chunk chunk) {
    SharedBuffer pages = chunk.getPagedSlices();
    if (pages == null) {
      return null;
    }
    int recordCount = chunk.getIndex().getRecordCount();
    int sliceBytes = chunk.getSlices().getSizeBytes();
    byte[] header = Delivery.encodeHeader(intervals, chunk.getThroughPosition(), recordCount);
    Optional<byte[]> prefix = PagedDelivery.encodePrefix(header, sliceBytes, pages.getSizeBytes());
    if (prefix.isEmpty()) {
      return null;
    }
    pages.retain();
    return new DeliveryFrame(
        FrameType.DELIVERY_BATCH, prefix.get(), pages, recordCount, header.length + sliceBytes);
  }

  private DeliveryFrame encodeSelected(
      Selection selection, List<SelectedRecords> parts, long throughPosition) {
    if (selection.positionsOnly()) {
      return encodeFirstPosition(selection.intervals(), parts, throughPosition);
    }
    DeliveryFrame frame = encodeRecords(selection, parts, throughPosition);
    if (!selection.codec().compressesAlone(frame.getSizeBytes())) {
      return frame;
    }
    Optional<DeliveryFrame> compressed =
        selection.codec() == DeliveryCodec.LZ4
            ? compressWithLz4(frame)
            : compressBatch(List.of(frame), !selection.filter().matchesAll());
    compressed.ifPresent(_ -> frame.release());
    return compressed.orElse(frame);
  }

  private DeliveryFrame encodeRecords(
      Selection selection, List<SelectedRecords> parts, long throughPosition) {
    IntervalSet intervals = selection.intervals();
    int recordCount = 0;
    int sizeBytes = 0;
    for (SelectedRecords part : parts) {
      recordCount += part.recordCount();
      sizeBytes += part.getSliceBytes();
    }
    if (parts.size() == 1 && parts.getFirst().isWholeChunk()) {
      SharedBuffer slices = parts.getFirst().getChunk().getSlices();
      slices.retain();
      return createFrame(intervals, throughPosition, slices, recordCount);
    }
    // The cache may keep the frame of a compressing subscriber, and its heap budget is small.
    SharedBuffer body =
        sizeBytes <= MAX_HEAP_BODY_BYTES && !selection.codec().compressesAlone(sizeBytes)
            ? new SharedBuffer(ByteBuffer.allocate(sizeBytes))
            : loop.allocateBuffer(sizeBytes);
    // A key slice of a block has few records, so a gathering write would cost more than this copy.
    ByteBuffer target = body.createView();
    parts.forEach(part -> part.writeSlices(target));
    return createFrame(intervals, throughPosition, body, recordCount);
  }

  private DeliveryFrame encodeFirstPosition(
      IntervalSet intervals, List<SelectedRecords> parts, long throughPosition) {
    for (SelectedRecords part : parts) {
      if (part.recordCount() > 0) {
        WireWriter slice =
            Delivery.encodeEmptyRecordSlice(throughPosition - part.getFirstPosition());
        return createFrame(intervals, throughPosition, copyToBuffer(slice), 1);
      }
    }
    return createFrame(intervals, throughPosition, loop.allocateBuffer(0), 0);
  }

  private Optional<DeliveryFrame> compressWithLz4(DeliveryFrame frame) {
    byte[] payload = getScratchArray(frame.getSizeBytes());
    frame.writePayload(ByteBuffer.wrap(payload));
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
