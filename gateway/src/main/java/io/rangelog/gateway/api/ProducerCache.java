package io.rangelog.gateway.api;

import io.rangelog.client.Producer;
import io.rangelog.client.RangelogClient;
import io.rangelog.client.SendResult;
import io.rangelog.client.SequencedProducer;
import io.rangelog.gateway.json.RecordParser.InputRecord;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The most recently used producers. A producer per request would use up a broker's limit of IDs,
 * and with a caller's ID it would never report which sequences were acknowledged. Thread-safe.
 */
final class ProducerCache {
  private static final int MAX_PRODUCER_COUNT = 8192;

  /** {@code producerId} is null for the producer that all requests without an ID share. */
  record Key(RangelogClient client, String topic, @Nullable String producerId) {}

  interface RecordSender {
    CompletableFuture<SendResult> sendRecord(long sequence, InputRecord record);
  }

  private final LinkedHashMap<Key, RecordSender> senders =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  RecordSender getSender(Key key) {
    RecordSender sender;
    synchronized (this) {
      sender = senders.get(key);
    }
    // Creation waits for the topic's metadata, and must not delay other topics.
    return sender != null ? sender : addSender(key, createSender(key));
  }

  /** Returns a sender for the topic that has the key's name now. */
  RecordSender replaceSender(Key key) {
    removeSender(key);
    return getSender(key);
  }

  synchronized void removeSender(Key key) {
    senders.remove(key);
  }

  /** A sender would keep its closed client in the heap. */
  synchronized void removeSenders(RangelogClient client) {
    senders.keySet().removeIf(key -> key.client().equals(client));
  }

  /** Returns {@code created}, unless the key has a sender already. */
  synchronized RecordSender addSender(Key key, RecordSender created) {
    RecordSender sender = senders.computeIfAbsent(key, _ -> created);
    if (senders.size() > MAX_PRODUCER_COUNT) {
      senders.pollFirstEntry();
    }
    return sender;
  }

  private static RecordSender createSender(Key key) {
    if (key.producerId() == null) {
      Producer producer = key.client().createProducer(key.topic());
      return (_, record) -> producer.send(record.key, record.value, record.headers);
    }
    SequencedProducer producer = key.client().createProducer(key.topic(), key.producerId());
    return (sequence, record) -> producer.send(sequence, record.key, record.value, record.headers);
  }
}
