package io.rangelog.protocol;

/**
 * The start of one producer's section in a {@link ProduceRequest}. From wire version 6, it is the
 * summary, a varint of the record count above three flag bits, and the flagged fields as varints.
 *
 * @param recordCount 0 for a section that only reports acknowledged spans, and is not answered
 * @param established whether the producer has seen any record acknowledged, which any reported span
 *     also shows
 * @param firstUseSeconds the {@linkplain ProducerId#parseFirstUseSeconds first use} that the
 *     producer's name states, or 0
 * @param precedingLossId a {@link io.rangelog.protocol.proto.StateLoss} of the records' keys that
 *     the client had received before their first transmission, or 0
 */
public record SectionHeader(
    ProducerSummary summary,
    int recordCount,
    boolean established,
    long firstUseSeconds,
    long precedingLossId) {
  private static final int ESTABLISHED_FLAG = 1;
  private static final int FIRST_USE_FLAG = 2;
  private static final int PRECEDING_LOSS_FLAG = 4;
  private static final int FLAG_COUNT = 3;

  public SectionHeader {
    established |= !summary.sequences().isEmpty();
  }

  public SectionHeader(ProducerSummary summary, int recordCount) {
    this(summary, recordCount, /* established= */ false, 0, 0);
  }

  static SectionHeader read(WireReader reader) {
    ProducerSummary summary = ProducerSummary.read(reader);
    long countAndFlags = reader.readVarint();
    return new SectionHeader(
        summary,
        extractRecordCount(countAndFlags, reader),
        (countAndFlags & ESTABLISHED_FLAG) != 0,
        (countAndFlags & FIRST_USE_FLAG) == 0 ? 0 : reader.readVarint(),
        (countAndFlags & PRECEDING_LOSS_FLAG) == 0 ? 0 : reader.readVarint());
  }

  /** Skips what follows the summary, and returns the record count. */
  static int skipAfterSummary(WireReader reader) {
    long countAndFlags = reader.readVarint();
    int recordCount = extractRecordCount(countAndFlags, reader);
    reader.skipVarints(Long.bitCount(countAndFlags & (FIRST_USE_FLAG | PRECEDING_LOSS_FLAG)));
    return recordCount;
  }

  public void write(WireWriter writer, int wireVersion) {
    if (wireVersion < WireVersion.V0_5) {
      MarkerSections.writeSection(writer, this);
      return;
    }
    summary.write(writer);
    writer.writeVarint(
        (long) recordCount << FLAG_COUNT
            | (established ? ESTABLISHED_FLAG : 0)
            | (firstUseSeconds == 0 ? 0 : FIRST_USE_FLAG)
            | (precedingLossId == 0 ? 0 : PRECEDING_LOSS_FLAG));
    ProduceHeader.writeUnlessZero(writer, firstUseSeconds);
    ProduceHeader.writeUnlessZero(writer, precedingLossId);
  }

  private static int extractRecordCount(long countAndFlags, WireReader reader) {
    long recordCount = countAndFlags >>> FLAG_COUNT;
    if (recordCount > reader.getRemaining()) {
      throw new MalformedDataException(
          "count " + recordCount + " exceeds the " + reader.getRemaining() + " remaining bytes");
    }
    return (int) recordCount;
  }
}
