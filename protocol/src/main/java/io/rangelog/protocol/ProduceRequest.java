package io.rangelog.protocol;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The PRODUCE payload: topic ID, attempt number, then sections. A section is a {@link
 * ProducerSummary}, a record count, and that many pairs of sequence and encoded record. A producer
 * may have several sections. A section without records only reports acknowledged spans, and is not
 * answered.
 *
 * <p>If the topic has lost data, a first section with producer ID 0 has, in place of its lowest
 * sequence, the loss epoch since which the client has seen all the reported spans acknowledged.
 *
 * <p>A producer is <i>established</i> if it has seen any record acknowledged. Its section shows
 * that by reporting a span, or else follows an empty section with producer ID 1.
 *
 * <p>If a producer's name states its {@linkplain ProducerId#parseFirstUseSeconds first use}, each
 * of its sections with records follows an empty one with producer ID 2, whose lowest sequence is
 * that time.
 *
 * <p>If the first record has waited in the client, an empty section with producer ID 3 follows the
 * loss epoch. Its lowest sequence is that <i>age</i> in milliseconds. Release 0.2 ignores it as the
 * report of an unknown producer.
 *
 * <p>A lingering client states its {@link Linger} in nanoseconds as the lowest sequence of an empty
 * section with producer ID 4, before the first record.
 *
 * <p>If a section's records were first transmitted after the client had received a {@link
 * io.rangelog.protocol.proto.StateLoss} of their keys, it follows an empty section with producer ID
 * 5, whose lowest sequence is that loss ID. Release 0.3 ignores it as the report of an unknown
 * producer.
 *
 * <p>The attempt number is the count of PRODUCE_REJECTION frames that the client has processed on
 * the connection. Each record has an implicit serial number, the count of records sent before it on
 * the connection, by which acknowledgements name it.
 *
 * <p>An instance iterates over the records of a received payload.
 */
public final class ProduceRequest {
  private static final ProducerId LINGER_ID = new ProducerId(0, 4);
  private static final ProducerId LOSS_EPOCH_ID = new ProducerId(0, 0);
  private static final ProducerId ESTABLISHED_ID = new ProducerId(0, 1);
  private static final ProducerId FIRST_USE_ID = new ProducerId(0, 2);
  private static final ProducerId AGE_ID = new ProducerId(0, 3);
  private static final ProducerId PRECEDING_LOSS_ID = new ProducerId(0, 5);

  /** A lower age is no sign of a backlog, and is not worth its bytes. */
  private static final long MIN_AGE_NANOS = 200_000_000;

  private static final int MAX_SKIPPED_RECORD_COUNT = 8;

  private final WireReader reader;
  private final long topicId;
  private final long attempt;
  private final RecordView record = new RecordView();
  private int remainingInSection;
  private long sequence;
  private long lossEpoch;
  private long lingerNanos;
  private boolean followsEstablishedMarker;
  private boolean established;
  private long markedFirstUseSeconds;
  private long firstUseSeconds;
  private long markedLossId;
  private long precedingLossId;

  public ProduceRequest(byte[] payload) {
    if (payload.length > Limits.MAX_PRODUCE_REQUEST_BYTES) {
      throw new MalformedDataException(
          "produce request of "
              + payload.length
              + " bytes exceeds the limit of "
              + Limits.MAX_PRODUCE_REQUEST_BYTES);
    }
    reader = new WireReader(payload);
    topicId = reader.readLong();
    attempt = reader.readVarint();
  }

  /** Parses all of {@code payload}, and returns its record count. */
  public static int countRecords(byte[] payload) {
    ProduceRequest request = new ProduceRequest(payload);
    int recordCount = 0;
    while (request.hasNextSection()) {
      request.readSection();
      while (request.readRecord()) {
        recordCount++;
      }
    }
    return recordCount;
  }

  public static void writeHeader(WireWriter writer, long topicId, long attempt) {
    writer.writeLong(topicId).writeVarint(attempt);
  }

  /** Must follow the header. */
  public static void writeLossEpoch(WireWriter writer, long lossEpoch) {
    if (lossEpoch > 0) {
      writeSection(writer, new ProducerSummary(LOSS_EPOCH_ID, lossEpoch, new SpanSet()), 0);
    }
  }

  /** Must follow the loss epoch. */
  public static void writeAge(WireWriter writer, long ageNanos) {
    if (ageNanos >= MIN_AGE_NANOS) {
      long ageMillis = TimeUnit.NANOSECONDS.toMillis(ageNanos);
      writeSection(writer, new ProducerSummary(AGE_ID, ageMillis, new SpanSet()), 0);
    }
  }

  /** Returns the age that {@code payload} states, or 0. */
  public static long readAgeNanos(byte[] payload) {
    ProduceRequest request = new ProduceRequest(payload);
    while (!request.hasNextRecord() && request.hasNextSection()) {
      ProducerSummary summary = request.readSection();
      if (!summary.producerId().equals(LOSS_EPOCH_ID)) {
        return summary.producerId().equals(AGE_ID)
            ? TimeUnit.MILLISECONDS.toNanos(summary.lowestUnresolvedSequence())
            : 0;
      }
    }
    return 0;
  }

  /** Must precede the producer's section, and its established marker if it has one. */
  public static void writeFirstUse(WireWriter writer, long firstUseSeconds) {
    if (firstUseSeconds > 0) {
      writeSection(writer, new ProducerSummary(FIRST_USE_ID, firstUseSeconds, new SpanSet()), 0);
    }
  }

  /** Must precede the section to which it applies, and that section's other markers. */
  public static void writePrecedingLoss(WireWriter writer, long lossId) {
    if (lossId > 0) {
      writeSection(writer, new ProducerSummary(PRECEDING_LOSS_ID, lossId, new SpanSet()), 0);
    }
  }

  /** Must precede a section of an established producer that reports no span. */
  public static void writeEstablishedMarker(WireWriter writer) {
    writeSection(writer, new ProducerSummary(ESTABLISHED_ID, 0, new SpanSet()), 0);
  }

  /** Returns whether {@code summary} only carries a field of the request. */
  public static boolean isMarker(ProducerSummary summary) {
    ProducerId id = summary.producerId();
    return id.high() == 0 && Long.compareUnsigned(id.low(), PRECEDING_LOSS_ID.low()) <= 0;
  }

  public static void writeLinger(WireWriter writer, long lingerNanos) {
    if (lingerNanos > 0) {
      writeSection(writer, new ProducerSummary(LINGER_ID, lingerNanos, new SpanSet()), 0);
    }
  }

  public static void writeSection(WireWriter writer, ProducerSummary summary, int recordCount) {
    summary.write(writer);
    writer.writeVarint(recordCount);
  }

  /** Writes a record that {@link RecordView#write} encoded. */
  public static void writeRecord(
      WireWriter writer, long sequence, byte[] encodedRecord, int offset, int length) {
    writer.writeVarint(sequence).writeBytes(encodedRecord, offset, length);
  }

  public long getTopicId() {
    return topicId;
  }

  public long getAttempt() {
    return attempt;
  }

  /** Valid once a section with records has been read. */
  public long getLossEpoch() {
    return lossEpoch;
  }

  /** Valid once a section with records has been read. */
  public long getLingerNanos() {
    return lingerNanos;
  }

  /** Returns whether the producer of the current section is established. */
  public boolean isEstablished() {
    return established;
  }

  /** Returns the Unix time before which the current section's producer sent nothing, or 0. */
  public long getFirstUseSeconds() {
    return firstUseSeconds;
  }

  /** Returns the ID of a loss that precedes all transmissions of the current section, or 0. */
  public long getPrecedingLossId() {
    return precedingLossId;
  }

  /** Returns whether a section follows. All records of the current one must have been read. */
  public boolean hasNextSection() {
    return reader.hasRemaining();
  }

  /**
   * Passes the producer IDs of up to {@code maxCount} next sections without advancing, and returns
   * their count. It stops at a section of many records, which would be parsed twice.
   */
  public int peekProducerIds(int maxCount, Consumer<ProducerId> consumer) {
    WireReader ahead = new WireReader(reader.getArray(), reader.getOffset(), reader.getRemaining());
    RecordView skippedRecord = new RecordView();
    int count = 0;
    while (count < maxCount && ahead.hasRemaining()) {
      ProducerId producerId = ProducerId.read(ahead);
      consumer.accept(producerId);
      count++;
      SummaryView.skipAfterId(ahead, producerId.high());
      int recordCount = ahead.readCount();
      if (recordCount > MAX_SKIPPED_RECORD_COUNT) {
        break;
      }
      for (int index = 0; index < recordCount; index++) {
        ahead.readVarint();
        skippedRecord.read(ahead);
      }
    }
    return count;
  }

  public ProducerSummary readSection() {
    ProducerSummary summary = ProducerSummary.read(reader);
    remainingInSection = reader.readCount();
    if (remainingInSection == 0 && summary.producerId().equals(LOSS_EPOCH_ID)) {
      lossEpoch = summary.lowestUnresolvedSequence();
    }
    if (remainingInSection == 0 && summary.producerId().equals(LINGER_ID)) {
      lingerNanos = Linger.limitNanos(summary.lowestUnresolvedSequence());
    }
    if (remainingInSection > 0) {
      precedingLossId = markedLossId;
      markedLossId = 0;
    } else if (summary.producerId().equals(PRECEDING_LOSS_ID)) {
      markedLossId = summary.lowestUnresolvedSequence();
    }
    established = followsEstablishedMarker || !summary.sequences().isEmpty();
    followsEstablishedMarker =
        remainingInSection == 0 && summary.producerId().equals(ESTABLISHED_ID);
    if (remainingInSection == 0 && summary.producerId().equals(FIRST_USE_ID)) {
      markedFirstUseSeconds = summary.lowestUnresolvedSequence();
    } else if (!followsEstablishedMarker) {
      firstUseSeconds = markedFirstUseSeconds;
      markedFirstUseSeconds = 0;
    }
    return summary;
  }

  /** Returns whether the current section has a record that was not read yet. */
  public boolean hasNextRecord() {
    return remainingInSection > 0;
  }

  /** Advances to the section's next record, or returns false at the section's end. */
  public boolean readRecord() {
    if (remainingInSection == 0) {
      return false;
    }
    remainingInSection--;
    sequence = reader.readVarint();
    if (sequence > SpanSet.MAX_VALUE) {
      throw new MalformedDataException("sequence " + sequence + " exceeds " + SpanSet.MAX_VALUE);
    }
    record.read(reader);
    return true;
  }

  public long getSequence() {
    return sequence;
  }

  public RecordView getRecord() {
    return record;
  }
}
