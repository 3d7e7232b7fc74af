package io.rangelog.cli.records;

import io.rangelog.client.ConsumerRecord;
import io.rangelog.client.Header;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.exc.JacksonIOException;

/** Writes records as JSON Lines. */
final class RecordPrinter {
  private static final int BUFFER_BYTES = 64 << 10;

  private final JsonGenerator generator;
  private final boolean includeAppendTime;

  RecordPrinter(OutputStream output, boolean includeAppendTime) {
    this.generator =
        RecordJson.FACTORY.createGenerator(
            ObjectWriteContext.empty(), new BufferedOutputStream(output, BUFFER_BYTES));
    this.includeAppendTime = includeAppendTime;
  }

  /** Returns when the operating system has accepted all of {@code records}. */
  void printRecords(Iterable<ConsumerRecord> records) throws IOException {
    try {
      records.forEach(this::writeRecord);
      generator.flush();
    } catch (JacksonIOException e) {
      throw new IOException("cannot write to stdout: " + e.getOriginalMessage(), e);
    }
  }

  private void writeRecord(ConsumerRecord record) {
    byte[] array = record.getArray();
    generator.writeStartObject();
    writeBytes(
        RecordJson.KEY, RecordJson.KEY_BASE64, array, record.getKeyOffset(), record.getKeyLength());
    writeValue(array, record.getValueOffset(), record.getValueLength());
    List<Header> headers = record.getHeaders();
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
    generator.writeEndObject().writeRaw('\n');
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
