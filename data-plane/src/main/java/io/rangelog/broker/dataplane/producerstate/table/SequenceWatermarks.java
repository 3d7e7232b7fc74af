package io.rangelog.broker.dataplane.producerstate.table;

import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;

/**
 * Upper bounds on a named producer's old sequences: those in blocks before {@code olderTime} are
 * below {@code olderEnd}, and those before {@code newerTime} below {@code newerEnd}. After an
 * accepted data loss, they prove that a missing record is too new for retention to have deleted it.
 *
 * <p>A time is a position divided by 2^31. The times are multiples of a period of at most half the
 * retention, so both are after the deleted history, and all brokers choose the same ones. Tables
 * with other periods merge to looser bounds, never to wrong ones.
 */
record SequenceWatermarks(long olderTime, long olderEnd, long newerTime, long newerEnd) {
  /** Bounds nothing, so it is valid for any set. */
  static final SequenceWatermarks NONE = new SequenceWatermarks(0, 0, 0, 0);

  private static final int TIME_SHIFT = 31;

  static long toTime(long position) {
    return position >>> TIME_SHIFT;
  }

  /** Returns the latest watermark time at or before {@code position}; 0 without a retention. */
  static long computeWatermarkTime(long position, long retentionNanos) {
    return toTime(position) & -Long.highestOneBit(toTime(retentionNanos / 2));
  }

  /** Returns the watermarks of sequences that no block before {@code time} holds. */
  static SequenceWatermarks createAt(long time) {
    return new SequenceWatermarks(0, 0, time, 0);
  }

  static SequenceWatermarks read(WireReader reader) {
    long newerTime = reader.readVarint();
    long olderTime = newerTime - reader.readVarint();
    if (olderTime < 0 || newerTime > toTime(Long.MAX_VALUE)) {
      throw new MalformedDataException(
          "invalid watermark times " + olderTime + " and " + newerTime);
    }
    return new SequenceWatermarks(olderTime, reader.readVarint(), newerTime, reader.readVarint());
  }

  void write(WireWriter writer) {
    writer.writeVarint(newerTime).writeVarint(newerTime - olderTime);
    writer.writeVarint(olderEnd).writeVarint(newerEnd);
  }

  /** Bounds the sequences before {@code time}, of a set whose sequences are below {@code end}. */
  long getEndBefore(long time, long end) {
    if (time > newerTime) {
      return end;
    }
    return time > olderTime ? newerEnd : olderEnd;
  }

  /** Returns the watermarks of the union of two sets below {@code end} and {@code otherEnd}. */
  SequenceWatermarks mergeWith(long end, SequenceWatermarks other, long otherEnd) {
    long newer = Math.max(newerTime, other.newerTime);
    long older = Math.max(getTimeBefore(newer), other.getTimeBefore(newer));
    return new SequenceWatermarks(
        older,
        Math.max(getEndBefore(older, end), other.getEndBefore(older, otherEnd)),
        newer,
        Math.max(getEndBefore(newer, end), other.getEndBefore(newer, otherEnd)));
  }

  private long getTimeBefore(long time) {
    return newerTime < time ? newerTime : olderTime;
  }
}
