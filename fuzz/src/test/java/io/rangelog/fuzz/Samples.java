package io.rangelog.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rangelog.client.Header;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.HeaderCodec;
import io.rangelog.protocol.ProduceHeader;
import io.rangelog.protocol.ProduceRequest;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.RecordView;
import io.rangelog.protocol.SectionHeader;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireWriter;
import java.util.Arrays;
import java.util.List;

/** Valid encodings, from which the fuzzer starts. */
final class Samples {
  static final int RECORD_COUNT = 3;

  private Samples() {}

  static SpanSet createSpans() {
    SpanSet spans = new SpanSet();
    spans.add(0, 5);
    spans.add(1000, 1L << 40);
    return spans;
  }

  static byte[] encodeRecord(int index) {
    WireWriter writer = new WireWriter();
    byte[] headers =
        HeaderCodec.encode(
            List.of(new Header("name", new byte[index])), Header::getName, Header::getValue);
    RecordView.write(writer, createKey(index), "value".getBytes(UTF_8), headers);
    return writer.toByteArray();
  }

  /** Returns a request with sequences from 10, of the first attempt. */
  static byte[] encodeProduceRequest(long topicId, ProducerId producerId) {
    WireWriter writer = new WireWriter();
    ProduceRequest.writeHeader(writer, topicId, 0);
    ProduceRequest.writeSection(
        writer, new ProducerSummary(producerId, 6, createSpans()), RECORD_COUNT);
    for (int i = 0; i < RECORD_COUNT; i++) {
      byte[] record = encodeRecord(i);
      ProduceRequest.writeRecord(writer, 10 + i, record, 0, record.length);
    }
    return writer.toByteArray();
  }

  /** Returns a request of two sections in which every optional field is set. */
  static byte[] encodeFullProduceRequest(int wireVersion) {
    WireWriter writer = new WireWriter();
    new ProduceHeader(1, 2, 3, 4_000_000, 500, 6000).write(writer, wireVersion);
    for (SpanSet spans : List.of(createSpans(), new SpanSet())) {
      new SectionHeader(new ProducerSummary(new ProducerId(1, 2), 6, spans), 1, true, 7, 8)
          .write(writer, wireVersion);
      byte[] record = encodeRecord(0);
      ProduceRequest.writeRecord(writer, 10, record, 0, record.length);
    }
    return writer.toByteArray();
  }

  static Block buildRecordBlock(BlockBuilder builder) {
    for (int i = 0; i < RECORD_COUNT; i++) {
      byte[] record = encodeRecord(i);
      builder.addRecord(Hashes.hashKey(createKey(i)), record, 0, record.length);
    }
    return builder.buildRecordBlock(
        100, List.of(new ProducerSummary(new ProducerId(1, 2), 6, createSpans())));
  }

  static byte[] copyBytes(Block block) {
    return Arrays.copyOfRange(
        block.getArray(), block.getOffset(), block.getOffset() + block.getSizeBytes());
  }

  private static byte[] createKey(int index) {
    return ("key-" + index).getBytes(UTF_8);
  }
}
