package io.rangelog.client.produce;

import io.rangelog.protocol.SpanSet;
import org.jspecify.annotations.Nullable;

/**
 * The unresolved records and acknowledged spans of one producer. Records whose sequence is not
 * above all earlier ones have a tracker of their own. Otherwise each would cut the ascending run,
 * and the brokers, which see only a part of the sequences each, could not compact their sets.
 */
final class ProducerSequences {
  private final SequenceTracker ascending = new SequenceTracker();
  private @Nullable SequenceTracker repeated;
  private long highestSequence = -1;

  void addRecord(PendingRecord record) {
    record.repeated = record.sequence <= highestSequence;
    highestSequence = Math.max(highestSequence, record.sequence);
    getTracker(record).addRecord(record);
  }

  void removeRecord(PendingRecord record, boolean acknowledged) {
    getTracker(record).removeRecord(record, acknowledged);
    if (acknowledged && record.repeated) {
      ascending.extendDetachedSpan(record.sequence);
    }
  }

  @Nullable PendingRecord getOldestRecord() {
    PendingRecord oldest = ascending.getOldestRecord();
    PendingRecord other = repeated == null ? null : repeated.getOldestRecord();
    return oldest == null || (other != null && other.sendIndex < oldest.sendIndex) ? other : oldest;
  }

  int getRecordCount() {
    return ascending.getRecordCount() + (repeated == null ? 0 : repeated.getRecordCount());
  }

  /** Returns the lowest unresolved sequence. There must be an unresolved record. */
  long getLowestSequence() {
    if (repeated == null || repeated.getRecordCount() == 0) {
      return ascending.getLowestSequence();
    }
    return ascending.getRecordCount() == 0
        ? repeated.getLowestSequence()
        : Math.min(ascending.getLowestSequence(), repeated.getLowestSequence());
  }

  void forgetSpans() {
    ascending.forgetSpans();
    if (repeated != null) {
      repeated.forgetSpans();
    }
  }

  /** See {@link SequenceTracker#collectSpans}. */
  SpanSet collectSpans(boolean includeAll) {
    SpanSet spans = ascending.collectSpans(includeAll);
    if (repeated != null) {
      spans.addAll(repeated.collectSpans(includeAll));
    }
    return spans;
  }

  private SequenceTracker getTracker(PendingRecord record) {
    if (!record.repeated) {
      return ascending;
    }
    if (repeated == null) {
      repeated = new SequenceTracker();
    }
    return repeated;
  }
}
