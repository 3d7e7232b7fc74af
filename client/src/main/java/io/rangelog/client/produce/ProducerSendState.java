package io.rangelog.client.produce;

import io.rangelog.client.SendResult;
import io.rangelog.client.common.GuardedFuture;
import io.rangelog.client.produce.UnresolvedRecords.SendFailure;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SendTimes;
import io.rangelog.protocol.SpanSet;
import io.rangelog.runtime.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of one producer ID on one topic. It has no timer, and nothing scans all of them. */
final class ProducerSendState {
  private static final long STALL_NANOS = 250_000_000;

  /**
   * During a stall, each broker receives all spans about once per this many records per unresolved
   * record. That bounds both its set, to a multiple of the unresolved records, and the bytes sent.
   */
  private static final int RECORDS_PER_REPORTED_SPAN = 4;

  final TopicSender topic;
  final boolean automatic;

  /** Sorts records in {@link DispatchOrder}. States with one producer ID have one number. */
  final long number;

  /** See {@link ProducerId#parseFirstUseSeconds}. */
  final long firstUseSeconds;

  /** See {@link io.rangelog.client.ProducerOptions#stopOnFailure}. */
  final boolean stopsOnFailure;

  /** Set once a record that was accepted has failed, if that stops the producer. */
  volatile @Nullable SendFailure stopFailure;

  /** The send index of the earliest failed record. Only later ones get {@link #stopFailure}. */
  long firstFailedSendIndex = Long.MAX_VALUE;

  final FlushTracker flushes = new FlushTracker();

  /** See {@link SendTimeoutControl#excludeQueueTime}. */
  volatile boolean excludesQueueTime;

  /** See {@link SequenceAccess#reportSequences}. A set is never changed once it is here. */
  volatile @Nullable SpanSet retiredSequences;

  final ProducerId id;
  private final ProducerSequences sequences = new ProducerSequences();
  private final SendOrderList unresolvedRecords = new SendOrderList();
  private long nextAutomaticSequence;
  private long recordsSinceReport;
  private long lastSentSequence = -1;

  /** How many of the records since the producer was last idle did not continue the sequence. */
  private long gapCountSinceIdle;

  /** Brokers drop what is below the lowest unresolved sequence of an automatic ID. */
  private long maxLowestSequence = Long.MAX_VALUE;

  private int reportEpoch;
  private boolean established;

  ProducerSendState(
      TopicSender topic,
      ProducerId id,
      long number,
      boolean automatic,
      long firstUseSeconds,
      boolean stopsOnFailure) {
    this.stopsOnFailure = stopsOnFailure;
    this.firstUseSeconds = firstUseSeconds;
    this.topic = topic;
    this.id = id;
    this.number = number;
    this.automatic = automatic;
  }

  void addRecord(PendingRecord record) {
    unresolvedRecords.addRecord(record);
    if (record.batch != null && record.batch.sendSeconds != 0) {
      // The acknowledgements of this client do not resolve a sequence for the gateway's caller.
      maxLowestSequence = record.batch.firstSequence;
      established |= record.batch.isEstablished;
      topic.advanceClock(record.batch.sendSeconds);
    }
    if (automatic) {
      record.sequence = PendingRecord.NO_SEQUENCE;
    } else {
      trackSequence(record);
    }
  }

  /**
   * A record that waited for an unavailable key with a sequence would be a gap in the rows of all
   * other brokers, which they must keep. So only a transmission assigns it.
   */
  private void assignSequences(List<PendingRecord> records) {
    for (PendingRecord record : records) {
      if (record.sequence == PendingRecord.NO_SEQUENCE) {
        record.sequence = nextAutomaticSequence++;
        trackSequence(record);
      }
    }
  }

  private void trackSequence(PendingRecord record) {
    sequences.addRecord(record);
    recordsSinceReport++;
    gapCountSinceIdle += record.sequence == lastSentSequence + 1 ? 0 : 1;
    lastSentSequence = record.sequence;
  }

  /** {@code result} is null for a record that has failed. */
  void removeRecord(PendingRecord record, @Nullable SendResult result) {
    established |= result != null;
    unresolvedRecords.removeRecord(record);
    if (record.sequence != PendingRecord.NO_SEQUENCE) {
      sequences.removeRecord(record, result != null && isReportable(record, result));
    }
  }

  /** Returns the unresolved records that were sent after the earliest failed one. */
  List<PendingRecord> listRecordsAfterFailure() {
    return unresolvedRecords.listRecordsAfter(firstFailedSendIndex);
  }

  /** Returns whether any record was acknowledged, so that some broker knows the ID. */
  boolean isEstablished() {
    return established;
  }

  /**
   * A false report is harmless for an automatic producer, which never repeats a resolved record.
   * Shortly after an accepted loss, a leader may still answer DUPLICATE for a lost record.
   */
  private boolean isReportable(PendingRecord record, SendResult result) {
    updateReportEpoch();
    return automatic
        || (record.reportEpoch == reportEpoch
            && (result == SendResult.APPENDED || topic.getLossEpoch() == 0));
  }

  private void updateReportEpoch() {
    if (!automatic && reportEpoch != topic.getReportEpoch()) {
      reportEpoch = topic.getReportEpoch();
      sequences.forgetSpans();
    }
  }

  /**
   * Returns the summary for a section of unresolved {@code records}, which are transmitted now.
   *
   * @param isVerified whether {@link LeaderProcesses} has verified their connection
   */
  ProducerSummary createSummary(
      List<PendingRecord> records, boolean isVerified, long nowNanos, EventLoop loop) {
    assignSequences(records);
    PendingRecord oldest = sequences.getOldestRecord();
    // A random draw replaces a counter per pair of producer and connection.
    boolean includeAll =
        oldest != null
            && nowNanos - oldest.sendNanos > STALL_NANOS
            && loop.getRandom()
                    .nextLong((long) RECORDS_PER_REPORTED_SPAN * sequences.getRecordCount())
                < records.size();
    records.forEach(record -> record.reportEpoch = topic.getReportEpoch());
    SendTimes sendTimes = id.isAutomatic() ? assignSendTimes(records, nowNanos) : SendTimes.NONE;
    return new ProducerSummary(
        id,
        Math.min(sequences.getLowestSequence(), maxLowestSequence),
        isVerified || automatic ? collectSpans(includeAll) : addRetiredSpans(new SpanSet()),
        sendTimes);
  }

  private SendTimes assignSendTimes(List<PendingRecord> records, long nowNanos) {
    long nowSeconds = topic.getClock().getSeconds(nowNanos);
    long minSeconds = nowSeconds;
    for (PendingRecord record : records) {
      record.hasEarlierSendTime = record.sendSeconds != 0;
      if (!record.hasEarlierSendTime) {
        record.sendSeconds = nowSeconds;
      }
      minSeconds = Math.min(minSeconds, record.sendSeconds);
    }
    return new SendTimes(minSeconds, nowSeconds);
  }

  private SpanSet collectSpans(boolean includeAll) {
    updateReportEpoch();
    return addRetiredSpans(sequences.collectSpans(includeAll));
  }

  private SpanSet addRetiredSpans(SpanSet spans) {
    SpanSet retired = retiredSequences;
    if (retired != null) {
      spans.addAll(retired);
    }
    return spans;
  }

  /** Completes {@code future} when all records below {@code endSendIndex} are resolved. */
  void addFlush(long epoch, long endSendIndex, GuardedFuture<Void> future, boolean reportsFailure) {
    flushes.addFlush(epoch, endSendIndex, future, reportsFailure);
    completeFlushes();
  }

  void completeFlushes() {
    PendingRecord oldest = unresolvedRecords.getOldestRecord();
    if (oldest == null) {
      // Brokers keep each span from the last lowest unresolved sequence on, until they learn this.
      if (gapCountSinceIdle >= topic.getMinRecordsPerReport()) {
        reportSpans();
      }
      gapCountSinceIdle = 0;
    }
    while (flushes.canCompleteFlush(oldest == null ? Long.MAX_VALUE : oldest.sendIndex)) {
      reportSpans();
      flushes.completeFirstFlush();
    }
  }

  /**
   * No later section may follow a flush, and the next process with this ID cannot report what this
   * one saw acknowledged. This report spares the brokers a lookup of the last records.
   */
  private void reportSpans() {
    if (recordsSinceReport >= topic.getMinRecordsPerReport()) {
      recordsSinceReport = 0;
      long lowestSequence =
          sequences.getRecordCount() == 0 ? lastSentSequence + 1 : sequences.getLowestSequence();
      topic.sendReport(
          new ProducerSummary(
              id, Math.min(lowestSequence, maxLowestSequence), collectSpans(false)));
    }
  }
}
