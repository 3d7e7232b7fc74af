package io.rangelog.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.gateway.http.Response;
import io.rangelog.gateway.json.RecordJson;
import io.rangelog.gateway.json.RecordWriter;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.node.ObjectNode;

/** Writes records as a JSON array on one line. */
final class JsonEncoder implements RecordEncoder {
  /** An escaped byte takes six, and a growing buffer exists twice. */
  static final int EXPANSION_FACTOR = 12;

  /** The names and punctuation of a record without headers. */
  private static final int RECORD_OVERHEAD_BYTES = 22;

  private final ByteBuf output = Unpooled.buffer();
  private final JsonGenerator generator =
      RecordJson.createGenerator(new ByteBufOutputStream(output));
  private final RecordWriter writer;

  /** {@code prefix} precedes the array. */
  JsonEncoder(String prefix, PollSettings settings) {
    writer = new RecordWriter(generator, settings.includeAppendTime(), settings.embedJsonValues());
    output.writeCharSequence(prefix, UTF_8);
    generator.writeStartArray();
  }

  @Override
  public void writeRecords(Iterable<ConsumerRecord> records) {
    RecordEncoder.reserveCapacity(output, records, RECORD_OVERHEAD_BYTES);
    records.forEach(writer::writeRecord);
  }

  @Override
  public int getSizeBytes() {
    return output.readableBytes() + generator.streamWriteOutputBuffered();
  }

  @Override
  public int getCapacityBytes() {
    return output.capacity();
  }

  @Override
  public int getExpansionFactor() {
    return EXPANSION_FACTOR;
  }

  @Override
  public Response createResponse(ObjectNode fields) {
    finishArray().writeCharSequence("," + fields.toString().substring(1) + "\n", UTF_8);
    return Response.create(HttpResponseStatus.OK, Response.JSON_TYPE, output);
  }

  /** Returns the prefix and the array. */
  ByteBuf finishArray() {
    generator.writeEndArray().close();
    return output;
  }
}
