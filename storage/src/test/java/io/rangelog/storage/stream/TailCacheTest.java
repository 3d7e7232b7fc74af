package io.rangelog.storage.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.Disk;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.storage.StorageConfig;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TailCacheTest {
  private static final int CHUNK_BYTES = 64 << 10;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyThatRacesWithEvictionIsRejected(boolean isRetainable) {
    TailCache cache = createCache(2 * CHUNK_BYTES);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> addChunks(cache, isRetainable), task -> Thread.ofPlatform().start(task));
    byte[] actual = new byte[CHUNK_BYTES];
    while (!writer.isDone()) {
      long address = cache.getStartAddress();
      if (address < cache.getWrittenAddress()
          && cache.copy(address, CHUNK_BYTES, ByteBuffer.wrap(actual))) {
        assertThat(Arrays.mismatch(actual, createChunk(address))).isEqualTo(-1);
      }
    }
    writer.join();
  }

  @Test
  void retainsLargeBlocksWithinItsHeapLimitUntilTheyAreEvicted() {
    TailCache cache = createCache(16 * CHUNK_BYTES);
    // The heap limit is 8 chunks, and no block is aligned with a chunk.
    int blockBytes = 3 * CHUNK_BYTES + 1;
    List<byte[]> blocks = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      byte[] block = new byte[blockBytes];
      new SplittableRandom(index).nextBytes(block);
      blocks.add(block);
      cache.setWrittenAddress(cache.add(block, 0, blockBytes) + blockBytes);

      int retainedCount = 0;
      for (int earlier = 0; earlier <= index; earlier++) {
        long address = (long) earlier * blockBytes;
        retainedCount += cache.findRetainedArray(address) == null ? 0 : 1;
        byte[] suffix = new byte[100];
        long suffixAddress = address + blockBytes - suffix.length;
        boolean isCached = cache.copy(suffixAddress, suffix.length, ByteBuffer.wrap(suffix));
        assertThat(isCached || suffixAddress < cache.getStartAddress()).isTrue();
        if (isCached) {
          assertThat(blocks.get(earlier)).endsWith(suffix);
        }
      }
      assertThat(retainedCount).isBetween(1, 2);
    }
  }

  private static TailCache createCache(long sizeBytes) {
    Scheduler scheduler = new Scheduler(1);
    Disk disk =
        new SimulatedDisk(scheduler.splitRandom())
            .mount(scheduler.createProcess("broker").createLoop("disk"), failure -> {});
    return new TailCache(StorageConfig.createForSimulation(64).withTailCacheBytes(sizeBytes), disk);
  }

  private static void addChunks(TailCache cache, boolean isRetainable) {
    for (long address = 0; address < 20_000L * CHUNK_BYTES; address += CHUNK_BYTES) {
      byte[] array = Arrays.copyOf(createChunk(address), CHUNK_BYTES + (isRetainable ? 0 : 1));
      cache.add(array, 0, CHUNK_BYTES);
      cache.setWrittenAddress(address + CHUNK_BYTES);
    }
  }

  private static byte[] createChunk(long address) {
    byte[] chunk = new byte[CHUNK_BYTES];
    Arrays.fill(chunk, (byte) (address / CHUNK_BYTES));
    return chunk;
  }
}
