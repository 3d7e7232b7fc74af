package io.rangelog.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Header;
import io.rangelog.client.RangelogException;
import io.rangelog.gateway.http.Response;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes each record as the MessagePack array [key, value, headers, append time in Unix
 * nanoseconds]. Keys and values are copied without being read. Counts have fixed widths, so that
 * they can be set after the records (journal/http-record-encoding.md).
 */
final class MessagePackEncoder implements RecordEncoder {
  static final String CONTENT_TYPE = "application/vnd.msgpack";

  // The type bytes of the MessagePack specification.
  private static final int FIXMAP = 0x80;
  private static final int FIXARRAY = 0x90;
  private static final int NIL = 0xc0;
  private static final int FALSE = 0xc2;
  private static final int TRUE = 0xc3;
  private static final int BIN_32 = 0xc6;
  private static final int INT_64 = 0xd3;
  private static final int STR_32 = 0xdb;
  private static final int ARRAY_32 = 0xdd;

  /** The bytes of a record without headers, beside its key and value. */
  private static final int RECORD_OVERHEAD_BYTES = 21;

  private final ByteBuf output = Unpooled.buffer();
  private final int recordCountOffset;
  private int recordCount;

  MessagePackEncoder() {
    output.writeByte(FIXMAP);
    writeString("records");
    recordCountOffset = output.writeByte(ARRAY_32).writerIndex();
    output.writeInt(0);
  }

  @Override
  public void writeRecords(Iterable<ConsumerRecord> records) {
    RecordEncoder.reserveCapacity(output, records, RECORD_OVERHEAD_BYTES);
    for (ConsumerRecord record : records) {
      output.writeByte(FIXARRAY | 4);
      writeBytes(BIN_32, record.getArray(), record.getKeyOffset(), record.getKeyLength());
      writeBytes(BIN_32, record.getArray(), record.getValueOffset(), record.getValueLength());
      writeHeaders(record);
      output.writeByte(INT_64).writeLong(record.getAppendTimeNanos());
      recordCount++;
    }
  }

  @Override
  public int getSizeBytes() {
    return output.readableBytes();
  }

  @Override
  public int getCapacityBytes() {
    return output.capacity();
  }

  /** Short records take twice their size, and a growing buffer exists twice. */
  @Override
  public int getExpansionFactor() {
    return 4;
  }

  @Override
  public Response createResponse(ObjectNode fields) {
    output.setByte(0, FIXMAP | (1 + fields.size())).setInt(recordCountOffset, recordCount);
    writeFields(fields);
    return Response.create(HttpResponseStatus.OK, CONTENT_TYPE, output);
  }

  private void writeHeaders(ConsumerRecord record) {
    List<Header> headers;
    try {
      headers = record.getHeaders();
    } catch (RangelogException e) {
      // One record with undecodable headers must not keep a consumer from all later records.
      output.writeByte(NIL);
      return;
    }
    if (headers.isEmpty()) {
      output.writeByte(FIXARRAY);
      return;
    }
    output.writeByte(ARRAY_32).writeInt(headers.size());
    for (Header header : headers) {
      byte[] value = header.getValue();
      output.writeByte(FIXARRAY | 2);
      writeString(header.getName());
      writeBytes(BIN_32, value, 0, value.length);
    }
  }

  /** The values must be strings, booleans, or objects of at most 15 such fields. */
  private void writeFields(JsonNode object) {
    for (var field : object.properties()) {
      JsonNode value = field.getValue();
      writeString(field.getKey());
      if (value.isObject()) {
        output.writeByte(FIXMAP | value.size());
        writeFields(value);
      } else if (value.isBoolean()) {
        output.writeByte(value.booleanValue() ? TRUE : FALSE);
      } else {
        writeString(value.stringValue());
      }
    }
  }

  private void writeString(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    writeBytes(STR_32, bytes, 0, bytes.length);
  }

  private void writeBytes(int type, byte[] array, int offset, int length) {
    output.writeByte(type).writeInt(length).writeBytes(array, offset, length);
  }
}
