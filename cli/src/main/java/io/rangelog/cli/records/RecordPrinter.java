package io.rangelog.cli.records;

import io.rangelog.client.ConsumerRecord;
import io.rangelog.gateway.json.RecordJson;
import io.rangelog.gateway.json.RecordWriter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.exc.JacksonIOException;

/** Writes records as JSON Lines. */
final class RecordPrinter {
  private static final int BUFFER_BYTES = 64 << 10;

  private final JsonGenerator generator;
  private final RecordWriter writer;

  RecordPrinter(OutputStream output, boolean includeAppendTime) {
    this.generator = RecordJson.createGenerator(new BufferedOutputStream(output, BUFFER_BYTES));
    this.writer = new RecordWriter(generator, includeAppendTime);
  }

  /** Returns when the operating system has accepted all of {@code records}. */
  void printRecords(Iterable<ConsumerRecord> records) throws IOException {
    try {
      for (ConsumerRecord record : records) {
        writer.writeRecord(record);
        generator.writeRaw('\n');
      }
      generator.flush();
    } catch (JacksonIOException e) {
      throw new IOException("cannot write to stdout: " + e.getOriginalMessage(), e);
    }
  }
}
