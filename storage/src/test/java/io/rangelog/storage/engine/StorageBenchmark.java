package io.rangelog.storage.engine;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.BlockBuilder;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.file.FileDisk;
import io.rangelog.runtime.netty.NettyRuntime;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.Storage;
import io.rangelog.storage.StorageConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Appends and syncs one block every 250 us, open loop, and prints the latency from each block's
 * scheduled time to its sync callback. The first two seconds are not counted. Linux only.
 *
 * <p>Arguments: a directory, MB/s, stream count, fsync delay in ms, duration in seconds, and
 * optionally a count of readers. Each reader replays one of the streams that an earlier run has
 * left in the directory. Start several processes to imitate brokers that share a disk.
 */
public final class StorageBenchmark {
  private static final int BLOCKS_PER_SECOND = 4000;
  private static final long BLOCK_INTERVAL_NANOS = 1_000_000_000L / BLOCKS_PER_SECOND;
  private static final int WARM_UP_BLOCK_COUNT = 2 * BLOCKS_PER_SECOND;
  private static final int MAX_UNSYNCED_BYTES = 64 << 20;
  private static final int ROLL_BYTES = 1 << 30;
  private static final int READ_BYTES = 256 << 10;

  private final Storage storage;
  private final EventLoop loop;
  private final AtomicLong replayedBytes = new AtomicLong();
  private volatile long lastReplayNanos;
  private long nextStreamId;

  /** The counters of the process at one time. */
  private record Sample(long timeNanos, long cpuNanos, long deviceBytes, long commitCount) {}

  /** A stream that is deleted and replaced when it is full. Used on the data loop. */
  private final class RollingStream {
    private BlockBuilder builder;
    private long streamId = -1;
    private long sizeBytes = ROLL_BYTES;

    void appendRecord(byte[] values, int offset, int length) {
      if (sizeBytes >= ROLL_BYTES) {
        storage.deleteStream(streamId);
        streamId = nextStreamId++;
        storage.putStreamMetadata(streamId, new byte[100]);
        builder = new BlockBuilder(streamId);
        sizeBytes = 0;
      }
      builder.addRecord(sizeBytes, values, offset, length);
      storage.append(builder.buildRecordBlock(1, List.of()));
      sizeBytes += length;
    }
  }

  private StorageBenchmark(Storage storage, EventLoop loop) {
    this.storage = storage;
    this.loop = loop;
  }

  public static void main(String[] args) throws IOException {
    Duration fsyncDelay = Duration.ofMillis(Long.parseLong(args[3]));
    try (NettyRuntime runtime = new NettyRuntime("benchmark", StorageBenchmark::exitWithError);
        FileDisk disk =
            new FileDisk(Path.of(args[0]), fsyncDelay, StorageBenchmark::exitWithError)) {
      EventLoop loop = runtime.createLoop("data");
      long openNanos = System.nanoTime();
      Storage storage = LogStorage.open(StorageConfig.createDefault(), disk, loop);
      System.out.printf("open %.2f s, ", (System.nanoTime() - openNanos) / 1e9);
      new StorageBenchmark(storage, loop)
          .runLoad(
              (int) (Double.parseDouble(args[1]) * 1e6 / BLOCKS_PER_SECOND),
              Integer.parseInt(args[2]),
              Integer.parseInt(args[4]) * BLOCKS_PER_SECOND,
              args.length > 5 ? Integer.parseInt(args[5]) : 0,
              runtime.createLoop("replay"));
    }
  }

  private static void exitWithError(Throwable error) {
    error.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  private void runLoad(
      int recordBytes, int streamCount, int blockCount, int readerCount, EventLoop replayLoop)
      throws IOException {
    List<RecoveredStream> oldStreams = storage.getRecoveredStreams();
    nextStreamId = oldStreams.isEmpty() ? 0 : oldStreams.getLast().streamId() + 1;
    RollingStream[] streams = new RollingStream[streamCount];
    Arrays.setAll(streams, _ -> new RollingStream());
    SplittableRandom random = new SplittableRandom(1);
    byte[] values = TestBlocks.createBytes(2 * recordBytes, random);
    long[] latencyNanos = new long[blockCount];
    // An overloaded run falls behind its schedule instead of exhausting the heap.
    Semaphore freeBytes = new Semaphore(MAX_UNSYNCED_BYTES);
    Sample start = takeSample();
    long startNanos = System.nanoTime();
    for (int i = 0; i < blockCount; i++) {
      if (i == WARM_UP_BLOCK_COUNT) {
        start = takeSample();
        for (RecoveredStream stream : oldStreams.subList(0, readerCount)) {
          replayStream(stream, 0, replayLoop);
        }
      }
      int index = i;
      long dueNanos = startNanos + i * BLOCK_INTERVAL_NANOS;
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      freeBytes.acquireUninterruptibly(recordBytes);
      // Uneven: of 4 streams, the first gets half of the blocks and the last an eighth.
      RollingStream stream = streams[(int) (Math.pow(random.nextDouble(), 2) * streamCount)];
      int valueOffset = random.nextInt(recordBytes);
      loop.execute(
          () -> {
            stream.appendRecord(values, valueOffset, recordBytes);
            storage.sync(
                () -> {
                  latencyNanos[index] = System.nanoTime() - dueNanos;
                  freeBytes.release(recordBytes);
                });
          });
    }
    CompletableFuture<Void> finished = new CompletableFuture<>();
    loop.execute(() -> storage.sync(() -> finished.complete(null)));
    finished.join();
    printResult(
        start, Arrays.copyOfRange(latencyNanos, WARM_UP_BLOCK_COUNT, blockCount), recordBytes);
  }

  private void replayStream(RecoveredStream stream, long afterPosition, EventLoop replayLoop) {
    storage.read(
        stream.streamId(),
        afterPosition,
        Long.MAX_VALUE,
        READ_BYTES,
        replayLoop,
        blocks -> {
          replayedBytes.addAndGet(blocks.stream().mapToLong(Block::getSizeBytes).sum());
          lastReplayNanos = System.nanoTime();
          if (blocks.getLast().getLastPosition() < stream.lastPosition()) {
            replayStream(stream, blocks.getLast().getLastPosition(), replayLoop);
          }
        });
  }

  private Sample takeSample() throws IOException {
    String prefix = "write_bytes: ";
    long deviceBytes =
        Files.readAllLines(Path.of("/proc/self/io")).stream()
            .filter(line -> line.startsWith(prefix))
            .mapToLong(line -> Long.parseLong(line.substring(prefix.length())))
            .sum();
    long cpuNanos = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    return new Sample(System.nanoTime(), cpuNanos, deviceBytes, storage.getSyncCounter());
  }

  private void printResult(Sample start, long[] latencyNanos, int recordBytes) throws IOException {
    Sample end = takeSample();
    double seconds = (end.timeNanos() - start.timeNanos()) / 1e9;
    double payloadBytes = (double) latencyNanos.length * recordBytes;
    Arrays.sort(latencyNanos);
    System.out.printf(
        "%.0f MB/s, written %.2f times, %.0f commits/s, %.2f cores, "
            + "p50 %.2f ms, p99 %.2f ms, maximum %.0f ms, replay %.0f MB/s%n",
        payloadBytes / seconds / 1e6,
        (end.deviceBytes() - start.deviceBytes()) / payloadBytes,
        (end.commitCount() - start.commitCount()) / seconds,
        (end.cpuNanos() - start.cpuNanos()) / seconds / 1e9,
        latencyNanos[latencyNanos.length / 2] / 1e6,
        latencyNanos[(int) (latencyNanos.length * 0.99)] / 1e6,
        latencyNanos[latencyNanos.length - 1] / 1e6,
        replayedBytes.get() * 1e3 / Math.max(1, lastReplayNanos - start.timeNanos()));
  }
}
