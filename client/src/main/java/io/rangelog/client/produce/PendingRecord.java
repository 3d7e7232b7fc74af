package io.rangelog.client.produce;

import io.rangelog.client.SendResult;
import io.rangelog.client.common.GuardedFuture;
import io.rangelog.client.produce.UnresolvedRecords.SendFailure;
import io.rangelog.protocol.HashInterval;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One send. The application's thread creates it, and after that only the loop uses it. It is a node
 * of four linked lists, so that resolving it in any order takes constant time.
 */
final class PendingRecord {
  static final long NO_SEQUENCE = -1;

  static final Comparator<PendingRecord> SEND_ORDER =
      Comparator.comparingLong(record -> record.sendIndex);

  /** The approximate size of this object and its future. */
  static final int OVERHEAD_BYTES = 128;

  private static final byte[] RELEASED = {};

  final CompletableFuture<SendResult> future = new GuardedFuture<>();
  final ProducerSendState producer;
  final long keyHash;
  final int encodedLength;
  byte[] encoded;

  /** An automatic producer's record has {@link #NO_SEQUENCE} until its first transmission. */
  long sequence;

  /** The send order over all producers of the client. */
  long sendIndex;

  /** {@link FlushTracker#getEpoch} at the call of send. */
  long flushEpoch;

  long sendNanos;

  /** The {@link SendTimeoutClock} at the send. */
  long firstTimeoutStartNanos;

  /** The same, unless {@link #updateTimeoutStart} has restarted the timeout. */
  long timeoutStartNanos;

  /** The send time of an automatic producer's record, or 0 while no broker can have accepted it. */
  long sendSeconds;

  /** {@link TopicSender#getStateLossId} when the record got {@link #sendSeconds}, or 0. */
  long precedingLossId;

  /** Whether a broker may have accepted a transmission before the latest one. */
  boolean hasEarlierSendTime;

  /** {@link TopicSender#getReportEpoch} at the latest transmission. */
  int reportEpoch;

  @Nullable SendBatch batch;

  int transmissionCount;

  /** Whether a connection awaits the answer to the latest transmission. */
  boolean inFlight;

  /** The number of the latest transmission on its connection. */
  long serial;

  /** Null once the record is resolved and no longer in flight. */
  @Nullable KeyQueue queue;

  boolean resolved;

  /** The interval whose other records wait until this one is answered. */
  @Nullable HashInterval probedInterval;

  /** The producer has seen every sequence from this one up to {@code sequence - 1} acknowledged. */
  long acknowledgedRunFirst;

  /** {@link #acknowledgedRunFirst} is valid only in this epoch of its {@link SequenceTracker}. */
  int spanEpoch;

  /** Whether the producer had a higher unresolved sequence when this one was sent. */
  boolean outOfOrder;

  /** Whether the producer had ever sent this or a higher sequence before. */
  boolean repeated;

  @Nullable PendingRecord previousInClient;
  @Nullable PendingRecord nextInClient;
  @Nullable PendingRecord previousInProducer;
  @Nullable PendingRecord nextInProducer;
  @Nullable PendingRecord previousInSendOrder;
  @Nullable PendingRecord nextInSendOrder;
  @Nullable PendingRecord previousInQueue;
  @Nullable PendingRecord nextInQueue;

  PendingRecord(
      ProducerSendState producer, long sequence, long keyHash, byte[] encoded, int encodedLength) {
    this.producer = producer;
    this.sequence = sequence;
    this.keyHash = keyHash;
    this.encoded = encoded;
    this.encodedLength = encodedLength;
  }

  int getBufferBytes() {
    return encodedLength + OVERHEAD_BYTES;
  }

  /** Returns whether an earlier record of its key and batch has failed. */
  boolean followsFailedRecord() {
    return batch != null && batch.hasFailureBefore(this);
  }

  /** Returns the failure that an earlier record's failure causes for this one, or null. */
  @Nullable SendFailure findStopFailure() {
    SendFailure stopFailure = producer.stopFailure;
    if (stopFailure != null && sendIndex > producer.firstFailedSendIndex) {
      return stopFailure;
    }
    return !inFlight && followsFailedRecord() ? SendBatch.STOP_FAILURE : null;
  }

  /**
   * Restarts a timeout that excludes queue time at the last progress of the record's leader. A
   * transmitted record is left out, so that it times out if only its own key is unavailable.
   */
  void updateTimeoutStart() {
    if (producer.excludesQueueTime && transmissionCount == 0 && queue != null) {
      timeoutStartNanos = Math.max(timeoutStartNanos, queue.getLastProgressNanos());
    }
  }

  /** Forgets the latest transmission, which its broker has certainly dropped. */
  void undoTransmission() {
    transmissionCount--;
    undoSendTime();
  }

  /** Clears {@link #sendSeconds} if only the latest, certainly dropped transmission needs it. */
  void undoSendTime() {
    if (!hasEarlierSendTime) {
      sendSeconds = 0;
    }
  }

  /** A failed record stays in its connection's window until it is answered, without its bytes. */
  void markResolved() {
    resolved = true;
    encoded = RELEASED;
  }
}
