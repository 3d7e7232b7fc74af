package io.rangelog.kafka;

import io.rangelog.kafka.MemoryPool.Reservation;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The producers of all connections of one listener. When a token's share of the memory is full, a
 * new one replaces the least recently used. An evicted producer continues as on a new connection.
 * Thread-safe.
 */
final class ProducerCache {
  private static final int PRODUCER_HEAP_BYTES = 1536;

  private record EntryKey(ProduceHandler connection, PartitionProducer.Key key) {}

  /**
   * @param lastResponse completes when the last request that uses {@code producer} is answered
   */
  private record Entry(
      PartitionProducer producer, Reservation memory, CompletableFuture<?> lastResponse) {}

  private final MemoryPool pool;
  private final Map<String, LinkedHashMap<EntryKey, Entry>> entriesByToken = new HashMap<>();

  ProducerCache(MemoryPool pool) {
    this.pool = pool;
  }

  /** No other connection evicts the result before {@code response} completes. */
  synchronized PartitionProducer getOrCreateProducer(
      ProduceHandler connection,
      PartitionProducer.Key key,
      CompletableFuture<?> response,
      Supplier<PartitionProducer> createProducer) {
    LinkedHashMap<EntryKey, Entry> entries =
        entriesByToken.computeIfAbsent(key.token(), _ -> new LinkedHashMap<>());
    EntryKey entryKey = new EntryKey(connection, key);
    Entry previous = entries.get(entryKey);
    Entry entry =
        previous == null
            ? new Entry(createProducer.get(), reserveProducer(entryKey, entries), response)
            : new Entry(previous.producer(), previous.memory(), response);
    entries.putLast(entryKey, entry);
    return entry.producer();
  }

  /** Records that were sent still complete. */
  synchronized void removeProducers(ProduceHandler connection, String token) {
    Map<EntryKey, Entry> entries = entriesByToken.getOrDefault(token, new LinkedHashMap<>());
    List<EntryKey> keys =
        entries.keySet().stream().filter(key -> key.connection().equals(connection)).toList();
    keys.forEach(key -> evictProducer(entries, key));
    if (entries.isEmpty()) {
      entriesByToken.remove(token);
    }
  }

  private Reservation reserveProducer(EntryKey newKey, Map<EntryKey, Entry> entries) {
    String token = newKey.key().token();
    // The key keeps the topic's name, which is not yet known to be valid.
    long sizeBytes = PRODUCER_HEAP_BYTES + 2L * newKey.key().topic().length();
    Reservation memory = pool.tryReserveBytes(token, sizeBytes);
    while (memory == null) {
      Optional<EntryKey> oldest =
          findOldest(entries, entry -> entry.getValue().lastResponse().isDone())
              .or(
                  () ->
                      findOldest(
                          entries,
                          entry -> entry.getKey().connection().equals(newKey.connection())));
      if (oldest.isEmpty()) {
        return pool.reserveBytes(token, sizeBytes, Deadline.createAfter(Duration.ZERO));
      }
      evictProducer(entries, oldest.get());
      memory = pool.tryReserveBytes(token, sizeBytes);
    }
    return memory;
  }

  private static Optional<EntryKey> findOldest(
      Map<EntryKey, Entry> entries, Predicate<Map.Entry<EntryKey, Entry>> filter) {
    return entries.entrySet().stream().filter(filter).findFirst().map(Map.Entry::getKey);
  }

  private static void evictProducer(Map<EntryKey, Entry> entries, EntryKey key) {
    Entry entry = Objects.requireNonNull(entries.remove(key));
    entry.producer().close();
    entry.memory().close();
  }
}
