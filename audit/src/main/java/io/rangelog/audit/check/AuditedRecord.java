package io.rangelog.audit.check;

import io.rangelog.audit.history.HistoryEvent;

/** What all sends of one (producer, sequence) reported, and where the read-back found it. */
final class AuditedRecord {
  static final long NEVER = Long.MAX_VALUE;

  final int producer;
  final int sequence;
  final int key;
  final int checksum;
  final long scheduledNanos;

  /** Whether its producer has default settings and sends each record once. */
  final boolean timed;

  long firstInvokedNanos = NEVER;
  long firstAcknowledgedNanos = NEVER;
  int sendCount;
  int refusedCount;
  boolean reportedAppended;

  /** The index in its key's log, or -1 if the read-back lacks it. */
  int index = -1;

  long appendTimeNanos;

  AuditedRecord(HistoryEvent.SendInvoked send, boolean timed) {
    producer = send.producer();
    sequence = send.sequence();
    key = send.key();
    checksum = send.checksum();
    scheduledNanos = send.scheduledNanos();
    this.timed = timed;
  }

  boolean isAcknowledged() {
    return firstAcknowledgedNanos != NEVER;
  }

  @Override
  public String toString() {
    return "[producer=%d sequence=%d key=%d index=%d invoked=%d acknowledged=%s appendTime=%d]"
        .formatted(
            producer,
            sequence,
            key,
            index,
            firstInvokedNanos,
            isAcknowledged() ? firstAcknowledgedNanos : "never",
            appendTimeNanos);
  }
}
