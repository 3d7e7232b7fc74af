package io.rangelog.client.produce;

import io.rangelog.client.Header;
import io.rangelog.client.SendResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What each producer also implements for the HTTP gateway. It is no part of the public API. */
public interface BatchProducer {
  /** Returns the ID of the topic that had the producer's topic name at its creation. */
  long getTopicId();

  /**
   * Returns the time for a {@link SendBatch} of a temporary producer, or 0 if the cluster does not
   * offer one now.
   */
  CompletableFuture<Long> lookUpSendSeconds();

  /** Blocks like {@code send}. A producer without an ID ignores {@code sequence}. */
  CompletableFuture<SendResult> sendInBatch(
      SendBatch batch, long sequence, byte[] key, byte[] value, List<Header> headers);
}
