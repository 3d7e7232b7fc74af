package io.rangelog.broker.dataplane.replica;

import static java.util.Objects.requireNonNull;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.IntervalPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last record of each interval that a stream has opened. Consumers advance separately in such
 * intervals, so the deletion of one's records must not expire a cursor in another (I2).
 */
public final class LastRecordTracker {
  /** Compared by identity, so that adjacent intervals stay apart. */
  private static final class LastRecord {
    long position;
  }

  private final IntervalMap<LastRecord> lastRecords = new IntervalMap<>();

  // The interval of the latest record. Most streams have only one, so a block touches no other
  // object.
  private @Nullable LastRecord currentRecord;
  private long currentFirstHash;
  private long currentLastHash;
  private long currentPosition;

  /** Keeps the records of any part of {@code interval} that has not ended. */
  public void openInterval(HashInterval interval) {
    storeCurrentPosition();
    LastRecord opened = new LastRecord();
    for (IntervalMap.Entry<LastRecord> entry : lastRecords.getEntries(interval)) {
      opened.position = Math.max(opened.position, entry.value().position);
    }
    lastRecords.put(interval, opened);
  }

  /** All records of {@code block} are in open intervals, and it is sorted by key hash. */
  public void addBlock(Block block) {
    int index = 0;
    while (index < block.getRecordCount()) {
      long hash = block.getKeyHash(index);
      if (currentRecord == null
          || Long.compareUnsigned(hash - currentFirstHash, currentLastHash - currentFirstHash)
              > 0) {
        storeCurrentPosition();
        HashInterval interval = lastRecords.getIntervalAt(hash);
        currentFirstHash = interval.first();
        currentLastHash = interval.last();
        currentRecord = requireNonNull(lastRecords.get(hash));
      }
      index =
          currentLastHash == HashInterval.ALL.last()
              ? block.getRecordCount()
              : block.countRecordsBelow(currentLastHash + 1);
      currentPosition = block.getRecordPosition(index - 1);
    }
  }

  /** Must precede any other use of {@link #lastRecords}. */
  private void storeCurrentPosition() {
    if (currentRecord != null) {
      currentRecord.position = currentPosition;
      currentRecord = null;
    }
  }

  /** Returns {@link #listPositions}, and forgets the interval. */
  public List<IntervalPosition> endInterval(HashInterval interval) {
    List<IntervalPosition> positions = listPositions(interval);
    lastRecords.put(interval, null);
    return positions;
  }

  /** Returns a position at or above each record, or 0, for each part of {@code interval}. */
  List<IntervalPosition> listPositions(HashInterval interval) {
    storeCurrentPosition();
    return lastRecords.getEntries(interval).stream()
        .map(
            entry ->
                IntervalPosition.newBuilder()
                    .setInterval(entry.interval().toProto())
                    .setPosition(entry.value().position)
                    .build())
        .toList();
  }
}
