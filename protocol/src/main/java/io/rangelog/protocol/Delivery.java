package io.rangelog.protocol;

import com.google.protobuf.CodedOutputStream;
import java.nio.ByteBuffer;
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
  /** The bits of a key hash that {@link #widenToPrefix} ignores: all but the first 16. */
  private static final long IGNORED_HASH_MASK = -1L >>> 16;

  private final WireReader reader;
  private final IntervalSet intervals;
  private final long throughPosition;
  private final int recordCount;
  private final int sizeBytes;
  private final RecordView record = new RecordView();
  private int remainingInSlice;
  private long position;

  private record Slice(Block block, int fromIndex, int toIndex) {
    int getSizeBytes() {
      return block.getRecordOffset(toIndex) - block.getRecordOffset(fromIndex);
    }
  }

  public Delivery(byte[] payload) {
    this(payload, 0, payload.length);
  }

  Delivery(byte[] array, int offset, int length) {
    reader = new WireReader(array, offset, length);
    sizeBytes = length;
    intervals = IntervalSet.read(reader);
    throughPosition = reader.readLong();
    recordCount = reader.readInt();
    if (throughPosition < 0 || recordCount < 0 || recordCount > reader.getRemaining()) {
      throw new MalformedDataException(
          "invalid delivery of " + recordCount + " records through position " + throughPosition);
    }
  }

  /** Returns the deliveries in a frame, which are none unless its type carries deliveries. */
  public static List<Delivery> readFrame(FrameType type, byte[] payload) {
    return switch (type) {
      case DELIVERY -> List.of(new Delivery(payload));
      case COMPRESSED_DELIVERY ->
          List.of(new Delivery(CompressedDelivery.decompressPayload(payload)));
      case DELIVERY_BATCH -> DeliveryBatch.readDeliveries(payload);
      default -> List.of();
    };
  }

  /**
   * Encodes the records of {@code blocks} that lie in {@code intervals} and in (afterPosition,
   * throughPosition], and returns their count. Brokers produce equivalent payloads from their
   * chunks.
   */
  public static int write(
      WireWriter writer,
      IntervalSet intervals,
      long afterPosition,
      long throughPosition,
      List<Block> blocks) {
    List<Slice> slices = findSlices(intervals, afterPosition, throughPosition, blocks);
    int recordCount = 0;
    int maxSizeBytes = 0;
    for (Slice slice : slices) {
      recordCount += slice.toIndex - slice.fromIndex;
      maxSizeBytes += 2 * WireWriter.MAX_VARINT_BYTES + slice.getSizeBytes();
    }
    writer.writeBytes(encodeHeader(intervals, throughPosition, recordCount));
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

  /** Encodes what precedes the slices. */
  public static byte[] encodeHeader(IntervalSet intervals, long throughPosition, int recordCount) {
    WireWriter writer = new WireWriter(computeHeaderBytes(intervals));
    intervals.write(writer);
    return writer.writeLong(throughPosition).writeInt(recordCount).getArray();
  }

  public static int computeHeaderBytes(IntervalSet intervals) {
    int intervalCount = intervals.getIntervals().size();
    return CodedOutputStream.computeUInt32SizeNoTag(intervalCount)
        + intervalCount * 2 * Long.BYTES
        + Long.BYTES
        + Integer.BYTES;
  }

  public static int computeSliceHeaderBytes(long distance, int recordCount) {
    return CodedOutputStream.computeUInt64SizeNoTag(distance)
        + CodedOutputStream.computeUInt32SizeNoTag(recordCount);
  }

  public static void writeSliceHeader(ByteBuffer target, long distance, int recordCount) {
    writeVarint(target, distance);
    writeVarint(target, recordCount);
  }

  /** Encodes the only slice of a delivery to a subscriber that asks for positions only. */
  public static WireWriter encodeEmptyRecordSlice(long distance) {
    WireWriter writer = new WireWriter().writeVarint(distance).writeVarint(1);
    RecordView.write(writer, new byte[0], new byte[0], new byte[0]);
    return writer;
  }

  /**
   * Returns the hashes that a subscription to positions only matches for {@code interval}. They
   * match by prefix, so that a series of narrower intervals cannot reveal a key's hash.
   */
  public static HashInterval widenToPrefix(HashInterval interval) {
    return new HashInterval(
        interval.first() & ~IGNORED_HASH_MASK, interval.last() | IGNORED_HASH_MASK);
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

  /** Returns the uncompressed size of the payload, which is what it takes of the credit. */
  public int getSizeBytes() {
    return sizeBytes;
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

  private static void writeVarint(ByteBuffer target, long value) {
    for (; (value & ~0x7fL) != 0; value >>>= 7) {
      target.put((byte) (value | 0x80));
    }
    target.put((byte) value);
  }

  private static List<Slice> findSlices(
      IntervalSet intervals, long afterPosition, long throughPosition, List<Block> blocks) {
    List<Slice> slices = new ArrayList<>();
    for (Block block : blocks) {
      int minIndex = block.countRecordsThrough(afterPosition);
      int maxIndex = block.countRecordsThrough(throughPosition);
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
    return slices;
  }
}
