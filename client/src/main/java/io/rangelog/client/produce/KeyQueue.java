package io.rangelog.client.produce;

import static io.rangelog.protocol.Invariants.checkInvariant;

import io.rangelog.protocol.HashInterval;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The records of one topic and hash interval: first those in flight, by serial number, and then the
 * unsent ones. The records of each key are in send order, and all keys have the same route. A
 * failed record stays only while it is in flight.
 */
final class KeyQueue {
  final HashInterval interval;

  /** The position of this queue among the sendable ones of its {@link LeaderQueue}. */
  long sortIndex;

  private final KeyQueues owner;
  private @Nullable PendingRecord oldest;
  private @Nullable PendingRecord newest;
  private @Nullable PendingRecord firstUnsent;
  private int recordCount;
  private int unsentCount;
  private long unsentBytes;

  /** Null while the route has no connection. */
  private @Nullable LeaderQueue leaderQueue;

  /** Whether the connection may transmit only the record that probes the route. */
  private boolean probing;

  /** {@link #getLastProgressNanos} when the queue left its previous connection. */
  private long previousProgressNanos = Long.MIN_VALUE;

  // The sizes that leaderQueue and owner have added to their totals.
  private long publishedSendableBytes;
  private long publishedWaitingBytes;

  KeyQueue(KeyQueues owner, HashInterval interval) {
    this.owner = owner;
    this.interval = interval;
  }

  int getRecordCount() {
    return recordCount;
  }

  @Nullable PendingRecord getOldestRecord() {
    return oldest;
  }

  @Nullable PendingRecord getFirstUnsentRecord() {
    return firstUnsent;
  }

  @Nullable PendingRecord getNewestUnsentRecord() {
    return firstUnsent == null ? null : newest;
  }

  /** Returns the buffer bytes of the unsent records that no connection may transmit. */
  long getWaitingBytes() {
    return publishedWaitingBytes;
  }

  /** Returns whether a connection may transmit all records. */
  boolean isBound() {
    return leaderQueue != null && !probing;
  }

  boolean usesConnection(ClientProduceConnection connection) {
    return leaderQueue != null && leaderQueue.connection == connection;
  }

  /**
   * Returns the latest {@link SendTimeoutClock} time at which a leader acknowledged any record
   * while this queue was bound to it.
   */
  long getLastProgressNanos() {
    return leaderQueue == null || probing
        ? previousProgressNanos
        : Math.max(previousProgressNanos, leaderQueue.connection.getLastProgressNanos());
  }

  void addRecord(PendingRecord record) {
    linkRecord(record);
    publishSizes();
  }

  void removeRecord(PendingRecord record) {
    PendingRecord previous = record.previousInQueue;
    PendingRecord next = record.nextInQueue;
    if (previous == null) {
      oldest = next;
    } else {
      previous.nextInQueue = next;
    }
    if (next == null) {
      newest = previous;
    } else {
      next.previousInQueue = previous;
    }
    record.previousInQueue = null;
    record.nextInQueue = null;
    record.queue = null;
    recordCount--;
    if (!record.inFlight) {
      firstUnsent = record == firstUnsent ? next : firstUnsent;
      addUnsentRecords(-1, record);
      publishSizes();
    }
  }

  /** Marks the first unsent record as in flight, and returns it. */
  PendingRecord takeUnsentRecord() {
    PendingRecord record = Objects.requireNonNull(firstUnsent);
    if (record.resolved) {
      throw new IllegalStateException("resolved record " + record.sendIndex + " is still queued");
    }
    record.updateTimeoutStart();
    record.transmissionCount++;
    record.inFlight = true;
    firstUnsent = record.nextInQueue;
    addUnsentRecords(-1, record);
    publishSizes();
    return record;
  }

  /**
   * Makes the records in flight with a serial number from {@code firstSerial} on unsent again, and
   * adds them to {@code records}. Those that have failed leave the queue.
   */
  void takeBackRecords(long firstSerial, List<PendingRecord> records) {
    PendingRecord record = firstUnsent == null ? newest : firstUnsent.previousInQueue;
    while (record != null && record.serial >= firstSerial) {
      PendingRecord previous = record.previousInQueue;
      Objects.requireNonNull(leaderQueue).connection.removeFromWindow(record);
      records.add(record);
      if (record.resolved) {
        removeRecord(record);
      } else {
        record.inFlight = false;
        firstUnsent = record;
        addUnsentRecords(1, record);
      }
      record = previous;
    }
    publishSizes();
  }

  /** Attaches this queue to a connection, or with null to none. */
  void setLeaderQueue(@Nullable LeaderQueue newLeaderQueue, boolean isProbing) {
    previousProgressNanos = getLastProgressNanos();
    if (newLeaderQueue != leaderQueue) {
      checkInvariant(
          oldest == firstUnsent,
          "I6",
          () -> "interval " + interval + " leaves its connection with records in flight");
      publishSendableBytes(0);
      leaderQueue = newLeaderQueue;
    }
    probing = isProbing;
    publishSizes();
  }

  /** Returns an empty queue for {@code newInterval} that has the route of this one. */
  KeyQueue createSibling(HashInterval newInterval) {
    KeyQueue sibling = new KeyQueue(owner, newInterval);
    sibling.leaderQueue = leaderQueue;
    sibling.probing = probing;
    sibling.previousProgressNanos = previousProgressNanos;
    return sibling;
  }

  List<PendingRecord> listRecords() {
    List<PendingRecord> records = new ArrayList<>(recordCount);
    for (PendingRecord record = oldest; record != null; record = record.nextInQueue) {
      records.add(record);
    }
    return records;
  }

  /** Withdraws this queue from all totals, and returns the records for its replacements. */
  List<PendingRecord> discard() {
    List<PendingRecord> records = listRecords();
    publishSendableBytes(0);
    owner.addWaitingBytes(-publishedWaitingBytes);
    return records;
  }

  /** Appends a record, which counts only after {@link #publishSizes}. */
  void linkRecord(PendingRecord record) {
    record.queue = this;
    record.previousInQueue = newest;
    record.nextInQueue = null;
    if (newest == null) {
      oldest = record;
    } else {
      newest.nextInQueue = record;
    }
    newest = record;
    recordCount++;
    if (!record.inFlight) {
      firstUnsent = firstUnsent == null ? record : firstUnsent;
      addUnsentRecords(1, record);
    }
  }

  /** Updates the totals of the topic and of the connection. */
  void publishSizes() {
    long sendableBytes = 0;
    long waitingBytes = 0;
    if (isBound()) {
      sendableBytes = unsentBytes;
    } else if (firstUnsent != null) {
      waitingBytes = unsentBytes + (long) unsentCount * PendingRecord.OVERHEAD_BYTES;
      if (probing && firstUnsent.probedInterval != null) {
        sendableBytes = firstUnsent.encodedLength;
        waitingBytes -= firstUnsent.getBufferBytes();
      }
    }
    owner.addWaitingBytes(waitingBytes - publishedWaitingBytes);
    publishedWaitingBytes = waitingBytes;
    publishSendableBytes(sendableBytes);
  }

  private void publishSendableBytes(long sendableBytes) {
    long previousBytes = publishedSendableBytes;
    publishedSendableBytes = sendableBytes;
    if (leaderQueue != null && sendableBytes != previousBytes) {
      leaderQueue.updateKeyQueue(this, previousBytes, sendableBytes);
    }
  }

  private void addUnsentRecords(int count, PendingRecord record) {
    unsentCount += count;
    unsentBytes += (long) count * record.encodedLength;
  }
}
