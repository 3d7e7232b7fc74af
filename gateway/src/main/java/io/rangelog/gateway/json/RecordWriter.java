package io.rangelog.gateway.json;

import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Header;
import io.rangelog.client.RangelogException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;

/** Writes each record as one JSON object without line breaks. */
public final class RecordWriter {
  private final JsonGenerator generator;
  private final boolean includeAppendTime;
  private final boolean embedJsonValues;

  public RecordWriter(JsonGenerator generator, boolean includeAppendTime) {
    this(generator, includeAppendTime, /* embedJsonValues= */ false);
  }

  /** With {@code embedJsonValues}, a value that is JSON is written as such, in "valueJson". */
  public RecordWriter(JsonGenerator generator, boolean includeAppendTime, boolean embedJsonValues) {
    this.embedJsonValues = embedJsonValues;
    this.generator = generator;
    this.includeAppendTime = includeAppendTime;
  }

  public void writeRecord(ConsumerRecord record) {
    byte[] array = record.getArray();
    generator.writeStartObject();
    writeBytes(
        RecordJson.KEY, RecordJson.KEY_BASE64, array, record.getKeyOffset(), record.getKeyLength());
    int offset = record.getValueOffset();
    int length = record.getValueLength();
    if (embedJsonValues && JsonValues.isEmbeddable(array, offset, length)) {
      // Valid JSON has line breaks only between tokens. They would end a server-sent event.
      String text = new String(array, offset, length, StandardCharsets.UTF_8);
      generator
          .writeName(RecordJson.VALUE_JSON)
          .writeRawValue(new SerializedString(text.replace('\n', ' ').replace('\r', ' ')));
    } else {
      writeValue(array, offset, length);
    }
    List<Header> headers = readHeaders(record);
    if (!headers.isEmpty()) {
      generator.writeArrayPropertyStart(RecordJson.HEADERS);
      for (Header header : headers) {
        byte[] value = header.getValue();
        generator.writeStartObject().writeStringProperty(RecordJson.HEADER_NAME, header.getName());
        writeValue(value, 0, value.length);
        generator.writeEndObject();
      }
      generator.writeEndArray();
    }
    if (includeAppendTime) {
      generator.writeStringProperty(RecordJson.APPEND_TIME, record.getAppendTime().toString());
    }
    generator.writeEndObject();
  }

  /** One record with undecodable headers must not keep a consumer from all later records. */
  private List<Header> readHeaders(ConsumerRecord record) {
    try {
      return record.getHeaders();
    } catch (RangelogException e) {
      generator.writeStringProperty(RecordJson.HEADERS_ERROR, e.getMessage());
      return List.of();
    }
  }

  private void writeValue(byte[] array, int offset, int length) {
    writeBytes(RecordJson.VALUE, RecordJson.VALUE_BASE64, array, offset, length);
  }

  private void writeBytes(
      String textName, String base64Name, byte[] array, int offset, int length) {
    if (RecordJson.isUtf8(array, offset, length)) {
      generator.writeName(textName).writeUTF8String(array, offset, length);
    } else {
      generator.writeName(base64Name).writeBinary(array, offset, length);
    }
  }
}
