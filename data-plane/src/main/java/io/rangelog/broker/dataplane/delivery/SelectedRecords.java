package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.Delivery;
import io.rangelog.runtime.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Some records of a chunk, as a delivery that is not encoded yet. They are copied only once, into
 * the input of their compression. It is valid while its chunk is, and holds no reference to that.
 */
final class SelectedRecords implements OutgoingDelivery {
  private final Selection selection;
  private final DeliveryEncoder.Part part;
  private final long throughPosition;
  private final ChunkIndex index;
  private final BitSet records;
  private final int firstIndex;
  private final int endIndex;
  private int recordCount;
  private int sliceBytes;

  /**
   * @param records the indexes of the chunk's records that {@code selection} selects
   * @param throughPosition of the delivery, which may lie beyond {@code part}
   */
  SelectedRecords(
      Selection selection, DeliveryEncoder.Part part, BitSet records, long throughPosition) {
    this.selection = selection;
    this.part = part;
    this.throughPosition = throughPosition;
    this.index = part.chunk().getIndex();
    this.records = records;
    this.firstIndex = records.nextSetBit(index.countRecordsThrough(part.afterPosition()));
    this.endIndex = index.countRecordsThrough(part.throughPosition());
    if (isWholeChunk()) {
      recordCount = index.getRecordCount();
      sliceBytes = part.chunk().getSlices().getSizeBytes();
      return;
    }
    for (int from = firstIndex, to; from >= 0 && from < endIndex; from = records.nextSetBit(to)) {
      to = findSliceEnd(from);
      recordCount += to - from;
      sliceBytes +=
          Delivery.computeSliceHeaderBytes(throughPosition - index.getPosition(from), to - from)
              + index.getEndOffset(to - 1)
              - index.getStartOffset(from);
    }
  }

  /** Returns whether the delivery's slices are those of the chunk. */
  boolean isWholeChunk() {
    Chunk chunk = part.chunk();
    return part.afterPosition() <= chunk.getAfterPosition()
        && part.throughPosition() == chunk.getThroughPosition()
        && throughPosition == chunk.getThroughPosition()
        && records.nextClearBit(0) == index.getRecordCount();
  }

  Chunk getChunk() {
    return part.chunk();
  }

  int getSliceBytes() {
    return sliceBytes;
  }

  /** Returns the position of the first record, which must exist. */
  long getFirstPosition() {
    return index.getPosition(firstIndex);
  }

  @Override
  public int recordCount() {
    return recordCount;
  }

  @Override
  public int uncompressedBytes() {
    return Delivery.computeHeaderBytes(selection.intervals()) + sliceBytes;
  }

  @Override
  public void writePayload(ByteBuffer target) {
    writeSlices(target.put(encodeHeader()));
  }

  @Override
  public DeliveryFrame toFrame() {
    SharedBuffer body = new SharedBuffer(ByteBuffer.allocate(sliceBytes));
    writeSlices(body.createView());
    return new DeliveryFrame(encodeHeader(), body, recordCount);
  }

  @Override
  public void release() {}

  void writeSlices(ByteBuffer target) {
    ByteBuffer source = part.chunk().getSlices().createView();
    if (isWholeChunk()) {
      target.put(source);
      return;
    }
    for (int from = firstIndex, to; from >= 0 && from < endIndex; from = records.nextSetBit(to)) {
      to = findSliceEnd(from);
      Delivery.writeSliceHeader(target, throughPosition - index.getPosition(from), to - from);
      int offset = index.getStartOffset(from);
      int length = index.getEndOffset(to - 1) - offset;
      target.put(target.position(), source, offset, length);
      target.position(target.position() + length);
    }
  }

  /** Equal deliveries share their compression. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SelectedRecords selected
        && throughPosition == selected.throughPosition
        && part.equals(selected.part)
        && selection.equals(selected.selection);
  }

  @Override
  public int hashCode() {
    return 31 * selection.hashCode() + Long.hashCode(part.afterPosition());
  }

  private byte[] encodeHeader() {
    return Delivery.encodeHeader(selection.intervals(), throughPosition, recordCount);
  }

  /** Returns the index after the selected records that adjoin {@code fromIndex} in one block. */
  private int findSliceEnd(int fromIndex) {
    int toIndex = fromIndex + 1;
    while (toIndex < endIndex
        && records.get(toIndex)
        && index.getStartOffset(toIndex) == index.getEndOffset(toIndex - 1)) {
      toIndex++;
    }
    return toIndex;
  }
}
