package io.rangelog.client.produce;

import io.rangelog.protocol.ProduceHeader;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SectionHeader;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Encodes the PRODUCE requests of all connections of one loop, one request at a time. */
final class RequestEncoder {
  private static final int MAX_SEQUENCE_BYTES = 9;

  /** A lower age is no sign of a backlog, and is not worth its bytes. */
  private static final long MIN_AGE_MILLIS = 200;

  private final EventLoop loop;
  private final WireWriter writer = new WireWriter();

  RequestEncoder(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the latest request. */
  WireWriter getPayload() {
    return writer;
  }

  /** Encodes a section without records, which is not answered. */
  void encodeReport(LeaderQueue queue, ProducerSummary summary) {
    int wireVersion = queue.connection.getWireVersion();
    writer.clear();
    new ProduceHeader(queue.topic.getTopicId(), queue.connection.getAttempt())
        .write(writer, wireVersion);
    new SectionHeader(summary, /* recordCount= */ 0).write(writer, wireVersion);
  }

  /** Takes records from {@code queue} until they exceed {@code targetBytes}, and returns them. */
  List<PendingRecord> encodeRecords(
      LeaderQueue queue, long lingerNanos, long targetBytes, long nowNanos) {
    TopicSender topic = queue.topic;
    PendingRecord next = Objects.requireNonNull(queue.peekRecord());
    writer.clear();
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - next.sendNanos);
    new ProduceHeader(
            topic.getTopicId(),
            queue.connection.getAttempt(),
            topic.getConfirmedLossEpoch(),
            lingerNanos,
            ageMillis < MIN_AGE_MILLIS ? 0 : ageMillis,
            Math.max(0, queue.getUnsentBytes() - Math.max(targetBytes, next.encodedLength)))
        .write(writer, queue.connection.getWireVersion());
    long limitBytes = writer.getSize() + targetBytes;
    List<PendingRecord> records = new ArrayList<>();
    while (next != null && writer.getSize() < limitBytes) {
      PendingRecord first = next;
      int sectionStart = records.size();
      long requestBytes = writer.getSize();
      while (next != null && sharesSection(first, next) && requestBytes < limitBytes) {
        records.add(Objects.requireNonNull(next.queue).takeUnsentRecord());
        requestBytes += MAX_SEQUENCE_BYTES + next.encodedLength;
        next = queue.peekRecord();
      }
      writeSection(queue.connection, records.subList(sectionStart, records.size()), nowNanos);
    }
    return records;
  }

  /**
   * A leader judges each record of a section by the section's earliest send time, so a retry that
   * is too old must not share its section with later records.
   */
  private static boolean sharesSection(PendingRecord first, PendingRecord record) {
    return record.producer == first.producer
        && record.sendSeconds == first.sendSeconds
        && getPrecedingLossId(record) == getPrecedingLossId(first);
  }

  /** Only a record with a send time is a retry, and only a retry can be refused for a loss. */
  private static long getPrecedingLossId(PendingRecord record) {
    return record.sendSeconds == 0 ? 0 : record.precedingLossId;
  }

  private void writeSection(
      ClientProduceConnection connection, List<PendingRecord> section, long nowNanos) {
    PendingRecord first = section.get(0);
    ProducerSendState producer = first.producer;
    TopicSender topic = producer.topic;
    long precedingLossId = getPrecedingLossId(first);
    if (first.sendSeconds == 0 && topic.hasStateLosses()) {
      section.forEach(record -> record.precedingLossId = topic.getStateLossId(record.keyHash));
    }
    new SectionHeader(
            producer.createSummary(section, connection.isVerified(), nowNanos, loop),
            section.size(),
            producer.isEstablished(),
            producer.firstUseSeconds,
            precedingLossId)
        .write(writer, connection.getWireVersion());
    for (PendingRecord record : section) {
      ProduceRequest.writeRecord(writer, record.sequence, record.encoded, 0, record.encodedLength);
    }
  }
}
