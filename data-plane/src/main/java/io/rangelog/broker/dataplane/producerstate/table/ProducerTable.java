package io.rangelog.broker.dataplane.producerstate.table;

import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.ID_HIGH;
import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.ID_LOW;
import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.LAST_ACTIVE_NANOS;
import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.NEWER_WATERMARK;
import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.NO_ROW;
import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.OLDER_WATERMARK;
import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.TIMES;
import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.VERSION;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangelog.broker.proto.TransferRequest.FetchProducerState;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.SummaryView;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The exact set of stored sequences of each producer of one topic. {@link RowSequences} holds the
 * sets.
 *
 * <p>A row has the version of its last change, and the block version of the last block summary that
 * named its producer. A reader uses either to skip the rows that it has.
 *
 * <p>Removing an automatic producer raises the <i>send time floor</i> above the send times of its
 * records, and records below the floor are refused. Clocks thus decide only which retries are
 * refused, and never that one is stored twice.
 */
public final class ProducerTable {
  /** Bounds the duration of one step of a sweep. */
  private static final int MAX_SWEPT_ROW_COUNT = 4096;

  /** Keeps a page far below the frame size limit. */
  static final int MAX_ENTRY_SPAN_COUNT = 1 << 18;

  /** What the table knows about one sequence of one producer. */
  public enum SequenceStatus {
    STORED,
    NOT_STORED,
    /** The table may have dropped the fact that the sequence is stored. */
    STALE,
    UNKNOWN_PRODUCER
  }

  /** Where a scan continues: at a row's spans from a sequence on. */
  record ScanPosition(int row, long sequence) {}

  private final ProducerBudget budget;
  private final long topicId;
  private final Hasher64 idHasher;
  private final ProducerRows rows;
  private final RowSequences sequenceSets;
  private final Int2IntCounterMap rowCountsByScopeTag = new Int2IntCounterMap(0);
  private int producerCount;
  private long highestSendSeconds;
  private long retentionNanos;
  // The first watermark time after all lost history, or 0.
  private long minWatermarkTime;
  private long version;
  private long removedNamedRowCount;
  private long sendTimeFloorSeconds;
  // An automatic producer whose send times are all below this is due for removal.
  private long automaticEndSeconds;
  // Where the sweep for idle producers continues, or NO_ROW between sweeps.
  private int sweepRow = NO_ROW;
  // Between sweeps, no producer was last active before this time.
  private long oldestActiveNanos;

  ProducerTable(ProducerBudget budget, long topicId, long hashSeed) {
    this.idHasher = Hashing.komihash5_0(topicId);
    this.topicId = topicId;
    this.budget = budget;
    this.rows = new ProducerRows(hashSeed);
    this.sequenceSets = new RowSequences(rows, budget.getSpanBudget(), this::markRewritten);
  }

  public SequenceStatus getStatus(ProducerId producerId, long sequence) {
    int row = rows.findRow(producerId);
    if (row == NO_ROW) {
      return SequenceStatus.UNKNOWN_PRODUCER;
    }
    return sequenceSets.getStatus(row, sequence);
  }

  /** Returns whether a block at or before {@code position} may hold {@code sequence}. */
  public boolean mayBeStoredThrough(ProducerId producerId, long sequence, long position) {
    SequenceStatus status = getStatus(producerId, sequence);
    if (status != SequenceStatus.STORED && status != SequenceStatus.STALE) {
      return false;
    }
    return producerId.isAutomatic() || sequence < getSequenceEnd(producerId, position);
  }

  /** Returns the lowest stored sequence from {@code sequence} on, or {@link Long#MAX_VALUE}. */
  public long findNextStoredSequence(ProducerId producerId, long sequence) {
    int row = rows.findRow(producerId);
    if (row == NO_ROW) {
      return Long.MAX_VALUE;
    }
    SpanSet spans = sequenceSets.loadSequences(row).spans;
    int index = spans.findSpan(sequence);
    return index == spans.getSpanCount()
        ? Long.MAX_VALUE
        : Math.max(sequence, spans.getFirst(index));
  }

  /** Bounds the sequences that the table has for a named producer through {@code position}. */
  public long getSequenceEnd(ProducerId producerId, long position) {
    int row = rows.findRow(producerId);
    return row == NO_ROW
        ? 0
        : getWatermarks(row)
            .getEndBefore(
                SequenceWatermarks.toTime(position) + 1, sequenceSets.loadSequences(row).getEnd());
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

  /** Returns whether this broker has room for an unknown ID of a token that has added few. */
  public boolean admitsFromReserve(long ownerId, long nowNanos) {
    return budget.admitsFromReserve(getProducerCount(), ownerId, nowNanos);
  }

  /**
   * Returns whether {@code sequence} extends a set that exceeds its share of the span budget. A
   * sequence between the set's spans may be that of a waiting send, so it counts only if it adds a
   * span shortly before the hard limit.
   */
  public boolean extendsLargeSet(ProducerId producerId, long sequence) {
    return sequenceSets.extendsLargeSet(rows.findRow(producerId), sequence);
  }

  public boolean isSpanBudgetExhausted() {
    return budget.getSpanBudget().isExhausted();
  }

  /** Updates what {@link ProducerBudget#getAdmission} says about this topic. */
  public void publishAdmission() {
    budget.publishRowCount(topicId, getProducerCount());
  }

  long getSendTimeFloorSeconds() {
    return sendTimeFloorSeconds;
  }

  long getHighestSendSeconds() {
    return highestSendSeconds;
  }

  void setAutomaticEndSeconds(long endSeconds) {
    automaticEndSeconds = endSeconds;
  }

  public void raiseSendTimeFloor(long floorSeconds) {
    sendTimeFloorSeconds = Math.max(sendTimeFloorSeconds, floorSeconds);
  }

  public boolean containsProducer(ProducerId producerId) {
    return rows.findRow(producerId) != NO_ROW;
  }

  /** Returns whether the producer has several spans or a floor. */
  public boolean isSparse(ProducerId producerId) {
    return sequenceSets.isSparse(rows.findRow(producerId));
  }

  /** A producer may have a row in each scope, so this is the row count of the largest scope. */
  public int getProducerCount() {
    return producerCount;
  }

  public long getVersion() {
    return version;
  }

  public long getRemovedNamedRowCount() {
    return removedNamedRowCount;
  }

  RowSequences getSequenceSets() {
    return sequenceSets;
  }

  /** Returns the producer's row, or {@link ProducerRows#NO_ROW}. A removal may change it. */
  int findRow(ProducerId producerId) {
    return rows.findRow(producerId);
  }

  long getLastActiveNanos(int row) {
    return rows.getLong(row, LAST_ACTIVE_NANOS);
  }

  /**
   * Returns the shortest idle time of each producer's rows in all scopes, by its {@link
   * ProducerId#getUnmaskedBits}. It scans the table, since a scoped ID does not give the others.
   */
  Map<Long, Long> findIdleNanosInAllScopes(List<ProducerId> producerIds, long nowNanos) {
    LongHashSet selectedBits = new LongHashSet();
    producerIds.forEach(producerId -> selectedBits.add(producerId.getUnmaskedBits()));
    Map<Long, Long> idleNanosByBits = new HashMap<>();
    for (int row = rows.getProducerCount(); row != NO_ROW && !selectedBits.isEmpty(); row--) {
      long bits = getProducerId(row).getUnmaskedBits();
      if (selectedBits.contains(bits)) {
        idleNanosByBits.merge(bits, nowNanos - getLastActiveNanos(row), Math::min);
      }
    }
    return idleNanosByBits;
  }

  /** Sets the retention from which the period of {@link SequenceWatermarks} follows. */
  void setRetentionNanos(long newRetentionNanos) {
    retentionNanos = newRetentionNanos;
  }

  /**
   * Keeps the watermarks of later blocks after {@code lostPosition}. The period of a raised
   * retention could otherwise put them before it, where they prove no sequence to be new.
   */
  void raiseMinWatermarkTime(long lostPosition) {
    minWatermarkTime = Math.max(minWatermarkTime, SequenceWatermarks.toTime(lostPosition) + 1);
  }

  /** Loads the rows of {@code batch} into the CPU cache, for the lookups that follow. */
  public void prefetchRows(RowBatch batch) {
    rows.findRows(batch);
  }

  /**
   * Adds the encoded summaries of the committed or sealed block that ends at {@code position}.
   *
   * @param onSendTime gets the highest send time of an automatic producer's summary, before that is
   *     added
   */
  void addSummaries(WireReader reader, long position, long nowNanos, LongConsumer onSendTime) {
    WireReader idReader =
        new WireReader(reader.getArray(), reader.getOffset(), reader.getRemaining());
    RowBatch batch = new RowBatch(reader.getRemaining() / SummaryView.MIN_ENCODED_BYTES);
    SummaryView summary = new SummaryView();
    while (reader.hasRemaining()) {
      readIds(idReader, batch);
      rows.findRows(batch);
      rows.prefetchForBlock(batch);
      for (int i = 0; i < batch.count; i++) {
        summary.read(reader);
        if (summary.isAutomatic()) {
          onSendTime.accept(summary.getMaxSendSeconds());
        }
        if (batch.rows[i] == NO_ROW) {
          addSummary(summary.toSummary(), position, nowNanos);
        } else {
          addToRow(
              batch.rows[i],
              summary.getSequences(),
              summary.getLowestUnresolvedSequence(),
              summary.getMaxSendSeconds(),
              /* staleFloor= */ 0,
              position,
              nowNanos);
        }
      }
    }
  }

  private static void readIds(WireReader reader, RowBatch batch) {
    batch.clear();
    while (reader.hasRemaining() && !batch.isFull()) {
      long idHigh = reader.readLong();
      batch.addId(idHigh, reader.readLong());
      SummaryView.skipAfterId(reader, idHigh);
    }
  }

  /** Adds a summary from the committed or sealed block that ends at {@code position}. */
  void addSummary(ProducerSummary summary, long position, long nowNanos) {
    addSummary(summary, /* staleFloor= */ 0, position, nowNanos);
  }

  void addSummary(ProducerSummary summary, long staleFloor, long position, long nowNanos) {
    long sendSeconds = summary.sendTimes().maxSeconds();
    if (summary.producerId().isAutomatic()
        && sendSeconds < Math.max(sendTimeFloorSeconds, automaticEndSeconds)
        && !containsProducer(summary.producerId())) {
      // The replay of old blocks would otherwise restore every producer that has expired since.
      raiseSendTimeFloor(sendSeconds + 1);
      return;
    }
    addToRow(
        findOrAddRow(summary.producerId(), nowNanos),
        summary.sequences(),
        summary.lowestUnresolvedSequence(),
        sendSeconds,
        staleFloor,
        position,
        nowNanos);
  }

  private void addToRow(
      int row,
      SpanSet spans,
      long lowestUnresolvedSequence,
      long sendSeconds,
      long staleFloor,
      long position,
      long nowNanos) {
    boolean isAutomatic = ProducerId.isAutomatic(rows.getLong(row, ID_HIGH));
    boolean changed =
        isAutomatic
            ? raiseSendTime(row, sendSeconds)
            : addToWatermarks(row, Math.max(staleFloor, spans.getEnd()), position);
    changed |= sequenceSets.mergeSequences(row, spans, staleFloor, lowestUnresolvedSequence);
    if (changed) {
      markChanged(row, nowNanos);
    }
    if (isAutomatic) {
      sequenceSets.trimAutomaticRow(row);
    }
    // Also if the set is unchanged: an import may have supplied the block's sequences earlier.
    rows.setBlockVersion(row, ++version);
    budget.getSpanBudget().enforceHardLimit(nowNanos);
  }

  /**
   * Writes the rows that {@code scan} selects, until {@code writer} has {@code maxBytes}. Returns
   * where to continue, which is at row 0 if none is left.
   */
  ScanPosition writeEntries(
      FetchProducerState scan, WireWriter writer, int maxBytes, long nowNanos) {
    long afterVersion = Math.max(0, scan.getAfterVersion());
    int maxRow = scan.getNextRow() > NO_ROW ? scan.getNextRow() : Integer.MAX_VALUE;
    int row = rows.findChangedRow(maxRow, afterVersion, scan.getBlocksOnly());
    int[] batch = new int[RowBatch.MAX_COUNT];
    while (row != NO_ROW) {
      int rowCount = 0;
      while (row != NO_ROW && rowCount < batch.length) {
        batch[rowCount++] = row;
        row = rows.findChangedRow(row - 1, afterVersion, scan.getBlocksOnly());
      }
      rows.prefetchRows(batch, rowCount);
      for (int i = 0; i < rowCount; i++) {
        // If a removal has moved another row to maxRow, this scan does not need that row.
        long first = batch[i] == maxRow ? Math.max(0, scan.getNextSequence()) : 0;
        if (writer.getSize() >= maxBytes) {
          return new ScanPosition(batch[i], first);
        }
        SparseSequences sequences = sequenceSets.loadSequences(batch[i]);
        SpanSet spans = sequences.spans;
        if (first > 0 || spans.getSpanCount() > MAX_ENTRY_SPAN_COUNT) {
          spans = spans.copyRange(first, Long.MAX_VALUE, MAX_ENTRY_SPAN_COUNT);
        }
        writeEntry(batch[i], sequences, spans, writer, nowNanos);
        if (!spans.isEmpty() && spans.getEnd() < sequences.spans.getEnd()) {
          return new ScanPosition(batch[i], spans.getEnd());
        }
      }
    }
    return new ScanPosition(NO_ROW, 0);
  }

  private void writeEntry(
      int row, SparseSequences sequences, SpanSet spans, WireWriter writer, long nowNanos) {
    ProducerId producerId = getProducerId(row);
    producerId.write(writer);
    writer.writeVarint(sequences.getStaleFloor());
    writer.writeVarint(
        TimeUnit.NANOSECONDS.toSeconds(nowNanos - rows.getLong(row, LAST_ACTIVE_NANOS)));
    spans.write(writer);
    if (producerId.isAutomatic()) {
      writer.writeVarint(rows.getLong(row, TIMES));
    } else {
      getWatermarks(row).write(writer);
    }
    writer.writeVarint(sequences.lowestUnresolvedSequence);
  }

  /**
   * Forms the union with entries that {@link #writeEntries} wrote, and writes the rows that this
   * changes to {@code changedEntries}. That is null for the entries of this broker's state log.
   */
  void readEntries(
      WireReader reader, int formatVersion, @Nullable WireWriter changedEntries, long nowNanos) {
    List<PageEntry> entries = new ArrayList<>(RowBatch.MAX_COUNT);
    RowBatch batch = new RowBatch(RowBatch.MAX_COUNT);
    while (reader.hasRemaining()) {
      entries.clear();
      batch.clear();
      while (reader.hasRemaining() && !batch.isFull()) {
        PageEntry entry = PageEntry.read(reader, formatVersion);
        entries.add(entry);
        batch.addId(entry.summary().producerId().high(), entry.summary().producerId().low());
      }
      rows.findRows(batch);
      for (int i = 0; i < batch.count; i++) {
        importEntry(entries.get(i), batch.rows[i], changedEntries, nowNanos);
      }
    }
  }

  private void importEntry(
      PageEntry entry, int foundRow, @Nullable WireWriter changedEntries, long nowNanos) {
    ProducerId producerId = entry.summary().producerId();
    if (producerId.isAutomatic() && entry.sendSeconds() < sendTimeFloorSeconds) {
      return;
    }
    SpanSet spans = entry.summary().sequences();
    long staleFloor = entry.staleFloor();
    long lastActiveNanos = nowNanos - TimeUnit.SECONDS.toNanos(entry.idleSeconds());
    long previousVersion = version;
    int row = foundRow != NO_ROW ? foundRow : findOrAddRow(producerId, lastActiveNanos);
    boolean changed =
        producerId.isAutomatic()
            ? raiseSendTime(row, entry.sendSeconds())
            : mergeWatermarks(row, entry.watermarks(), Math.max(staleFloor, spans.getEnd()));
    long lowestUnresolvedSequence = entry.summary().lowestUnresolvedSequence();
    // The later entry of a log, or the broker with the later activity, knows what is unresolved.
    if (changedEntries != null && lastActiveNanos - getLastActiveNanos(row) < 0) {
      lowestUnresolvedSequence =
          sequenceSets.getLowestUnresolvedSequence(row, lowestUnresolvedSequence);
    }
    changed |= sequenceSets.mergeSequences(row, spans, staleFloor, lowestUnresolvedSequence);
    if (changed) {
      markChanged(row, lastActiveNanos);
    }
    if (version != previousVersion && changedEntries != null) {
      writeEntry(row, sequenceSets.loadSequences(row), spans, changedEntries, nowNanos);
    }
    budget.getSpanBudget().enforceHardLimit(nowNanos);
  }

  /**
   * Returns the named producers of the next rows that this broker has seen idle for longer than
   * {@code idleTimeoutNanos}. Each must be passed to {@link #removeIfIdle}.
   */
  List<ProducerId> findIdleProducers(long idleTimeoutNanos, long nowNanos) {
    List<ProducerId> producerIds = new ArrayList<>(0);
    if (sweepRow == NO_ROW) {
      if (nowNanos - oldestActiveNanos <= idleTimeoutNanos) {
        return producerIds;
      }
      oldestActiveNanos = nowNanos;
      sweepRow = Integer.MAX_VALUE;
    }
    sweepRow = Math.min(sweepRow, rows.getProducerCount());
    for (int count = 0; count < MAX_SWEPT_ROW_COUNT && sweepRow != NO_ROW; count++) {
      long activeNanos = rows.getLong(sweepRow, LAST_ACTIVE_NANOS);
      if (nowNanos - activeNanos <= idleTimeoutNanos) {
        lowerOldestActiveTime(activeNanos);
      } else if (!getProducerId(sweepRow).isAutomatic()) {
        producerIds.add(getProducerId(sweepRow));
      }
      sweepRow--;
    }
    return producerIds;
  }

  /**
   * Removes a producer that was idle for longer than {@code idleTimeoutNanos}, both here and, by
   * {@code remoteIdleNanos}, on the other brokers.
   */
  void removeIfIdle(
      ProducerId producerId, long remoteIdleNanos, long idleTimeoutNanos, long nowNanos) {
    int row = rows.findRow(producerId);
    if (row == NO_ROW) {
      return;
    }
    long idleNanos = Math.min(remoteIdleNanos, nowNanos - getLastActiveNanos(row));
    if (idleNanos > idleTimeoutNanos) {
      removeRow(row);
      removedNamedRowCount++;
      version++;
    } else {
      rows.setLong(row, LAST_ACTIVE_NANOS, nowNanos - idleNanos);
      lowerOldestActiveTime(nowNanos - idleNanos);
    }
  }

  /**
   * Removes the automatic producers whose send times are below {@code endSeconds}, from a bounded
   * number of rows up to {@code maxRow}. Returns the row at which to continue, or {@link
   * ProducerRows#NO_ROW}.
   */
  int removeAutomaticProducers(int maxRow, long endSeconds) {
    int row = Math.min(maxRow, rows.getProducerCount());
    for (int count = 0; count < MAX_SWEPT_ROW_COUNT && row != NO_ROW; count++, row--) {
      long sendSeconds = rows.getLong(row, TIMES);
      if (getProducerId(row).isAutomatic() && sendSeconds < endSeconds) {
        raiseSendTimeFloor(sendSeconds + 1);
        removeRow(row);
      }
    }
    return row;
  }

  /** Returns the table's memory to the budget. The table must not be used afterwards. */
  public void releaseBudget() {
    for (int row = rows.getProducerCount(); row != NO_ROW; row--) {
      countProducer(row, -1);
    }
    sequenceSets.releaseBudget();
    budget.removeTopic(topicId);
  }

  ProducerId getProducerId(int row) {
    return new ProducerId(rows.getLong(row, ID_HIGH), rows.getLong(row, ID_LOW));
  }

  private void removeRow(int row) {
    sequenceSets.releaseRow(row);
    countProducer(row, -1);
    rows.removeRow(row);
  }

  /**
   * The next checkpoint stores the row, so that a restart needs no more memory than this process.
   */
  private void markRewritten(int row) {
    rows.setLong(row, VERSION, ++version);
    rows.setBlockVersion(row, version);
  }

  /** Returns whether the row changed. */
  private boolean raiseSendTime(int row, long sendSeconds) {
    if (sendSeconds <= rows.getLong(row, TIMES)) {
      return false;
    }
    rows.setLong(row, TIMES, sendSeconds);
    highestSendSeconds = Math.max(highestSendSeconds, sendSeconds);
    return true;
  }

  /** Must precede the union with the set below {@code end}. Returns whether the row changed. */
  private boolean addToWatermarks(int row, long end, long position) {
    long time = SequenceWatermarks.computeWatermarkTime(position, retentionNanos);
    if (minWatermarkTime <= SequenceWatermarks.toTime(position)) {
      time = Math.max(time, minWatermarkTime);
    }
    long newerTime = rows.getLong(row, TIMES) >>> Integer.SIZE;
    return (newerTime < time || newerTime > SequenceWatermarks.toTime(position))
        && mergeWatermarks(row, SequenceWatermarks.createAt(time), end);
  }

  /**
   * Must precede the union with the set below {@code otherEnd}. Returns whether the row changed.
   */
  private boolean mergeWatermarks(int row, SequenceWatermarks other, long otherEnd) {
    SequenceWatermarks previous = getWatermarks(row);
    SequenceWatermarks merged =
        previous.mergeWith(sequenceSets.loadSequences(row).getEnd(), other, otherEnd);
    rows.setLong(row, TIMES, (merged.newerTime() << Integer.SIZE) | merged.olderTime());
    rows.setLong(row, OLDER_WATERMARK, merged.olderEnd());
    rows.setLong(row, NEWER_WATERMARK, merged.newerEnd());
    return !merged.equals(previous);
  }

  private SequenceWatermarks getWatermarks(int row) {
    long times = rows.getLong(row, TIMES);
    return new SequenceWatermarks(
        Integer.toUnsignedLong((int) times),
        rows.getLong(row, OLDER_WATERMARK),
        times >>> Integer.SIZE,
        rows.getLong(row, NEWER_WATERMARK));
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
    sequenceSets.initializeRow(row);
    rows.setLong(row, VERSION, ++version);
    rows.setLong(row, LAST_ACTIVE_NANOS, activeNanos);
    countProducer(row, 1);
    return row;
  }

  private void lowerOldestActiveTime(long activeNanos) {
    if (activeNanos - oldestActiveNanos < 0) {
      oldestActiveNanos = activeNanos;
    }
  }

  private void countProducer(int row, int deltaCount) {
    ProducerId producerId = getProducerId(row);
    int previousCount = getProducerCount();
    rowCountsByScopeTag.addAndGet(producerId.getScopeTag(), deltaCount);
    producerCount = rowCountsByScopeTag.maxValue();
    budget.addProducer(idHasher.hashLongToLong(producerId.getUnmaskedBits()), deltaCount);
    budget.discountRepeatedRows(deltaCount - (getProducerCount() - previousCount));
  }

  private void markChanged(int row, long activeNanos) {
    if (activeNanos - rows.getLong(row, LAST_ACTIVE_NANOS) > 0) {
      rows.setLong(row, LAST_ACTIVE_NANOS, activeNanos);
    }
    rows.setLong(row, VERSION, ++version);
  }
}
