package io.rangelog.broker.dataplane.producerstate.table;

import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.FIRST_SEQUENCE;
import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.LAST_ACTIVE_NANOS;
import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.LAST_SEQUENCE;
import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.LATER_SEQUENCES;
import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.NO_ROW;

import io.rangelog.broker.dataplane.producerstate.table.ProducerTable.SequenceStatus;
import io.rangelog.protocol.SpanSet;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The sequence sets of a table's rows. A set that fits a {@link SequenceBitmap} is held in its row,
 * any other in a {@link SparseSequences}, which counts against the {@link SpanBudget}.
 *
 * <p>The row of a sparse set holds its <i>tail</i>: the newest spans that fit a bitmap. It marks
 * that by the complement of the tail's first sequence. New records then change only the row, so an
 * old gap does not slow a producer down. {@link #findSparseSequences} writes the tail back.
 */
final class RowSequences {
  /**
   * While the budget is exceeded, a producer that was idle for this long counts as having no
   * unresolved sequence. It is twice the client's default send timeout.
   */
  static final long UNRESOLVED_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** A smaller set is not worth a lookup while the budget has room. */
  private static final int SMALL_SET_SPAN_COUNT = 1 << 15;

  private final ProducerRows rows;
  private final SpanBudget budget;
  private final IntConsumer onRewritten;

  // Holds the spans of a row during one operation.
  private SparseSequences scratchSequences = new SparseSequences();

  private final SequenceBitmap scratchBitmap = new SequenceBitmap();
  private long sparseProducerCount;
  private long sparseSpanCount;
  private boolean hasGrownRow;

  /** {@code onRewritten} gets each row that is filled or trimmed. */
  RowSequences(ProducerRows rows, SpanBudget budget, IntConsumer onRewritten) {
    this.rows = rows;
    this.budget = budget;
    this.onRewritten = onRewritten;
    budget.addTable(this);
  }

  void initializeRow(int row) {
    rows.setLong(row, LAST_SEQUENCE, -1);
  }

  SequenceStatus getStatus(int row, long sequence) {
    long firstSequence = decodeFirstSequence(rows.getLong(row, FIRST_SEQUENCE));
    long laterBits = rows.getLong(row, LATER_SEQUENCES);
    if (sequence >= firstSequence && laterBits != SequenceBitmap.OVERFLOW) {
      long bitIndex = sequence - rows.getLong(row, LAST_SEQUENCE) - 1;
      boolean isStored =
          bitIndex < 0
              || (laterBits != SequenceBitmap.TRUNCATED
                  && (SequenceBitmap.dropLowBits(laterBits, bitIndex) & 1) != 0);
      return isStored ? SequenceStatus.STORED : SequenceStatus.NOT_STORED;
    }
    SparseSequences sequences = findSparseSequences(row);
    if (sequences != null && sequences.spans.contains(sequence)) {
      return SequenceStatus.STORED;
    }
    return sequence < getStaleFloor(row) ? SequenceStatus.STALE : SequenceStatus.NOT_STORED;
  }

  long getStaleFloor(int row) {
    SparseSequences sequences = findSparseSequences(row);
    if (sequences != null) {
      return sequences.getStaleFloor();
    }
    return isTruncated(row) ? rows.getLong(row, FIRST_SEQUENCE) : 0;
  }

  /** Returns {@code defaultSequence} for a row that is too small to store the value. */
  long getLowestUnresolvedSequence(int row, long defaultSequence) {
    SparseSequences sequences = findSparseSequences(row);
    return sequences == null ? defaultSequence : sequences.lowestUnresolvedSequence;
  }

  /** Returns whether the row has several spans or a floor. */
  boolean isSparse(int row) {
    return rows.getLong(row, LATER_SEQUENCES) != 0 || hasTail(row);
  }

  /** See {@link ProducerTable#extendsLargeSet}. */
  boolean extendsLargeSet(int row, long sequence) {
    SparseSequences sequences = findSparseSequences(row);
    return sequences != null
        && budget.isLargeTable(sparseSpanCount)
        && budget.isLargeSet(countRetainedSpans(sequences))
        && (sequence < sequences.spans.getFirst(0) - 1
            || sequence > sequences.spans.getEnd()
            || (budget.exceedsInsertionLimit()
                && !sequences.spans.contains(sequence - 1)
                && !sequences.spans.contains(sequence + 1)));
  }

  /** Returns how many spans {@link #trimRowsWithConfirmedGaps} cannot drop. */
  private static int countRetainedSpans(SparseSequences sequences) {
    SpanSet spans = sequences.spans;
    return spans.getSpanCount()
        - (sequences.hasConfirmedGaps ? spans.findSpan(sequences.lowestUnresolvedSequence) : 0);
  }

  long getSparseSpanCount() {
    return sparseSpanCount;
  }

  /** Returns whether {@link #hasGrown} has become true for any row since the last call. */
  boolean takeGrowth() {
    boolean hadGrownRow = hasGrownRow;
    hasGrownRow = false;
    return hadGrownRow;
  }

  /** Returns whether the set is not small, and has doubled since it was last reconciled. */
  boolean hasGrown(SparseSequences sequences) {
    return hasGrown(sequences.spans.getSpanCount(), sequences.reconciledSpanCount);
  }

  private boolean hasGrown(int spanCount, int reconciledSpanCount) {
    int smallCount = Math.min(SMALL_SET_SPAN_COUNT, budget.getMaxResolvedSpanCount());
    return spanCount > 2 * Math.max(smallCount, reconciledSpanCount);
  }

  int getRowCount() {
    return rows.getProducerCount();
  }

  /** Returns the whole set, including its tail, or null if the row holds all of it. */
  @Nullable SparseSequences findSparseSequences(int row) {
    if (!hasTail(row) && rows.getLong(row, LATER_SEQUENCES) != SequenceBitmap.OVERFLOW) {
      return null;
    }
    SparseSequences sequences = rows.getSparseSequences(row);
    if (sequences != null && sequences.lacksTail) {
      sequences.lacksTail = false;
      addRowSpans(row, sequences.spans);
    }
    return sequences;
  }

  /** The result is valid until the next call. */
  SparseSequences loadSequences(int row) {
    SparseSequences sequences = findSparseSequences(row);
    if (sequences != null) {
      return sequences;
    }
    scratchSequences.reset(getStaleFloor(row));
    addRowSpans(row, scratchSequences.spans);
    return scratchSequences;
  }

  /** Returns whether the set changed. It drops only the spans below {@code staleFloor}. */
  boolean mergeSequences(int row, SpanSet spans, long staleFloor, long lowestUnresolvedSequence) {
    if (staleFloor == 0) {
      scratchBitmap.setSequences(
          decodeFirstSequence(rows.getLong(row, FIRST_SEQUENCE)),
          rows.getLong(row, LAST_SEQUENCE),
          rows.getLong(row, LATER_SEQUENCES));
      if (!hasTail(row)) {
        if (addToBitmap(spans)) {
          return storeBitmap(row, /* isTail= */ false);
        }
      } else if (spans.isEmpty() || spans.getFirst(0) >= scratchBitmap.firstSequence) {
        int previousSpanCount = scratchBitmap.getSpanCount();
        if (scratchBitmap.addSpans(spans)) {
          return storeChangedTail(row, previousSpanCount, lowestUnresolvedSequence);
        }
      }
    }
    return mergeIntoSparseSequences(row, spans, staleFloor, lowestUnresolvedSequence);
  }

  /** Has the effects of {@link #mergeIntoSparseSequences}, without reading the older spans. */
  private boolean storeChangedTail(int row, int previousSpanCount, long lowestUnresolvedSequence) {
    SparseSequences sequences = Objects.requireNonNull(rows.getSparseSequences(row));
    int spanCount = sequences.olderSpanCount + scratchBitmap.getSpanCount();
    sequences.lacksTail = true;
    sequences.lowestUnresolvedSequence = lowestUnresolvedSequence;
    sequences.reconciledSpanCount = Math.min(sequences.reconciledSpanCount, spanCount);
    hasGrownRow |= hasGrown(spanCount, sequences.reconciledSpanCount);
    countSparseProducers(0, scratchBitmap.getSpanCount() - previousSpanCount);
    return storeBitmap(row, /* isTail= */ true);
  }

  private boolean mergeIntoSparseSequences(
      int row, SpanSet spans, long staleFloor, long lowestUnresolvedSequence) {
    SparseSequences sequences = loadSequences(row);
    releaseRow(row);
    boolean changed = sequences.merge(spans, staleFloor);
    sequences.lowestUnresolvedSequence = lowestUnresolvedSequence;
    hasGrownRow |= hasGrown(sequences);
    storeSequences(row, sequences);
    return changed;
  }

  /** Adds those of {@code storedSpans} that narrow or close a gap of the row. */
  void fillGaps(int row, SpanSet storedSpans) {
    SparseSequences sequences = findSparseSequences(row);
    if (sequences != null) {
      releaseRow(row);
      if (sequences.merge(sequences.selectConnectedSpans(storedSpans), 0)) {
        onRewritten.accept(row);
      }
      storeSequences(row, sequences);
    }
  }

  /**
   * Trims a row in which each gap below {@code endSequence} holds a sequence that is not stored.
   */
  void finishReconciliation(int row, long endSequence, long nowNanos) {
    trimRow(row, endSequence, nowNanos);
    SparseSequences sequences = findSparseSequences(row);
    if (sequences != null) {
      sequences.reconciledSpanCount = sequences.spans.findSpan(endSequence);
    }
  }

  /** An automatic producer never repeats a resolved sequence, so its gaps need no lookup. */
  void trimAutomaticRow(int row) {
    SparseSequences sequences = findSparseSequences(row);
    if (sequences == null) {
      return;
    }
    int maxCount = Math.min(SMALL_SET_SPAN_COUNT, budget.getMaxResolvedSpanCount());
    maxCount = budget.exceedsTarget() ? 1 : maxCount;
    // Dropping spans moves all others, so it waits until half of them can go.
    if (sequences.spans.findSpan(sequences.lowestUnresolvedSequence) >= 2 * maxCount) {
      dropResolvedSpans(row, maxCount, Long.MAX_VALUE);
    }
  }

  /** Trims rows to their shares without a lookup, until the budget is at its target. */
  void trimAllRows(boolean keepUnresolved, long nowNanos) {
    for (int row = getRowCount();
        row != NO_ROW && sparseProducerCount > 0 && budget.exceedsTarget();
        row--) {
      if (keepUnresolved) {
        trimRow(row, Long.MAX_VALUE, nowNanos);
      } else {
        dropSpans(row, budget.getShareSpanCount(), Long.MAX_VALUE);
      }
    }
  }

  /** Drops resolved spans even below the rows' shares, to make room for the unresolved ones. */
  void dropAllResolvedSpans() {
    for (int row = getRowCount();
        row != NO_ROW && sparseProducerCount > 0 && budget.isExhausted();
        row--) {
      dropResolvedSpans(row, /* maxResolvedCount= */ 1, Long.MAX_VALUE);
    }
  }

  /** Trims the resolved spans of the rows with {@link SparseSequences#hasConfirmedGaps}. */
  void trimRowsWithConfirmedGaps(long nowNanos) {
    for (int row = getRowCount(); row != NO_ROW && budget.exceedsTarget(); row--) {
      SparseSequences sequences = findSparseSequences(row);
      if (sequences != null && sequences.hasConfirmedGaps) {
        trimRow(row, Long.MAX_VALUE, nowNanos);
      }
    }
  }

  /** Drops the row's sparse sequences, and returns their spans to the budget. */
  void releaseRow(int row) {
    SparseSequences sequences = findSparseSequences(row);
    if (sequences != null) {
      rows.setSparseSequences(row, null);
      countSparseProducers(-1, -sequences.spans.getSpanCount());
    }
  }

  void releaseBudget() {
    countSparseProducers(-sparseProducerCount, -sparseSpanCount);
    budget.removeTable(this);
  }

  /**
   * Drops the oldest resolved spans that exceed the cap or the row's share. It counts only the
   * spans below {@code endSequence}.
   */
  private void trimRow(int row, long endSequence, long nowNanos) {
    SparseSequences sequences = findSparseSequences(row);
    if (sequences != null && budget.exceedsTarget()) {
      boolean isIdle = nowNanos - rows.getLong(row, LAST_ACTIVE_NANOS) > UNRESOLVED_TIMEOUT_NANOS;
      int laterCount = sequences.spans.getSpanCount() - sequences.spans.findSpan(endSequence);
      dropSpans(
          row,
          budget.getShareSpanCount() + laterCount,
          isIdle ? endSequence : Math.min(endSequence, sequences.lowestUnresolvedSequence));
    }
    dropResolvedSpans(row, budget.getMaxResolvedSpanCount(), endSequence);
  }

  private void dropResolvedSpans(int row, int maxResolvedCount, long maxFloor) {
    SparseSequences sequences = findSparseSequences(row);
    if (sequences != null) {
      long endSequence = Math.min(maxFloor, sequences.lowestUnresolvedSequence);
      int excessCount = sequences.spans.findSpan(endSequence) - maxResolvedCount;
      if (excessCount > 0) {
        dropSpans(row, sequences.spans.getSpanCount() - excessCount, endSequence);
      }
    }
  }

  private void dropSpans(int row, int maxSpanCount, long maxFloor) {
    SparseSequences sequences = findSparseSequences(row);
    if (sequences != null) {
      releaseRow(row);
      if (sequences.dropOldestSpans(maxSpanCount, maxFloor)) {
        onRewritten.accept(row);
      }
      storeSequences(row, sequences);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A row takes ownership of the scratch object.
  private void storeSequences(int row, SparseSequences sequences) {
    SpanSet spans = sequences.spans;
    long staleFloor = sequences.getStaleFloor();
    scratchBitmap.setSequences(0, -1, 0);
    if (staleFloor == 0 && addToBitmap(spans)) {
      storeBitmap(row, /* isTail= */ false);
      return;
    }
    if (spans.getSpanCount() == 1 && staleFloor >= spans.getFirst(0)) {
      scratchBitmap.setSequences(spans.getFirst(0), spans.getLast(0), SequenceBitmap.TRUNCATED);
      storeBitmap(row, /* isTail= */ false);
      return;
    }
    storeTail(row, sequences);
    rows.setSparseSequences(row, sequences);
    countSparseProducers(1, spans.getSpanCount());
    if (sequences == scratchSequences) {
      scratchSequences = new SparseSequences();
    }
  }

  /** Returns whether the union fits the bitmap and the cap. */
  private boolean addToBitmap(SpanSet spans) {
    return scratchBitmap.addSpans(spans)
        && scratchBitmap.getSpanCount() <= budget.getMaxResolvedSpanCount();
  }

  /** Returns whether the row changed. */
  private boolean storeBitmap(int row, boolean isTail) {
    long encodedFirst = isTail ? ~scratchBitmap.firstSequence : scratchBitmap.firstSequence;
    boolean changed =
        encodedFirst != rows.getLong(row, FIRST_SEQUENCE)
            || scratchBitmap.lastSequence != rows.getLong(row, LAST_SEQUENCE)
            || scratchBitmap.laterBits != rows.getLong(row, LATER_SEQUENCES);
    rows.setLong(row, FIRST_SEQUENCE, encodedFirst);
    rows.setLong(row, LAST_SEQUENCE, scratchBitmap.lastSequence);
    rows.setLong(row, LATER_SEQUENCES, scratchBitmap.laterBits);
    return changed;
  }

  /** Copies the longest suffix of a sparse set that fits a bitmap to the row, unless it is all. */
  private void storeTail(int row, SparseSequences sequences) {
    SpanSet spans = sequences.spans;
    sequences.olderSpanCount = SequenceBitmap.findLongestSuffix(spans);
    if (sequences.olderSpanCount == 0) {
      scratchBitmap.setSequences(0, -1, SequenceBitmap.OVERFLOW);
    } else {
      scratchBitmap.setSuffix(spans, sequences.olderSpanCount);
    }
    storeBitmap(row, /* isTail= */ sequences.olderSpanCount > 0);
  }

  /** Adds the spans that the row itself holds to {@code spans}. */
  private void addRowSpans(int row, SpanSet spans) {
    long lastSequence = rows.getLong(row, LAST_SEQUENCE);
    if (lastSequence >= 0) {
      spans.add(decodeFirstSequence(rows.getLong(row, FIRST_SEQUENCE)), lastSequence);
      if (!isTruncated(row)) {
        SequenceBitmap.addLaterSpans(lastSequence, rows.getLong(row, LATER_SEQUENCES), spans);
      }
    }
  }

  private boolean hasTail(int row) {
    return rows.getLong(row, FIRST_SEQUENCE) < 0;
  }

  private static long decodeFirstSequence(long encodedFirst) {
    return encodedFirst < 0 ? ~encodedFirst : encodedFirst;
  }

  private boolean isTruncated(int row) {
    return rows.getLong(row, LATER_SEQUENCES) == SequenceBitmap.TRUNCATED;
  }

  private void countSparseProducers(long deltaProducerCount, long deltaSpanCount) {
    budget.addSparseTables(
        Long.signum(sparseProducerCount + deltaProducerCount) - Long.signum(sparseProducerCount));
    sparseProducerCount += deltaProducerCount;
    sparseSpanCount += deltaSpanCount;
    budget.addSparseRows(deltaProducerCount, deltaSpanCount);
  }
}
