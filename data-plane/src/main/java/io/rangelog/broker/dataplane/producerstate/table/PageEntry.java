package io.rangelog.broker.dataplane.producerstate.table;

import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;

/**
 * One row as a page holds it. Only an automatic producer has {@code sendSeconds}, and only a named
 * one has {@code watermarks}.
 */
record PageEntry(
    ProducerSummary summary,
    long staleFloor,
    long idleSeconds,
    long sendSeconds,
    SequenceWatermarks watermarks) {
  static PageEntry read(WireReader reader, int formatVersion) {
    ProducerId producerId = ProducerId.read(reader);
    long staleFloor = reader.readVarint();
    long idleSeconds = reader.readVarint();
    SpanSet spans = SpanSet.read(reader);
    long sendSeconds = producerId.isAutomatic() ? reader.readVarint() : 0;
    SequenceWatermarks watermarks =
        formatVersion > 1 && !producerId.isAutomatic()
            ? SequenceWatermarks.read(reader)
            : SequenceWatermarks.NONE;
    long lowestUnresolvedSequence = formatVersion > 2 ? reader.readVarint() : Long.MAX_VALUE;
    return new PageEntry(
        new ProducerSummary(producerId, lowestUnresolvedSequence, spans),
        staleFloor,
        idleSeconds,
        sendSeconds,
        watermarks);
  }
}
