package io.rangelog.protocol;

/**
 * The {@link ProduceRequest} of wire version 5. It starts with the topic ID and the attempt, and
 * each section with a summary and a record count. Every other field that is not 0 is a
 * <i>marker</i>: an empty section whose producer ID names the field, and whose lowest sequence is
 * its value. The markers of the {@link ProduceHeader} come first, and those of a {@link
 * SectionHeader} precede it.
 */
final class MarkerSections {
  private static final int LOSS_EPOCH = 0;
  private static final int ESTABLISHED = 1;
  private static final int FIRST_USE = 2;
  private static final int AGE = 3;
  private static final int LINGER = 4;
  private static final int PRECEDING_LOSS = 5;

  /** The latest value of each field, indexed by its producer ID. */
  private final long[] values = new long[PRECEDING_LOSS + 1];

  private final WireReader reader;

  MarkerSections(WireReader reader) {
    this.reader = reader;
  }

  static void writeHeader(WireWriter writer, ProduceHeader header) {
    writer.writeLong(header.topicId()).writeVarint(header.attempt());
    writeMarker(writer, LOSS_EPOCH, header.lossEpoch());
    writeMarker(writer, AGE, header.ageMillis());
    writeMarker(writer, LINGER, header.lingerNanos());
  }

  static void writeSection(WireWriter writer, SectionHeader section) {
    writeMarker(writer, PRECEDING_LOSS, section.precedingLossId());
    writeMarker(writer, FIRST_USE, section.firstUseSeconds());
    if (section.established() && section.summary().sequences().isEmpty()) {
      writeEmptySection(writer, ESTABLISHED, 0);
    }
    section.summary().write(writer);
    writer.writeVarint(section.recordCount());
  }

  ProduceHeader readHeader() {
    long topicId = reader.readLong();
    long attempt = reader.readVarint();
    readMarkers();
    return new ProduceHeader(
        topicId,
        attempt,
        values[LOSS_EPOCH],
        Linger.limitNanos(values[LINGER]),
        values[AGE],
        /* backlogBytes= */ 0);
  }

  /** Must follow {@link #readMarkers}. */
  SectionHeader readSection() {
    SectionHeader section =
        new SectionHeader(
            ProducerSummary.read(reader),
            reader.readCount(),
            values[ESTABLISHED] != 0,
            values[FIRST_USE],
            values[PRECEDING_LOSS]);
    values[ESTABLISHED] = 0;
    values[FIRST_USE] = 0;
    values[PRECEDING_LOSS] = 0;
    return section;
  }

  /** Advances to the next section that is no marker. */
  void readMarkers() {
    while (reader.hasRemaining()) {
      WireReader ahead =
          new WireReader(reader.getArray(), reader.getOffset(), reader.getRemaining());
      ProducerId id = ProducerId.read(ahead);
      if (id.high() != 0 || Long.compareUnsigned(id.low(), PRECEDING_LOSS) > 0) {
        return;
      }
      long value = ahead.readVarint();
      SpanSet.read(ahead);
      if (ahead.readCount() > 0) {
        return;
      }
      values[(int) id.low()] = id.low() == ESTABLISHED ? 1 : value;
      reader.skip(ahead.getOffset() - reader.getOffset());
    }
  }

  private static void writeMarker(WireWriter writer, int field, long value) {
    if (value > 0) {
      writeEmptySection(writer, field, value);
    }
  }

  private static void writeEmptySection(WireWriter writer, int field, long value) {
    new ProducerSummary(new ProducerId(0, field), value, new SpanSet()).write(writer);
    writer.writeVarint(0);
  }
}
