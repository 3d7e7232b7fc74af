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

  public void write(WireWriter writer) {
    producerId.write(writer);
    writer.writeVarint(lowestUnresolvedSequence);
    sequences.write(writer);
  }
}
