package io.rangelog.client.produce;

import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.WireWriter;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Encodes the PRODUCE requests of all connections of one loop, one request at a time. */
final class RequestEncoder {
  private static final int MAX_SEQUENCE_BYTES = 9;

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
  void encodeReport(long topicId, long attempt, ProducerSummary summary) {
    writer.clear();
    ProduceRequest.writeHeader(writer, topicId, attempt);
    ProduceRequest.writeSection(writer, summary, 0);
  }

  /** Takes records from {@code queue} until they exceed {@code targetBytes}, and returns them. */
  List<PendingRecord> encodeRecords(
      LeaderQueue queue, long attempt, long lingerNanos, long targetBytes, long nowNanos) {
    TopicSender topic = queue.topic;
    PendingRecord next = Objects.requireNonNull(queue.peekRecord());
    writer.clear();
    ProduceRequest.writeHeader(writer, topic.getTopicId(), attempt);
    ProduceRequest.writeLossEpoch(writer, topic.getLossEpoch());
    ProduceRequest.writeAge(writer, nowNanos - next.sendNanos);
    ProduceRequest.writeLinger(writer, lingerNanos);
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
      writeSection(records.subList(sectionStart, records.size()), nowNanos);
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

  private void writeSection(List<PendingRecord> section, long nowNanos) {
    PendingRecord first = section.get(0);
    ProducerSendState producer = first.producer;
    TopicSender topic = producer.topic;
    long precedingLossId = getPrecedingLossId(first);
    if (first.sendSeconds == 0 && topic.hasStateLosses()) {
      section.forEach(record -> record.precedingLossId = topic.getStateLossId(record.keyHash));
    }
    ProducerSummary summary = producer.createSummary(section, nowNanos, loop);
    ProduceRequest.writePrecedingLoss(writer, precedingLossId);
    ProduceRequest.writeFirstUse(writer, producer.firstUseSeconds);
    if (producer.isEstablished() && summary.sequences().isEmpty()) {
      ProduceRequest.writeEstablishedMarker(writer);
    }
    ProduceRequest.writeSection(writer, summary, section.size());
    for (PendingRecord record : section) {
      ProduceRequest.writeRecord(writer, record.sequence, record.encoded, 0, record.encodedLength);
    }
  }
}
