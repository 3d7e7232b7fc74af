package io.rangelog.broker.leader;

import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.RecordView;
import java.util.Arrays;

/**
 * A record on its way to a block. It refers to the bytes of its request, which never change. One
 * instance serves all records of a request section, so a record that is kept must be copied.
 */
public final class IncomingRecord {
  final ProducerSummary producer;
  final long lossEpoch;
  final boolean established;
  final byte[] array;
  long serial;
  long sequence;
  long keyHash;
  int offset;
  int length;

  public IncomingRecord(
      ProducerSummary producer, long lossEpoch, boolean established, byte[] requestPayload) {
    this.established = established;
    this.lossEpoch = lossEpoch;
    this.producer = producer;
    this.array = requestPayload;
  }

  /** Points this instance at the next record of its section. */
  public void set(long newSerial, long newSequence, RecordView record) {
    serial = newSerial;
    sequence = newSequence;
    keyHash = record.computeKeyHash();
    offset = record.getOffset();
    length = record.getLength();
  }

  /** Returns a copy that does not keep the rest of the request in memory. */
  public IncomingRecord copy() {
    IncomingRecord copy =
        new IncomingRecord(
            producer, lossEpoch, established, Arrays.copyOfRange(array, offset, offset + length));
    copy.serial = serial;
    copy.sequence = sequence;
    copy.keyHash = keyHash;
    copy.length = length;
    return copy;
  }

  public ProducerId getProducerId() {
    return producer.producerId();
  }

  public long getKeyHash() {
    return keyHash;
  }

  public int getLength() {
    return length;
  }
}
