package io.rangelog.client.produce;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * What each sequenced producer also implements for the Kafka listener. It is no part of the public
 * API. Thread-safe.
 */
public interface SequenceAccess {
  /**
   * Reads this producer ID's highest stored sequences below {@code endSequence} from the topic's
   * leaders. The result omits the leaders that do not answer within {@code timeout}. It requires
   * feature version 0.4.
   */
  CompletableFuture<StoredSequences> lookUpSequences(long endSequence, Duration timeout);

  /**
   * Reports all of the inclusive range as stored with the following records, so that brokers keep
   * one span for it. It replaces the range of the previous call. <b>Any later record in the range
   * is answered as a duplicate and is not stored.</b>
   */
  void retireSequences(long firstSequence, long lastSequence);
}
