package io.rangelog.storage;

import io.rangelog.protocol.BlockBuilder;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.file.FileDisk;
import io.rangelog.runtime.netty.NettyRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Appends and syncs one block every 250 us, open loop, and prints the latency from each block's
 * scheduled time to its sync callback. The first two seconds are not counted.
 *
 * <p>Arguments: an empty directory, MB/s, stream count, fsync delay in ms, duration in seconds.
 */
public final class StorageBenchmark {
  private static final int BLOCKS_PER_SECOND = 4000;
  private static final int WARM_UP_BLOCK_COUNT = 2 * BLOCKS_PER_SECOND;

  private StorageBenchmark() {}

  public static void main(String[] args) throws IOException {
    int recordBytes = (int) (Double.parseDouble(args[1]) * 1e6 / BLOCKS_PER_SECOND);
    BlockBuilder[] builders = new BlockBuilder[Integer.parseInt(args[2])];
    Arrays.setAll(builders, BlockBuilder::new);
    Duration fsyncDelay = Duration.ofMillis(Long.parseLong(args[3]));
    long[] latencyNanos = new long[Integer.parseInt(args[4]) * BLOCKS_PER_SECOND];
    CompletableFuture<Void> finished = new CompletableFuture<>();
    try (NettyRuntime runtime = new NettyRuntime("benchmark", finished::completeExceptionally);
        FileDisk disk =
            new FileDisk(Path.of(args[0]), fsyncDelay, finished::completeExceptionally)) {
      EventLoop loop = runtime.createLoop("data");
      Storage storage = LogStorage.open(StorageConfig.createDefault(), disk, loop);
      for (int i = 0; i < builders.length; i++) {
        long streamId = i;
        loop.execute(() -> storage.putStreamMetadata(streamId, new byte[100]));
      }
      byte[] record = TestBlocks.createBytes(recordBytes, new SplittableRandom(1));
      long startNanos = System.nanoTime();
      for (int i = 0; i < latencyNanos.length; i++) {
        int index = i;
        long dueNanos = startNanos + i * (1_000_000_000L / BLOCKS_PER_SECOND);
        while (System.nanoTime() < dueNanos) {
          LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        loop.execute(
            () -> {
              BlockBuilder builder = builders[index % builders.length];
              builder.addRecord(index, record, 0, recordBytes);
              storage.append(builder.buildRecordBlock(1, List.of()));
              storage.sync(() -> latencyNanos[index] = System.nanoTime() - dueNanos);
            });
      }
      loop.execute(() -> storage.sync(() -> finished.complete(null)));
      finished.join();
    }
    printPercentiles(Arrays.copyOfRange(latencyNanos, WARM_UP_BLOCK_COUNT, latencyNanos.length));
  }

  private static void printPercentiles(long[] latencyNanos) {
    Arrays.sort(latencyNanos);
    System.out.printf(
        "p50 %.2f ms, p99 %.2f ms, maximum %.2f ms%n",
        latencyNanos[latencyNanos.length / 2] / 1e6,
        latencyNanos[(int) (latencyNanos.length * 0.99)] / 1e6,
        latencyNanos[latencyNanos.length - 1] / 1e6);
  }
}
