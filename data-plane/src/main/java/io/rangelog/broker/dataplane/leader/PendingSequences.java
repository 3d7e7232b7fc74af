package io.rangelog.broker.dataplane.leader;

import static io.rangelog.broker.dataplane.leader.PendingEntries.NO_ENTRY;

import io.rangelog.broker.dataplane.producerstate.table.RowBatch;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.SummaryView;
import io.rangelog.protocol.WireWriter;
import java.util.Arrays;
import org.agrona.collections.IntArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The sequences in a stream's uncommitted blocks and in its next block. They are not facts yet, so
 * they never enter the producer table from here, and they end with the leader. Each block has one
 * of the {@link PendingEntries} per producer, and the next block's are the newest.
 *
 * <p>A block also passes on the spans that producers report as acknowledged. Those that reach a
 * producer's lowest unresolved sequence go into a second summary, so that the block's own sequences
 * can be told apart after a data loss.
 */
final class PendingSequences {
  /** An upper bound of the encoded size of one span. */
  private static final int SPAN_BYTES = 20;

  private static final int LOWEST_UNRESOLVED_SEQUENCE = 0;
  private static final int MIN_SEND_SECONDS = 1;
  private static final int MAX_SEND_SECONDS = 2;
  private static final int COLUMN_COUNT = 3;

  private final PendingEntries entries;
  private final IntArrayQueue entryCountsOfBlocks = new IntArrayQueue();

  // These have one element per entry of the next block, in the order of the entries.
  private final CompactSpanSets reportedSequences = new CompactSpanSets();
  private long[] summaryColumns = {};
  private int summaryCount;
  private int peakSummaryCount;

  private int nextBlockSummaryBytes;

  // Consecutive records mostly come from one request section.
  private @Nullable ProducerSummary cachedSection;
  private int cachedEntry;

  // A section's spans go into one block only. They can fill a block by themselves, so repeating
  // them would cut a block, with a copy of them, for each record of the section.
  private @Nullable ProducerSummary mergedSection;

  /** Clients choose their IDs, so {@code hashSeed} must be unknown to them. */
  PendingSequences(long hashSeed) {
    entries = new PendingEntries(hashSeed);
  }

  void prefetchProducers(RowBatch batch) {
    entries.prefetchSlots(batch);
  }

  boolean containsProducer(ProducerId producerId) {
    return findNewestEntry(producerId) != NO_ENTRY;
  }

  boolean contains(ProducerId producerId, long sequence) {
    return entries.containsSequence(findNewestEntry(producerId), sequence);
  }

  /** Adds {@code sequence} to the next block, or returns false if it is pending already. */
  @SuppressWarnings("ReferenceEquality") // The cache is per section, not per equal summary.
  boolean add(ProducerSummary section, long sequence) {
    int entry = section == cachedSection ? cachedEntry : findNewestEntry(section.producerId());
    if (entries.containsSequence(entry, sequence)) {
      return false;
    }
    if (section != cachedSection) {
      entry = addSection(section, entry, /* withSpans= */ section != mergedSection);
      addSendTimes(getSummaryIndex(entry), section);
      mergedSection = section;
      cachedSection = section;
      cachedEntry = entry;
    }
    entries.addSequence(entry, sequence);
    return true;
  }

  /** Adds the acknowledged spans of a section without records to the next block. */
  void addReport(ProducerSummary report) {
    addSection(report, findNewestEntry(report.producerId()), /* withSpans= */ true);
    cachedSection = null;
  }

  /** Returns an upper bound of what the sections add to the next block. */
  int getNextBlockSummaryBytes() {
    return nextBlockSummaryBytes;
  }

  /** Returns the encoded summaries of the next block, which becomes the newest uncommitted one. */
  WireWriter finishBlock() {
    WireWriter writer =
        new WireWriter(summaryCount * SummaryView.MIN_ENCODED_BYTES + nextBlockSummaryBytes / 2);
    SpanSet spans = new SpanSet();
    for (int index = 0; index < summaryCount; index++) {
      spans.clear();
      long reportedEnd = reportedSequences.getEnd(index);
      boolean isResolved = reportedEnd <= getColumn(index, LOWEST_UNRESOLVED_SEQUENCE);
      if (isResolved) {
        reportedSequences.copySpans(index, spans);
      }
      entries.copySequences(getEntry(index), spans);
      writeSummary(writer, index, spans);
      if (!isResolved) {
        spans.clear();
        reportedSequences.copySpans(index, spans);
        writeSummary(writer, index, spans);
      }
    }
    entryCountsOfBlocks.addInt(summaryCount);
    reportedSequences.releaseSets(0, summaryCount);
    peakSummaryCount = Math.max(peakSummaryCount, summaryCount);
    summaryCount = 0;
    nextBlockSummaryBytes = 0;
    cachedSection = null;
    return writer;
  }

  /** Releases the oldest uncommitted block, whose sequences the producer table now has. */
  void releaseBlock() {
    entries.removeOldestEntries(entryCountsOfBlocks.pollInt());
  }

  /** Shrinks the arrays that have been mostly unused since the last call. */
  void releaseUnusedMemory() {
    entries.releaseUnusedMemory();
    cachedSection = null;
    int capacity = summaryColumns.length / COLUMN_COUNT;
    if (Math.max(peakSummaryCount, summaryCount) < capacity / 8) {
      setSummaryCapacity(capacity / 2);
    }
    peakSummaryCount = 0;
  }

  private int findNewestEntry(ProducerId producerId) {
    return entries.findNewestEntry(producerId.high(), producerId.low());
  }

  /**
   * Returns the producer's entry in the next block. Followers see only blocks, and need a section's
   * spans and its lowest unresolved sequence to keep their tables small.
   */
  private int addSection(ProducerSummary section, int newestEntry, boolean withSpans) {
    int entry = newestEntry >= getEntry(0) ? newestEntry : addEntry(section);
    int index = getSummaryIndex(entry);
    if (withSpans) {
      reportedSequences.addSpans(index, section.sequences());
      nextBlockSummaryBytes += section.sequences().getSpanCount() * SPAN_BYTES;
    }
    long lowestSequence = getColumn(index, LOWEST_UNRESOLVED_SEQUENCE);
    setColumn(
        index,
        LOWEST_UNRESOLVED_SEQUENCE,
        Math.min(lowestSequence, section.lowestUnresolvedSequence()));
    nextBlockSummaryBytes += SPAN_BYTES;
    return entry;
  }

  private int addEntry(ProducerSummary section) {
    if (summaryCount * COLUMN_COUNT == summaryColumns.length) {
      setSummaryCapacity(Math.max(1, 2 * summaryCount));
    }
    int index = summaryCount++;
    reportedSequences.initializeSet(index);
    setColumn(index, LOWEST_UNRESOLVED_SEQUENCE, Long.MAX_VALUE);
    setColumn(index, MIN_SEND_SECONDS, section.sendTimes().minSeconds());
    setColumn(index, MAX_SEND_SECONDS, section.sendTimes().maxSeconds());
    return entries.addEntry(section.producerId().high(), section.producerId().low());
  }

  private void addSendTimes(int index, ProducerSummary section) {
    long minSeconds = getColumn(index, MIN_SEND_SECONDS);
    long maxSeconds = getColumn(index, MAX_SEND_SECONDS);
    setColumn(index, MIN_SEND_SECONDS, Math.min(minSeconds, section.sendTimes().minSeconds()));
    setColumn(index, MAX_SEND_SECONDS, Math.max(maxSeconds, section.sendTimes().maxSeconds()));
  }

  private void writeSummary(WireWriter writer, int index, SpanSet spans) {
    SummaryView.write(
        writer,
        entries.getIdHigh(getEntry(index)),
        entries.getIdLow(getEntry(index)),
        getColumn(index, LOWEST_UNRESOLVED_SEQUENCE),
        spans,
        getColumn(index, MIN_SEND_SECONDS),
        getColumn(index, MAX_SEND_SECONDS));
  }

  private void setSummaryCapacity(int capacity) {
    summaryColumns = Arrays.copyOf(summaryColumns, capacity * COLUMN_COUNT);
    reportedSequences.setCapacity(capacity);
  }

  private int getEntry(int summaryIndex) {
    return entries.getEndEntry() - summaryCount + summaryIndex;
  }

  private int getSummaryIndex(int entry) {
    return entry - getEntry(0);
  }

  private long getColumn(int summaryIndex, int column) {
    return summaryColumns[summaryIndex * COLUMN_COUNT + column];
  }

  private void setColumn(int summaryIndex, int column, long value) {
    summaryColumns[summaryIndex * COLUMN_COUNT + column] = value;
  }
}
