package io.rangelog.broker.producerstate;

import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.FIRST_SEQUENCE;
import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.LAST_SEQUENCE;
import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.LATER_SEQUENCES;

import io.rangelog.protocol.SpanSet;
import org.jspecify.annotations.Nullable;

/**
 * The sequence sets of a table's rows. A set that fits a {@link SequenceBitmap} is held in its row,
 * any other in a {@link SparseSequences}, which counts against the span budget.
 */
final class RowSequences {
  private final ProducerRows rows;
  private final ProducerBudget budget;

  // Holds the spans of a row during one operation. Its floor is always 0.
  private SparseSequences scratchSequences = new SparseSequences();

  private final SequenceBitmap scratchBitmap = new SequenceBitmap();
  private long sparseProducerCount;
  private long sparseSpanCount;

  RowSequences(ProducerRows rows, ProducerBudget budget) {
    this.rows = rows;
    this.budget = budget;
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
        : (SequenceBitmap.dropLowBits(rows.getLong(row, LATER_SEQUENCES), bitIndex) & 1) != 0;
  }

  long getStaleFloor(int row) {
    SparseSequences sequences = findSparseSequences(row);
    return sequences == null ? 0 : sequences.getStaleFloor();
  }

  /** Returns whether the row has several spans or a floor. */
  boolean isSparse(int row) {
    return rows.getLong(row, LATER_SEQUENCES) != 0;
  }

  /** The result is valid until the next call. */
  SparseSequences loadSequences(int row) {
    SparseSequences sequences = findSparseSequences(row);
    if (sequences != null) {
      return sequences;
    }
    scratchSequences.spans.clear();
    long lastSequence = rows.getLong(row, LAST_SEQUENCE);
    if (lastSequence >= 0) {
      scratchSequences.spans.add(rows.getLong(row, FIRST_SEQUENCE), lastSequence);
      SequenceBitmap.addLaterSpans(rows.getLong(row, LATER_SEQUENCES), scratchSequences.spans);
    }
    return scratchSequences;
  }

  /** Returns whether the set changed. */
  boolean mergeSequences(int row, SpanSet spans, long staleFloor, long lowestUnresolvedSequence) {
    int maxResolvedSpanCount = budget.getMaxResolvedSpanCount();
    scratchBitmap.setSequences(
        rows.getLong(row, FIRST_SEQUENCE),
        rows.getLong(row, LAST_SEQUENCE),
        rows.getLong(row, LATER_SEQUENCES));
    if (staleFloor == 0
        && scratchBitmap.addSpans(spans)
        && scratchBitmap.getSpanCount() <= maxResolvedSpanCount) {
      return storeBitmap(row);
    }
    SparseSequences sequences = loadSequences(row);
    releaseRow(row);
    boolean changed = sequences.merge(spans, staleFloor);
    if (changed) {
      // The floor stays at or below the lowest unresolved sequence, which may still be retried.
      sequences.dropOldestSpans(lowestUnresolvedSequence, maxResolvedSpanCount);
    }
    storeSequences(row, sequences);
    return changed;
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
  }

  @SuppressWarnings("ReferenceEquality") // A row takes ownership of the scratch object.
  private void storeSequences(int row, SparseSequences sequences) {
    SpanSet spans = sequences.spans;
    scratchBitmap.setSequences(0, -1, 0);
    if (sequences.getStaleFloor() == 0 && scratchBitmap.addSpans(spans)) {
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

  private @Nullable SparseSequences findSparseSequences(int row) {
    return rows.getLong(row, LATER_SEQUENCES) == SequenceBitmap.OVERFLOW
        ? rows.getSparseSequences(row)
        : null;
  }

  private void countSparseProducers(long deltaProducerCount, long deltaSpanCount) {
    sparseProducerCount += deltaProducerCount;
    sparseSpanCount += deltaSpanCount;
    budget.addSparseProducers(deltaProducerCount, deltaSpanCount);
  }
}
