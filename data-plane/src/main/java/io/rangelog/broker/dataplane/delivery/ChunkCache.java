package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.IntervalSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that lagging subscribers of all delivery loops share. The least recently used ones are
 * evicted. Thread-safe.
 *
 * <p>A chunk serves any position within it, and a read stops where the next chunk begins. The first
 * reader thus sets the boundaries, and every other one is aligned with them after one frame.
 */
final class ChunkCache {
  /** Returns the memory after an incident, but outlasts the gaps between its readers. */
  static final long IDLE_TIMEOUT_NANOS = 600_000_000_000L;

  /** Subscribers that are barely behind read at the same time, or not at all. */
  static final long SHORT_CHUNK_LIFETIME_NANOS = 500_000_000;

  /** Names the chunks that hold the records of {@code intervals} in one stream. */
  record Key(long streamId, IntervalSet intervals) {}

  private record ReadKey(Key key, long afterPosition) {}

  private static final class Entry {
    final Key key;
    final Chunk chunk;
    long weightBytes;
    long lastUseNanos;

    Entry(Key key, Chunk chunk) {
      this.key = key;
      this.chunk = chunk;
    }
  }

  private final long capacityBytes;
  private final LongSupplier clock;

  /** By stream ID, intervals and the chunk's after position. */
  private final Map<Long, Map<IntervalSet, NavigableMap<Long, Entry>>> entries = new HashMap<>();

  /** The least recently used one is first. */
  private final LinkedHashMap<Chunk, Entry> entriesByChunk = new LinkedHashMap<>();

  /** The oldest is first. */
  private final LinkedHashMap<Entry, Long> expiryNanosByShortEntry = new LinkedHashMap<>();

  private final Map<ReadKey, List<Consumer<@Nullable Chunk>>> callbacksByRead = new HashMap<>();
  private long sizeBytes;

  ChunkCache(long capacityBytes, LongSupplier clock) {
    this.capacityBytes = capacityBytes;
    this.clock = clock;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the chunk that continues after {@code position}, which the caller must release. */
  synchronized @Nullable Chunk acquireChunk(Key key, long position) {
    Entry entry = findEntry(key, position);
    if (entry == null) {
      return null;
    }
    markUsed(entry);
    entry.chunk.retain();
    return entry.chunk;
  }

  synchronized boolean hasChunk(Key key, long position) {
    return findEntry(key, position) != null;
  }

  /** Returns where a read after {@code position} must stop, so that it repeats no chunk. */
  synchronized long findGapEnd(Key key, long position) {
    return Objects.requireNonNullElse(getEntries(key).higherKey(position), Long.MAX_VALUE);
  }

  /**
   * Returns the first position within {@code maxChunkCount} chunks from {@code position} that no
   * chunk follows, or {@link Long#MAX_VALUE} if there is none or its read is in flight.
   */
  synchronized long findUnrequestedPosition(Key key, long position, int maxChunkCount) {
    for (int count = 0; count < maxChunkCount; count++) {
      Entry entry = findEntry(key, position);
      if (entry == null) {
        return callbacksByRead.containsKey(new ReadKey(key, position)) ? Long.MAX_VALUE : position;
      }
      position = entry.chunk.getThroughPosition();
    }
    return Long.MAX_VALUE;
  }

  /** The caller keeps its reference to {@code chunk}. */
  synchronized void addChunk(Key key, Chunk chunk) {
    Entry entry = new Entry(key, chunk);
    Entry existing =
        entries
            .computeIfAbsent(key.streamId(), _ -> new HashMap<>())
            .computeIfAbsent(key.intervals(), _ -> new TreeMap<>())
            .putIfAbsent(chunk.getAfterPosition(), entry);
    if (existing == null) {
      chunk.retain();
      markUsed(entry);
      updateWeight(chunk);
    }
  }

  /**
   * Adds a chunk that expires soon. If it stayed, it would cut the reads and frames of a later
   * replay into small pieces.
   */
  synchronized void addShortChunk(Key key, Chunk chunk) {
    addChunk(key, chunk);
    Entry entry = entriesByChunk.get(chunk);
    if (entry != null) {
      expiryNanosByShortEntry.put(entry, clock.getAsLong() + SHORT_CHUNK_LIFETIME_NANOS);
    }
  }

  /** Must follow each use of a chunk that may have added derived data to it. */
  synchronized void updateWeight(Chunk chunk) {
    Entry entry = entriesByChunk.get(chunk);
    if (entry == null) {
      return;
    }
    long weightBytes = chunk.getWeightBytes();
    sizeBytes += weightBytes - entry.weightBytes;
    entry.weightBytes = weightBytes;
    while (sizeBytes > capacityBytes) {
      removeEntry(entriesByChunk.firstEntry().getValue());
    }
  }

  /**
   * Registers for the result of the read after {@code position}.
   *
   * @param callback runs on any thread, with a chunk that it must release, or null after a failure
   * @return true if no such read is in flight, so the caller must read and call {@link #finishRead}
   */
  synchronized boolean joinRead(Key key, long position, Consumer<@Nullable Chunk> callback) {
    List<Consumer<@Nullable Chunk>> callbacks =
        callbacksByRead.computeIfAbsent(new ReadKey(key, position), _ -> new ArrayList<>());
    callbacks.add(callback);
    return callbacks.size() == 1;
  }

  /** Takes over the references to the consecutive {@code chunks}. A failed read has none. */
  void finishRead(Key key, long position, List<Chunk> chunks) {
    List<Consumer<@Nullable Chunk>> callbacks;
    synchronized (this) {
      // The first chunk is needed first, so it must be evicted last.
      chunks.reversed().forEach(chunk -> addChunk(key, chunk));
      callbacks = Objects.requireNonNull(callbacksByRead.remove(new ReadKey(key, position)));
    }
    for (Consumer<@Nullable Chunk> callback : callbacks) {
      if (chunks.isEmpty()) {
        callback.accept(null);
      } else {
        chunks.getFirst().retain();
        callback.accept(chunks.getFirst());
      }
    }
    chunks.forEach(Chunk::release);
  }

  synchronized void removeStream(long streamId) {
    entries.getOrDefault(streamId, Map.of()).values().stream()
        .flatMap(entriesByPosition -> entriesByPosition.values().stream())
        .toList()
        .forEach(this::removeEntry);
  }

  synchronized void clear() {
    List.copyOf(entriesByChunk.values()).forEach(this::removeEntry);
  }

  synchronized void removeExpiredChunks() {
    long nowNanos = clock.getAsLong();
    while (!expiryNanosByShortEntry.isEmpty()
        && expiryNanosByShortEntry.firstEntry().getValue() <= nowNanos) {
      removeEntry(expiryNanosByShortEntry.firstEntry().getKey());
    }
    while (!entriesByChunk.isEmpty()
        && nowNanos - entriesByChunk.firstEntry().getValue().lastUseNanos > IDLE_TIMEOUT_NANOS) {
      removeEntry(entriesByChunk.firstEntry().getValue());
    }
  }

  private NavigableMap<Long, Entry> getEntries(Key key) {
    return entries
        .getOrDefault(key.streamId(), Map.of())
        .getOrDefault(key.intervals(), Collections.emptyNavigableMap());
  }

  private @Nullable Entry findEntry(Key key, long position) {
    Map.Entry<Long, Entry> floor = getEntries(key).floorEntry(position);
    return floor == null || floor.getValue().chunk.getThroughPosition() <= position
        ? null
        : floor.getValue();
  }

  private void markUsed(Entry entry) {
    entry.lastUseNanos = clock.getAsLong();
    entriesByChunk.putLast(entry.chunk, entry);
  }

  private void removeEntry(Entry entry) {
    NavigableMap<Long, Entry> entriesByPosition = getEntries(entry.key);
    entriesByPosition.remove(entry.chunk.getAfterPosition());
    if (entriesByPosition.isEmpty()) {
      Map<IntervalSet, ?> streamEntries = Objects.requireNonNull(entries.get(entry.key.streamId()));
      streamEntries.remove(entry.key.intervals());
      if (streamEntries.isEmpty()) {
        entries.remove(entry.key.streamId());
      }
    }
    entriesByChunk.remove(entry.chunk);
    expiryNanosByShortEntry.remove(entry);
    sizeBytes -= entry.weightBytes;
    entry.chunk.release();
  }
}
