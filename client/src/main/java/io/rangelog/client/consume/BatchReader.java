package io.rangelog.client.consume;

import com.google.protobuf.ByteString;
import io.rangelog.client.ConsumerOptions;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Cursor;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.client.consume.PrefetchQueue.Advance;
import io.rangelog.client.consume.PrefetchQueue.Item;
import io.rangelog.client.consume.PrefetchQueue.Move;
import io.rangelog.client.consume.PrefetchQueue.Rebase;
import io.rangelog.client.consume.PrefetchQueue.Records;
import io.rangelog.protocol.Delivery;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.MalformedDataException;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.cursor.PositionMaps;
import io.rangelog.protocol.cursor.TopicCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns prefetched items into batches, and owns the application's cursor. Thread-safe. Records are
 * decoded on the polling thread, outside the lock that the loop uses.
 */
final class BatchReader {
  private static final IntervalMap<Integer> NO_LIMITS = new IntervalMap<>();

  private final PrefetchQueue queue;
  private final String topic;
  private @Nullable IntervalMap<Long> endPositions;

  /** Null to return all keys. The cursor selects a hash, which other keys may share. */
  private final byte @Nullable [] key;

  private ArrayDeque<Item> takenItems = new ArrayDeque<>();

  /** The records already read from the first taken item. */
  private int readRecordCount;

  /** For each move whose item has not been read, the keys that it and all later moves have kept. */
  private final List<IntervalSet> keptKeysByMove = new ArrayList<>();

  private SkipFilter skipFilter = SkipFilter.NONE;
  private CursorHistory cursor;
  private @Nullable RangelogException failure;

  BatchReader(PrefetchQueue queue, ResolvedStart start, ConsumerOptions options) {
    ByteString key = options.key();
    this.key = key == null ? null : key.toByteArray();
    this.queue = queue;
    this.topic = start.topicName();
    this.endPositions = findComparableEndPositions(start);
    this.cursor = new CursorHistory(start.cursor(), start.endPositions());
  }

  PolledBatch readBatch(int maxRecordCount) {
    return readBatch(maxRecordCount, NO_LIMITS);
  }

  synchronized PolledBatch readBatch(int maxRecordCount, IntervalMap<Integer> limits) {
    if (failure != null) {
      throw failure;
    }
    CursorHistory cursorBefore = cursor;
    try {
      return decodeBatch(maxRecordCount, limits);
    } catch (MalformedDataException e) {
      cursor = cursorBefore;
      failure =
          new RangelogException(ErrorCode.INTERNAL, "malformed delivery: " + e.getMessage(), e);
      throw failure;
    }
  }

  synchronized Cursor getCursor() {
    return cursor.computeCursor();
  }

  /** Sets the cursor of a consumer without an end, and returns the keys that were there already. */
  synchronized IntervalSet moveTo(IntervalMap<Long> positionMap) {
    TopicCursor current = cursor.computeTopicCursor();
    IntervalSet keptKeys = PositionMaps.findEqualKeys(current.positions(), positionMap);
    keptKeysByMove.replaceAll(keptKeys::intersect);
    keptKeysByMove.add(keptKeys);
    cursor = new CursorHistory(current.withPositions(positionMap), null);
    return keptKeys;
  }

  synchronized void setSkipFilter(SkipFilter newSkipFilter) {
    skipFilter = newSkipFilter;
  }

  synchronized boolean hasUnappliedMove() {
    return !keptKeysByMove.isEmpty();
  }

  synchronized boolean isAtEnd() {
    return failure == null && takenItems.isEmpty() && queue.isExhausted();
  }

  synchronized void close(RangelogException reason) {
    failure = reason;
    takenItems.clear();
    keptKeysByMove.clear();
  }

  private PolledBatch decodeBatch(int maxRecordCount, IntervalMap<Integer> limits) {
    Object batchToken = new Object();
    ArrayList<ConsumerRecord> records = new ArrayList<>();
    long releasedBytes = 0;
    while (true) {
      if (takenItems.isEmpty()) {
        takenItems = queue.swapItems(takenItems);
      }
      Item item = takenItems.peekFirst();
      if (item instanceof Records next && !limits.isEmpty()) {
        maxRecordCount = Math.min(maxRecordCount, findMinLimit(limits, next.delivery()));
      }
      if (item instanceof Advance advance) {
        for (IntervalMap.Entry<Long> entry : advance.positions().getEntries()) {
          cursor =
              cursor.advanceIntervals(
                  removeMovedKeys(IntervalSet.of(entry.interval())), entry.value());
        }
      } else if (item instanceof Move) {
        keptKeysByMove.remove(0);
      } else if (item instanceof Rebase rebase) {
        cursor = cursor.rebaseOnto(rebase.start());
        endPositions = findComparableEndPositions(rebase.start());
      } else if (item instanceof Records next
          && decodeRecords(next, batchToken, records, maxRecordCount)) {
        releasedBytes += next.sizeBytes();
      } else {
        break;
      }
      takenItems.removeFirst();
    }
    if (releasedBytes > 0) {
      queue.releaseBytes(releasedBytes);
    }
    if (records.isEmpty()) {
      queue.checkFailure();
    }
    return new PolledBatch(batchToken, records, cursor);
  }

  /** Adds records of {@code item} until the batch is full, and returns whether none remains. */
  private boolean decodeRecords(
      Records item, Object batchToken, List<ConsumerRecord> records, int maxRecordCount) {
    if (records.size() >= maxRecordCount) {
      return false;
    }
    Delivery delivery = item.delivery();
    IntervalSet intervals = removeMovedKeys(delivery.getIntervals());
    boolean hasMovedKeys = hasUnappliedMove() && !intervals.equals(delivery.getIntervals());
    PolledRecord.Origin origin = new PolledRecord.Origin(topic, batchToken, cursor, intervals);
    while (readRecordCount < delivery.getRecordCount() && records.size() < maxRecordCount) {
      if (!delivery.readRecord()) {
        throw new MalformedDataException(
            "expected " + delivery.getRecordCount() + " records, found " + readRecordCount);
      }
      readRecordCount++;
      if ((!item.crossesEnd() || !isAboveEnd(delivery))
          && matchesKey(delivery.getRecord())
          && !skipFilter.skipsRecord(delivery.getRecord(), delivery.getPosition())
          && (!hasMovedKeys || intervals.contains(delivery.getRecord().computeKeyHash()))) {
        records.add(new PolledRecord(origin, delivery.getPosition(), delivery.getRecord()));
      }
    }
    if (readRecordCount < delivery.getRecordCount()) {
      cursor = cursor.advanceIntervals(intervals, delivery.getPosition());
      return false;
    }
    if (delivery.readRecord()) {
      throw new MalformedDataException(
          "found more than the expected " + readRecordCount + " records");
    }
    readRecordCount = 0;
    cursor = cursor.advanceIntervals(intervals, delivery.getThroughPosition());
    return true;
  }

  private static int findMinLimit(IntervalMap<Integer> limits, Delivery delivery) {
    return delivery.getIntervals().getIntervals().stream()
        .flatMap(interval -> limits.getEntries(interval).stream())
        .mapToInt(IntervalMap.Entry::value)
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  private IntervalSet removeMovedKeys(IntervalSet intervals) {
    return keptKeysByMove.isEmpty() ? intervals : intervals.intersect(keptKeysByMove.get(0));
  }

  /** Without its key, a record cannot be compared with the end position map. */
  private static @Nullable IntervalMap<Long> findComparableEndPositions(ResolvedStart start) {
    return start.positionsOnly() ? null : start.endPositions();
  }

  private boolean matchesKey(RecordView record) {
    int offset = record.getKeyOffset();
    return key == null
        || Arrays.equals(
            key, 0, key.length, record.getArray(), offset, offset + record.getKeyLength());
  }

  private boolean isAboveEnd(Delivery delivery) {
    Long end =
        endPositions == null ? null : endPositions.get(delivery.getRecord().computeKeyHash());
    return end != null && delivery.getPosition() > end;
  }
}
