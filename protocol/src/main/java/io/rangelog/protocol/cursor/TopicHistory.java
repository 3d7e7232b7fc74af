package io.rangelog.protocol.cursor;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Identifies which records the positions of one topic stand for. An accepted loss of an open stream
 * may assign its lost positions again, so it replaces the random ID. A cursor holds only an ID. The
 * topic's metadata also holds the cuts that lead to it from each earlier one.
 *
 * @param id 0 before the first such loss
 * @param cuts the oldest first, or none if they are unknown
 */
public record TopicHistory(long id, List<Cut> cuts) {
  public static final TopicHistory INITIAL = new TopicHistory(0, List.of());

  /**
   * The end of one history.
   *
   * @param position lies in a lost run of each of {@code keys}, above their surviving records
   */
  public record Cut(long previousId, IntervalSet keys, long position) {}

  public TopicHistory {
    cuts = List.copyOf(cuts);
  }

  /** Decodes the result of {@link #toBytes}. */
  public static TopicHistory fromBytes(ByteString bytes) {
    return readFrom(new WireReader(bytes.toByteArray()));
  }

  /** Reads all remaining bytes. */
  static TopicHistory readFrom(WireReader reader) {
    if (!reader.hasRemaining()) {
      return INITIAL;
    }
    long id = reader.readLong();
    List<Cut> cuts = new ArrayList<>();
    while (reader.hasRemaining()) {
      long previousId = reader.readLong();
      List<HashInterval> intervals = new ArrayList<>();
      for (long count = reader.readVarint(); count > 0; count--) {
        long first = reader.readLong();
        long last = reader.readLong();
        if (Long.compareUnsigned(first, last) > 0) {
          throw new MalformedDataException("a cut has an interval that ends before its start");
        }
        intervals.add(new HashInterval(first, last));
      }
      cuts.add(new Cut(previousId, IntervalSet.copyOf(intervals), reader.readVarint()));
    }
    return new TopicHistory(id, cuts);
  }

  /** Returns no bytes for {@link #INITIAL}. */
  public ByteString toBytes() {
    if (id == 0) {
      return ByteString.EMPTY;
    }
    WireWriter writer = new WireWriter().writeLong(id);
    for (Cut cut : cuts) {
      writer.writeLong(cut.previousId()).writeVarint(cut.keys().getIntervals().size());
      cut.keys().forEach(interval -> writer.writeLong(interval.first()).writeLong(interval.last()));
      writer.writeVarint(cut.position());
    }
    return ByteString.copyFrom(writer.toByteArray());
  }

  public TopicHistory addCut(long nextId, IntervalSet keys, long position) {
    List<Cut> extended = new ArrayList<>(cuts);
    extended.add(new Cut(id, keys, position));
    return new TopicHistory(nextId, extended);
  }

  /** Returns whether {@code otherId} is this history's, or that of a known earlier one. */
  public boolean containsId(long otherId) {
    return otherId == id || cuts.stream().anyMatch(cut -> cut.previousId() == otherId);
  }

  /** Lowers the positions of history {@code sourceId} into the first lost run that they lack. */
  IntervalMap<Long> applyCuts(IntervalMap<Long> positionMap, long sourceId) {
    if (!containsId(sourceId)) {
      throw new IllegalArgumentException(
          "history %016x does not continue sourceId %016x".formatted(id, sourceId));
    }
    IntervalMap<Long> lowered = new IntervalMap<>(positionMap);
    cuts.stream()
        .dropWhile(cut -> cut.previousId() != sourceId)
        .forEachOrdered(
            cut ->
                lowered.put(
                    lowered
                        .findIntervals(position -> position > cut.position())
                        .intersect(cut.keys()),
                    cut.position()));
    return lowered;
  }
}
