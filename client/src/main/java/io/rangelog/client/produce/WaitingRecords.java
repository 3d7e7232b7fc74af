package io.rangelog.client.produce;

import io.rangelog.protocol.HashInterval;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The records of one topic that have no connection, grouped by their route's interval. Resuming one
 * interval does not visit the backlog of the others.
 */
final class WaitingRecords {
  /** No list is empty. Intervals may overlap, since routes change while records wait. */
  private final Map<HashInterval, List<PendingRecord>> recordsByInterval = new LinkedHashMap<>();

  private long sizeBytes;

  boolean isEmpty() {
    return recordsByInterval.isEmpty();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  List<HashInterval> listIntervals() {
    return List.copyOf(recordsByInterval.keySet());
  }

  /** {@code interval} must contain the record's key hash. */
  void addRecord(HashInterval interval, PendingRecord record) {
    recordsByInterval.computeIfAbsent(interval, key -> new ArrayList<>()).add(record);
    sizeBytes += record.getBufferBytes();
  }

  /** Removes the records of the matching intervals, and returns them in send order. */
  List<PendingRecord> takeRecords(Predicate<HashInterval> filter) {
    List<PendingRecord> records = new ArrayList<>();
    for (HashInterval interval : listIntervals()) {
      if (filter.test(interval)) {
        records.addAll(recordsByInterval.remove(interval));
      }
    }
    records.forEach(record -> sizeBytes -= record.getBufferBytes());
    // Records that were taken back were added after later records of their keys.
    records.sort(PendingRecord.SEND_ORDER);
    return records;
  }

  /**
   * Passes the newest matching records to {@code fail} until {@code targetBytes} are freed, and
   * returns the bytes freed. Each interval keeps its oldest record, within a total of {@code
   * maxProbeBytes}: without a record to probe it, a route would count as available again.
   */
  long shedRecords(
      long targetBytes,
      long maxProbeBytes,
      Predicate<PendingRecord> filter,
      Consumer<PendingRecord> fail) {
    long initialBytes = sizeBytes;
    long probeBytes = 0;
    List<PendingRecord> candidates = new ArrayList<>();
    List<List<PendingRecord>> tails = new ArrayList<>();
    for (List<PendingRecord> records : recordsByInterval.values()) {
      List<PendingRecord> tail = new ArrayList<>();
      int index = records.size();
      for (long tailBytes = 0; index > 0 && tailBytes < targetBytes; ) {
        PendingRecord record = records.get(--index);
        if (filter.test(record)) {
          tailBytes += record.getBufferBytes();
          tail.add(record);
        }
      }
      if (tail.size() == records.size()) {
        PendingRecord oldest = Collections.min(tail, PendingRecord.SEND_ORDER);
        if (probeBytes + oldest.getBufferBytes() <= maxProbeBytes) {
          probeBytes += oldest.getBufferBytes();
          tail.remove(oldest);
        }
      }
      candidates.addAll(tail);
      tails.add(records.subList(index, records.size()));
    }
    candidates.sort(PendingRecord.SEND_ORDER.reversed());
    long remainingBytes = targetBytes;
    for (int i = 0; i < candidates.size() && remainingBytes > 0; i++) {
      remainingBytes -= candidates.get(i).getBufferBytes();
      fail.accept(candidates.get(i));
    }
    tails.forEach(this::removeFailedRecords);
    recordsByInterval.values().removeIf(List::isEmpty);
    return initialBytes - sizeBytes;
  }

  void removeFailedRecords() {
    recordsByInterval.values().forEach(this::removeFailedRecords);
    recordsByInterval.values().removeIf(List::isEmpty);
  }

  private void removeFailedRecords(List<PendingRecord> records) {
    for (PendingRecord record : records) {
      sizeBytes -= record.resolved ? record.getBufferBytes() : 0;
    }
    records.removeIf(record -> record.resolved);
  }
}
