package io.rangelog.broker.dataplane.producerstate.table;

import io.rangelog.protocol.SpanSet;

/**
 * A set of sequences as its first span, and the later spans in 64 bits. Bit i stands for the
 * sequence that is i + 1 above the first span, so bit 0 is never set. A producer that pipelines
 * records to many leaders nearly always has such spans, and an object for each would cost several
 * cache misses per record.
 */
final class SequenceBitmap {
  /** The bitmap holds none of the set's spans. */
  static final long OVERFLOW = 1;

  /** There is no later span, and all sequences below the first one are stale. */
  static final long TRUNCATED = 3;

  long firstSequence;

  /** The end of the first span, or -1 if the set is empty. */
  long lastSequence;

  long laterBits;

  static long dropLowBits(long bits, long bitCount) {
    return bitCount < Long.SIZE ? bits >>> bitCount : 0;
  }

  void setSequences(long first, long last, long bits) {
    firstSequence = first;
    lastSequence = last;
    laterBits = bits;
  }

  int getSpanCount() {
    return lastSequence < 0 ? 0 : 1 + Long.bitCount(laterBits & ~(laterBits << 1));
  }

  /** Forms the union. Returns false, and leaves this set undefined, if a span does not fit. */
  boolean addSpans(SpanSet spans) {
    boolean fits = laterBits != OVERFLOW && laterBits != TRUNCATED;
    for (int i = 0; fits && i < spans.getSpanCount(); i++) {
      fits = addSpan(spans.getFirst(i), spans.getLast(i));
    }
    return fits;
  }

  /** Returns the lowest index from which on all of {@code spans} fit. */
  static int findLongestSuffix(SpanSet spans) {
    return spans.findSpan(spans.getEnd() - 1 - Long.SIZE);
  }

  /** Makes this the set of {@code spans} from {@code firstIndex} on, which must fit. */
  void setSuffix(SpanSet spans, int firstIndex) {
    setSequences(0, -1, 0);
    for (int i = firstIndex; i < spans.getSpanCount(); i++) {
      addSpan(spans.getFirst(i), spans.getLast(i));
    }
  }

  private boolean addSpan(long first, long last) {
    long baseSequence = lastSequence + 1;
    if (lastSequence < 0) {
      setSequences(first, last, 0);
      return true;
    }
    if (first > baseSequence) {
      laterBits |= (-1L << (first - baseSequence)) & ~(-2L << (last - baseSequence));
      return last - baseSequence < Long.SIZE;
    }
    if (last + 1 < firstSequence) {
      return false;
    }
    long extendedLast = Math.max(lastSequence, last);
    long bits = dropLowBits(laterBits, extendedLast - lastSequence);
    int adjacentCount = Long.numberOfTrailingZeros(~bits);
    setSequences(
        Math.min(firstSequence, first), extendedLast + adjacentCount, bits >>> adjacentCount);
    return true;
  }

  /** Adds the spans of {@code bitmap}, whose first span ends at {@code lastSequence}. */
  static void addLaterSpans(long lastSequence, long bitmap, SpanSet spans) {
    long sequence = lastSequence + 1;
    for (long remainingBits = bitmap; remainingBits != 0; ) {
      int gapLength = Long.numberOfTrailingZeros(remainingBits);
      remainingBits >>>= gapLength;
      int spanLength = Long.numberOfTrailingZeros(~remainingBits);
      remainingBits >>>= spanLength;
      spans.add(sequence + gapLength, sequence + gapLength + spanLength - 1);
      sequence += gapLength + spanLength;
    }
  }
}
