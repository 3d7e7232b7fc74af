package io.rangelog.broker.dataplane.producerstate.table;

import io.rangelog.protocol.SpanSet;

/** The stored sequences of a producer, in the general form: any spans, and a stale floor. */
final class SparseSequences {
  final SpanSet spans = new SpanSet();

  /** As the producer last stated it. A send of any sequence from here on may be waiting. */
  long lowestUnresolvedSequence;

  /** The span count after the last comparison with the topic's leaders. */
  int reconciledSpanCount;

  /** Whether {@link GapSampler} has found many resolved sequences that no broker stores. */
  boolean hasConfirmedGaps;

  /** How many spans precede the tail that the row holds, or 0 if it holds none. */
  int olderSpanCount;

  /** Whether the row's tail may have sequences that {@link #spans} lacks. */
  boolean lacksTail;

  private long staleFloor;

  /** Makes this an empty set with {@code floor}, all of whose sequences may be unresolved. */
  void reset(long floor) {
    spans.clear();
    staleFloor = floor;
    lowestUnresolvedSequence = 0;
    reconciledSpanCount = 0;
    hasConfirmedGaps = false;
  }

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
    reconciledSpanCount = Math.min(reconciledSpanCount, spans.getSpanCount());
    return changed;
  }

  /** Returns those of {@code otherSpans} whose union with this set adds no span to it. */
  SpanSet selectConnectedSpans(SpanSet otherSpans) {
    SpanSet selected = new SpanSet();
    for (int otherIndex = 0; otherIndex < otherSpans.getSpanCount(); otherIndex++) {
      long first = otherSpans.getFirst(otherIndex);
      long last = otherSpans.getLast(otherIndex);
      int index = spans.findSpan(first - 1);
      if (index < spans.getSpanCount() && spans.getFirst(index) <= last + 1) {
        selected.add(first, last);
      }
    }
    return selected;
  }

  /**
   * Replaces the oldest spans by the floor, until {@code maxSpanCount} are left or the floor would
   * exceed {@code maxFloor}. Returns whether anything changed.
   */
  boolean dropOldestSpans(int maxSpanCount, long maxFloor) {
    long previousFloor = staleFloor;
    int droppedCount = Math.min(spans.getSpanCount() - maxSpanCount, spans.findSpan(maxFloor));
    if (droppedCount > 0) {
      staleFloor = spans.getLast(droppedCount - 1) + 1;
      spans.removeSpansBelow(staleFloor);
    }
    if (maxSpanCount == 1 && spans.getSpanCount() == 1 && spans.getFirst(0) <= maxFloor) {
      // This form needs no object.
      staleFloor = Math.max(staleFloor, spans.getFirst(0));
    }
    return staleFloor != previousFloor;
  }
}
