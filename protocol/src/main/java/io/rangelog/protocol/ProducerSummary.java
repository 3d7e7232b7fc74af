package io.rangelog.protocol;

/**
 * Sequences of one producer that are known to be stored.
 *
 * @param lowestUnresolvedSequence the producer retries nothing below this sequence
 * @param sequences in a request, sequences that the producer has seen acknowledged; in a block,
 *     those together with the block's own
 */
public record ProducerSummary(
    ProducerId producerId, long lowestUnresolvedSequence, SpanSet sequences) {
  public static ProducerSummary read(WireReader reader) {
    return new ProducerSummary(ProducerId.read(reader), reader.readVarint(), SpanSet.read(reader));
  }

  /** Returns this summary for the producer ID that XOR with {@code idMask} gives. */
  public ProducerSummary withIdMask(long idMask) {
    return new ProducerSummary(
        new ProducerId(producerId.high(), producerId.low() ^ idMask),
        lowestUnresolvedSequence,
        sequences);
  }

  public void write(WireWriter writer) {
    producerId.write(writer);
    writer.writeVarint(lowestUnresolvedSequence);
    sequences.write(writer);
  }
}
