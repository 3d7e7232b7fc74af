package io.rangelog.gateway.api;

import io.rangelog.runtime.SharedHeapBudget;
import java.time.Duration;

/**
 * The bounds of what the API holds for its callers.
 *
 * @param maxClientCount bearer tokens that have a running request or a worker
 * @param maxConsumerCount open consumers and workers, idle ones included
 * @param maxPrefetchedBytes of all consumers and workers. Their cursors, filters and encoded
 *     records may take half of it.
 * @param maxEncodingBytes of the responses that are being encoded
 * @param maxProduceBytes of the produce requests that wait for their outcomes
 * @param sendTimeout how long a record waits for buffer space, and then for its acknowledgement
 */
public record ApiLimits(
    int maxClientCount,
    int maxConsumerCount,
    long maxPrefetchedBytes,
    int maxEncodingBytes,
    long maxProduceBytes,
    Duration sendTimeout,
    SharedHeapBudget sharedHeap) {
  /**
   * Returns the send buffer of each token's client. One token must be able to fill it, because only
   * a full buffer sheds the records of unavailable keys.
   */
  public long getSendBufferBytes() {
    return maxProduceBytes / 16;
  }
}
