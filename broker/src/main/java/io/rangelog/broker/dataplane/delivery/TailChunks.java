package io.rangelog.broker.dataplane.delivery;

import io.rangelog.protocol.Block;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The records that one flush adds to a stream, as uncached chunks that are created on demand. A
 * busy stream commits several chunks during a long pause. Its live subscribers must still get them
 * in one write, or a longer pause would raise the cost of deliveries (journal/many-clients.md).
 */
final class TailChunks {
  /** Bounds the memory of a flush. Subscribers get further records in turns. */
  static final int MAX_CHUNK_COUNT = 16;

  private final ChunkReader reader;
  private final long streamId;
  private final long afterPosition;
  private final long throughPosition;
  private final List<Chunk> chunks = new ArrayList<>();

  /** The blocks after the last chunk, or none if they must be read from the tail cache. */
  private List<Block> remainingBlocks;

  private boolean hasMissedTailCache;

  TailChunks(
      ChunkReader reader,
      long streamId,
      NewBlocks newBlocks,
      long afterPosition,
      long throughPosition) {
    this.reader = reader;
    this.streamId = streamId;
    this.afterPosition = afterPosition;
    this.throughPosition = throughPosition;
    this.remainingBlocks =
        newBlocks.matchesPositions(afterPosition, throughPosition) ? newBlocks.blocks() : List.of();
  }

  /**
   * Returns the chunk that continues after {@code position}, which is below the through position,
   * or null if the flush has none. It is valid until {@link #releaseChunks}.
   */
  @Nullable Chunk findChunk(long position) {
    if (position < afterPosition) {
      return null;
    }
    for (int i = 0; i < chunks.size() || tryAddChunk(); i++) {
      if (position < chunks.get(i).getThroughPosition()) {
        return chunks.get(i);
      }
    }
    return null;
  }

  void releaseChunks() {
    chunks.forEach(Chunk::release);
  }

  private boolean tryAddChunk() {
    if (hasMissedTailCache || chunks.size() == MAX_CHUNK_COUNT) {
      return false;
    }
    long position = chunks.isEmpty() ? afterPosition : chunks.getLast().getThroughPosition();
    Chunk chunk = reader.createTailChunk(streamId, takeBlocks(), position, throughPosition);
    if (chunk == null) {
      hasMissedTailCache = true;
      return false;
    }
    chunks.add(chunk);
    return true;
  }

  private List<Block> takeBlocks() {
    int count = 0;
    long sizeBytes = 0;
    while (count < remainingBlocks.size() && sizeBytes < reader.getChunkBytes()) {
      sizeBytes += remainingBlocks.get(count++).getSizeBytes();
    }
    List<Block> blocks = remainingBlocks.subList(0, count);
    remainingBlocks = remainingBlocks.subList(count, remainingBlocks.size());
    return blocks;
  }
}
