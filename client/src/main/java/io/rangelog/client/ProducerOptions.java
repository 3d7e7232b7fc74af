package io.rangelog.client;

/**
 * Settings of one producer.
 *
 * @param stopOnFailure whether the first failed send makes all later sends of the producer fail
 *     with {@link ErrorCode#PRODUCER_STOPPED} (default: false). The stored records of each key are
 *     then a prefix of its sends, so a new producer can resend the rest in order. A full buffer in
 *     {@link Producer#trySend} is no such failure. It is off by default because one unavailable key
 *     or oversized record would stop all keys. Turn it on when no record may be stored after a
 *     failed one of its key. See journal/switches.md.
 */
public record ProducerOptions(boolean stopOnFailure) {
  public static ProducerOptions createDefault() {
    return new ProducerOptions(/* stopOnFailure= */ false);
  }

  public ProducerOptions withStopOnFailure(boolean newStopOnFailure) {
    return new ProducerOptions(newStopOnFailure);
  }
}
