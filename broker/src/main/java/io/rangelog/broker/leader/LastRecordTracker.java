package io.rangelog.broker.leader;

import static java.util.Objects.requireNonNull;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.IntervalPosition;
import java.util.List;

/**
 * The last record of each interval that a stream has opened. Consumers advance separately in such
 * intervals, so the deletion of one's records must not expire a cursor in another (I2).
 */
final class LastRecordTracker {
  /** Compared by identity, so that adjacent intervals stay apart. */
  private static final class LastRecord {
    long position;
  }

  private final IntervalMap<LastRecord> lastRecords = new IntervalMap<>();

  void openInterval(HashInterval interval) {
    lastRecords.put(interval, new LastRecord());
  }

  /** All records of {@code block} are in open intervals, and it is sorted by key hash. */
  void addBlock(Block block) {
    int index = 0;
    while (index < block.getRecordCount()) {
      long hash = block.getKeyHash(index);
      long lastHash = lastRecords.getIntervalAt(hash).last();
      index =
          lastHash == HashInterval.ALL.last()
              ? block.getRecordCount()
              : block.countRecordsBelow(lastHash + 1);
      requireNonNull(lastRecords.get(hash)).position = block.getRecordPosition(index - 1);
    }
  }

  /** Returns a position at or above each record, or 0, for each part of {@code interval}. */
  List<IntervalPosition> endInterval(HashInterval interval) {
    List<IntervalPosition> positions =
        lastRecords.getEntries(interval).stream()
            .map(
                entry ->
                    IntervalPosition.newBuilder()
                        .setInterval(entry.interval().toProto())
                        .setPosition(entry.value().position)
                        .build())
            .toList();
    lastRecords.put(interval, null);
    return positions;
  }
}
