package io.rangelog.broker.dataplane.producerstate.table;

import static io.rangelog.broker.dataplane.producerstate.table.ProducerRows.NO_ROW;

import com.google.protobuf.ByteString;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireWriter;
import io.rangelog.protocol.proto.SequencePage;
import java.util.List;

/** Reads the stored sequences of one producer for its client. */
public final class SequencePages {
  /** Bounds the size of a page, and the time that the data loop spends on it. */
  static final int MAX_SPAN_COUNT = 256;

  private SequencePages() {}

  /** Returns the highest spans below {@code endSequence} in the union of the IDs' rows. */
  public static SequencePage readPage(
      ProducerTable table, List<ProducerId> producerIds, long endSequence) {
    SpanSet spans = new SpanSet();
    long startSequence = 0;
    long staleFloor = 0;
    for (ProducerId producerId : producerIds) {
      int row = table.findRow(producerId);
      if (row != NO_ROW) {
        SparseSequences sequences = table.getSequenceSets().loadSequences(row);
        staleFloor = Math.max(staleFloor, sequences.getStaleFloor());
        int omittedCount = sequences.spans.findSpan(endSequence) - MAX_SPAN_COUNT;
        if (omittedCount > 0) {
          startSequence = Math.max(startSequence, sequences.spans.getLast(omittedCount - 1) + 1);
        }
        spans.addAll(sequences.spans.copyRange(startSequence, endSequence, Integer.MAX_VALUE));
      }
    }
    WireWriter writer = new WireWriter();
    spans.write(writer);
    return SequencePage.newBuilder()
        .setSpans(ByteString.copyFrom(writer.getArray(), 0, writer.getSize()))
        .setStartSequence(startSequence)
        .setStaleFloor(staleFloor)
        .build();
  }
}
