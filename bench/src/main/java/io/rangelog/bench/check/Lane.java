package io.rangelog.bench.check;

import io.rangelog.bench.driver.SendOutcome;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The sends of one generator thread into one cell with one header value, and their outcomes.
 * Thread-safe.
 */
public final class Lane {
  /** A lane's sends, for another process. Those in neither set were acknowledged. */
  public record Outcomes(
      int laneId, long sentCount, SequenceRuns notStored, SequenceRuns unknown) {}

  private final int id;
  private final HashInterval cell;
  private final int headerValueIndex;
  private final AtomicLong sentCount = new AtomicLong();
  private SequenceSet resolved = new SequenceSet();
  private final SequenceSet notStored = new SequenceSet();
  private final SequenceSet unknown = new SequenceSet();
  private long resolvedCount;
  private long failedCount;
  private volatile long resolvedPrefixLength;

  Lane(int id, HashInterval cell, int headerValueIndex) {
    this.id = id;
    this.cell = cell;
    this.headerValueIndex = headerValueIndex;
  }

  public int getId() {
    return id;
  }

  /** Numbers a record. The caller sends it afterwards. */
  public long allocateSequence() {
    return sentCount.getAndIncrement();
  }

  public long getSentCount() {
    return sentCount.get();
  }

  /** Returns the count of leading sequences whose sends have all completed. */
  public long getResolvedPrefixLength() {
    return resolvedPrefixLength;
  }

  public synchronized void recordOutcome(long sequence, SendOutcome outcome) {
    if (!resolved.add(sequence)) {
      throw new IllegalStateException("sequence " + sequence + " of " + this + " completed twice");
    }
    resolvedCount++;
    if (outcome != SendOutcome.ACKNOWLEDGED) {
      failedCount++;
      (outcome == SendOutcome.NOT_STORED ? notStored : unknown).add(sequence);
    }
    long length = resolvedPrefixLength;
    if (sequence == length) {
      do {
        length++;
      } while (resolved.contains(length));
      resolvedPrefixLength = length;
    }
  }

  /** Returns the outcomes so far, in which a pending send is unknown. */
  synchronized Outcomes exportOutcomes() {
    long count = sentCount.get();
    return new Outcomes(
        id,
        count,
        SequenceRuns.collectRuns(count, notStored::getWord),
        SequenceRuns.collectRuns(count, word -> unknown.getWord(word) | ~resolved.getWord(word)));
  }

  /** Fills in a lane that another process has sent. */
  synchronized void importOutcomes(Outcomes outcomes) {
    if (!sentCount.compareAndSet(0, outcomes.sentCount())) {
      throw new IllegalStateException("two generator processes sent into " + this);
    }
    resolved = SequenceSet.createBelow(outcomes.sentCount());
    resolvedCount = outcomes.sentCount();
    resolvedPrefixLength = outcomes.sentCount();
    failedCount = outcomes.notStored().addToSet(notStored) + outcomes.unknown().addToSet(unknown);
  }

  /** Returns whether a consumer of {@code keyHashes} with this filter receives the lane. */
  boolean isSelected(IntervalSet keyHashes, List<Integer> filterValues) {
    return keyHashes.contains(cell.first())
        && (filterValues.isEmpty() || filterValues.contains(headerValueIndex));
  }

  synchronized long getPendingCount() {
    return sentCount.get() - resolvedCount;
  }

  synchronized long getFailedCount() {
    return failedCount;
  }

  synchronized boolean isResolved(long sequence) {
    return resolved.contains(sequence);
  }

  boolean isAcknowledged(long sequence) {
    return (getWord(SendOutcome.ACKNOWLEDGED, sequence >>> 6) & (1L << sequence)) != 0;
  }

  /** Returns which of the 64 sequences from {@code wordNumber * 64} have {@code outcome}. */
  synchronized long getWord(SendOutcome outcome, long wordNumber) {
    return switch (outcome) {
      case ACKNOWLEDGED ->
          resolved.getWord(wordNumber)
              & ~notStored.getWord(wordNumber)
              & ~unknown.getWord(wordNumber);
      case NOT_STORED -> notStored.getWord(wordNumber);
      case UNKNOWN -> unknown.getWord(wordNumber);
    };
  }

  @Override
  public String toString() {
    return "lane " + id + " (hashes " + cell + ")";
  }
}
