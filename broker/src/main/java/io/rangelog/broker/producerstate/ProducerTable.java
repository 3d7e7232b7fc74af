package io.rangelog.broker.producerstate;

import static io.rangelog.broker.producerstate.ProducerRows.LinkColumn.NEXT_CHANGED;
import static io.rangelog.broker.producerstate.ProducerRows.LinkColumn.PREVIOUS_CHANGED;
import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.FIRST_SEQUENCE;
import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.ID_HIGH;
import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.ID_LOW;
import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.LAST_ACTIVE_NANOS;
import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.LAST_SEQUENCE;
import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.VERSION;
import static io.rangelog.broker.producerstate.ProducerRows.NO_ROW;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.concurrent.TimeUnit;

/**
 * The exact set of stored sequences of each producer of one topic. Each change takes the next
 * version, so a reader can skip the rows that it has. Rows are linked in version order, the idle
 * ones first. A set of one span is held in its row, any other in a {@link SparseSequences}.
 */
public final class ProducerTable {
  /** Bounds the duration of one call of {@link #removeIdleProducers}. */
  private static final int MAX_REMOVAL_COUNT = 4096;

  /** What the table knows about one sequence of one producer. */
  public enum SequenceStatus {
    STORED,
    NOT_STORED,
    /** The table may have dropped the fact that the sequence is stored. */
    STALE,
    UNKNOWN_PRODUCER
  }

  private final ProducerBudget budget;
  private final Hasher64 idHasher;
  // The change list is circular: the row after NO_ROW is the one that changed longest ago.
  private final ProducerRows rows;
  // Holds the span of a row during one operation. Its floor is always 0.
  private SparseSequences scratchSequences = new SparseSequences();
  private long sparseProducerCount;
  private long sparseSpanCount;
  private long version;

  ProducerTable(ProducerBudget budget, long topicId, long hashSeed) {
    this.idHasher = Hashing.komihash5_0(topicId);
    this.budget = budget;
    this.rows = new ProducerRows(hashSeed);
  }

  public SequenceStatus getStatus(ProducerId producerId, long sequence) {
    int row = rows.findRow(producerId);
    if (row == NO_ROW) {
      return SequenceStatus.UNKNOWN_PRODUCER;
    }
    SparseSequences sequences = loadSequences(row);
    if (sequences.spans.contains(sequence)) {
      return SequenceStatus.STORED;
    }
    return sequence < sequences.getStaleFloor() ? SequenceStatus.STALE : SequenceStatus.NOT_STORED;
  }

  /** Returns whether the producer has several spans or a floor. */
  public boolean isSparse(ProducerId producerId) {
    return rows.getSparseSequences(rows.findRow(producerId)) != null;
  }

  int getProducerCount() {
    return rows.getProducerCount();
  }

  long getVersion() {
    return version;
  }

  /** Adds a summary from a committed or sealed block. */
  void addSummary(ProducerSummary summary, long nowNanos) {
    mergeSequences(
        summary.producerId(), summary.sequences(), 0, summary.lowestUnresolvedSequence(), nowNanos);
  }

  /**
   * Writes the rows from {@code firstRow} on that changed after {@code afterVersion}, until {@code
   * writer} has {@code maxBytes}. Returns the row at which to continue, or 0 if none is left.
   */
  int writeEntries(
      long afterVersion, int firstRow, WireWriter writer, int maxBytes, long nowNanos) {
    for (int row = Math.max(1, firstRow); row < rows.getRowLimit(); row++) {
      // A removed row has version 0.
      if (rows.getLong(row, VERSION) <= Math.max(0, afterVersion)) {
        continue;
      }
      if (writer.getSize() >= maxBytes) {
        return row;
      }
      writeEntry(row, writer, nowNanos);
    }
    return 0;
  }

  /**
   * Writes the rows that changed after {@code afterVersion} in version order, until {@code writer}
   * has {@code maxBytes}. Returns the version through which all changes were written.
   */
  long writeEntriesInChangeOrder(
      long afterVersion, WireWriter writer, int maxBytes, long nowNanos) {
    int row = rows.getLink(NO_ROW, PREVIOUS_CHANGED);
    while (row != NO_ROW && rows.getLong(row, VERSION) > afterVersion) {
      row = rows.getLink(row, PREVIOUS_CHANGED);
    }
    while ((row = rows.getLink(row, NEXT_CHANGED)) != NO_ROW) {
      writeEntry(row, writer, nowNanos);
      if (writer.getSize() >= maxBytes) {
        return rows.getLong(row, VERSION);
      }
    }
    return version;
  }

  private void writeEntry(int row, WireWriter writer, long nowNanos) {
    SparseSequences sequences = loadSequences(row);
    new ProducerId(rows.getLong(row, ID_HIGH), rows.getLong(row, ID_LOW)).write(writer);
    writer.writeVarint(sequences.getStaleFloor());
    writer.writeVarint(
        TimeUnit.NANOSECONDS.toSeconds(nowNanos - rows.getLong(row, LAST_ACTIVE_NANOS)));
    sequences.spans.write(writer);
  }

  /** Forms the union with entries that {@link #writeEntries} wrote. */
  void readEntries(WireReader reader, long nowNanos) {
    while (reader.hasRemaining()) {
      ProducerId producerId = ProducerId.read(reader);
      long staleFloor = reader.readVarint();
      long lastActiveNanos = nowNanos - TimeUnit.SECONDS.toNanos(reader.readVarint());
      mergeSequences(producerId, SpanSet.read(reader), staleFloor, 0, lastActiveNanos);
    }
  }

  /** Removes a bounded number of the producers idle for longer than {@code idleTimeoutNanos}. */
  void removeIdleProducers(long idleTimeoutNanos, long nowNanos) {
    for (int count = 0; count < MAX_REMOVAL_COUNT; count++) {
      int row = rows.getLink(NO_ROW, NEXT_CHANGED);
      if (row == NO_ROW || nowNanos - rows.getLong(row, LAST_ACTIVE_NANOS) <= idleTimeoutNanos) {
        return;
      }
      detachSparseSequences(row);
      unlinkRow(row);
      rows.setLong(row, VERSION, 0);
      countProducer(row, -1);
      rows.removeRow(row);
    }
  }

  /** Returns the table's memory to the budget. The table must not be used afterwards. */
  void releaseBudget() {
    for (int row = rows.getLink(NO_ROW, NEXT_CHANGED);
        row != NO_ROW;
        row = rows.getLink(row, NEXT_CHANGED)) {
      countProducer(row, -1);
    }
    countSparseProducers(-sparseProducerCount, -sparseSpanCount);
  }

  private void mergeSequences(
      ProducerId producerId,
      SpanSet spans,
      long staleFloor,
      long lowestUnresolvedSequence,
      long activeNanos) {
    int row = rows.findRow(producerId);
    boolean isNewProducer = row == NO_ROW;
    if (isNewProducer) {
      row = addEmptyRow(producerId, activeNanos);
    }
    SparseSequences sequences = loadSequences(row);
    int maxResolvedSpanCount = budget.getMaxResolvedSpanCount();
    detachSparseSequences(row);
    if (sequences.merge(spans, staleFloor) || isNewProducer) {
      // The floor stays at or below the lowest unresolved sequence, which may still be retried.
      sequences.dropOldestSpans(lowestUnresolvedSequence, maxResolvedSpanCount);
      markChanged(row, activeNanos);
    }
    storeSequences(row, sequences);
  }

  private int addEmptyRow(ProducerId producerId, long activeNanos) {
    int row = rows.addRow(producerId);
    rows.setLong(row, FIRST_SEQUENCE, 0);
    rows.setLong(row, LAST_SEQUENCE, -1);
    rows.setLong(row, LAST_ACTIVE_NANOS, activeNanos);
    linkRows(row, row);
    countProducer(row, 1);
    return row;
  }

  /** The result is valid until the next call. */
  private SparseSequences loadSequences(int row) {
    SparseSequences sequences = rows.getSparseSequences(row);
    if (sequences != null) {
      return sequences;
    }
    scratchSequences.spans.clear();
    long lastSequence = rows.getLong(row, LAST_SEQUENCE);
    if (lastSequence >= 0) {
      scratchSequences.spans.add(rows.getLong(row, FIRST_SEQUENCE), lastSequence);
    }
    return scratchSequences;
  }

  @SuppressWarnings("ReferenceEquality") // A row takes ownership of the scratch object.
  private void storeSequences(int row, SparseSequences sequences) {
    SpanSet spans = sequences.spans;
    if (spans.getSpanCount() == 1 && sequences.getStaleFloor() == 0) {
      rows.setLong(row, FIRST_SEQUENCE, spans.getFirst(0));
      rows.setLong(row, LAST_SEQUENCE, spans.getLast(0));
      return;
    }
    rows.setSparseSequences(row, sequences);
    countSparseProducers(1, spans.getSpanCount());
    if (sequences == scratchSequences) {
      scratchSequences = new SparseSequences();
    }
  }

  private void detachSparseSequences(int row) {
    SparseSequences sequences = rows.getSparseSequences(row);
    if (sequences != null) {
      rows.setSparseSequences(row, null);
      countSparseProducers(-1, -sequences.spans.getSpanCount());
    }
  }

  private void countProducer(int row, int deltaCount) {
    budget.addProducer(
        idHasher.hashLongLongToLong(rows.getLong(row, ID_HIGH), rows.getLong(row, ID_LOW)),
        deltaCount);
  }

  private void countSparseProducers(long deltaProducerCount, long deltaSpanCount) {
    sparseProducerCount += deltaProducerCount;
    sparseSpanCount += deltaSpanCount;
    budget.addSparseProducers(deltaProducerCount, deltaSpanCount);
  }

  private void markChanged(int row, long activeNanos) {
    if (activeNanos - rows.getLong(row, LAST_ACTIVE_NANOS) > 0) {
      rows.setLong(row, LAST_ACTIVE_NANOS, activeNanos);
    }
    rows.setLong(row, VERSION, ++version);
    unlinkRow(row);
    linkRows(rows.getLink(NO_ROW, PREVIOUS_CHANGED), row);
    linkRows(row, NO_ROW);
  }

  private void unlinkRow(int row) {
    linkRows(rows.getLink(row, PREVIOUS_CHANGED), rows.getLink(row, NEXT_CHANGED));
  }

  private void linkRows(int previousRow, int nextRow) {
    rows.setLink(previousRow, NEXT_CHANGED, nextRow);
    rows.setLink(nextRow, PREVIOUS_CHANGED, previousRow);
  }
}
