package io.rangelog.broker.producerstate;

import io.rangelog.protocol.SpanSet;

/** The stored sequences of a producer, in the general form: any spans, and a stale floor. */
final class SparseSequences {
  /** Bounds one producer's memory even if it never resolves its oldest sequence. */
  private static final int MAX_SPAN_COUNT = 1 << 18;

  /** Dropping spans moves all others, so a set may exceed its cap by one part in this many. */
  private static final int CAP_TOLERANCE_DIVISOR = 8;

  final SpanSet spans = new SpanSet();
  private long staleFloor;

  long getStaleFloor() {
    return staleFloor;
  }

  /** Returns the lowest value above every sequence that may be stored. */
  long getEnd() {
    return Math.max(staleFloor, spans.getEnd());
  }

  /** Forms the union, with the higher floor, and returns whether anything changed. */
  boolean merge(SpanSet otherSpans, long otherFloor) {
    boolean changed = otherFloor > staleFloor;
    staleFloor = Math.max(staleFloor, otherFloor);
    SpanSet addedSpans = otherSpans;
    if (otherSpans.findSpan(staleFloor) > 0) {
      addedSpans = new SpanSet(otherSpans);
      addedSpans.removeSpansBelow(staleFloor);
    }
    changed |= spans.addAll(addedSpans);
    spans.removeSpansBelow(staleFloor);
    dropOldestSpans(Long.MAX_VALUE, MAX_SPAN_COUNT);
    return changed;
  }

  /** If the spans below {@code endSequence} exceed the cap, replaces the oldest by the floor. */
  void dropOldestSpans(long endSequence, int maxSpanCount) {
    int excessCount = spans.findSpan(endSequence) - maxSpanCount;
    if (excessCount > maxSpanCount / CAP_TOLERANCE_DIVISOR) {
      staleFloor = spans.getLast(excessCount - 1) + 1;
      spans.removeSpansBelow(staleFloor);
    }
  }
}
