package io.rangelog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Block;
import io.rangelog.protocol.WireReader;
import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.file.FileDisk;
import io.rangelog.runtime.netty.NettyRuntime;
import io.rangelog.storage.RecoveredStream;
import io.rangelog.storage.StateLog;
import io.rangelog.storage.Storage;
import io.rangelog.storage.StorageConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The storage on real files and threads. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class FileStorageTest {
  private final RandomGenerator random = new SplittableRandom(1);
  private final CompletableFuture<Void> fatalError = new CompletableFuture<>();
  @TempDir private Path directory;
  private NettyRuntime runtime;
  private FileDisk disk;
  private EventLoop loop;
  private Storage storage;

  @AfterEach
  void stopStorage() throws IOException {
    if (disk != null) {
      disk.close();
      runtime.close();
    }
    assertThat(fatalError).isNotDone();
  }

  @Test
  void restartRecoversLargestBlockAndStateLog() throws IOException {
    restart(StorageConfig.createDefault());
    long diskId = storage.getDiskId();
    List<Block> blocks = createBlocks(1, 2, Block.MAX_BYTES - 100, Block.MAX_BYTES - 99);
    byte[] snapshot = TestBlocks.createBytes(3 << 20, random);
    appendBlocks(blocks);
    runAndWait(
        onDurable -> {
          StateLog log = storage.openStateLog("raft-1", loop);
          log.replace(List.of(snapshot), () -> {});
          log.append(new byte[] {7}, onDurable);
        });
    restart(StorageConfig.createDefault());
    assertThat(storage.getDiskId()).isEqualTo(diskId);
    assertThat(storage.openStateLog("raft-1", loop).takeRecoveredEntries())
        .containsExactly(snapshot, new byte[] {7});
    readAndCompare(blocks);
  }

  @Test
  void concurrentReadersSeeExactBlocksWhileCacheAndLogAreRecycled() throws IOException {
    StorageConfig config = StorageConfig.createForSimulation(32);
    restart(config);
    List<Block> blocks = createBlocks(1, 4000, 1, 10_000);
    List<Block> otherBlocks = createBlocks(2, 4000, 1, 100);
    AtomicBoolean appending = new AtomicBoolean(true);
    List<CompletableFuture<Void>> readers =
        List.of(
            CompletableFuture.runAsync(() -> readAndCompare(blocks), FileStorageTest::startThread),
            CompletableFuture.runAsync(
                () -> readOldestCachedBlocks(blocks, appending), FileStorageTest::startThread));
    for (int i = 0; i < blocks.size(); i += 20) {
      appendBlocks(blocks.subList(i, i + 20));
      appendBlocks(otherBlocks.subList(i, i + 20));
    }
    appending.set(false);
    readers.forEach(CompletableFuture::join);
    restart(config);
    readAndCompare(blocks);
    readAndCompare(otherBlocks);
  }

  @Test
  void hardLinkedCopyOfRunningStorageIsIndependent(@TempDir Path copyDirectory) throws IOException {
    checkHardLinkedCopy(copyDirectory, /* restartsOriginal= */ false);
  }

  @Test
  void hardLinkedCopyIsIndependentAfterRestart(@TempDir Path copyDirectory) throws IOException {
    checkHardLinkedCopy(copyDirectory, /* restartsOriginal= */ true);
  }

  @Test
  void hardLinkedReserveFileIsReplaced(@TempDir Path copyDirectory) throws Exception {
    restart(StorageConfig.createForSimulation(32));
    // The second file is created only after the first is complete.
    while (!Files.exists(directory.resolve("reserve-1"))) {
      Thread.sleep(10);
    }

    Files.createLink(copyDirectory.resolve("reserve-0"), directory.resolve("reserve-0"));

    while (Files.exists(directory.resolve("reserve-0"))) {
      Thread.sleep(10);
    }
    assertThat(copyDirectory.resolve("reserve-0")).isNotEmptyFile();
  }

  private void checkHardLinkedCopy(Path copyDirectory, boolean restartsOriginal)
      throws IOException {
    StorageConfig config = StorageConfig.createForSimulation(32);
    restart(config);
    long diskId = storage.getDiskId();
    List<Block> checkpointedBlocks = writeThroughCheckpoints(1);
    // The default configuration starts no checkpoint, so the next blocks stay in the log.
    restart(StorageConfig.createDefault());
    List<Block> loggedBlocks = createBlocks(2, 5, 1, 100);
    appendBlocks(loggedBlocks);
    for (String name : disk.listFiles()) {
      Files.createLink(copyDirectory.resolve(name), directory.resolve(name));
    }
    if (restartsOriginal) {
      restart(config);
    }
    loop.execute(() -> List.of(1L, 2L).forEach(storage::deleteStream));
    List<Block> laterBlocks = writeThroughCheckpoints(3);

    Path originalDirectory = directory;
    directory = copyDirectory;
    restart(config);
    assertThat(storage.getDiskId()).isEqualTo(diskId);
    assertThat(storage.getDiskGeneration().isRolledBack()).isEqualTo(OS.LINUX.isCurrentOs());
    assertIntactStreams(1L, 2L);
    readAndCompare(checkpointedBlocks);
    readAndCompare(loggedBlocks);
    writeThroughCheckpoints(4);

    directory = originalDirectory;
    restart(config);
    assertThat(storage.getDiskId()).isEqualTo(diskId);
    assertIntactStreams(3L);
    readAndCompare(laterBlocks);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void restartKeepsDiskGeneration() throws IOException {
    restart(StorageConfig.createDefault());
    long incarnation = storage.getDiskGeneration().getIncarnation();
    appendBlocks(createBlocks(1, 2, 1, 100));
    restart(StorageConfig.createDefault());
    assertThat(storage.getDiskGeneration().containsIncarnation(incarnation)).isTrue();
  }

  private void assertIntactStreams(Long... streamIds) {
    assertThat(storage.getRecoveredStreams())
        .noneMatch(RecoveredStream::damaged)
        .extracting(RecoveredStream::streamId)
        .containsExactly(streamIds);
  }

  /** Writes more than the largest log of the small configuration, which forces checkpoints. */
  private List<Block> writeThroughCheckpoints(long streamId) {
    List<Block> blocks = createBlocks(streamId, 40, 1000, 2000);
    StateLog log = storage.openStateLog("raft-1", loop);
    for (Block block : blocks) {
      appendBlocks(List.of(block));
      runAndWait(onDurable -> log.append(TestBlocks.createBytes(128 << 10, random), onDurable));
    }
    return blocks;
  }

  private static void startThread(Runnable task) {
    Thread.ofPlatform().daemon().start(task);
  }

  /** Races with eviction. {@link Block#read} verifies each checksum. */
  private void readOldestCachedBlocks(List<Block> blocks, AtomicBoolean appending) {
    for (int index = 0; appending.get() && index < blocks.size(); ) {
      long position = blocks.get(index).getPreviousPosition();
      List<Block> cached = storage.readCached(1, position, Long.MAX_VALUE, 20_000);
      if (cached != null) {
        for (Block block : cached) {
          Block.read(new WireReader(block.getArray(), block.getOffset(), block.getSizeBytes()));
        }
        assertThat(cached.getFirst().getPreviousPosition()).isEqualTo(position);
      } else if (!readBlocks(1, position).isEmpty()) {
        index++;
      }
    }
  }

  private void restart(StorageConfig config) throws IOException {
    stopStorage();
    runtime = new NettyRuntime("storage-test", fatalError::completeExceptionally);
    disk = new FileDisk(directory, Duration.ZERO, fatalError::completeExceptionally);
    loop = runtime.createLoop("data");
    storage = LogStorage.open(config, disk, loop);
  }

  private List<Block> createBlocks(long streamId, int count, int minBytes, int maxBytes) {
    List<Block> blocks = new ArrayList<>();
    for (long position = 0; blocks.size() < count; position = blocks.getLast().getLastPosition()) {
      blocks.add(
          TestBlocks.createBlock(streamId, position, random.nextInt(minBytes, maxBytes), random));
    }
    return blocks;
  }

  private void appendBlocks(List<Block> blocks) {
    runAndWait(
        onDurable -> {
          storage.putStreamMetadata(blocks.getFirst().getStreamId(), new byte[1]);
          blocks.forEach(storage::append);
          storage.sync(onDurable);
        });
  }

  private void runAndWait(Consumer<Runnable> write) {
    CompletableFuture<Void> durable = new CompletableFuture<>();
    loop.execute(() -> write.accept(() -> durable.complete(null)));
    CompletableFuture.anyOf(durable, fatalError).join();
  }

  private List<Block> readBlocks(long streamId, long afterPosition) {
    CompletableFuture<List<Block>> result = new CompletableFuture<>();
    storage.read(streamId, afterPosition, Long.MAX_VALUE, 50_000, loop, result::complete);
    return result.join();
  }

  /** Reads until all of {@code expected} have been appended and seen. */
  private void readAndCompare(List<Block> expected) {
    for (int index = 0; index < expected.size(); ) {
      Block next = expected.get(index);
      List<Block> actual = readBlocks(next.getStreamId(), next.getPreviousPosition());
      assertThat(TestBlocks.copyBytes(actual))
          .isEqualTo(TestBlocks.copyBytes(expected.subList(index, index + actual.size())));
      index += actual.size();
    }
  }
}
