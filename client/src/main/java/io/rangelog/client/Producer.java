package io.rangelog.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends records to one topic under a random producer ID, with automatic sequences. Thread-safe.
 *
 * <p>Records of one key are stored in send order. The client retries and reroutes until {@link
 * ClientConfig#sendTimeout}, and never stores a record twice. Every failure is reported through the
 * returned future, as a {@link SendException}. A failed record stops later ones only with {@link
 * ProducerOptions#stopOnFailure}. Arrays may be reused as soon as a send returns.
 */
public interface Producer extends AutoCloseable {
  default CompletableFuture<SendResult> send(byte[] key, byte[] value) {
    return send(key, value, List.of());
  }

  /** Sends a record. Blocks while the send buffer is full, for at most the send timeout. */
  CompletableFuture<SendResult> send(byte[] key, byte[] value, List<Header> headers);

  default CompletableFuture<SendResult> trySend(byte[] key, byte[] value) {
    return trySend(key, value, List.of());
  }

  /**
   * Sends a record without blocking. If the send buffer is full, the returned future has already
   * failed with {@link ErrorCode#BUFFER_FULL}.
   */
  CompletableFuture<SendResult> trySend(byte[] key, byte[] value, List<Header> headers);

  /**
   * Blocks until every earlier send of this producer has completed.
   *
   * @throws SendException the first failure since the previous flush, other than a full buffer in
   *     {@link #trySend}
   */
  void flush();

  /** The non-blocking form of {@link #flush}. */
  CompletableFuture<Void> flushAsync();

  /**
   * Refuses further sends, and blocks until the earlier ones have completed. Unlike {@link #flush},
   * it does not throw their failures, but leaves them to the next flush.
   */
  @Override
  void close();
}
