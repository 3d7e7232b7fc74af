package io.rangelog.broker.producerstate;

import io.rangelog.protocol.SpanSet;

/**
 * Encodes the spans after a set's first one in 64 bits. Bit i stands for the sequence that is i + 1
 * above the first span, so bit 0 is never set. A producer that pipelines records to many leaders
 * nearly always has such spans, and an object for each would cost several cache misses per record.
 */
final class SequenceBitmap {
  /** The spans reach more than 64 sequences beyond the first one. */
  static final long OVERFLOW = 1;

  private SequenceBitmap() {}

  /** Returns the bitmap, or {@link #OVERFLOW}. {@code spans} must not be empty. */
  static long encodeLaterSpans(SpanSet spans) {
    long baseSequence = spans.getLast(0) + 1;
    if (spans.getLast(spans.getSpanCount() - 1) - baseSequence >= Long.SIZE) {
      return OVERFLOW;
    }
    long bitmap = 0;
    for (int i = 1; i < spans.getSpanCount(); i++) {
      int firstBit = (int) (spans.getFirst(i) - baseSequence);
      int lastBit = (int) (spans.getLast(i) - baseSequence);
      bitmap |= (-1L << firstBit) & (-1L >>> (Long.SIZE - 1 - lastBit));
    }
    return bitmap;
  }

  /** Adds the spans of {@code bitmap} to {@code spans}, which holds only the first span. */
  static void addLaterSpans(long bitmap, SpanSet spans) {
    long sequence = spans.getLast(0) + 1;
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
