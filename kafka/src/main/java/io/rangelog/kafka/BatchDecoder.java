package io.rangelog.kafka;

import io.rangelog.client.Header;
import io.rangelog.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.UnsupportedCompressionTypeException;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyCodec;
import org.xerial.snappy.SnappyError;

/** Validates a whole record batch, and converts its records. */
final class BatchDecoder {
  /** Bounds a batch's decompressed bytes, plus an overhead for each record and header. */
  static final int MAX_BATCH_BYTES = 16 << 20;

  private static final int RECORD_OVERHEAD_BYTES = 128;
  private static final int HEADER_OVERHEAD_BYTES = 96;

  /** The two length prefixes of a stored header. */
  private static final int MAX_HEADER_PREFIX_BYTES = 6;

  /** Covers the version byte of the headers, and the substitute for a null key. */
  private static final int RESERVED_RECORD_BYTES = 64;

  private static final String TIMESTAMP_HEADER = "kafka.timestamp";
  private static final String NULL_HEADER = "kafka.null";
  private static final byte[] NO_BYTES = {};

  private BatchDecoder() {}

  /** Throws an {@link ApiException} unless every record of {@code records} can be stored. */
  static Batch decodeBatch(@Nullable BaseRecords records) {
    try {
      DefaultRecordBatch batch = extractBatch(records);
      ByteBuffer bytes =
          decompressRecords(batch, ((MemoryRecords) Objects.requireNonNull(records)).buffer());
      List<Batch.Entry> entries = new ArrayList<>();
      long heapBytes = bytes.remaining();
      while (bytes.hasRemaining()) {
        requireAtMost("a record", ByteUtils.readVarint(bytes.duplicate()), Limits.MAX_RECORD_BYTES);
        Batch.Entry entry =
            convertRecord(
                DefaultRecord.readFrom(
                    bytes, 0, batch.baseTimestamp(), batch.baseSequence(), null));
        entries.add(entry);
        heapBytes += RECORD_OVERHEAD_BYTES + (long) HEADER_OVERHEAD_BYTES * entry.headers.size();
        requireAtMost("the decoded batch", heapBytes, MAX_BATCH_BYTES);
      }
      if (entries.isEmpty() || entries.size() != batch.countOrNull()) {
        throw new InvalidRecordException(
            "the batch declares %d records, and has %d"
                .formatted(batch.countOrNull(), entries.size()));
      }
      return new Batch(
          batch.producerId(), batch.producerEpoch(), batch.baseSequence(), entries, heapBytes);
    } catch (ApiException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw new InvalidRecordException("the batch is malformed: " + e, e);
    } catch (LinkageError | SnappyError e) {
      throw new UnsupportedCompressionTypeException("the broker cannot run this codec: " + e, e);
    }
  }

  private static DefaultRecordBatch extractBatch(@Nullable BaseRecords records) {
    if (!(records instanceof MemoryRecords memory
        && memory.firstBatch() instanceof DefaultRecordBatch batch
        && batch.sizeInBytes() == memory.sizeInBytes())) {
      throw new InvalidRecordException(
          "a partition must have exactly one batch, of format version 2");
    }
    batch.ensureValid();
    if (batch.isTransactional() || batch.isControlBatch()) {
      throw new InvalidRecordException(KafkaErrors.NO_TRANSACTIONS_MESSAGE);
    }
    if (batch.hasProducerId() && (batch.baseSequence() < 0 || batch.producerEpoch() < 0)) {
      throw new InvalidRecordException("the batch has a producer ID, but no sequence or epoch");
    }
    return batch;
  }

  /** Kafka's own iterators allocate whatever size a record declares. */
  private static ByteBuffer decompressRecords(DefaultRecordBatch batch, ByteBuffer batchBytes)
      throws IOException {
    ByteBuffer payload =
        batchBytes.position(batchBytes.position() + DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    if (!batch.isCompressed()) {
      return payload;
    }
    if (batch.compressionType() == CompressionType.SNAPPY) {
      return decompressSnappy(Utils.toArray(payload));
    }
    try (InputStream input = batch.recordInputStream(BufferSupplier.NO_CACHING)) {
      byte[] bytes = input.readNBytes(MAX_BATCH_BYTES + 1);
      requireAtMost("the decompressed batch", bytes.length, MAX_BATCH_BYTES);
      return ByteBuffer.wrap(bytes);
    }
  }

  /**
   * Java clients send a header and blocks with length prefixes, and librdkafka sends one bare
   * block. SnappyInputStream allocates whatever size a block declares.
   */
  private static ByteBuffer decompressSnappy(byte[] payload) throws IOException {
    boolean isFramed =
        payload.length >= SnappyCodec.HEADER_SIZE && SnappyCodec.hasMagicHeaderPrefix(payload);
    ByteBuffer input = ByteBuffer.wrap(payload).position(isFramed ? SnappyCodec.HEADER_SIZE : 0);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    while (input.hasRemaining()) {
      int blockBytes = isFramed ? input.getInt() : input.remaining();
      byte[] block = Utils.toArray(input.slice(input.position(), blockBytes));
      input.position(input.position() + blockBytes);
      requireAtMost(
          "the decompressed batch",
          output.size() + Integer.toUnsignedLong(Snappy.uncompressedLength(block)),
          MAX_BATCH_BYTES);
      output.write(Snappy.uncompress(block));
    }
    return ByteBuffer.wrap(output.toByteArray());
  }

  /**
   * The added headers come first, and end with the timestamp, so a producer's own cannot imitate
   * them.
   */
  private static Batch.Entry convertRecord(DefaultRecord record) {
    var kafkaHeaders = record.headers();
    List<Header> headers = new ArrayList<>(kafkaHeaders.length + 1);
    long sizeBytes =
        RESERVED_RECORD_BYTES + Math.max(0L, record.keySize()) + Math.max(0, record.valueSize());
    if (!record.hasKey()) {
      sizeBytes += addTextHeader(headers, NULL_HEADER, "key");
    }
    if (!record.hasValue()) {
      sizeBytes += addTextHeader(headers, NULL_HEADER, "value");
    }
    for (int index = 0; index < kafkaHeaders.length; index++) {
      if (kafkaHeaders[index].value() == null) {
        sizeBytes += addTextHeader(headers, NULL_HEADER, "header-" + index);
      }
    }
    sizeBytes += addTextHeader(headers, TIMESTAMP_HEADER, Long.toString(record.timestamp()));
    for (var header : kafkaHeaders) {
      sizeBytes +=
          addHeader(headers, header.key(), Objects.requireNonNullElse(header.value(), NO_BYTES));
    }
    if (record.keySize() > Limits.MAX_KEY_BYTES) {
      throw new InvalidRecordException(
          "a key has %d bytes, and the limit is %d"
              .formatted(record.keySize(), Limits.MAX_KEY_BYTES));
    }
    requireAtMost("a record with its added headers", sizeBytes, Limits.MAX_RECORD_BYTES);
    return new Batch.Entry(
        Utils.toNullableArray(record.key()),
        record.hasValue() ? Utils.toArray(record.value()) : NO_BYTES,
        headers);
  }

  private static int addTextHeader(List<Header> headers, String name, String text) {
    return addHeader(headers, name, text.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns an upper bound of the header's stored size. */
  private static int addHeader(List<Header> headers, String name, byte[] value) {
    headers.add(new Header(name, value));
    return Utils.utf8Length(name) + value.length + MAX_HEADER_PREFIX_BYTES;
  }

  private static void requireAtMost(String subject, long sizeBytes, int maxBytes) {
    if (sizeBytes > maxBytes) {
      throw new RecordTooLargeException(
          "%s exceeds the limit of %d bytes".formatted(subject, maxBytes));
    }
  }
}
