package io.rangelog.kafka;

import io.rangelog.client.produce.StoredSequences;
import io.rangelog.protocol.SpanSet;
import java.util.stream.IntStream;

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
 * <p>A producer without exact retries uses only the lower half of each slot for records. In the
 * upper half, it reports a <i>declaration</i> with them: a span of the batch's length, at an offset
 * from other bits of the fingerprint. That tells a part of this batch from another batch whose
 * sequences overlap it, and shows the length of a batch that is only partly stored.
 *
 * @param slot the base sequence, plus 2^31 for each time that the sequences have wrapped
 * @param declarationStart is {@link #NO_DECLARATION} for a producer with exact retries
 */
record BatchSpan(long slot, long firstSequence, int recordCount, long declarationStart) {
  /** Kafka requires this of idempotent producers, and itself remembers only that many batches. */
  static final int MAX_IN_FLIGHT_BATCH_COUNT = 5;

  private static final int SLOT_BITS = 24;
  private static final int HALF_SLOT_SIZE = 1 << (SLOT_BITS - 1);
  private static final long NO_DECLARATION = -1;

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
    long start = getSlotStart(slot);
    long hash = batch.fingerprint();
    if (ProducerIds.hasExactRetries(batch.producerId())) {
      long offset = computeOffset(hash, 1 << SLOT_BITS);
      return new BatchSpan(slot, start + offset, batch.recordCount(), NO_DECLARATION);
    }
    return new BatchSpan(
        slot,
        start + computeOffset(hash, HALF_SLOT_SIZE),
        batch.recordCount(),
        start + HALF_SLOT_SIZE + computeOffset(hash >>> Integer.SIZE, HALF_SLOT_SIZE));
  }

  private static long computeOffset(long hash, int regionSize) {
    return 1L + Math.floorMod(hash, regionSize - MAX_RECORD_COUNT);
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

  /** Returns an empty set if the producer has exact retries. */
  SpanSet createDeclaration() {
    SpanSet declaration = new SpanSet();
    if (declarationStart != NO_DECLARATION) {
      declaration.add(declarationStart, declarationStart + recordCount - 1);
    }
    return declaration;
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

  /**
   * Returns whether a stored sequence of this batch may belong to another batch's record. {@code
   * spans} must cover the slot, which must not be retired.
   */
  boolean mayShareSequences(SpanSet spans) {
    SpanSet declarations = copyDeclarations(spans, slot);
    if (declarations.isEmpty() || declarations.equals(createDeclaration())) {
      return false;
    }
    SpanSet records =
        copyRecordSpans(spans)
            .copyRange(getSlotStart(slot), getSlotStart(slot + 1), Integer.MAX_VALUE);
    return !declarations.contains(declarationStart)
        || isCrossedBy(records)
        || records.equals(records.copyRange(firstSequence, getEndSequence(), Integer.MAX_VALUE));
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

  /** Returns the lowest stored sequence of the batch that makes this one {@code CONFLICTING}. */
  long findConflictingSequence(SpanSet storedSpans) {
    SpanSet spans = copyRecordSpans(storedSpans);
    boolean hasOwnSlots =
        !spans.copyRange(getSlotStart(slot), getSlotStart(getNextSlot()), 1).isEmpty();
    long firstSlot = hasOwnSlots ? slot : findPreviousSlot(spans, slot);
    return spans.copyRange(getSlotStart(firstSlot), getSlotStart(getNextSlot()), 1).getFirst(0);
  }

  Status findStatus(StoredSequences stored) {
    SpanSet spans = copyRecordSpans(stored.spans());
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
    if (isCrossedBy(spans) || (overlapsSpans(spans) && lacksOwnDeclaration(stored.spans()))) {
      return Status.CONFLICTING;
    }
    return firstSequence < stored.staleFloor() && !isStored(spans)
        ? Status.STALE
        : checkEarlierBatches(stored, spans);
  }

  /** A span that crosses either end belongs to a batch with a nearby offset. */
  private boolean isCrossedBy(SpanSet spans) {
    return (spans.contains(firstSequence - 1) && spans.contains(firstSequence))
        || (spans.contains(getEndSequence() - 1) && spans.contains(getEndSequence()));
  }

  private boolean lacksOwnDeclaration(SpanSet spans) {
    SpanSet declarations = copyDeclarations(spans, slot);
    return !declarations.isEmpty()
        && declarations.findNextAbsent(declarationStart) < declarationStart + recordCount;
  }

  /** A client that regroups its records for a retry sends such a batch. */
  private boolean startsInsideBatch(SpanSet spans, long previousSlot) {
    SpanSet declarations = copyDeclarations(spans, previousSlot);
    return !declarations.isEmpty()
        && IntStream.range(0, declarations.getSpanCount())
            .allMatch(index -> getLength(declarations, index) > slot - previousSlot);
  }

  private SpanSet copyDeclarations(SpanSet spans, long declaredSlot) {
    return declarationStart == NO_DECLARATION
        ? new SpanSet()
        : spans.copyRange(
            getSlotStart(declaredSlot) + HALF_SLOT_SIZE,
            getSlotStart(declaredSlot + 1),
            Integer.MAX_VALUE);
  }

  /** Omits the declarations. A retired span ends with the last sequence of a slot. */
  private SpanSet copyRecordSpans(SpanSet spans) {
    if (declarationStart == NO_DECLARATION) {
      return spans;
    }
    SpanSet recordSpans = new SpanSet();
    for (int index = 0; index < spans.getSpanCount(); index++) {
      if (((spans.getLast(index) + 1) & HALF_SLOT_SIZE) == 0) {
        recordSpans.add(spans.getFirst(index), spans.getLast(index));
      }
    }
    return recordSpans;
  }

  /**
   * A batch can be complete before an earlier one with other keys. That holds only among the
   * batches that were in flight on one connection, because its first batch has passed this check.
   */
  private Status checkEarlierBatches(StoredSequences stored, SpanSet spans) {
    long endSlot = slot;
    for (int count = 0; count < MAX_IN_FLIGHT_BATCH_COUNT; count++) {
      // KafkaJS continues at 0 instead of wrapping exactly.
      if ((endSlot & Integer.MAX_VALUE) == 0 || isSlotRetired(endSlot - 1, spans)) {
        break;
      }
      long previousSlot = findPreviousSlot(spans, endSlot);
      if (stored.startSequence() > getSlotStart(Math.max(0, previousSlot))) {
        return Status.UNDECIDED;
      }
      if (previousSlot < 0) {
        // The table drops only the spans below the lowest unresolved sequence.
        return stored.staleFloor() > 0 ? Status.IN_ORDER : Status.AFTER_GAP;
      }
      if (!hasCompleteBatch(spans, previousSlot, endSlot)) {
        return count == 0
                && !overlapsSpans(spans)
                && startsInsideBatch(stored.spans(), previousSlot)
            ? Status.CONFLICTING
            : Status.AFTER_GAP;
      }
      endSlot = previousSlot;
    }
    return Status.IN_ORDER;
  }

  /** Returns the highest slot below {@code endSlot} that has a span, or -1. */
  private static long findPreviousSlot(SpanSet spans, long endSlot) {
    int lastIndex = spans.findSpan(getSlotStart(endSlot)) - 1;
    return lastIndex < 0 ? -1 : spans.getLast(lastIndex) >>> SLOT_BITS;
  }

  private static long getLength(SpanSet spans, int index) {
    return spans.getLast(index) - spans.getFirst(index) + 1;
  }

  private static boolean hasCompleteBatch(SpanSet spans, long slot, long nextSlot) {
    int endIndex = spans.findSpan(getSlotStart(slot + 1));
    for (int index = spans.findSpan(getSlotStart(slot)); index < endIndex; index++) {
      if (getLength(spans, index) == nextSlot - slot) {
        return true;
      }
    }
    return false;
  }

  private static boolean isSlotRetired(long slot, SpanSet spans) {
    return spans.contains(getSlotStart(slot + 1) - 1);
  }
}
