package io.rangelog.kafka;

import io.rangelog.client.produce.StoredSequences;
import io.rangelog.protocol.SpanSet;

/**
 * The native sequences of one batch of a fingerprinted producer. This mapping is a stored format.
 *
 * <p>Each Kafka sequence has a <i>slot</i> of 2^24 native sequences. A batch's records get
 * consecutive sequences in the slot of its base sequence, at an offset that its fingerprint
 * selects. Another batch with the same base is therefore no duplicate of it, and the producer table
 * shows where each stored batch starts and how many of its records are stored.
 *
 * <p>No batch uses the first or last sequence of a slot. The table has those only if the slot is
 * <i>retired</i>, which joins the spans of old batches into one.
 *
 * @param slot the base sequence, plus 2^31 for each time that the sequences have wrapped
 */
record BatchSpan(long slot, long firstSequence, int recordCount) {
  /** Kafka requires this of idempotent producers, and itself remembers only that many batches. */
  static final int MAX_IN_FLIGHT_BATCH_COUNT = 5;

  private static final int SLOT_BITS = 24;

  /** Exceeds the record count of a batch of {@link BatchDecoder#MAX_BATCH_BYTES}. */
  private static final int MAX_RECORD_COUNT = 1 << 17;

  static final long MAX_SLOT = (SpanSet.MAX_VALUE >>> SLOT_BITS) - MAX_RECORD_COUNT;

  /** What the producer table says about a batch. */
  enum Status {
    /** The earlier batches are stored completely, and no other batch has its sequences. */
    IN_ORDER,
    /** An earlier batch is not stored completely. */
    AFTER_GAP,
    /** Only another batch is stored with one of its Kafka sequences. */
    CONFLICTING,
    /** The table may have dropped the fact that it is stored. */
    STALE,
    /** The answer depends on sequences that the lookup has not reached. */
    UNDECIDED
  }

  static BatchSpan createInSlot(Batch batch, long slot) {
    long offset = 1L + Math.floorMod(batch.fingerprint(), (1 << SLOT_BITS) - MAX_RECORD_COUNT);
    return new BatchSpan(slot, getSlotStart(slot) + offset, batch.recordCount());
  }

  /** Selects the slot with the batch's base sequence that is nearest to the last stored batch. */
  static BatchSpan createNear(Batch batch, StoredSequences stored) {
    long lastSlot = Math.max(stored.spans().getEnd(), stored.staleFloor()) >>> SLOT_BITS;
    long slot = lastSlot + computeDistance((int) lastSlot, batch.baseSequence());
    return createInSlot(batch, slot < 0 ? batch.baseSequence() : slot);
  }

  /** Returns the difference of two Kafka sequences modulo 2^31, from -2^30 to 2^30 - 1. */
  static int computeDistance(int fromSequence, int toSequence) {
    return ((toSequence - fromSequence) << 1) >> 1;
  }

  static long getSlotStart(long slot) {
    return slot << SLOT_BITS;
  }

  /** Returns the slot of the producer's next batch. */
  long getNextSlot() {
    return slot + recordCount;
  }

  boolean isRetired(SpanSet spans) {
    return isSlotRetired(slot, spans);
  }

  /** Returns whether {@code spans} prove that all its records are stored. */
  boolean isStored(SpanSet spans) {
    return !isRetired(spans) && spans.findNextAbsent(firstSequence) >= firstSequence + recordCount;
  }

  boolean overlapsSpans(SpanSet spans) {
    return !spans.copyRange(firstSequence, getEndSequence(), 1).isEmpty();
  }

  boolean overlapsBatch(BatchSpan other) {
    return firstSequence < other.getEndSequence() && other.firstSequence < getEndSequence();
  }

  boolean containsSequence(long sequence) {
    return sequence >= firstSequence && sequence < getEndSequence();
  }

  private long getEndSequence() {
    return firstSequence + recordCount;
  }

  /** Returns whether the batch would have {@code sequence} if it were in that earlier slot. */
  boolean matchesInEarlierSlot(long sequence) {
    long otherSlot = sequence >>> SLOT_BITS;
    long index = sequence + getSlotStart(slot - otherSlot) - firstSequence;
    return otherSlot < slot && index >= 0 && index < recordCount;
  }

  /** Returns the lowest stored sequence in the slots of this batch, which must have one. */
  long findFirstStoredSequence(SpanSet spans) {
    return spans.copyRange(getSlotStart(slot), getSlotStart(getNextSlot()), 1).getFirst(0);
  }

  Status findStatus(StoredSequences stored) {
    SpanSet spans = stored.spans();
    if (isRetired(spans)) {
      return Status.CONFLICTING;
    }
    if (stored.startSequence() > getSlotStart(slot)) {
      return Status.UNDECIDED;
    }
    // If a delayed request has added a second batch, refusing both would stop the producer.
    if (!overlapsSpans(spans)
        && !spans.copyRange(getSlotStart(slot), getSlotStart(getNextSlot()), 1).isEmpty()) {
      return Status.CONFLICTING;
    }
    // A span that crosses either end belongs to a batch with a nearby offset.
    if ((spans.contains(firstSequence - 1) && spans.contains(firstSequence))
        || (spans.contains(getEndSequence() - 1) && spans.contains(getEndSequence()))) {
      return Status.CONFLICTING;
    }
    return firstSequence < stored.staleFloor() && !isStored(spans)
        ? Status.STALE
        : checkEarlierBatches(stored);
  }

  /**
   * A batch can be complete before an earlier one with other keys. That holds only among the
   * batches that were in flight on one connection, because its first batch has passed this check.
   */
  private Status checkEarlierBatches(StoredSequences stored) {
    SpanSet spans = stored.spans();
    long endSlot = slot;
    for (int count = 0; count < MAX_IN_FLIGHT_BATCH_COUNT; count++) {
      // KafkaJS continues at 0 instead of wrapping exactly.
      if ((endSlot & Integer.MAX_VALUE) == 0 || isSlotRetired(endSlot - 1, spans)) {
        break;
      }
      int lastIndex = spans.findSpan(getSlotStart(endSlot)) - 1;
      long previousSlot = lastIndex < 0 ? 0 : spans.getLast(lastIndex) >>> SLOT_BITS;
      if (stored.startSequence() > getSlotStart(previousSlot)) {
        return Status.UNDECIDED;
      }
      if (lastIndex < 0) {
        // The table drops only the spans below the lowest unresolved sequence.
        return stored.staleFloor() > 0 ? Status.IN_ORDER : Status.AFTER_GAP;
      }
      if (!hasCompleteBatch(spans, previousSlot, endSlot)) {
        return Status.AFTER_GAP;
      }
      endSlot = previousSlot;
    }
    return Status.IN_ORDER;
  }

  private static boolean hasCompleteBatch(SpanSet spans, long slot, long nextSlot) {
    int endIndex = spans.findSpan(getSlotStart(slot + 1));
    for (int index = spans.findSpan(getSlotStart(slot)); index < endIndex; index++) {
      if (spans.getLast(index) - spans.getFirst(index) + 1 == nextSlot - slot) {
        return true;
      }
    }
    return false;
  }

  private static boolean isSlotRetired(long slot, SpanSet spans) {
    return spans.contains(getSlotStart(slot + 1) - 1);
  }
}
