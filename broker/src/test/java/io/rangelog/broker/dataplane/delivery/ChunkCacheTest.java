package io.rangelog.broker.dataplane.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.IntervalSet;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChunkCacheTest {
  private static final ChunkCache.Key KEY = new ChunkCache.Key(1, IntervalSet.ALL);
  private static final int INITIAL_CHUNK_COUNT = 10;
  private static final int MAX_CHUNK_COUNT = 200;

  private final EventLoop loop = new Scheduler(1).createProcess("broker").createLoop("delivery");
  private final long chunkBytes = new Chunk(List.of(), 0, 1, loop).getWeightBytes();
  private long nowNanos;
  private final ChunkCache cache =
      new ChunkCache(INITIAL_CHUNK_COUNT * chunkBytes, MAX_CHUNK_COUNT * chunkBytes, () -> nowNanos);
  private int missCount;

  @Test
  void loneReaderDoesNotGrowTheCache() {
    readChunks(0, 1000);

    assertThat(cache.getSizeBytes()).isEqualTo(INITIAL_CHUNK_COUNT * chunkBytes);
  }

  @Test
  void secondReaderRepeatsAtMostTwiceItsDistance() {
    int distance = 50;
    readChunks(0, distance);

    for (int position = 0; position < 1000; position++) {
      readChunk(position + distance);
      readChunk(position);
    }

    assertThat(missCount - (1000 + distance)).isLessThanOrEqualTo(2 * distance);
  }

  @Test
  void growthEndsAtTheCapacityAndIsResetByTheIdleTimeout() {
    readChunks(0, 1000);
    readChunks(0, 1000);
    assertThat(cache.getSizeBytes()).isEqualTo(MAX_CHUNK_COUNT * chunkBytes);

    nowNanos += ChunkCache.IDLE_TIMEOUT_NANOS + 1;
    cache.removeExpiredChunks();
    readChunks(0, 1000);

    assertThat(cache.getSizeBytes()).isEqualTo(INITIAL_CHUNK_COUNT * chunkBytes);
  }

  private void readChunks(long afterPosition, long throughPosition) {
    for (long position = afterPosition; position < throughPosition; position++) {
      readChunk(position);
    }
  }

  private void readChunk(long position) {
    Chunk chunk = cache.acquireChunk(KEY, position);
    if (chunk == null) {
      missCount++;
      chunk = new Chunk(List.of(), position, position + 1, loop);
      cache.addChunk(KEY, chunk);
    }
    chunk.release();
  }
}
