package io.rangelog.storage.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.runtime.Disk;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.storage.StorageConfig;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class TailCacheTest {
  private static final int CHUNK_BYTES = 64 << 10;

  @Test
  void copyThatRacesWithEvictionIsRejected() {
    Scheduler scheduler = new Scheduler(1);
    Disk disk =
        new SimulatedDisk(scheduler.splitRandom())
            .mount(scheduler.createProcess("broker").createLoop("disk"), failure -> {});
    TailCache cache =
        new TailCache(
            StorageConfig.createForSimulation(64).withTailCacheBytes(2 * CHUNK_BYTES), disk);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(() -> addChunks(cache), task -> Thread.ofPlatform().start(task));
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

  private static void addChunks(TailCache cache) {
    for (long address = 0; address < 20_000L * CHUNK_BYTES; address += CHUNK_BYTES) {
      cache.add(createChunk(address), 0, CHUNK_BYTES);
      cache.setWrittenAddress(address + CHUNK_BYTES);
    }
  }

  private static byte[] createChunk(long address) {
    byte[] chunk = new byte[CHUNK_BYTES];
    Arrays.fill(chunk, (byte) (address / CHUNK_BYTES));
    return chunk;
  }
}
