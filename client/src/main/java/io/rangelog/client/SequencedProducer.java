package io.rangelog.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A {@link Producer} whose caller chooses the producer ID and the sequences. Thread-safe.
 *
 * <p>One (producer ID, sequence) names one record of a topic, so a send is safe to repeat, also
 * from another process. Brokers forget an ID once it has stored no record for 7 days, or for the
 * topic's retention if that is longer, and store a later repeat again. A repeat must have the same
 * key. Sequences range from 0 to {@code Long.MAX_VALUE - 1}, and may have gaps, repeat or decrease.
 * A sequence outside that range throws {@link IllegalArgumentException}.
 */
public interface SequencedProducer extends AutoCloseable {
  default CompletableFuture<SendResult> send(long sequence, byte[] key, byte[] value) {
    return send(sequence, key, value, List.of());
  }

  /** See {@link Producer#send(byte[], byte[], List)}. */
  CompletableFuture<SendResult> send(long sequence, byte[] key, byte[] value, List<Header> headers);

  default CompletableFuture<SendResult> trySend(long sequence, byte[] key, byte[] value) {
    return trySend(sequence, key, value, List.of());
  }

  /** See {@link Producer#trySend(byte[], byte[], List)}. */
  CompletableFuture<SendResult> trySend(
      long sequence, byte[] key, byte[] value, List<Header> headers);

  /** See {@link Producer#flush}. */
  void flush();

  /** The non-blocking form of {@link #flush}. */
  CompletableFuture<Void> flushAsync();

  /** See {@link Producer#close}. */
  @Override
  void close();
}
