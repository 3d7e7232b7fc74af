package io.rangelog.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * The DELIVERY payload: every record of some intervals, from the subscriber's position through a
 * new position, in position order.
 *
 * <p>Layout: {@link IntervalSet}, int64 through position, int32 record count, then slices. A slice
 * is a byte range of one block: the varint distance from its first position to the through
 * position, a varint record count, and the encoded records.
 *
 * <p>An instance iterates over the records of a received payload.
 */
public final class Delivery {
  private final WireReader reader;
  private final IntervalSet intervals;
  private final long throughPosition;
  private final int recordCount;
  private final RecordView record = new RecordView();
  private int remainingInSlice;
  private long position;

  /** Consecutive blocks of one stream, whose records count in (afterPosition, throughPosition]. */
  public record Part(long afterPosition, long throughPosition, List<Block> blocks) {}

  private record Slice(Block block, int fromIndex, int toIndex) {
    int getSizeBytes() {
      return block.getRecordOffset(toIndex) - block.getRecordOffset(fromIndex);
    }
  }

  public Delivery(byte[] payload) {
    reader = new WireReader(payload);
    intervals = IntervalSet.read(reader);
    throughPosition = reader.readLong();
    recordCount = reader.readInt();
    if (throughPosition < 0 || recordCount < 0 || recordCount > reader.getRemaining()) {
      throw new MalformedDataException(
          "invalid delivery of " + recordCount + " records through position " + throughPosition);
    }
  }

  /**
   * Encodes the records of {@code blocks} that lie in {@code intervals} and in (afterPosition,
   * throughPosition], and returns their count.
   */
  public static int write(
      WireWriter writer,
      IntervalSet intervals,
      long afterPosition,
      long throughPosition,
      List<Block> blocks) {
    return write(writer, intervals, List.of(new Part(afterPosition, throughPosition, blocks)));
  }

  /** Encodes the records of {@code intervals} in consecutive parts, and returns their count. */
  public static int write(WireWriter writer, IntervalSet intervals, List<Part> parts) {
    long throughPosition = parts.get(parts.size() - 1).throughPosition();
    List<Slice> slices = new ArrayList<>();
    for (Part part : parts) {
      addSlices(intervals, part, slices);
    }
    int recordCount = 0;
    int maxSizeBytes = 0;
    for (Slice slice : slices) {
      recordCount += slice.toIndex - slice.fromIndex;
      maxSizeBytes += 2 * WireWriter.MAX_VARINT_BYTES + slice.getSizeBytes();
    }
    intervals.write(writer);
    writer.writeLong(throughPosition).writeInt(recordCount);
    writer.ensureCapacity(maxSizeBytes);
    for (Slice slice : slices) {
      Block block = slice.block;
      writer.writeVarint(throughPosition - block.getRecordPosition(slice.fromIndex));
      writer.writeVarint(slice.toIndex - slice.fromIndex);
      writer.writeBytes(
          block.getArray(), block.getRecordOffset(slice.fromIndex), slice.getSizeBytes());
    }
    return recordCount;
  }

  public IntervalSet getIntervals() {
    return intervals;
  }

  public long getThroughPosition() {
    return throughPosition;
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Advances to the next record, or returns false at the end of the payload. */
  public boolean readRecord() {
    if (remainingInSlice > 0) {
      position++;
    } else if (reader.hasRemaining()) {
      position = throughPosition - reader.readVarint();
      remainingInSlice = reader.readCount();
      if (position < 1
          || remainingInSlice < 1
          || remainingInSlice > throughPosition - position + 1) {
        throw new MalformedDataException(
            "slice of %d records from position %d is not within a delivery through position %d"
                .formatted(remainingInSlice, position, throughPosition));
      }
    } else {
      return false;
    }
    remainingInSlice--;
    record.read(reader);
    return true;
  }

  /** Returns the current record's position, which is its append time in Unix nanoseconds. */
  public long getPosition() {
    return position;
  }

  public RecordView getRecord() {
    return record;
  }

  private static void addSlices(IntervalSet intervals, Part part, List<Slice> slices) {
    List<Block> blocks = part.blocks();
    for (int index = SortedLists.countAtMost(blocks, Block::getLastPosition, part.afterPosition());
        index < blocks.size() && blocks.get(index).getPreviousPosition() < part.throughPosition();
        index++) {
      Block block = blocks.get(index);
      int minIndex = countRecordsThrough(block, part.afterPosition());
      int maxIndex = countRecordsThrough(block, part.throughPosition());
      for (HashInterval interval : intervals) {
        int from = Math.max(minIndex, block.countRecordsBelow(interval.first()));
        int to =
            interval.last() == -1
                ? maxIndex
                : Math.min(maxIndex, block.countRecordsBelow(interval.last() + 1));
        if (from < to) {
          slices.add(new Slice(block, from, to));
        }
      }
    }
  }

  private static int countRecordsThrough(Block block, long position) {
    long countAbove = Math.max(0, block.getLastPosition() - position);
    return (int) Math.max(0, block.getRecordCount() - countAbove);
  }
}
