package io.rangelog.protocol;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The PRODUCE payload: a {@link ProduceHeader}, then sections. A section is a {@link
 * SectionHeader}, and its count of pairs of sequence and encoded record. A producer may have
 * several sections. Each record has an implicit serial number, the count of records sent before it
 * on the connection, by which acknowledgements name it.
 *
 * <p>An instance iterates over the records of a received payload of wire version 5 or 6.
 */
public final class ProduceRequest {
  private static final int MAX_SKIPPED_RECORD_COUNT = 8;
  private static final int CACHE_LINE_BYTES = 64;

  private final WireReader reader;

  /** Null from wire version 6. */
  private final @Nullable MarkerSections markers;

  private final ProduceHeader header;
  private final RecordView record = new RecordView();
  private int remainingInSection;
  private long sequence;
  private boolean established;
  private long firstUseSeconds;
  private long precedingLossId;
  private int prefetchedOffset;

  @SuppressWarnings("UnusedVariable") // Keeps the JIT compiler from removing the prefetching loads.
  private int prefetchChecksum;

  public ProduceRequest(byte[] payload) {
    if (payload.length > Limits.MAX_PRODUCE_REQUEST_BYTES) {
      throw new MalformedDataException(
          "produce request of "
              + payload.length
              + " bytes exceeds the limit of "
              + Limits.MAX_PRODUCE_REQUEST_BYTES);
    }
    reader = new WireReader(payload);
    markers = ProduceHeader.hasFormatMark(payload) ? null : new MarkerSections(reader);
    header = markers == null ? ProduceHeader.read(reader) : markers.readHeader();
  }

  public static long readTopicId(byte[] payload) {
    return new WireReader(payload).readLong();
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

  /** Starts a request without optional fields, in the format that all brokers read. */
  public static void writeHeader(WireWriter writer, long topicId, long attempt) {
    new ProduceHeader(topicId, attempt).write(writer, WireVersion.MIN_CLIENT);
  }

  /** Starts a section without optional fields, after {@link #writeHeader}. */
  public static void writeSection(WireWriter writer, ProducerSummary summary, int recordCount) {
    new SectionHeader(summary, recordCount).write(writer, WireVersion.MIN_CLIENT);
  }

  /** Writes a record that {@link RecordView#write} encoded. */
  public static void writeRecord(
      WireWriter writer, long sequence, byte[] encodedRecord, int offset, int length) {
    writer.writeVarint(sequence).writeBytes(encodedRecord, offset, length);
  }

  /** Returns a copy of {@code payload} with another attempt. */
  public static byte[] replaceAttempt(byte[] payload, long attempt) {
    WireReader reader = new WireReader(payload);
    reader.skip(ProduceHeader.findAttemptOffset(payload));
    WireWriter writer = new WireWriter().writeBytes(payload, 0, reader.getOffset());
    reader.readVarint();
    return writer
        .writeVarint(attempt)
        .writeBytes(payload, reader.getOffset(), reader.getRemaining())
        .toByteArray();
  }

  public ProduceHeader getHeader() {
    return header;
  }

  public long getTopicId() {
    return header.topicId();
  }

  public long getAttempt() {
    return header.attempt();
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
    MarkerSections skippedMarkers = markers == null ? null : new MarkerSections(ahead);
    int count = 0;
    while (count < maxCount && ahead.hasRemaining()) {
      ProducerId producerId = ProducerId.read(ahead);
      consumer.accept(producerId);
      count++;
      SummaryView.skipAfterId(ahead, producerId.high());
      int recordCount = markers == null ? SectionHeader.skipAfterSummary(ahead) : ahead.readCount();
      if (recordCount > MAX_SKIPPED_RECORD_COUNT) {
        break;
      }
      for (int index = 0; index < recordCount; index++) {
        ahead.readVarint();
        skippedRecord.read(ahead);
      }
      if (skippedMarkers != null) {
        skippedMarkers.readMarkers();
      }
    }
    return count;
  }

  /**
   * Loads up to {@code maxBytes} of the unread payload into the CPU cache. Parsing bytes that
   * another core has written would otherwise wait for one cache miss after the other.
   */
  public void prefetchBytes(int maxBytes) {
    byte[] array = reader.getArray();
    int endOffset = reader.getOffset() + Math.min(maxBytes, reader.getRemaining());
    int checksum = 0;
    for (; prefetchedOffset < endOffset; prefetchedOffset += CACHE_LINE_BYTES) {
      checksum += array[prefetchedOffset];
    }
    prefetchChecksum = checksum;
  }

  public ProducerSummary readSection() {
    SectionHeader section = markers == null ? SectionHeader.read(reader) : markers.readSection();
    remainingInSection = section.recordCount();
    established = section.established();
    firstUseSeconds = section.firstUseSeconds();
    precedingLossId = section.precedingLossId();
    readMarkersAtSectionEnd();
    return section.summary();
  }

  private void readMarkersAtSectionEnd() {
    if (markers != null && remainingInSection == 0) {
      markers.readMarkers();
    }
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
    readMarkersAtSectionEnd();
    return true;
  }

  public long getSequence() {
    return sequence;
  }

  public RecordView getRecord() {
    return record;
  }
}
