package io.rangelog.broker.delivery;

import io.rangelog.broker.data.DataPlaneConfig;
import io.rangelog.protocol.Block;
import io.rangelog.runtime.EventLoop;
import io.rangelog.storage.Storage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One delivery loop's access to blocks. Disk reads take turns, which bounds their memory. Each read
 * ends in either its callback or its timeout handler.
 */
final class BlockReader {
  private static final int MAX_ACTIVE_READ_COUNT = 8;

  /** Each read costs an index search and two wake-ups, which a fast replay cannot hide. */
  private static final int MAX_READ_SIZE_FACTOR = 4;

  /** Keeps a frame from several streams, each with one further block, within the frame limit. */
  private static final int MAX_COMBINED_READ_BYTES = 2 << 20;

  private static final double TIMEOUT_EXTENSION_DECAY = 0.99;

  /** One read may have met a hang, so a higher extension takes a series of slow reads. */
  private static final long MAX_INITIAL_EXTENSION_NANOS = 20_000_000_000L;

  private static final class PendingRead {
    final long streamId;
    final Consumer<PendingRead> starter;
    final Runnable onTimeout;
    long activeNanos;

    /** The highest extension since the start, so the timeout does not shrink during the read. */
    long timeoutExtensionNanos;

    boolean timedOut;

    PendingRead(long streamId, Consumer<PendingRead> starter, Runnable onTimeout) {
      this.streamId = streamId;
      this.starter = starter;
      this.onTimeout = onTimeout;
    }
  }

  /** Blocks that hold everything that some reads ask for through a position. */
  record CombinedBlocks(Map<Long, List<Block>> blocksByStreamId, long throughPosition) {}

  private final Storage storage;
  private final EventLoop loop;
  private final int maxReadBytes;
  private final Queue<PendingRead> waitingReads = new ArrayDeque<>();

  /** Reads of a stream with an overdue read. They would only pile up, and time out unstarted. */
  private final List<PendingRead> refusedReads = new ArrayList<>();

  /** Oldest first. A read that has timed out keeps its turn until the disk answers. */
  private final List<PendingRead> activeReads = new ArrayList<>();

  /**
   * Twice the longest recent read, so that readers progress if the disks of all replicas are slow.
   */
  private long timeoutExtensionNanos;

  private volatile long readDelayNanos;

  BlockReader(Storage storage, EventLoop loop, int maxReadBytes) {
    this.storage = storage;
    this.loop = loop;
    this.maxReadBytes = maxReadBytes;
  }

  int getMaxReadBytes() {
    return maxReadBytes;
  }

  /** Returns how long the oldest unfinished read has run. Any thread may call this. */
  long getReadDelayNanos() {
    return readDelayNanos;
  }

  /** Times out the overdue reads, and the waiting ones if overdue reads have all turns. */
  void onTick(long minTimeoutNanos) {
    timeoutExtensionNanos = (long) (timeoutExtensionNanos * TIMEOUT_EXTENSION_DECAY);
    List<PendingRead> overdueReads = new ArrayList<>(refusedReads);
    refusedReads.clear();
    for (PendingRead read : activeReads) {
      read.activeNanos += DataPlaneConfig.TICK_NANOS;
      read.timeoutExtensionNanos = Math.max(read.timeoutExtensionNanos, timeoutExtensionNanos);
      if (!read.timedOut && read.activeNanos > minTimeoutNanos + read.timeoutExtensionNanos) {
        read.timedOut = true;
        overdueReads.add(read);
      }
    }
    if (activeReads.stream().allMatch(read -> read.timedOut)) {
      overdueReads.addAll(waitingReads);
      waitingReads.clear();
    }
    readDelayNanos = activeReads.isEmpty() ? 0 : activeReads.getFirst().activeNanos;
    overdueReads.forEach(read -> read.onTimeout.run());
  }

  @Nullable List<Block> readCached(long streamId, long afterPosition, long throughPosition) {
    return storage.readCached(streamId, afterPosition, throughPosition, maxReadBytes);
  }

  /** Reads more than {@code maxReadBytes} only within the credit, and if no read has to wait. */
  <T> void readFromDisk(
      long streamId,
      long afterPosition,
      long throughPosition,
      long creditBytes,
      Function<List<Block>, T> converter,
      Consumer<T> callback,
      Runnable onTimeout) {
    int factor = activeReads.size() < MAX_ACTIVE_READ_COUNT ? MAX_READ_SIZE_FACTOR : 1;
    int maxBytes = Math.clamp(creditBytes, maxReadBytes, factor * maxReadBytes);
    submitRead(
        streamId,
        read ->
            storage.readConverted(
                streamId,
                afterPosition,
                throughPosition,
                maxBytes,
                converter,
                loop,
                result -> finishRead(read, () -> callback.accept(result))),
        onTimeout);
  }

  /** Reads several streams in one turn. Each read that stops early lowers {@code endPosition}. */
  void readStreams(
      List<HandoffChains.Link> reads,
      long endPosition,
      Consumer<CombinedBlocks> callback,
      Runnable onTimeout) {
    submitRead(
        reads.isEmpty() ? 0 : reads.getFirst().streamId(),
        read ->
            loop.execute(
                () ->
                    readNextStream(
                        reads,
                        new CombinedBlocks(new HashMap<>(), endPosition),
                        0,
                        result -> finishRead(read, () -> callback.accept(result)))),
        onTimeout);
  }

  private void readNextStream(
      List<HandoffChains.Link> reads,
      CombinedBlocks result,
      int totalBytes,
      Consumer<CombinedBlocks> callback) {
    long nextPosition = reads.isEmpty() ? Long.MAX_VALUE : reads.getFirst().afterPosition();
    if (nextPosition >= result.throughPosition() || totalBytes >= MAX_COMBINED_READ_BYTES) {
      callback.accept(limitResult(result, nextPosition));
      return;
    }
    HandoffChains.Link read = reads.getFirst();
    long throughPosition = Math.min(read.throughPosition(), result.throughPosition());
    storage.read(
        read.streamId(),
        read.afterPosition(),
        throughPosition,
        maxReadBytes,
        loop,
        blocks -> {
          result.blocksByStreamId().put(read.streamId(), blocks);
          long lastPosition =
              blocks.isEmpty() ? read.afterPosition() : blocks.getLast().getLastPosition();
          readNextStream(
              reads.subList(1, reads.size()),
              lastPosition < throughPosition ? limitResult(result, lastPosition) : result,
              totalBytes + blocks.stream().mapToInt(Block::getSizeBytes).sum(),
              callback);
        });
  }

  private static CombinedBlocks limitResult(CombinedBlocks result, long maxPosition) {
    return new CombinedBlocks(
        result.blocksByStreamId(), Math.min(result.throughPosition(), maxPosition));
  }

  private void submitRead(long streamId, Consumer<PendingRead> starter, Runnable onTimeout) {
    PendingRead read = new PendingRead(streamId, starter, onTimeout);
    if (activeReads.stream().anyMatch(active -> active.timedOut && active.streamId == streamId)) {
      refusedReads.add(read);
    } else {
      waitingReads.add(read);
      startReads();
    }
  }

  private void finishRead(PendingRead read, Runnable callback) {
    activeReads.remove(read);
    long maxExtensionNanos = Math.max(MAX_INITIAL_EXTENSION_NANOS, 2 * read.timeoutExtensionNanos);
    timeoutExtensionNanos =
        Math.max(Math.min(2 * read.activeNanos, maxExtensionNanos), timeoutExtensionNanos);
    startReads();
    if (!read.timedOut) {
      callback.run();
    }
  }

  private void startReads() {
    while (activeReads.size() < MAX_ACTIVE_READ_COUNT && !waitingReads.isEmpty()) {
      PendingRead read = waitingReads.remove();
      activeReads.add(read);
      read.starter.accept(read);
    }
  }
}
