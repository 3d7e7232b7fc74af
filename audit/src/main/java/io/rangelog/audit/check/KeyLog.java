package io.rangelog.audit.check;

import io.rangelog.audit.check.AuditViolations.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** One key's records in read-back order. */
final class KeyLog {
  private final List<AuditedRecord> records;
  private final long[] prefixMaxInvokedNanos;
  private final long[] suffixMinAcknowledgedNanos;

  KeyLog(List<AuditedRecord> records) {
    this.records = records;
    int size = records.size();
    prefixMaxInvokedNanos = new long[size];
    suffixMinAcknowledgedNanos = new long[size];
    long maxNanos = Long.MIN_VALUE;
    long minNanos = Long.MAX_VALUE;
    for (int i = 0; i < size; i++) {
      maxNanos = Math.max(maxNanos, records.get(i).firstInvokedNanos);
      prefixMaxInvokedNanos[i] = maxNanos;
      minNanos = Math.min(minNanos, records.get(size - 1 - i).firstAcknowledgedNanos);
      suffixMinAcknowledgedNanos[size - 1 - i] = minNanos;
    }
  }

  void checkOrder(AuditViolations violations) {
    Map<Integer, AuditedRecord> lastByProducer = new HashMap<>();
    for (AuditedRecord record : records) {
      int laterIndex = findFirstInvokedAfter(record.firstAcknowledgedNanos);
      if (laterIndex < record.index) {
        violations.add(Kind.ACKNOWLEDGED_ORDER, record, "follows", records.get(laterIndex));
      }
      if (record.index > 0
          && record.appendTimeNanos <= records.get(record.index - 1).appendTimeNanos) {
        violations.add(Kind.APPEND_TIME_ORDER, record, "follows", records.get(record.index - 1));
      }
      // A failed send may be stored late, and the send order of a repeated record is ambiguous.
      if (record.isAcknowledged() && record.sendCount == 1) {
        AuditedRecord previous = lastByProducer.put(record.producer, record);
        if (previous != null && previous.sequence > record.sequence) {
          violations.add(Kind.SEND_ORDER, record, "follows", previous);
        }
      }
    }
  }

  AuditedRecord getRecord(int index) {
    return records.get(index);
  }

  /** Returns the index after the last record that was acknowledged before {@code timeNanos}. */
  int findEndOfAcknowledged(long timeNanos) {
    return findFirstIndex(i -> suffixMinAcknowledgedNanos[i] >= timeNanos);
  }

  int findFirstInvokedAfter(long timeNanos) {
    return findFirstIndex(i -> prefixMaxInvokedNanos[i] > timeNanos);
  }

  int findFirstAppendedFrom(long appendTimeNanos) {
    return findFirstIndex(i -> records.get(i).appendTimeNanos >= appendTimeNanos);
  }

  /** Returns the first index that satisfies a monotonic predicate, or the size. */
  private int findFirstIndex(IntPredicate predicate) {
    int low = 0;
    int high = records.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (predicate.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
