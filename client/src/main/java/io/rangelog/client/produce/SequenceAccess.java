package io.rangelog.client.produce;

import io.rangelog.protocol.SpanSet;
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
   * Reports {@code spans} as stored. Each stream commits that no later than the following records.
   * It replaces the set of the previous call, and the caller must not change it. <b>Any later
   * record in {@code spans} is answered as a duplicate and is not stored.</b>
   */
  void reportSequences(SpanSet spans);
}
