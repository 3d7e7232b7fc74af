package io.rangelog.kafka;

import java.security.SecureRandom;

/**
 * Issues producer IDs, which are random and so need no coordination between listeners. An ID says
 * how its records are deduplicated, because all listeners must agree on that.
 *
 * <p>A <i>fingerprinted</i> ID has a fixed prefix of 20 bits, and uses {@link BatchSpan}. Any other
 * is <i>plain</i>: its records keep their Kafka sequences, as in a listener of release 0.3.0.
 */
final class ProducerIds {
  private static final int PREFIX_SHIFT = 43;
  private static final long FINGERPRINTED_PREFIX = 0x5_b7d3;
  private static final long EXACT_RETRY_BIT = 1L << (PREFIX_SHIFT - 1);
  private static final SecureRandom RANDOM = new SecureRandom();

  private ProducerIds() {}

  static long createPlainId() {
    long producerId = RANDOM.nextLong() >>> 1;
    return isFingerprinted(producerId) ? createPlainId() : producerId;
  }

  /** Requires that no listener of release 0.3.0 can receive the producer's batches. */
  static long createFingerprintedId(boolean hasExactRetries) {
    return (FINGERPRINTED_PREFIX << PREFIX_SHIFT)
        | (hasExactRetries ? EXACT_RETRY_BIT : 0)
        | RANDOM.nextLong(EXACT_RETRY_BIT);
  }

  static boolean isFingerprinted(long producerId) {
    return producerId >>> PREFIX_SHIFT == FINGERPRINTED_PREFIX;
  }

  /**
   * Returns whether the client is known to repeat a batch with the same sequence, records and
   * timestamps, whatever happens to its other batches. KafkaJS is not such a client: after any
   * error, it takes back the sequences of the whole request, and gives them to its next request.
   */
  static boolean hasExactRetries(long producerId) {
    return isFingerprinted(producerId) && (producerId & EXACT_RETRY_BIT) != 0;
  }
}
