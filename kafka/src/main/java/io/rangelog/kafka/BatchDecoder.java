package io.rangelog.kafka;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.UnsupportedCompressionTypeException;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyCodec;
import org.xerial.snappy.SnappyError;

/** Decompresses and validates whole record batches, within the listener's workspace. */
final class BatchDecoder {
  /** Bounds a batch's decompressed bytes, plus an overhead for each record and header. */
  static final int MAX_BATCH_BYTES = 16 << 20;

  static final int MAX_WORKSPACE_BYTES = computeWorkspaceBytes(MAX_BATCH_BYTES);

  /** The first attempt has this limit, so that many ordinary batches can be decoded at once. */
  private static final int ORDINARY_BATCH_BYTES = 2 << 20;

  private static final int MAX_LZ4_BLOCK_BYTES = 4 << 20;
  private static final int RECORD_OVERHEAD_BYTES = 128;
  private static final int HEADER_OVERHEAD_BYTES = 96;

  /** A valid batch, and a reader that is before its first record. */
  record DecodedBatch(Batch batch, RecordReader records) {}

  private final ListenerMemory memory;

  BatchDecoder(ListenerMemory memory) {
    this.memory = memory;
  }

  /**
   * Throws an {@link ApiException} unless every record of {@code records} can be stored.
   *
   * @param action runs as a task of {@link ListenerMemory#runInWorkspace}
   */
  <T> T decodeBatch(@Nullable BaseRecords records, Function<DecodedBatch, T> action) {
    DefaultRecordBatch batch = convertFailures(() -> extractBatch(records));
    ByteBuffer payload =
        ((MemoryRecords) Objects.requireNonNull(records))
            .buffer()
            .slice()
            .position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    Function<ByteBuffer, T> validateAndApply =
        bytes -> action.apply(convertFailures(() -> validateRecords(batch, bytes)));
    if (!convertFailures(batch::isCompressed)) {
      return validateAndApply.apply(payload);
    }
    Function<Integer, Optional<T>> decodeWithinLimit =
        maxBytes ->
            memory.runInWorkspace(
                computeWorkspaceBytes(maxBytes),
                () ->
                    convertFailures(() -> decompressRecords(batch, payload, maxBytes))
                        .map(validateAndApply));
    return decodeWithinLimit
        .apply(ORDINARY_BATCH_BYTES)
        .or(() -> decodeWithinLimit.apply(MAX_BATCH_BYTES))
        .orElseThrow(() -> createSizeError("the decompressed batch", MAX_BATCH_BYTES));
  }

  static void requireAtMost(String subject, long sizeBytes, int maxBytes) {
    if (sizeBytes > maxBytes) {
      throw createSizeError(subject, maxBytes);
    }
  }

  /** {@link InputStream#readNBytes} holds its result twice. */
  private static int computeWorkspaceBytes(int maxBatchBytes) {
    return 2 * maxBatchBytes + MAX_LZ4_BLOCK_BYTES;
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

  private static DecodedBatch validateRecords(DefaultRecordBatch batch, ByteBuffer bytes) {
    boolean isFingerprinted = ProducerIds.isFingerprinted(batch.producerId());
    // KafkaJS gives a repeated record a new timestamp.
    boolean includeTimestamps = ProducerIds.hasExactRetries(batch.producerId());
    long fingerprint = 0;
    long heapBytes = bytes.remaining();
    int recordCount = 0;
    for (var reader = new RecordReader(bytes, batch.baseTimestamp()); reader.readNextRecord(); ) {
      recordCount++;
      heapBytes += RECORD_OVERHEAD_BYTES + (long) HEADER_OVERHEAD_BYTES * reader.getHeaderCount();
      requireAtMost("the decoded batch", heapBytes, MAX_BATCH_BYTES);
      if (isFingerprinted) {
        fingerprint = reader.hashRecord(fingerprint, includeTimestamps);
      }
    }
    if (recordCount == 0 || recordCount != batch.countOrNull()) {
      throw new InvalidRecordException(
          "the batch declares %d records, and has %d".formatted(batch.countOrNull(), recordCount));
    }
    return new DecodedBatch(
        new Batch(
            batch.producerId(),
            batch.producerEpoch(),
            batch.baseSequence(),
            recordCount,
            fingerprint,
            bytes.remaining(),
            heapBytes),
        new RecordReader(bytes, batch.baseTimestamp()));
  }

  /**
   * Returns empty if the records exceed {@code maxBytes}. Kafka's own iterators allocate whatever
   * size a record declares.
   */
  private static Optional<ByteBuffer> decompressRecords(
      DefaultRecordBatch batch, ByteBuffer payload, int maxBytes) throws IOException {
    if (batch.compressionType() == CompressionType.SNAPPY) {
      return decompressSnappy(payload.slice(), maxBytes);
    }
    try (InputStream input = batch.recordInputStream(BufferSupplier.NO_CACHING)) {
      byte[] bytes = input.readNBytes(maxBytes + 1);
      return bytes.length > maxBytes ? Optional.empty() : Optional.of(ByteBuffer.wrap(bytes));
    }
  }

  /** SnappyInputStream allocates whatever size a block declares. */
  private static Optional<ByteBuffer> decompressSnappy(ByteBuffer payload, int maxBytes)
      throws IOException {
    long sizeBytes =
        sumSnappyBlocks(
            payload,
            (input, offset, length, _) ->
                Integer.toUnsignedLong(Snappy.uncompressedLength(input, offset, length)));
    if (sizeBytes > maxBytes) {
      return Optional.empty();
    }
    byte[] output = new byte[(int) sizeBytes];
    sumSnappyBlocks(
        payload,
        (input, offset, length, outputOffset) ->
            Snappy.uncompress(input, offset, length, output, (int) outputOffset));
    return Optional.of(ByteBuffer.wrap(output));
  }

  private interface SnappyBlockFunction {
    /** Returns the decompressed size of the block at {@code offset} in {@code input}. */
    long applyToBlock(byte[] input, int offset, int length, long outputOffset) throws IOException;
  }

  /**
   * Java clients send a header and blocks with length prefixes, and librdkafka sends one bare
   * block.
   */
  private static long sumSnappyBlocks(ByteBuffer payload, SnappyBlockFunction function)
      throws IOException {
    boolean isFramed =
        payload.remaining() >= SnappyCodec.HEADER_SIZE
            && SnappyCodec.hasMagicHeaderPrefix(Utils.toArray(payload, SnappyCodec.HEADER_SIZE));
    ByteBuffer input = payload.slice().position(isFramed ? SnappyCodec.HEADER_SIZE : 0);
    long sizeBytes = 0;
    while (input.hasRemaining()) {
      int blockBytes = isFramed ? input.getInt() : input.remaining();
      // The native library checks no bounds.
      int offset = Objects.checkFromIndexSize(input.position(), blockBytes, input.limit());
      sizeBytes +=
          function.applyToBlock(input.array(), input.arrayOffset() + offset, blockBytes, sizeBytes);
      input.position(offset + blockBytes);
    }
    return sizeBytes;
  }

  private interface DecodingStep<T> {
    T run() throws IOException;
  }

  private static <T> T convertFailures(DecodingStep<T> step) {
    try {
      return step.run();
    } catch (ApiException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw new InvalidRecordException("the batch is malformed: " + e, e);
    } catch (LinkageError | SnappyError e) {
      throw new UnsupportedCompressionTypeException("the broker cannot run this codec: " + e, e);
    }
  }

  private static RecordTooLargeException createSizeError(String subject, int maxBytes) {
    return new RecordTooLargeException(
        "%s exceeds the limit of %d bytes".formatted(subject, maxBytes));
  }
}
