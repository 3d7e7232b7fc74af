package io.rangelog.client;

/** A successful send: the record is stored exactly once, and is durable on a majority. */
public enum SendResult {
  APPENDED,
  /**
   * The producer ID and sequence were already stored, by an earlier send or by a transmission of
   * this send whose acknowledgement was lost. Only a {@link SequencedProducer} returns this.
   */
  DUPLICATE
}
