package io.rangelog.broker.dataplane.producerstate.table;

import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.LongColumn.FIRST_SEQUENCE;
import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.LongColumn.LAST_ACTIVE_NANOS;
import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.LongColumn.LAST_SEQUENCE;
import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.LongColumn.LATER_SEQUENCES;
import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.NO_ROW;

import io.rangelog.protocol.SpanSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The sequence sets of a table's rows. A set that fits a {@link SequenceBitmap} is held in its row,
 * any other in a {@link SparseSequences}, which counts against the {@link SpanBudget}.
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

  boolean containsSequence(int row, long sequence) {
    SparseSequences sequences = findSparseSequences(row);
    if (sequences != null) {
      return sequences.spans.contains(sequence);
    }
    long bitIndex = sequence - rows.getLong(row, LAST_SEQUENCE) - 1;
    return bitIndex < 0
        ? sequence >= rows.getLong(row, FIRST_SEQUENCE)
        : !isTruncated(row)
            && (SequenceBitmap.dropLowBits(rows.getLong(row, LATER_SEQUENCES), bitIndex) & 1) != 0;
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
    return rows.getLong(row, LATER_SEQUENCES) != 0;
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
    int smallCount = Math.min(SMALL_SET_SPAN_COUNT, budget.getMaxResolvedSpanCount());
    return sequences.spans.getSpanCount() > 2 * Math.max(smallCount, sequences.reconciledSpanCount);
  }

  int getRowCount() {
    return rows.getProducerCount();
  }

  @Nullable SparseSequences findSparseSequences(int row) {
    return rows.getLong(row, LATER_SEQUENCES) == SequenceBitmap.OVERFLOW
        ? rows.getSparseSequences(row)
        : null;
  }

  /** The result is valid until the next call. */
  SparseSequences loadSequences(int row) {
    SparseSequences sequences = findSparseSequences(row);
    if (sequences != null) {
      return sequences;
    }
    scratchSequences.reset(getStaleFloor(row));
    long lastSequence = rows.getLong(row, LAST_SEQUENCE);
    if (lastSequence >= 0) {
      scratchSequences.spans.add(rows.getLong(row, FIRST_SEQUENCE), lastSequence);
      if (!isTruncated(row)) {
        SequenceBitmap.addLaterSpans(rows.getLong(row, LATER_SEQUENCES), scratchSequences.spans);
      }
    }
    return scratchSequences;
  }

  /** Returns whether the set changed. It drops only the spans below {@code staleFloor}. */
  boolean mergeSequences(int row, SpanSet spans, long staleFloor, long lowestUnresolvedSequence) {
    scratchBitmap.setSequences(
        rows.getLong(row, FIRST_SEQUENCE),
        rows.getLong(row, LAST_SEQUENCE),
        rows.getLong(row, LATER_SEQUENCES));
    if (staleFloor == 0 && addToBitmap(spans)) {
      return storeBitmap(row);
    }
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
      storeBitmap(row);
      return;
    }
    if (spans.getSpanCount() == 1 && staleFloor >= spans.getFirst(0)) {
      scratchBitmap.setSequences(spans.getFirst(0), spans.getLast(0), SequenceBitmap.TRUNCATED);
      storeBitmap(row);
      return;
    }
    rows.setLong(row, LATER_SEQUENCES, SequenceBitmap.OVERFLOW);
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
  private boolean storeBitmap(int row) {
    boolean changed =
        scratchBitmap.firstSequence != rows.getLong(row, FIRST_SEQUENCE)
            || scratchBitmap.lastSequence != rows.getLong(row, LAST_SEQUENCE)
            || scratchBitmap.laterBits != rows.getLong(row, LATER_SEQUENCES);
    rows.setLong(row, FIRST_SEQUENCE, scratchBitmap.firstSequence);
    rows.setLong(row, LAST_SEQUENCE, scratchBitmap.lastSequence);
    rows.setLong(row, LATER_SEQUENCES, scratchBitmap.laterBits);
    return changed;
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
