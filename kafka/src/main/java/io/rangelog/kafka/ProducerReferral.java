package io.rangelog.kafka;

import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.WireWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;

/**
 * Refers the producer of one connection to its <i>preferred broker</i>, which all listeners derive
 * from its ID by rendezvous hashing. Producers thus return to a restarted broker, spread over added
 * ones and leave drained ones (journal/producer-paths.md).
 *
 * <p>Only a producer with {@linkplain ProducerIds#hasExactRetries exact retries} is referred,
 * because any other could reorder the batches that it has in flight at two brokers.
 */
final class ProducerReferral {
  /**
   * A producer that asks again within this time could not use the preferred broker. It exceeds the
   * default connect timeouts of the Java client and librdkafka.
   */
  static final Duration MIN_INTERVAL = Duration.ofSeconds(35);

  private long producerId = -1;
  private boolean hasReferred;
  private long referralNanos;

  /** Takes the producer ID of a batch, which is negative unless the producer is idempotent. */
  void setProducerId(long producerId) {
    this.producerId = producerId;
  }

  /** Returns the one of {@code brokerIds} to which the producer should send, if it should move. */
  OptionalInt referProducer(List<Integer> brokerIds, int localBrokerId, long nowNanos) {
    if (!ProducerIds.hasExactRetries(producerId)
        || (hasReferred && nowNanos - referralNanos < MIN_INTERVAL.toNanos())) {
      return OptionalInt.empty();
    }
    int preferredId =
        brokerIds.stream().max(Comparator.comparingLong(this::computeRank)).orElse(localBrokerId);
    if (preferredId == localBrokerId) {
      return OptionalInt.empty();
    }
    hasReferred = true;
    referralNanos = nowNanos;
    return OptionalInt.of(preferredId);
  }

  private long computeRank(int brokerId) {
    return Hashes.hashKey(new WireWriter().writeLong(producerId).writeLong(brokerId).toByteArray());
  }
}
