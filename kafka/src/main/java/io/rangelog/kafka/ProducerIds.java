package io.rangelog.kafka;

import io.rangelog.protocol.ProducerId;
import java.security.SecureRandom;

/**
 * Issues producer IDs, which are random and so need no coordination between listeners. An ID says
 * how its records are deduplicated, because all listeners must agree on that.
 *
 * <p>A <i>fingerprinted</i> ID has a fixed prefix of 20 bits, and uses {@link BatchSpan}. Any other
 * is <i>plain</i>: an earlier release has issued it, and its records keep their Kafka sequences.
 *
 * <p>A <i>dated</i> ID is a fingerprinted one that has its time of issue, so that keys which have
 * lost their producer state accept it. That leaves only 13 random bits, so its first epoch is
 * random too, and it is issued only while a loss is unacknowledged.
 */
final class ProducerIds {
  private static final int PREFIX_SHIFT = 43;
  private static final long FINGERPRINTED_PREFIX = 0x5_b7d3;
  private static final long EXACT_RETRY_BIT = 1L << (PREFIX_SHIFT - 1);
  private static final long DATED_BIT = EXACT_RETRY_BIT >>> 1;
  private static final int DATE_SHIFT = 13;
  private static final long DATE_UNIT_SECONDS = 4;

  /** The start of 2026. The 28 bits of a date last until 2060. */
  private static final long DATE_ORIGIN_SECONDS = 1_767_225_600;

  /** Leaves as many epochs for the client's own increments. */
  private static final int FIRST_EPOCH_COUNT = 1 << 14;

  private static final SecureRandom RANDOM = new SecureRandom();

  private ProducerIds() {}

  static long createFingerprintedId(boolean hasExactRetries) {
    return (FINGERPRINTED_PREFIX << PREFIX_SHIFT)
        | (hasExactRetries ? EXACT_RETRY_BIT : 0)
        | RANDOM.nextLong(DATED_BIT);
  }

  /** The date is rounded down. */
  static long createDatedId(boolean hasExactRetries, long nowSeconds) {
    long date =
        Math.clamp(
            (nowSeconds - DATE_ORIGIN_SECONDS) / DATE_UNIT_SECONDS,
            0,
            (DATED_BIT >>> DATE_SHIFT) - 1);
    long dateMask = DATED_BIT - (1L << DATE_SHIFT);
    return (createFingerprintedId(hasExactRetries) & ~dateMask) | DATED_BIT | (date << DATE_SHIFT);
  }

  static short selectFirstEpoch(long producerId) {
    return (short) (isDated(producerId) ? RANDOM.nextInt(FIRST_EPOCH_COUNT) : 0);
  }

  /** Returns the suffix of the native producer name, which is empty unless the ID is dated. */
  static String formatFirstUse(long producerId) {
    long date = (producerId & (DATED_BIT - 1)) >>> DATE_SHIFT;
    return isDated(producerId)
        ? ProducerId.FIRST_USE_SEPARATOR + (DATE_ORIGIN_SECONDS + date * DATE_UNIT_SECONDS)
        : "";
  }

  private static boolean isDated(long producerId) {
    return isFingerprinted(producerId) && (producerId & DATED_BIT) != 0;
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
