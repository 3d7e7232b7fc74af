package io.rangelog.protocol;

/**
 * Sequences of one producer that are known to be stored.
 *
 * @param lowestUnresolvedSequence the producer retries nothing below this sequence
 * @param sequences in a request, sequences that the producer has seen acknowledged; in a block,
 *     those together with the block's own
 * @param sendTimes covers the records of the section or block; encoded only for an automatic ID
 */
public record ProducerSummary(
    ProducerId producerId, long lowestUnresolvedSequence, SpanSet sequences, SendTimes sendTimes) {
  public ProducerSummary(ProducerId producerId, long lowestUnresolvedSequence, SpanSet sequences) {
    this(producerId, lowestUnresolvedSequence, sequences, SendTimes.NONE);
  }

  public static ProducerSummary read(WireReader reader) {
    SummaryView view = new SummaryView();
    view.read(reader);
    return view.toSummary();
  }

  /** Returns this summary for the producer ID that XOR with {@code idMask} gives. */
  public ProducerSummary withIdMask(long idMask) {
    return withProducerId(producerId.withMask(idMask));
  }

  public ProducerSummary withProducerId(ProducerId newProducerId) {
    return newProducerId.equals(producerId)
        ? this
        : new ProducerSummary(newProducerId, lowestUnresolvedSequence, sequences, sendTimes);
  }

  public void write(WireWriter writer) {
    SummaryView.write(
        writer,
        producerId.high(),
        producerId.low(),
        lowestUnresolvedSequence,
        sequences,
        sendTimes.minSeconds(),
        sendTimes.maxSeconds());
  }
}
