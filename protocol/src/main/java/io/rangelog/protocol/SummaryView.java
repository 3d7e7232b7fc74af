package io.rangelog.protocol;

/**
 * The parser of {@link ProducerSummary}. One instance holds many summaries in turn, so that reading
 * them allocates nothing.
 */
public final class SummaryView {
  /** The ID, and one byte each for the lowest unresolved sequence and the span count. */
  public static final int MIN_ENCODED_BYTES = 2 * Long.BYTES + 2;

  private final SpanSet sequences = new SpanSet();
  private long idHigh;
  private long idLow;
  private long lowestUnresolvedSequence;
  private long minSendSeconds;
  private long maxSendSeconds;

  public void read(WireReader reader) {
    idHigh = reader.readLong();
    idLow = reader.readLong();
    lowestUnresolvedSequence = reader.readVarint();
    sequences.readSpans(reader);
    maxSendSeconds = isAutomatic() ? reader.readVarint() : 0;
    minSendSeconds = isAutomatic() ? maxSendSeconds - reader.readVarint() : 0;
    if (minSendSeconds < 0) {
      throw new MalformedDataException(
          "send time spread %d exceeds the send time %d"
              .formatted(maxSendSeconds - minSendSeconds, maxSendSeconds));
    }
  }

  /** Skips what follows the producer ID of a summary. {@code idHigh} is that ID's first half. */
  public static void skipAfterId(WireReader reader, long idHigh) {
    reader.skipVarints(1);
    reader.skipVarints(2 * reader.readCount() + (ProducerId.isAutomatic(idHigh) ? 2 : 0));
  }

  /** Writes a summary. The send times are encoded only for an automatic ID. */
  public static void write(
      WireWriter writer,
      long idHigh,
      long idLow,
      long lowestUnresolvedSequence,
      SpanSet sequences,
      long minSendSeconds,
      long maxSendSeconds) {
    writer.writeLong(idHigh).writeLong(idLow).writeVarint(lowestUnresolvedSequence);
    sequences.write(writer);
    if (ProducerId.isAutomatic(idHigh)) {
      writer.writeVarint(maxSendSeconds).writeVarint(maxSendSeconds - minSendSeconds);
    }
  }

  public boolean isAutomatic() {
    return ProducerId.isAutomatic(idHigh);
  }

  public long getLowestUnresolvedSequence() {
    return lowestUnresolvedSequence;
  }

  /** The next {@link #read} changes the returned set. */
  public SpanSet getSequences() {
    return sequences;
  }

  public long getMaxSendSeconds() {
    return maxSendSeconds;
  }

  /** The result shares {@link #getSequences}, so it is valid until the next {@link #read}. */
  public ProducerSummary toSummary() {
    return new ProducerSummary(
        new ProducerId(idHigh, idLow),
        lowestUnresolvedSequence,
        sequences,
        isAutomatic() ? new SendTimes(minSendSeconds, maxSendSeconds) : SendTimes.NONE);
  }
}
