package io.rangelog.broker.dataplane.delivery;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive chunks of one stream, acquired on demand, from which many subscriptions are served in
 * one task. Each gets all of them in one write, while they are in the CPU's caches
 * (journal/many-clients.md).
 */
final class ChunkSequence {
  private final long afterPosition;
  private final LongFunction<@Nullable Chunk> source;
  private final List<Chunk> chunks = new ArrayList<>();
  private int maxChunkCount;

  /** {@code source} acquires the chunk that continues after a position, or returns null. */
  ChunkSequence(long afterPosition, int maxChunkCount, LongFunction<@Nullable Chunk> source) {
    this.afterPosition = afterPosition;
    this.maxChunkCount = maxChunkCount;
    this.source = source;
  }

  /**
   * Returns the chunk that continues after {@code position}, which is below the readable position,
   * or null if the sequence has none. It is valid until {@link #releaseChunks}.
   */
  @Nullable Chunk findChunk(long position) {
    if (position < getAfterPosition()) {
      return null;
    }
    for (int i = 0; i < chunks.size() || tryAddChunk(); i++) {
      if (position < chunks.get(i).getThroughPosition()) {
        return chunks.get(i);
      }
    }
    return null;
  }

  /** Returns whether a chunk that was already acquired continues after {@code position}. */
  boolean hasChunk(long position) {
    return position >= getAfterPosition() && position < getThroughPosition();
  }

  void releaseChunks(Consumer<Chunk> releaser) {
    chunks.forEach(releaser);
  }

  private long getAfterPosition() {
    return chunks.isEmpty() ? afterPosition : chunks.getFirst().getAfterPosition();
  }

  private long getThroughPosition() {
    return chunks.isEmpty() ? afterPosition : chunks.getLast().getThroughPosition();
  }

  private boolean tryAddChunk() {
    Chunk chunk = chunks.size() < maxChunkCount ? source.apply(getThroughPosition()) : null;
    if (chunk == null) {
      maxChunkCount = chunks.size();
      return false;
    }
    chunks.add(chunk);
    return true;
  }
}
