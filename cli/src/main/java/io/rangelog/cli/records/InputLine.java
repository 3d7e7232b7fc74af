package io.rangelog.cli.records;

import io.rangelog.gateway.json.RecordParser;
import io.rangelog.gateway.json.RecordParser.InputRecord;
import io.rangelog.protocol.Hashes;
import java.nio.ByteBuffer;

/**
 * One valid line of {@code produce}.
 *
 * @param index the count of earlier lines that are not blank
 * @param text valid only until the next line is read
 */
record InputLine(long index, long lineNumber, ByteBuffer text, InputRecord record, long keyHash) {
  private static final int OVERHEAD_BYTES_PER_RECORD = 256;

  static InputLine parse(long index, long lineNumber, ByteBuffer text) {
    InputRecord record =
        RecordParser.parseLine(
            text.array(), text.arrayOffset() + text.position(), text.remaining());
    return new InputLine(index, lineNumber, text, record, Hashes.hashKey(record.key));
  }

  /** Estimates the memory that the record takes until its send is resolved. */
  int getMemoryBytes() {
    return text.remaining() + OVERHEAD_BYTES_PER_RECORD;
  }
}
