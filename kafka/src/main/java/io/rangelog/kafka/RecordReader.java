package io.rangelog.kafka;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangelog.client.Header;
import io.rangelog.protocol.Limits;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the decompressed records of a batch. It measures a record without creating objects
 * for it, whereas Kafka's own parser creates several for each header of two bytes.
 */
final class RecordReader {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /** The two length prefixes of a stored header. */
  private static final int MAX_HEADER_PREFIX_BYTES = 6;

  /** Covers the version byte of the headers, and the substitute for a null key. */
  private static final int RESERVED_RECORD_BYTES = 64;

  private static final String TIMESTAMP_HEADER = "kafka.timestamp";
  private static final String NULL_HEADER = "kafka.null";
  private static final byte[] NO_BYTES = {};

  /** Bytes of the current record. A negative {@code length} stands for null. */
  private record Field(int offset, int length) {}

  private interface HeaderVisitor {
    void visitHeader(int index, String name, Field value);
  }

  private final ByteBuffer input;
  private final long baseTimestamp;

  // The current record.
  private long timestamp;
  private int contentOffset;
  private Field key = new Field(0, -1);
  private Field value = new Field(0, -1);
  private int producerHeaderCount;
  private int headersOffset;
  private int endOffset;
  private int headerCount;
  private long storedBytes;

  /** {@code records} must have an array. */
  RecordReader(ByteBuffer records, long baseTimestamp) {
    this.input = records.slice();
    this.baseTimestamp = baseTimestamp;
  }

  /** Returns false after the last record. Throws unless the next record can be stored. */
  boolean readNextRecord() {
    input.limit(input.capacity()).position(endOffset);
    if (!input.hasRemaining()) {
      return false;
    }
    int sizeBytes = ByteUtils.readVarint(input);
    BatchDecoder.requireAtMost("a record", sizeBytes, Limits.MAX_RECORD_BYTES);
    endOffset = input.position() + sizeBytes;
    input.limit(endOffset);
    input.get(); // The attributes are unused.
    timestamp = baseTimestamp + ByteUtils.readVarlong(input);
    ByteUtils.readVarint(input); // Records have no offsets.
    contentOffset = input.position();
    key = readField();
    value = readField();
    producerHeaderCount = ByteUtils.readVarint(input);
    headersOffset = input.position();
    measureRecord();
    return true;
  }

  /** Returns the count of the record's headers, with the added ones. */
  int getHeaderCount() {
    return headerCount;
  }

  /** Extends {@code previousHash} by the key, the value and the producer's headers. */
  long hashRecord(long previousHash, boolean includeTimestamp) {
    long contentHash =
        HASHER.hashBytesToLong(
            input.array(), input.arrayOffset() + contentOffset, endOffset - contentOffset);
    return HASHER.hashLongLongLongToLong(
        previousHash, contentHash, includeTimestamp ? timestamp : 0);
  }

  byte @Nullable [] copyKey() {
    return key.length() < 0 ? null : copyField(key);
  }

  byte[] copyValue() {
    return copyField(value);
  }

  /**
   * The added headers come first, and end with the timestamp, so a producer's own cannot imitate
   * them.
   */
  List<Header> copyHeaders() {
    List<Header> headers = new ArrayList<>(headerCount);
    List<Header> producerHeaders = new ArrayList<>(producerHeaderCount);
    if (key.length() < 0) {
      headers.add(createTextHeader(NULL_HEADER, "key"));
    }
    if (value.length() < 0) {
      headers.add(createTextHeader(NULL_HEADER, "value"));
    }
    visitHeaders(
        (index, name, headerValue) -> {
          if (headerValue.length() < 0) {
            headers.add(createTextHeader(NULL_HEADER, describeHeader(index)));
          }
          producerHeaders.add(new Header(name, copyField(headerValue)));
        });
    headers.add(createTextHeader(TIMESTAMP_HEADER, Long.toString(timestamp)));
    headers.addAll(producerHeaders);
    return headers;
  }

  /** Counts what {@link #copyHeaders} adds. */
  private void measureRecord() {
    if (key.length() > Limits.MAX_KEY_BYTES) {
      throw new InvalidRecordException(
          "a key has %d bytes, and the limit is %d".formatted(key.length(), Limits.MAX_KEY_BYTES));
    }
    headerCount = 0;
    storedBytes = RESERVED_RECORD_BYTES + Math.max(0L, key.length()) + Math.max(0, value.length());
    if (key.length() < 0) {
      countHeader(NULL_HEADER, "key".length());
    }
    if (value.length() < 0) {
      countHeader(NULL_HEADER, "value".length());
    }
    countHeader(TIMESTAMP_HEADER, Long.toString(timestamp).length());
    visitHeaders(
        (index, name, headerValue) -> {
          if (headerValue.length() < 0) {
            countHeader(NULL_HEADER, describeHeader(index).length());
          }
          countHeader(name, Math.max(0, headerValue.length()));
        });
    if (producerHeaderCount < 0 || input.hasRemaining()) {
      throw new InvalidRecordException(
          "a record declares %d headers, and has %d bytes after them"
              .formatted(producerHeaderCount, input.remaining()));
    }
  }

  private void countHeader(String name, int valueBytes) {
    headerCount++;
    storedBytes += (long) Utils.utf8Length(name) + valueBytes + MAX_HEADER_PREFIX_BYTES;
    BatchDecoder.requireAtMost(
        "a record with its added headers", storedBytes, Limits.MAX_RECORD_BYTES);
  }

  private void visitHeaders(HeaderVisitor visitor) {
    input.position(headersOffset);
    for (int index = 0; index < producerHeaderCount; index++) {
      Field name = readField();
      if (name.length() < 0) {
        throw new InvalidRecordException("a header's name is null");
      }
      visitor.visitHeader(
          index,
          new String(
              input.array(),
              input.arrayOffset() + name.offset(),
              name.length(),
              StandardCharsets.UTF_8),
          readField());
    }
  }

  private Field readField() {
    int length = ByteUtils.readVarint(input);
    Field field = new Field(input.position(), length);
    input.position(input.position() + Math.max(0, length));
    return field;
  }

  private byte[] copyField(Field field) {
    if (field.length() <= 0) {
      return NO_BYTES;
    }
    byte[] bytes = new byte[field.length()];
    input.get(field.offset(), bytes);
    return bytes;
  }

  private static String describeHeader(int index) {
    return "header-" + index;
  }

  private static Header createTextHeader(String name, String text) {
    return new Header(name, text.getBytes(StandardCharsets.UTF_8));
  }
}
