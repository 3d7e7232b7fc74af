package io.rangelog.broker.producerstate;

import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.FIRST_SEQUENCE;
import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.ID_HIGH;
import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.ID_LOW;
import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.LAST_ACTIVE_NANOS;
import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.LAST_SEQUENCE;
import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.LATER_SEQUENCES;
import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.SEND_SECONDS;
import static io.rangelog.broker.producerstate.ProducerRows.LongColumn.VERSION;
import static io.rangelog.broker.producerstate.ProducerRows.NO_ROW;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangelog.broker.proto.TransferRequest.FetchProducerState;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The exact set of stored sequences of each producer of one topic. A set of one span and a {@link
 * SequenceBitmap} is held in its row, any other in a {@link SparseSequences}.
 *
 * <p>A row has the version of its last change, and the block version of the last block summary that
 * named its producer. A reader uses either to skip the rows that it has.
 *
 * <p>Removing an automatic producer raises the <i>send time floor</i> above the send times of its
 * records, and records below the floor are refused. Clocks thus decide only which retries are
 * refused, and never that one is stored twice.
 */
public final class ProducerTable {
  /** Bounds the duration of one call of {@link #removeIdleProducers}. */
  private static final int MAX_SWEPT_ROW_COUNT = 4096;

  /** What the table knows about one sequence of one producer. */
  public enum SequenceStatus {
    STORED,
    NOT_STORED,
    /** The table may have dropped the fact that the sequence is stored. */
    STALE,
    UNKNOWN_PRODUCER
  }

  private final ProducerBudget budget;
  private final long topicId;
  private final Hasher64 idHasher;
  private final ProducerRows rows;
  // Holds the span of a row during one operation. Its floor is always 0.
  private SparseSequences scratchSequences = new SparseSequences();
  private long sparseProducerCount;
  private long sparseSpanCount;
  private long version;
  private long sendTimeFloorSeconds;
  // Where the sweep for idle producers continues, or NO_ROW between sweeps.
  private int sweepRow = NO_ROW;
  // Between sweeps, no producer was last active before this time.
  private long oldestActiveNanos;

  ProducerTable(ProducerBudget budget, long topicId, long hashSeed) {
    this.idHasher = Hashing.komihash5_0(topicId);
    this.topicId = topicId;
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

  /** Returns whether the table may have dropped the fact that a record of the section is stored. */
  public boolean isExpired(ProducerSummary section) {
    return section.producerId().isAutomatic()
        && section.sendTimes().minSeconds() < sendTimeFloorSeconds;
  }

  /** Returns whether this broker has room for an unknown ID. See {@link ProducerAdmission}. */
  public boolean admitsProducer(boolean established) {
    return !budget.isExhausted() && (established || !budget.isTableFull(getProducerCount()));
  }

  /** Updates what {@link ProducerBudget#getAdmission} says about this topic. */
  void publishAdmission() {
    budget.setTopicFull(topicId, budget.isTableFull(getProducerCount()));
  }

  long getSendTimeFloorSeconds() {
    return sendTimeFloorSeconds;
  }

  void raiseSendTimeFloor(long floorSeconds) {
    sendTimeFloorSeconds = Math.max(sendTimeFloorSeconds, floorSeconds);
  }

  /** Returns whether the producer has several spans or a floor. */
  public boolean isSparse(ProducerId producerId) {
    return rows.getLong(rows.findRow(producerId), LATER_SEQUENCES) != 0;
  }

  int getProducerCount() {
    return rows.getProducerCount();
  }

  long getVersion() {
    return version;
  }

  void addSummaries(List<ProducerSummary> summaries, long nowNanos) {
    rows.prefetchRows(summaries);
    for (ProducerSummary summary : summaries) {
      addSummary(summary, nowNanos);
    }
  }

  /** Adds a summary from a committed or sealed block. */
  void addSummary(ProducerSummary summary, long nowNanos) {
    int row = findOrAddRow(summary.producerId(), nowNanos);
    mergeSequences(row, summary.sequences(), 0, summary.lowestUnresolvedSequence(), nowNanos);
    raiseSendTime(row, summary.sendTimes().maxSeconds(), nowNanos);
    // Also if the set is unchanged: an import may have supplied the block's sequences earlier.
    rows.setBlockVersion(row, ++version);
  }

  /**
   * Writes the rows that {@code scan} selects, until {@code writer} has {@code maxBytes}. Returns
   * the row at which to continue, or 0 if none is left.
   */
  int writeEntries(FetchProducerState scan, WireWriter writer, int maxBytes, long nowNanos) {
    long afterVersion = Math.max(0, scan.getAfterVersion());
    int row =
        rows.findChangedRow(Math.max(1, scan.getNextRow()), afterVersion, scan.getBlocksOnly());
    while (row != NO_ROW && writer.getSize() < maxBytes) {
      writeEntry(row, writer, nowNanos);
      row = rows.findChangedRow(row + 1, afterVersion, scan.getBlocksOnly());
    }
    return row;
  }

  private void writeEntry(int row, WireWriter writer, long nowNanos) {
    SparseSequences sequences = loadSequences(row);
    ProducerId producerId = getProducerId(row);
    producerId.write(writer);
    writer.writeVarint(sequences.getStaleFloor());
    writer.writeVarint(
        TimeUnit.NANOSECONDS.toSeconds(nowNanos - rows.getLong(row, LAST_ACTIVE_NANOS)));
    sequences.spans.write(writer);
    if (producerId.isAutomatic()) {
      writer.writeVarint(rows.getLong(row, SEND_SECONDS));
    }
  }

  /**
   * Forms the union with entries that {@link #writeEntries} wrote, and writes the rows that this
   * changes to {@code changedEntries}.
   */
  void readEntries(WireReader reader, @Nullable WireWriter changedEntries, long nowNanos) {
    while (reader.hasRemaining()) {
      ProducerId producerId = ProducerId.read(reader);
      long staleFloor = reader.readVarint();
      long lastActiveNanos = nowNanos - TimeUnit.SECONDS.toNanos(reader.readVarint());
      SpanSet spans = SpanSet.read(reader);
      long sendSeconds = producerId.isAutomatic() ? reader.readVarint() : 0;
      if (producerId.isAutomatic() && sendSeconds < sendTimeFloorSeconds) {
        continue;
      }
      int row = findOrAddRow(producerId, lastActiveNanos);
      boolean changed = mergeSequences(row, spans, staleFloor, 0, lastActiveNanos);
      changed |= raiseSendTime(row, sendSeconds, lastActiveNanos);
      if (changed && changedEntries != null) {
        writeEntry(row, changedEntries, nowNanos);
      }
    }
  }

  /**
   * Removes the named producers idle for longer than {@code idleTimeoutNanos} from the next rows.
   */
  void removeIdleProducers(long idleTimeoutNanos, long nowNanos) {
    if (sweepRow == NO_ROW) {
      if (nowNanos - oldestActiveNanos <= idleTimeoutNanos) {
        return;
      }
      oldestActiveNanos = nowNanos;
      sweepRow = findNextRow(NO_ROW);
    }
    for (int count = 0; count < MAX_SWEPT_ROW_COUNT && sweepRow != NO_ROW; count++) {
      long activeNanos = rows.getLong(sweepRow, LAST_ACTIVE_NANOS);
      if (nowNanos - activeNanos <= idleTimeoutNanos) {
        lowerOldestActiveTime(activeNanos);
      } else if (!getProducerId(sweepRow).isAutomatic()) {
        removeRow(sweepRow);
      }
      sweepRow = findNextRow(sweepRow);
    }
  }

  /**
   * Removes the automatic producers whose send times are below {@code endSeconds} and that were
   * last active before {@code endNanos}, from a bounded number of rows after {@code afterRow}.
   * Returns the row after which to continue, or {@link ProducerRows#NO_ROW}.
   */
  int removeAutomaticProducers(int afterRow, long endSeconds, long endNanos) {
    int row = afterRow;
    for (int count = 0; count < MAX_SWEPT_ROW_COUNT; count++) {
      row = findNextRow(row);
      if (row == NO_ROW) {
        break;
      }
      long sendSeconds = rows.getLong(row, SEND_SECONDS);
      if (getProducerId(row).isAutomatic()
          && sendSeconds < endSeconds
          && rows.getLong(row, LAST_ACTIVE_NANOS) - endNanos < 0) {
        raiseSendTimeFloor(sendSeconds + 1);
        removeRow(row);
      }
    }
    return row;
  }

  /** Returns the table's memory to the budget. The table must not be used afterwards. */
  void releaseBudget() {
    for (int row = findNextRow(NO_ROW); row != NO_ROW; row = findNextRow(row)) {
      countProducer(row, -1);
    }
    countSparseProducers(-sparseProducerCount, -sparseSpanCount);
    budget.setTopicFull(topicId, false);
  }

  private ProducerId getProducerId(int row) {
    return new ProducerId(rows.getLong(row, ID_HIGH), rows.getLong(row, ID_LOW));
  }

  private void removeRow(int row) {
    detachSparseSequences(row);
    countProducer(row, -1);
    rows.removeRow(row);
  }

  /** Returns whether the row changed. */
  private boolean raiseSendTime(int row, long sendSeconds, long activeNanos) {
    if (sendSeconds <= rows.getLong(row, SEND_SECONDS)) {
      return false;
    }
    rows.setLong(row, SEND_SECONDS, sendSeconds);
    markChanged(row, activeNanos);
    return true;
  }

  private int findNextRow(int afterRow) {
    return rows.findChangedRow(afterRow + 1, 0, /* blocksOnly= */ false);
  }

  /** Returns whether the row changed. */
  private boolean mergeSequences(
      int row, SpanSet spans, long staleFloor, long lowestUnresolvedSequence, long activeNanos) {
    SparseSequences sequences = loadSequences(row);
    int maxResolvedSpanCount = budget.getMaxResolvedSpanCount();
    detachSparseSequences(row);
    boolean changed = sequences.merge(spans, staleFloor) || rows.getLong(row, VERSION) == 0;
    if (changed) {
      // The floor stays at or below the lowest unresolved sequence, which may still be retried.
      sequences.dropOldestSpans(lowestUnresolvedSequence, maxResolvedSpanCount);
      markChanged(row, activeNanos);
    }
    storeSequences(row, sequences);
    return changed;
  }

  private int findOrAddRow(ProducerId producerId, long activeNanos) {
    int row = rows.findRow(producerId);
    if (row != NO_ROW) {
      return row;
    }
    if (rows.getProducerCount() == 0) {
      oldestActiveNanos = activeNanos;
    }
    lowerOldestActiveTime(activeNanos);
    row = rows.addRow(producerId);
    rows.setLong(row, FIRST_SEQUENCE, 0);
    rows.setLong(row, LAST_SEQUENCE, -1);
    rows.setLong(row, LATER_SEQUENCES, 0);
    rows.setLong(row, SEND_SECONDS, 0);
    rows.setLong(row, LAST_ACTIVE_NANOS, activeNanos);
    countProducer(row, 1);
    return row;
  }

  private void lowerOldestActiveTime(long activeNanos) {
    if (activeNanos - oldestActiveNanos < 0) {
      oldestActiveNanos = activeNanos;
    }
  }

  /** The result is valid until the next call. */
  private SparseSequences loadSequences(int row) {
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

  @SuppressWarnings("ReferenceEquality") // A row takes ownership of the scratch object.
  private void storeSequences(int row, SparseSequences sequences) {
    SpanSet spans = sequences.spans;
    long bitmap =
        spans.isEmpty() || sequences.getStaleFloor() != 0
            ? SequenceBitmap.OVERFLOW
            : SequenceBitmap.encodeLaterSpans(spans);
    rows.setLong(row, LATER_SEQUENCES, bitmap);
    if (bitmap != SequenceBitmap.OVERFLOW) {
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

  private @Nullable SparseSequences findSparseSequences(int row) {
    return rows.getLong(row, LATER_SEQUENCES) == SequenceBitmap.OVERFLOW
        ? rows.getSparseSequences(row)
        : null;
  }

  private void detachSparseSequences(int row) {
    SparseSequences sequences = findSparseSequences(row);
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
  }
}
