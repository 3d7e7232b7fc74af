package io.rangelog.gateway.api;

import io.rangelog.client.Futures;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.assembly.GatewayClient;
import io.rangelog.client.produce.BatchProducer;
import java.util.LinkedHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The most recently used producers. A producer per request would use up a broker's limit of IDs,
 * and with a caller's ID it would never report which sequences were acknowledged. Thread-safe.
 */
final class ProducerCache {
  private static final int MAX_PRODUCER_COUNT = 8192;

  /** {@code producerId} is null for the producer that all requests without an ID share. */
  record Key(
      GatewayClient client, String topic, @Nullable String producerId, boolean isTemporary) {}

  private final LinkedHashMap<Key, BatchProducer> senders =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  BatchProducer getSender(Key key) {
    BatchProducer sender;
    synchronized (this) {
      sender = senders.get(key);
    }
    // Creation waits for the topic's metadata, and must not delay other topics.
    return sender != null ? sender : addSender(key, createSender(key));
  }

  /** Returns a sender for the topic that has the key's name now. */
  BatchProducer replaceSender(Key key) {
    removeSender(key);
    return getSender(key);
  }

  /** Like {@link #replaceSender}, but keeps the present sender if its topic still has the name. */
  BatchProducer refreshSender(Key key) {
    BatchProducer created = createSender(key);
    synchronized (this) {
      senders.computeIfPresent(
          key, (_, sender) -> sender.getTopicId() == created.getTopicId() ? sender : null);
      return addSender(key, created);
    }
  }

  synchronized void removeSender(Key key) {
    senders.remove(key);
  }

  /** A sender would keep its closed client in the heap. */
  synchronized void removeSenders(RangelogClient client) {
    senders.keySet().removeIf(key -> key.client().equals(client));
  }

  /** Returns {@code created}, unless the key has a sender already. */
  synchronized BatchProducer addSender(Key key, BatchProducer created) {
    BatchProducer sender = senders.computeIfAbsent(key, _ -> created);
    if (senders.size() > MAX_PRODUCER_COUNT) {
      senders.pollFirstEntry();
    }
    return sender;
  }

  private static BatchProducer createSender(Key key) {
    if (key.isTemporary()) {
      String name = Objects.requireNonNull(key.producerId());
      return (BatchProducer)
          Futures.awaitResult(key.client().createTemporaryProducerAsync(key.topic(), name));
    }
    return (BatchProducer)
        (key.producerId() == null
            ? key.client().createProducer(key.topic())
            : key.client().createProducer(key.topic(), key.producerId()));
  }
}
