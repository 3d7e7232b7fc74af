package io.rangelog.broker.dataplane.leader;

import io.rangelog.broker.dataplane.producerstate.table.ProducerTable;
import io.rangelog.broker.dataplane.producerstate.table.ProducerTable.SequenceStatus;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.RecordView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A record on its way to a block. It refers to the bytes of its request, which never change. One
 * instance serves all records of a request section, so a record that is kept must be copied.
 */
public final class IncomingRecord {
  private static final int LOOKUPS_PER_SECTION = 3;

  final ProducerSummary producer;
  final long ownerId;
  final long lossEpoch;
  final long firstUseSeconds;
  final long precedingLossId;
  final byte[] array;
  boolean established;
  private boolean lookedUp;
  long lingerNanos;

  /** How many records this instance has pointed at; 0 in a copy. */
  private int recordCount;

  // The producer table lacks the sequences from the first one up to the end. It may have higher
  // ones, which other leaders have committed while this section waited.
  private long firstNewSequence;
  private long endNewSequence;

  /** Would refuse no record of the section that {@link #isKnownNew}. */
  private @Nullable StreamLeader acceptingLeader;

  private long acceptedSerial;

  long serial;
  long sequence;
  long keyHash;
  int offset;
  int length;

  public IncomingRecord(
      ProducerSummary producer,
      long ownerId,
      long lossEpoch,
      long firstUseSeconds,
      long precedingLossId,
      boolean established,
      byte[] requestPayload) {
    this.ownerId = ownerId;
    this.firstUseSeconds = firstUseSeconds;
    this.precedingLossId = precedingLossId;
    this.established = established;
    this.lossEpoch = lossEpoch;
    this.producer = producer;
    this.array = requestPayload;
  }

  /** Lets the section's records wait for the commit cycle. A copy has waited already. */
  public void setLingerNanos(long newLingerNanos) {
    lingerNanos = newLingerNanos;
  }

  /** Points this instance at the next record of its section. */
  public void set(long newSerial, long newSequence, RecordView record, long newKeyHash) {
    recordCount++;
    serial = newSerial;
    sequence = newSequence;
    keyHash = newKeyHash;
    offset = record.getOffset();
    length = record.getLength();
  }

  /**
   * Looks the record up under its own producer ID. A section of new records needs only its first
   * lookups, because no block commits while one instance passes over a section.
   */
  SequenceStatus getStatus(ProducerTable table) {
    if (isKnownNew()) {
      return SequenceStatus.NOT_STORED;
    }
    SequenceStatus status = table.getStatus(getProducerId(), sequence);
    if (recordCount == LOOKUPS_PER_SECTION && status == SequenceStatus.NOT_STORED) {
      firstNewSequence = sequence;
      endNewSequence = table.findNextStoredSequence(getProducerId(), sequence);
    }
    return status;
  }

  /** Lets the next record skip the checks that this one has passed, if it has a new sequence. */
  public void markAccepted(StreamLeader leader) {
    acceptingLeader = leader;
    acceptedSerial = serial;
  }

  /**
   * Returns whether {@code leader} accepts this record because it has accepted the previous one.
   */
  public boolean inheritAcceptance(StreamLeader leader) {
    if (serial != acceptedSerial + 1 || !isKnownNew() || !leader.equals(acceptingLeader)) {
      return false;
    }
    acceptedSerial = serial;
    return true;
  }

  boolean isKnownNew() {
    return sequence >= firstNewSequence && sequence < endNewSequence;
  }

  /** Returns a copy that does not keep the rest of the request in memory. */
  public IncomingRecord copy() {
    IncomingRecord copy =
        new IncomingRecord(
            producer,
            ownerId,
            lossEpoch,
            firstUseSeconds,
            precedingLossId,
            established,
            Arrays.copyOfRange(array, offset, offset + length));
    copy.serial = serial;
    copy.sequence = sequence;
    copy.keyHash = keyHash;
    copy.length = length;
    copy.lookedUp = lookedUp;
    return copy;
  }

  /** Returns whether only other brokers could show that the record's producer is established. */
  public boolean mayNeedLookup() {
    return !established && !lookedUp && !getProducerId().isAutomatic();
  }

  /** Returns a copy whose producer other brokers have, or have not, reported as {@code known}. */
  public IncomingRecord copyAfterLookup(boolean known) {
    IncomingRecord copy = copy();
    copy.established |= known;
    copy.lookedUp = true;
    return copy;
  }

  public ProducerId getProducerId() {
    return producer.producerId();
  }

  public long getSerial() {
    return serial;
  }

  public long getKeyHash() {
    return keyHash;
  }

  public int getLength() {
    return length;
  }
}
