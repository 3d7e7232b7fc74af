package io.rangelog.storage.stream;

import io.rangelog.protocol.Block;
import io.rangelog.runtime.Disk;
import io.rangelog.runtime.DiskQueue;
import io.rangelog.storage.BlockBoundary;
import io.rangelog.storage.StorageConfig;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Decides when durable blocks go to their data files, and deletes those files. Thread-safe. */
public final class StreamFlusher {
  // A flush starts when between these fractions of the tail cache are durable and unwritten.
  private static final int MIN_THRESHOLD_DIVISOR = 8;
  private static final int MAX_THRESHOLD_DIVISOR = 2;

  /** Between them, it waits for this fraction of a write buffer per stream. */
  private static final int STREAM_THRESHOLD_DIVISOR = 4;

  private final StorageConfig config;
  private final Disk disk;
  private final TailCache cache;
  private final StreamFileWriter writer;
  private final BlockOverwriter overwriter;
  private final KeyIndexer keyIndexer;
  private final DiskQueue flushQueue;

  // Separate, because a flush that waits for space must not block the deletion that frees it.
  private final DiskQueue deleteQueue;

  private final Set<StoredStream> unwrittenStreams = new LinkedHashSet<>();
  private long durableAddress;
  private int runningFlushCount;
  private boolean flushRequested;

  private record Batch(List<StoredStream> streams, long endAddress) {}

  StreamFlusher(StorageConfig config, Disk disk, TailCache cache, KeyIndexer keyIndexer) {
    this.keyIndexer = keyIndexer;
    this.config = config;
    this.disk = disk;
    this.cache = cache;
    this.writer = new StreamFileWriter(config, disk, cache);
    this.overwriter = new BlockOverwriter(config, disk, cache);
    this.flushQueue = disk.createQueue("flush");
    this.deleteQueue = disk.createQueue("delete");
  }

  /**
   * Records that {@code block}, cached at {@code address}, is durable. All blocks of a group must
   * be added before a flush starts, since that takes all lower addresses for durable too.
   */
  public synchronized void addDurableBlock(StoredStream stream, Block block, long address) {
    // Otherwise it has unwritten blocks, and is in the set.
    if (stream.writtenPosition == stream.getDurablePosition()) {
      unwrittenStreams.add(stream);
    }
    stream.addDurableBlock(block);
    durableAddress = Math.max(durableAddress, address + block.getSizeBytes());
  }

  /** Makes the next flush due, however little is unwritten. */
  public synchronized void requestFlush() {
    flushRequested = true;
  }

  /** Returns whether enough is unwritten for large writes, and no flush is running. */
  public synchronized boolean isFlushDue() {
    long thresholdBytes =
        Math.clamp(
            (long) unwrittenStreams.size() * config.writeBufferBytes() / STREAM_THRESHOLD_DIVISOR,
            config.tailCacheBytes() / MIN_THRESHOLD_DIVISOR,
            config.tailCacheBytes() / MAX_THRESHOLD_DIVISOR);
    return runningFlushCount == 0 && (flushRequested || getUnwrittenBytes() >= thresholdBytes);
  }

  /** Returns whether unwritten blocks fill the tail cache, so that commits must wait. */
  public synchronized boolean isBacklogged() {
    return getUnwrittenBytes() >= config.tailCacheBytes();
  }

  /** Writes all blocks that are durable now, and then runs {@code onComplete} on a disk thread. */
  public synchronized void startFlush(Runnable onComplete) {
    Batch batch = createBatch();
    flushRequested = false;
    runningFlushCount++;
    flushQueue.submit(
        () -> writeBatch(batch),
        () -> {
          synchronized (this) {
            runningFlushCount--;
            finishBatch(batch);
          }
          onComplete.run();
        });
  }

  /** Writes all durable blocks on the calling thread, during recovery. */
  public synchronized void flushNow() throws IOException {
    checkPartialSectors();
    Batch batch = createBatch();
    writeBatch(batch);
    finishBatch(batch);
  }

  /**
   * Reads, during recovery, the sectors that the next flush changes in part. It cannot write an
   * unreadable one, and would halt every process.
   */
  public synchronized void checkPartialSectors() throws IOException {
    for (StoredStream stream : unwrittenStreams) {
      if (!stream.discarded) {
        writer.checkPartialSectors(stream, stream.writtenBytes, stream.appendedBytes);
      }
    }
  }

  /** Deletes the stream's files in the background. */
  public void discardFiles(StoredStream stream) {
    stream.discarded = true;
    deleteQueue.submit(() -> stream.deleteFiles(disk), () -> {});
  }

  /** Implements {@code Storage.overwriteBlocks}, on the queue that flushes data files. */
  public void overwriteBlocks(
      StoredStream stream,
      BlockBoundary start,
      List<Block> blocks,
      long endPosition,
      Consumer<BlockBoundary> callback) {
    long position = start.position();
    for (Block block : blocks) {
      if (block.getStreamId() != stream.getStreamId() || block.getPreviousPosition() != position) {
        throw new IllegalStateException(
            "a replacement block does not follow position "
                + position
                + " of "
                + stream.getDataFileName());
      }
      position = block.getLastPosition();
    }
    AtomicReference<BlockBoundary> result = new AtomicReference<>(start);
    flushQueue.submit(
        () ->
            writeDataFile(
                stream,
                () -> result.set(overwriter.overwriteBlocks(stream, start, blocks, endPosition))),
        () -> callback.accept(Objects.requireNonNull(result.get())));
  }

  /** Runs {@code write} on the calling disk thread, without bringing deleted files back. */
  void writeUnlessDiscarded(StoredStream stream, DiskQueue.Work write) throws IOException {
    try {
      if (!stream.discarded) {
        write.run();
      }
    } finally {
      // A write that raced with the deletion may have created the index file again.
      if (stream.discarded) {
        stream.deleteFiles(disk);
      }
    }
  }

  /** Never creates a deleted data file again, whose extents recovery would take for torn. */
  private void writeDataFile(StoredStream stream, DiskQueue.Work write) throws IOException {
    stream.fileLock.lock();
    try {
      writeUnlessDiscarded(stream, write);
    } finally {
      stream.fileLock.unlock();
    }
  }

  /**
   * A direct write waits for the device, so a flush that is falling behind makes only large ones.
   */
  private synchronized int getMinDirectBytes() {
    boolean fallingBehind = getUnwrittenBytes() > config.tailCacheBytes() / 4 * 3;
    return config.writeBufferBytes() / (fallingBehind ? 4 : 32);
  }

  private long getUnwrittenBytes() {
    return durableAddress - cache.getWrittenAddress();
  }

  private Batch createBatch() {
    return new Batch(List.copyOf(unwrittenStreams), durableAddress);
  }

  private void writeBatch(Batch batch) throws IOException {
    for (StoredStream stream : batch.streams()) {
      writeDataFile(stream, () -> writer.writeDurableBlocks(stream, getMinDirectBytes()));
      keyIndexer.requestUpdate(stream);
    }
  }

  private void finishBatch(Batch batch) {
    unwrittenStreams.removeIf(
        stream -> stream.discarded || stream.writtenPosition == stream.getDurablePosition());
    cache.setWrittenAddress(batch.endAddress());
  }
}
