package io.rangelog.kafka;

import io.rangelog.client.Header;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A validated record batch of a Kafka producer.
 *
 * @param producerId is negative unless the producer is idempotent
 * @param heapBytes an upper estimate of what its records occupy until they are acknowledged
 */
record Batch(
    long producerId, short producerEpoch, int baseSequence, List<Entry> entries, long heapBytes) {
  /** A record as Rangelog stores it. */
  static final class Entry {
    final byte @Nullable [] key;
    final byte[] value;
    final List<Header> headers;

    Entry(byte @Nullable [] key, byte[] value, List<Header> headers) {
      this.key = key;
      this.value = value;
      this.headers = headers;
    }
  }
}
