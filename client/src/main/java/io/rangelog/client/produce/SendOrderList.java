package io.rangelog.client.produce;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The unresolved records of one producer in send order, also those without a sequence. */
final class SendOrderList {
  private @Nullable PendingRecord oldest;
  private @Nullable PendingRecord newest;

  @Nullable PendingRecord getOldestRecord() {
    return oldest;
  }

  /** Returns the records that were sent after the one with {@code sendIndex}, in send order. */
  List<PendingRecord> listRecordsAfter(long sendIndex) {
    List<PendingRecord> records = new ArrayList<>();
    for (PendingRecord record = newest;
        record != null && record.sendIndex > sendIndex;
        record = record.previousInSendOrder) {
      records.add(record);
    }
    Collections.reverse(records);
    return records;
  }

  void addRecord(PendingRecord record) {
    record.previousInSendOrder = newest;
    if (newest == null) {
      oldest = record;
    } else {
      newest.nextInSendOrder = record;
    }
    newest = record;
  }

  void removeRecord(PendingRecord record) {
    PendingRecord previous = record.previousInSendOrder;
    PendingRecord next = record.nextInSendOrder;
    if (previous == null) {
      oldest = next;
    } else {
      previous.nextInSendOrder = next;
    }
    if (next == null) {
      newest = previous;
    } else {
      next.previousInSendOrder = previous;
    }
    record.previousInSendOrder = null;
    record.nextInSendOrder = null;
  }
}
