package io.rangelog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedDisk;
import io.rangelog.simulated.SimulatedProcess;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.Storage;
import io.rangelog.storage.StorageConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One storage on a simulated disk, across restarts. */
final class StorageFixture {
  static final long MILLISECOND_NANOS = 1_000_000;
  static final long SECOND_NANOS = 1_000_000_000;

  final Scheduler scheduler;
  final RandomGenerator random;
  final SimulatedDisk disk;
  final List<Throwable> fatalErrors = new ArrayList<>();
  StorageConfig config = StorageConfig.createForSimulation(1);
  Storage storage;
  EventLoop dataLoop;
  EventLoop controlLoop;
  private SimulatedProcess process;

  StorageFixture(long seed) {
    scheduler = new Scheduler(seed);
    random = scheduler.splitRandom();
    disk = new SimulatedDisk(scheduler.splitRandom());
  }

  /** Starts a new process, after crashing any earlier one. */
  Storage restart() {
    if (process != null) {
      process.crash();
    }
    fatalErrors.clear();
    process = scheduler.createProcess("broker");
    dataLoop = process.createLoop("data");
    controlLoop = process.createLoop("control");
    storage =
        LogStorage.open(config, disk.mount(process.createLoop("disk"), fatalErrors::add), dataLoop);
    return storage;
  }

  Storage restartAfterPowerLoss() {
    disk.losePower();
    return restart();
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, 600 * SECOND_NANOS)).as("condition held").isTrue();
  }

  /** Runs {@code write} with a callback, and waits for that. */
  void waitForCallback(Consumer<Runnable> write) {
    AtomicBoolean called = new AtomicBoolean();
    write.accept(() -> called.set(true));
    assertThat(called).as("callback ran inline").isFalse();
    waitUntil(called::get);
  }

  void syncWrites() {
    waitForCallback(storage::sync);
  }

  void waitForCheckpoint() {
    scheduler.runFor(config.checkpointIntervalNanos() + 5 * SECOND_NANOS);
  }

  /** Creates a stream and appends blocks, each in a group of its own. */
  List<Block> writeStream(long streamId, int blockCount, int recordBytes) {
    storage.putStreamMetadata(streamId, new byte[] {(byte) streamId});
    List<Block> blocks = new ArrayList<>();
    for (int i = 0; i < blockCount; i++) {
      appendBlock(streamId, blocks, recordBytes);
      syncWrites();
    }
    return blocks;
  }

  void appendBlock(long streamId, List<Block> blocks, int recordBytes) {
    long position = blocks.isEmpty() ? 0 : blocks.getLast().getLastPosition();
    blocks.add(TestBlocks.createBlock(streamId, position, recordBytes, random));
    storage.append(blocks.getLast());
  }

  List<Block> readBlocks(long streamId, long afterPosition, long throughPosition, int maxBytes) {
    AtomicReference<List<Block>> result = new AtomicReference<>();
    storage.read(streamId, afterPosition, throughPosition, maxBytes, controlLoop, result::set);
    waitUntil(() -> result.get() != null);
    return result.get();
  }

  /** Reads from the start until a read returns nothing. */
  List<Block> readStream(long streamId) {
    List<Block> blocks = new ArrayList<>();
    for (long position = 0; ; position = blocks.getLast().getLastPosition()) {
      if (!blocks.addAll(readBlocks(streamId, position, Long.MAX_VALUE, 8192))) {
        return blocks;
      }
    }
  }

  void assertStreamEquals(long streamId, List<Block> expected) {
    assertThat(TestBlocks.copyBytes(readStream(streamId)))
        .isEqualTo(TestBlocks.copyBytes(expected));
  }

  /** Writes {@code blocks} where the storage reports damage at start-up. */
  void repairFirstGap(long streamId, List<Block> blocks) {
    Map<Long, BlockBoundary> gapsByStreamId = new HashMap<>();
    storage.setDamageListener(gapsByStreamId::putIfAbsent);
    scheduler.runFor(MILLISECOND_NANOS);
    assertThat(gapsByStreamId).containsKey(streamId);
    overwriteBlocks(streamId, gapsByStreamId.get(streamId), blocks);
  }

  /** Returns the boundary at which the repair must continue. */
  BlockBoundary overwriteBlocks(long streamId, BlockBoundary start, List<Block> blocks) {
    AtomicReference<BlockBoundary> next = new AtomicReference<>();
    storage.overwriteBlocks(streamId, start, blocks, Long.MAX_VALUE, next::set);
    assertThat(next.get()).as("result of an inline callback").isNull();
    waitUntil(() -> next.get() != null);
    return next.get();
  }

  List<String> listFiles(String pattern) {
    return disk.listFiles().stream().filter(name -> name.matches(pattern)).toList();
  }
}
