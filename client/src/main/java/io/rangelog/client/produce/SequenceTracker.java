package io.rangelog.client.produce;

import io.rangelog.protocol.SpanSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The unresolved records of one producer in send order, and the spans that it saw acknowledged.
 *
 * <p>A span is held by the unresolved record that directly follows it, or is the tail span after
 * all records. An acknowledgement joins two neighbors in constant time, however many holes there
 * are. Spans only help brokers to compact their tables, so forgetting one is safe, whereas
 * reporting a sequence that was not acknowledged would lose its record.
 */
final class SequenceTracker {
  private static final int MAX_DETACHED_SPAN_COUNT = 4;

  /** Keeps a summary of two trackers within the request size limit. */
  private static final int MAX_REPORTED_SPAN_COUNT = 8192;

  private @Nullable PendingRecord oldest;
  private @Nullable PendingRecord newest;
  private int recordCount;
  private long highestSequence = -1;

  /** Counts the calls of {@link #forgetSpans}, which thus visit no record. */
  private int spanEpoch;

  /** Counts the unresolved out-of-order records by sequence; null if there are none. */
  private @Nullable TreeMap<Long, Integer> outOfOrderCounts;

  // The tail span, which is empty if tailFirst > tailLast.
  private long tailFirst;
  private long tailLast = -1;

  /** The highest spans that end at a gap or at a failed record. */
  private @Nullable SpanSet detachedSpans;

  void addRecord(PendingRecord record) {
    if (oldest != null && record.sequence < highestSequence) {
      record.outOfOrder = true;
      if (outOfOrderCounts == null) {
        outOfOrderCounts = new TreeMap<>();
      }
      outOfOrderCounts.merge(record.sequence, 1, Integer::sum);
    } else {
      highestSequence = record.sequence;
    }
    if (tailFirst <= tailLast && tailLast + 1 == record.sequence) {
      setRunFirst(record, tailFirst);
    } else {
      setRunFirst(record, record.sequence);
      addDetachedSpan(tailFirst, tailLast);
    }
    tailFirst = 0;
    tailLast = -1;
    record.previousInProducer = newest;
    if (newest == null) {
      oldest = record;
    } else {
      newest.nextInProducer = record;
    }
    newest = record;
    recordCount++;
  }

  void removeRecord(PendingRecord record, boolean acknowledged) {
    if (acknowledged) {
      addSpanBefore(record.nextInProducer, getRunFirst(record), record.sequence);
    } else {
      addDetachedSpan(getRunFirst(record), record.sequence - 1);
    }
    if (record.outOfOrder && outOfOrderCounts != null) {
      outOfOrderCounts.computeIfPresent(
          record.sequence, (key, count) -> count == 1 ? null : count - 1);
      if (outOfOrderCounts.isEmpty()) {
        outOfOrderCounts = null;
      }
    }
    unlinkRecord(record);
  }

  @Nullable PendingRecord getOldestRecord() {
    return oldest;
  }

  int getRecordCount() {
    return recordCount;
  }

  /** Returns the lowest unresolved sequence. There must be an unresolved record. */
  long getLowestSequence() {
    if (oldest == null) {
      throw new IllegalStateException("no record is unresolved");
    }
    return outOfOrderCounts == null
        ? oldest.sequence
        : Math.min(oldest.sequence, outOfOrderCounts.firstKey());
  }

  /** Returns the span before the oldest record, or with {@code includeAll} those between all. */
  SpanSet collectSpans(boolean includeAll) {
    SpanSet spans = detachedSpans == null ? new SpanSet() : new SpanSet(detachedSpans);
    PendingRecord record = oldest;
    while (record != null && spans.getSpanCount() < MAX_REPORTED_SPAN_COUNT) {
      if (isWorthReporting(getRunFirst(record), record.sequence - 1)) {
        spans.add(getRunFirst(record), record.sequence - 1);
      }
      record = includeAll ? record.nextInProducer : null;
    }
    if ((includeAll || oldest == null) && isWorthReporting(tailFirst, tailLast)) {
      spans.add(tailFirst, tailLast);
    }
    return spans;
  }

  void forgetSpans() {
    spanEpoch++;
    tailFirst = 0;
    tailLast = -1;
    detachedSpans = null;
  }

  /** Closes the hole of a failed record whose {@code sequence} was acknowledged on a repeat. */
  void extendDetachedSpan(long sequence) {
    if (detachedSpans != null && detachedSpans.contains(sequence - 1)) {
      detachedSpans.add(sequence);
    }
  }

  private long getRunFirst(PendingRecord record) {
    return record.spanEpoch == spanEpoch ? record.acknowledgedRunFirst : record.sequence;
  }

  private void setRunFirst(PendingRecord record, long sequence) {
    record.spanEpoch = spanEpoch;
    record.acknowledgedRunFirst = sequence;
  }

  private void addSpanBefore(@Nullable PendingRecord next, long first, long last) {
    if (next != null && getRunFirst(next) == last + 1) {
      setRunFirst(next, first);
    } else if (next == null && tailFirst > tailLast) {
      tailFirst = first;
      tailLast = last;
    } else if (next == null && tailFirst == last + 1) {
      tailFirst = first;
    } else {
      addDetachedSpan(first, last);
    }
  }

  private void addDetachedSpan(long first, long last) {
    if (!isWorthReporting(first, last)) {
      return;
    }
    if (detachedSpans == null) {
      detachedSpans = new SpanSet();
    }
    detachedSpans.add(first, last);
    if (detachedSpans.getSpanCount() > MAX_DETACHED_SPAN_COUNT) {
      detachedSpans.removeSpansBelow(detachedSpans.getFirst(1));
    }
  }

  /** Only a span of several sequences can make a broker's set smaller. */
  private static boolean isWorthReporting(long first, long last) {
    return last > first;
  }

  private void unlinkRecord(PendingRecord record) {
    PendingRecord previous = record.previousInProducer;
    PendingRecord next = record.nextInProducer;
    if (previous == null) {
      oldest = next;
    } else {
      previous.nextInProducer = next;
    }
    if (next == null) {
      newest = previous;
    } else {
      next.previousInProducer = previous;
    }
    record.previousInProducer = null;
    record.nextInProducer = null;
    recordCount--;
  }
}
