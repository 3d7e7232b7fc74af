package io.rangelog.kafka;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The last send of each fingerprinted producer at one listener, which a client can reach through
 * several connections. Thread-safe.
 */
final class ActiveProducers {
  private record LastSend(PartitionProducer sender, CompletableFuture<?> resolution) {}

  private final Map<PartitionProducer.Key, LastSend> sendsByKey = new ConcurrentHashMap<>();

  void addSend(
      PartitionProducer.Key key, PartitionProducer sender, CompletableFuture<?> resolution) {
    sendsByKey.put(key, new LastSend(sender, resolution));
  }

  /** Forgets the last send of {@code sender} once it is resolved. */
  void removeSender(PartitionProducer.Key key, PartitionProducer sender) {
    LastSend send = sendsByKey.get(key);
    if (send != null && send.sender().equals(sender)) {
      var _ = send.resolution().whenComplete((_, _) -> sendsByKey.remove(key, send));
    }
  }

  boolean isLastSender(PartitionProducer.Key key, PartitionProducer sender) {
    LastSend send = sendsByKey.get(key);
    return send != null && send.sender().equals(sender);
  }

  /** The result completes when no record of the last send is in the send buffer. */
  CompletableFuture<?> getResolution(PartitionProducer.Key key) {
    LastSend send = sendsByKey.get(key);
    return send == null ? CompletableFuture.allOf() : send.resolution();
  }
}
